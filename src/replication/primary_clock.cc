#include "replication/primary_clock.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rare.h"
#include "base/units.h"
#include "replication/timing.h"
#include "replication/witnesses.h"

namespace neap::replication {
namespace {

constexpr Duration kLookEvery = 1s;
constexpr Duration kLookEveryWhileHeld = 100ms;
// By then every peer has been asked for its clock again.
constexpr Duration kPeersHeard = (kTicksPerPing + 2) * kTick;

bool StoresAnyExpiredBy(const engine::Manifest& manifest, Instant time) {
  const auto has_one =
      [limit = std::chrono::floor<table::Expiry::duration>(time)](const engine::Run& run) {
        return run.counts.first_expiry && *run.counts.first_expiry <= limit;
      };
  return std::ranges::any_of(manifest.families, [&](const engine::Family& family) {
    return std::ranges::any_of(family.top, has_one, &engine::TopRun::run) ||
           std::ranges::any_of(family.slices, [&](const engine::Slice& slice) {
             return std::ranges::any_of(slice.runs, has_one);
           });
  });
}

}  // namespace

clock::Mark OwnMark(const Services& services) {
  const io::Runtime& runtime = services.runtime;
  clock::Mark mark{.boot = services.boot, .uptime = runtime.Now()};
  mark.unadjusted = runtime.Unadjusted();
  mark.time = runtime.WallTime();
  return mark;
}

clock::Source SourceOf(const catalog::Directory& directory) {
  return directory.on_one_machine() ? clock::Source::kOneMachine : clock::Source::kSeveralMachines;
}

PrimaryClock::PrimaryClock(Context& context, Store& store, const Followers& followers,
                           Leader& leader, std::function<void()> review_record)
    : context_(context),
      store_(store),
      followers_(followers),
      leader_(leader),
      review_record_(std::move(review_record)),
      estimate_({}, context.runtime.Now()),
      timer_(context.runtime),
      flushing_(context.runtime) {}

void PrimaryClock::Start() {
  const History& history = store_.history();
  logged_record_ = history.manifest().clock;
  logged_setback_ = history.manifest().schedule.setback;
  held_since_ = history.time();
  estimate_ = {history.time() - logged_setback_.offset, context_.runtime.Now()};
  // An offset that an earlier primary here failed to log has lost the hold that went with it.
  const bool lost = store_.setback().offset != logged_setback_.offset;
  time_.emplace(logged_record_, lost ? logged_setback_ : store_.setback(), history.time(),
                SourceOf(context_.directory), OwnMark(context_));
  // The last primary told the time by its own clock, which may be ahead of this one and still
  // right.
  const Uptime now = context_.runtime.Now();
  const Instant limit = context_.runtime.WallTime() + clock::kLeastStep;
  const Witnesses others = followers_.OtherClocks(now);
  for (const Link* const link : others.links()) {
    const Instant shows = link->sample().clock.latest + (now - link->sample().answered);
    if (shows <= limit) told_ = std::max(told_, shows);
  }
  Review();
}

Instant PrimaryClock::Now() {
  if (!time_) return store_.history().time();
  const clock::Reading clocks = followers_.Hear(estimate_, context_.links.clock());
  time_->Advance(clocks, store_.record().settings.purge_before);
  if (MustLook(clocks)) {
    const clock::Look look = Look();
    time_->Check(look);
    time_->Follow(look);
    followed_at_ = look.own.uptime;
    boot_time_ = look.clocks.earliest - look.own.uptime.time_since_epoch();
    Conclude(look);
  }
  lag_ = time_->Lag(clocks);
  // What a wrong clock has told is no reason to be wrong for longer.
  if (lag_ < 0s || told_ > KeyTime(time_->log_time()) + lag_ + clock::kSlack) told_ = {};
  return time_->log_time();
}

void PrimaryClock::NoteTold(Instant time) {
  told_ = std::max(told_, time);
  if (time_ && time > KeyTime(time_->log_time())) ++times_told_ahead_;
}

// A look costs too much to take for each request.
bool PrimaryClock::MustLook(const clock::Reading& clocks) const {
  const bool one_clock = context_.links.one_machine();
  if (!one_clock && !time_->followed() && followed_at_ != Uptime{} && time_->Lag(clocks) >= 0s) {
    return false;
  }
  const Uptime now = context_.runtime.Now();
  return now - followed_at_ >= kLookEvery || (one_clock && !time_->followed()) ||
         abs(clocks.earliest - now.time_since_epoch() - boot_time_) > clock::kTolerance / 2;
}

Instant PrimaryClock::KeyTime(Instant time) const {
  if (time_) return time_->KeyTime(time);
  const engine::Manifest& manifest = store_.history().manifest();
  return std::max(time - manifest.schedule.setback.offset, manifest.clock.expired_through);
}

std::optional<Instant> PrimaryClock::PeekKeyTime() const {
  const clock::Reading clocks = Peek();
  if (!time_ || time_->Lag(clocks) != Duration::zero()) return std::nullopt;
  return std::max(time_->KeyTime(time_->log_time()), clocks.earliest);
}

clock::Reading PrimaryClock::Peek() const {
  clock::Estimate estimate = estimate_;
  clock::OwnClock own = context_.links.clock();
  return followers_.Hear(estimate, own);
}

clock::Look PrimaryClock::Look() const {
  clock::Look look{.source = SourceOf(context_.directory), .own = OwnMark(context_)};
  look.clocks = Peek();
  return look;
}

void PrimaryClock::Review() {
  if (!time_) return;
  const clock::Look look = Look();
  time_->Check(look);
  Conclude(look);
}

bool PrimaryClock::Unsettled() { return time_ && (JustSteppedBack() || JustGrewVague()); }

// Of two clocks the faster counts, as it does for a life's start, and of more the second fastest.
Duration PrimaryClock::WaitFor(Instant time) {
  const Uptime now = context_.runtime.Now();
  const Arbiter& arbiter = context_.commons.arbiter;
  const clock::Reading own = context_.links.clock().Read(now, context_.runtime.WallTime());
  std::vector clocks{arbiter.CorrectOwn(own).latest};
  const Witnesses others = followers_.OtherClocks(now);
  for (const Link* const link : others.links()) {
    const clock::Sample& sample = link->sample();
    clocks.push_back(arbiter.Correct(*link, sample.clock).latest + (now - sample.answered));
  }
  std::ranges::sort(clocks, std::greater());
  const Duration left = time - clocks[clocks.size() > 2 ? 1 : 0];
  return std::clamp(left, Duration::zero(), kClockPatience);
}

// An answer that waited out a pause tells a peer's clock only to within that pause. On a link that
// is always slow, the next would be no better.
bool PrimaryClock::JustGrewVague() {
  Duration usual = clock::kLeastStep;
  for (const Follower& follower : followers_) {
    if (follower.required) usual = std::max(usual, follower.link().lease());
  }
  if (time_->Lag(Peek()) <= usual - clock::kLeeway || !context_.links.HearsAnotherClock()) {
    vague_since_.reset();
    return false;
  }
  const Uptime now = context_.runtime.Now();
  if (!vague_since_) vague_since_ = now;
  return now - *vague_since_ < kPeersHeard;
}

// Whether the only machine's clock has, and its hosts have yet to agree on that.
bool PrimaryClock::JustSteppedBack() {
  if (!context_.links.one_machine()) return false;
  const Uptime now = context_.runtime.Now();
  const Instant own = context_.runtime.WallTime();
  const bool fell = own + clock::kSlack < boot_time_ + now.time_since_epoch();
  const Instant gone_by = fell ? Peek().earliest : own;
  if (own + clock::kSlack >= gone_by) {
    behind_since_.reset();
    return false;
  }
  if (!behind_since_) behind_since_ = now;
  // If no other host has seen the step, it is this one's alone, and they outvote it.
  Witnesses witnesses(context_.links, now);
  witnesses.Complete();
  return now - *behind_since_ < kPeersHeard ||
         std::ranges::any_of(
             witnesses.clocks(),
             [gone_by](const clock::Reading& other) {
               return other.earliest + clock::kSlack < gone_by &&
                      other.latest > other.earliest + 1s;
             });
}

void PrimaryClock::Conclude(const clock::Look& look) {
  if (time_->RunOn(look.clocks)) {
    estimate_ = {look.clocks.earliest, context_.runtime.Now()};
    held_since_ = time_->log_time();
  }
  purge_wanted_.reset();
  if (time_->held()) TryRelease();
  Keep();
  const bool grown = time_->setback() != store_.setback();
  if (grown) {
    spdlog::warn(
        "{}: its clock was set back, or can't be checked, so times of purges up to {} are in doubt",
        store_.record().name, FormatTime(time_->setback().until));
    store_.NoteSetback(time_->setback());
  }
  if (grown || purge_wanted_) review_record_();
  const bool watched = look.source != clock::Source::kSeveralMachines || time_->followed() ||
                       time_->Lag(look.clocks) < 0s || time_->held();
  if (watched && !timer_.pending()) {
    timer_.Set(time_->held() ? kLookEveryWhileHeld : kLookEvery, [this] { Review(); });
  }
}

// Nothing that was written since the hold began ends within it: see Attempt::CheckAlive.
void PrimaryClock::TryRelease() {
  const engine::Manifest& manifest = store_.history().manifest();
  if (store_.OldestUnflushed().value_or(Instant::max()) <= held_since_) {
    if (!flushing_.pending()) flushing_.Set(0s, [this] { leader_.FlushSoon(); });
  } else if (StoresAnyExpiredBy(manifest, time_->record().expired_through) &&
             engine::PurgedThrough(manifest) <= held_since_) {
    purge_wanted_ = held_since_ + clock::kInstant;
  } else {
    Rare<"replication: the keys' time went back to the clock">();
    time_->Release();
  }
}

void PrimaryClock::Keep() {
  if (time_->record() == logged_record_ && time_->setback() == logged_setback_) return;
  logged_record_ = time_->record();
  logged_setback_ = time_->setback();
  leader_.LogEdit(time_->log_time(), {.clock = {{logged_record_, logged_setback_}}});
}

}  // namespace neap::replication
