#include "engine/agenda.h"

#include <algorithm>

#include "base/rare.h"
#include "base/units.h"
#include "engine/joining.h"
#include "engine/lapsed.h"
#include "engine/merge_policy.h"
#include "schedule/slowdown.h"

namespace neap::engine {
namespace {

// Jobs at once, by lane. An erasure makes every slice due at the same moment, so it gets few.
constexpr std::array<std::size_t, 4> kMostRunning = {16, 64, 8, 32};
// Rewrites that wait together share the editor's rounds, however long flushes make those. So when
// that is what they have fallen behind for, this many may.
constexpr std::size_t kMostInARush = 1024;

// A timer runs on a clock that never steps, so it looks at the time again this often per interval.
constexpr int kLooksPerInterval = 8;

// Differences of less than one of these do not matter to the schedule.
constexpr int kTicksPerInterval = 100;

// A refused primary shows that it is there twice in the shortest time that counts as an outage.
constexpr int kSignsOfLifePerInterval = 400;

// A flood makes all slices ask for merges at once, which would take the host from its writers. They
// go so many at a time for as long as that keeps up.
constexpr std::size_t kMostMergesInFlood = 2;

constexpr Duration kResumeRetry = 1s;

// Large values can leave a slice over its limit. Then it has to double before it is tried again.
std::uint64_t IndivisibleBytes(const LiveSlice& slice) {
  const RunFile& oldest = *slice.runs.back();
  return oldest.rewritten || oldest.record().counts.entries == 1 ? oldest.size_bytes() : 0;
}

}  // namespace

Agenda::Agenda(const Context& context, Tree& tree, Editor& editor, Jobs& jobs)
    : context_(context),
      tree_(tree),
      editor_(editor),
      jobs_(jobs),
      attendance_(context.journal.logged_time()),
      timer_(context.shared.runtime) {}

void Agenda::Start() {
  started_ = true;
  returned_ = context_.journal.Now();
  WatchClock(context_.journal.Now());
  OnSettings();
}

void Agenda::OnSettings() {
  if (!started_) return;
  const Settings& settings = context_.settings;
  const Shared& shared = context_.shared;
  const bool new_hours = std::exchange(pool_clock_, shared.pool_clock) != shared.pool_clock;
  const std::optional<schedule::Absence> absence = attendance_.Follow(
      context_.manifest.schedule, {BasisOf(context_), shared.pool_paused}, context_.journal.Now());
  if (absence) {
    returned_ = context_.journal.Now();
    // Their waits belong to the old schedule.
    for (auto& [id, entry] : entries_) {
      entry.retries[kPeriodic].reset();
      entry.called = false;
    }
    if (tree_.slice_count() > 0 || context_.manifest.schedule.basis) {
      ++resuming_;
      scope_.Spawn(Resume(*absence));
    }
  }
  if (reviewed_ && reviewed_->slice_bytes != settings.slice_bytes) {
    for (auto& [id, entry] : entries_) entry.slice->runs.back()->rewritten = false;
  }
  const bool recut = Resize();
  const bool new_pause = std::exchange(paused_, shared.pool_paused) != shared.pool_paused;
  const bool new_settings = std::exchange(reviewed_, settings) != settings;
  if (new_settings || absence || new_hours || new_pause || recut) ReviewAll();
  Wake();
}

bool Agenda::Resize() {
  const schedule::JobSize size = JobSizeOf(context_);
  return std::exchange(size_, size) != size;
}

void Agenda::OnSchedule() {
  if (started_) ReviewAll();
}

// Periodic rewrites wait until the schedule has stored how it will catch up, so that restarting
// again and again cannot put them off.
Task<> Agenda::Resume(schedule::Absence absence) {
  const auto store = [&]() -> Task<Result<>> {
    const schedule::DatabaseState planned = PlanReturn(absence);
    if (planned == context_.manifest.schedule) co_return {};
    co_return co_await tree_.Commit({.schedule = planned});
  };
  while (!co_await editor_.Run(store)) co_await io::Sleep(context_.shared.runtime, kResumeRetry);
  --resuming_;
  Wake();
}

schedule::DatabaseState Agenda::PlanReturn(const schedule::Absence& absence) const {
  const Settings& settings = context_.settings;
  std::vector<std::vector<schedule::SliceState>> states(tree_.families());
  std::vector<schedule::FamilySlices> families;
  for (FamilyIndex family = 0; family < tree_.families(); ++family) {
    for (const SliceRef& slice : tree_.slices(family)) states[family].push_back(slice->state);
    families.push_back({settings.FamilyName(family), states[family]});
  }
  return schedule::Resume(context_.manifest.schedule, settings.identity, settings.interval,
                          families, context_.journal.Now(), absence, pool_clock_.get());
}

// If the replicas' clocks all step back, the database's time waits for them. Rewrites must not.
void Agenda::WatchClock(Instant now) {
  const Duration offset = now.time_since_epoch() - context_.shared.runtime.Now().time_since_epoch();
  if (abs(offset - clock_offset_) < context_.settings.interval / kTicksPerInterval) return;
  clock_offset_ = offset;
  for (auto& [id, entry] : entries_) Review(entry);
}

void Agenda::ReviewAll() {
  for (FamilyIndex family = 0; family < tree_.families(); ++family) {
    for (const SliceRef& slice : tree_.slices(family)) OnSlice(slice);
  }
}

void Agenda::OnSlice(const SliceRef& slice) {
  if (!started_) return;
  const SliceId id{slice->family, slice->state.number};
  // A new slice must not take a step that came before it for one of its own.
  if (!entries_.contains(id)) WatchClock(context_.journal.Now());
  Entry& entry = entries_
                     .try_emplace(id, Entry{.clock_offset = clock_offset_,
                                            .known_bytes = SizeBytes(slice->runs)})
                     .first->second;
  entry.slice = slice;
  Review(entry);
  if (slice->gone) entries_.erase(id);
}

Agenda::Entry* Agenda::Find(const LiveSlice& slice) {
  return slice.gone ? nullptr : &entries_.at({slice.family, slice.state.number});
}

void Agenda::Review(Entry& entry) {
  const LiveSlice& slice = *entry.slice;
  const SliceId id{slice.family, slice.state.number};
  for (const Lane lane : {kSplit, kPeriodic, kErasure, kMerge}) {
    const std::optional<Instant> due = Due(entry, lane);
    std::optional<Instant>& listed = entry.due[lane];
    // Work caused by writes keeps its place in the queue.
    const bool waiting =
        (lane == kSplit || lane == kMerge) && listed && *listed <= context_.journal.Now();
    if (due == listed || (waiting && due && *due <= context_.journal.Now())) continue;
    if (listed) queues_[lane].erase({*listed, id});
    listed = due;
    if (listed) queues_[lane].emplace(*listed, id);
    if (lane == kPeriodic) Enlist(entry);
    Wake();
  }

  const std::size_t pile = slice.runs.size() > kMostRuns ? slice.runs.size() : 0;
  if (entry.pile > 0) piles_.erase(piles_.find(entry.pile));
  if (pile > 0) piles_.insert(pile);
  if (std::exchange(entry.pile, pile) < pile && entry.due[kMerge]) Wake();
}

void Agenda::Enlist(Entry& entry) {
  entry.place.reset();
  const std::optional<Instant> turn = entry.due[kPeriodic];
  if (!turn || entry.called || entry.retries[kPeriodic]) return;
  if (!SteeringOf(context_, entry.slice->family).Missed(entry.slice->state)) return;
  entry.place = std::make_unique<Waitlist::Place>(context_.shared.waitlist, *turn, [this, &entry] {
    Rare<"engine: a slice was called forward">();
    entry.place.reset();
    entry.called = true;
    Review(entry);
  });
}

std::optional<Instant> Agenda::Due(const Entry& entry, Lane lane) const {
  const LiveSlice& slice = *entry.slice;
  const Settings& settings = context_.settings;
  const bool resting = entry.retries[lane] && entry.retries[lane]->rest->pending();
  if (slice.gone || resting || (lane == kMerge ? entry.taking_merge : entry.rewriting)) {
    return std::nullopt;
  }
  if (lane == kPeriodic) {
    if (entry.called && PurgedWithNoJob(slice) < Instant::max()) return slice.state.purged_through;
    const Duration stood_still = std::max(entry.clock_offset - clock_offset_, Duration::zero());
    return Trigger(slice) - stood_still;
  }
  if (lane == kErasure) {
    // The oldest go first, so a later request never sets an earlier one back.
    if (slice.state.purged_through < settings.purge_before) return slice.state.purged_through;
    return std::nullopt;
  }
  if (lane == kSplit && !slice.wasteful && !Oversize(slice) && !Untried(entry))
    return SplitForSlowdown(entry);
  const Runs inputs = lane == kSplit ? slice.runs : jobs_.MergeInputs(slice);
  if (inputs.empty() || OnlyHinders(slice, inputs)) return std::nullopt;
  return context_.journal.Now();
}

bool Agenda::Oversize(const LiveSlice& slice) const {
  const RunFile& oldest = *slice.runs.back();
  const std::uint64_t limit = std::max(context_.settings.slice_bytes, IndivisibleBytes(slice));
  const std::uint64_t bytes = SizeBytes(slice.runs);
  // A split would keep runs that expire from leaving by themselves.
  if (bytes >= kLeastSplitInLoad && bytes / kLeastPartsToCut >= context_.flood_cut_bytes &&
      bytes / 2 >= oldest.size_bytes() && !GoneBy(slice.runs) &&
      EndsBeforeDeadline(context_, slice.state, bytes)) {
    return true;
  }
  return bytes / 2 >= limit || JobSizeOf(context_).Outgrown(bytes, oldest.size_bytes());
}

// It is better to learn now that a slice takes too long than at its deadline. One that was as large
// when this primary found it is left for its turn, or a restart of the fleet would make a herd.
bool Agenda::Untried(const Entry& entry) const {
  const LiveSlice& slice = *entry.slice;
  const std::uint64_t bytes = SizeBytes(slice.runs);
  const bool is_new = slice.state.loaded != Instant{} && !slice.runs.back()->rewritten;
  return (is_new || bytes / 2 >= entry.known_bytes) && JobSizeOf(context_).InDoubt(bytes);
}

// It goes as late as it safely can, since more writes may follow, or its trigger may come first.
std::optional<Instant> Agenda::SplitForSlowdown(const Entry& entry) const {
  const LiveSlice& slice = *entry.slice;
  const Duration interval = context_.settings.interval;
  const std::uint64_t bytes = SizeBytes(slice.runs);
  const Duration head_start = schedule::Slowdown{tree_.size_bytes(), interval}.HeadStart(bytes);
  if (head_start == 0s || bytes / 2 < IndivisibleBytes(slice) || context_.shared.pool_paused)
    return std::nullopt;
  const Instant purged = PurgedWithNoJob(slice);
  if (purged == Instant::max()) return std::nullopt;
  const Instant due = purged + interval - head_start;
  // If that passed in an absence it is left for its turn, or the whole fleet would ask at once.
  if (due < returned_ && bytes / 2 < entry.known_bytes) return std::nullopt;
  return due;
}

Instant Agenda::Trigger(const LiveSlice& slice) const {
  const schedule::Steering steering = SteeringOf(context_, slice.family);
  const Instant trigger = steering.Trigger(slice.state);
  const Instant deadline = steering.Deadline(slice.state);
  const Duration head_start = JobSizeOf(context_).HeadStart(SizeBytes(slice.runs));
  const Instant purged = PurgedWithNoJob(slice);
  if (purged == slice.state.purged_through)
    return steering.Missed(slice.state) ? trigger : std::min(trigger, deadline - head_start);

  // This is only in case its oldest run does not leave after all.
  const Instant last_resort = std::max(trigger, deadline + (2 * LapseSlack(context_)));
  if (purged == Instant::max()) return last_resort;
  // One flush gives many slices the run that will stay, so they must not all go by its deadline.
  const Instant later = purged + context_.settings.interval;
  return std::min({last_resort, later - head_start, steering.PhaseBefore(slice.state, later)});
}

// Under office hours it can't count on expiry, since the pool may be closed if that fails it.
Instant Agenda::PurgedWithNoJob(const LiveSlice& slice) const {
  return pool_clock_ ? slice.state.purged_through : PurgedByExpiry(context_, tree_, slice);
}

// Such a job would keep the runs from leaving, and so make a slice late that needs no job at all.
bool Agenda::OnlyHinders(const LiveSlice& slice, RunSpan inputs) const {
  if (inputs.empty() || PurgedByExpiry(context_, tree_, slice) < Instant::max()) return false;
  // Dead space is worth holding a run back for, as long as the job can end before all have expired.
  const RunSpan leaving = slice.wasteful ? inputs : inputs.last(1);
  const Duration life = GoneBy(leaving).value_or(Expiry::max()) - ToExpiry(context_.Horizon());
  return JobSizeOf(context_).Takes(SizeBytes(inputs)) >
         std::max(life, Duration{}) + LapseSlack(context_);
}

Instant Agenda::NextRewrite(const LiveSlice& slice) const {
  const schedule::Steering steering = SteeringOf(context_, slice.family);
  // Only a turn in a catch-up is shown as after the deadline.
  const Instant next = std::min(
      Trigger(slice), std::max(steering.Deadline(slice.state), steering.Trigger(slice.state)));
  const Instant erasure = context_.settings.purge_before;
  return slice.state.purged_through < erasure ? std::min(next, erasure) : next;
}

bool Agenda::HeldBack(Lane lane) const {
  if (lane == kMerge) {
    return context_.flood_cut_bytes < UINT64_MAX && running_[kMerge] >= kMostMergesInFlood &&
           tallest_pile() <= kMostRuns + (kMostRuns / 2);
  }
  return lane == kPeriodic && (resuming_ > 0 || context_.shared.pool_paused);
}

void Agenda::Wake() {
  if (std::exchange(awake_, true)) return;
  timer_.Set(Duration::zero(), [this] { Dispatch(); });
}

void Agenda::Dispatch() {
  awake_ = true;
  const Instant now = context_.journal.Now();
  WatchClock(now);
  Instant next = Instant::max();
  for (const Lane lane : {kSplit, kPeriodic, kErasure, kMerge}) {
    while (!queues_[lane].empty() && !HeldBack(lane)) {
      const auto [due, id] = *queues_[lane].begin();
      const bool rush = lane == kPeriodic && jobs_.slowed_by_edits() &&
                        now - due > context_.settings.interval / kTicksPerInterval;
      if (running_[lane] >= (rush ? kMostInARush : kMostRunning[lane])) break;
      if (due > now) {
        next = std::min(next, due);
        break;
      }
      Begin(entries_.at(id), lane, now);
    }
  }
  awake_ = false;
  if (next == Instant::max()) return;
  // The least wait keeps it from spinning while the database's time lags behind this host's.
  const Duration most = context_.settings.interval / kLooksPerInterval;
  timer_.Set(std::max<Duration>(std::min(next - now, most), 1ms), [this] { Dispatch(); });
}

void Agenda::Begin(Entry& entry, Lane lane, Instant now) {
  ++running_[lane];
  const Ask ask = entry.retries[lane] ? entry.retries[lane]->ask : Ask{.first = now};
  if (lane == kMerge) {
    entry.taking_merge = true;
    Review(entry);
    scope_.Spawn(Merge(entry.slice, ask));
    return;
  }
  // A join has more ways to fail, so a rewrite that has had to wait goes alone.
  std::vector<SliceRef> slices = {entry.slice};
  if (lane == kPeriodic && ask.refusals == 0) slices = WithSmallNeighbours(entry.slice, now);
  for (const SliceRef& slice : slices) {
    Entry& taken = *Find(*slice);
    taken.rewriting = true;
    Review(taken);
  }
  scope_.Spawn(Rewrite(entry.slice, std::move(slices), lane, ask));
}

std::vector<SliceRef> Agenda::WithSmallNeighbours(const SliceRef& slice, Instant now) {
  const std::vector<SliceRef>& all = tree_.slices(slice->family);
  const schedule::Steering steering = SteeringOf(context_, slice->family);
  const auto describe = [&](std::size_t position) -> std::optional<Joinable> {
    if (position >= all.size() || Find(*all[position])->rewriting) return std::nullopt;
    const Duration left = steering.Deadline(all[position]->state) - now;
    return Joinable{SizeBytes(all[position]->runs),
                    std::max(0.0, ToSeconds(left) / ToSeconds(context_.settings.interval))};
  };
  const std::uint64_t cut =
      std::min({size_.CutBytes(), context_.flood_cut_bytes,
                schedule::Slowdown{tree_.size_bytes(), size_.interval}.CutBytes()});
  const auto [first, last] = SlicesToJoin(slice->position, cut, describe);
  return {all.begin() + first, all.begin() + last + 1};
}

Task<> Agenda::Merge(SliceRef slice, Ask ask) {
  const Result<> merged = co_await jobs_.Merge(slice, ask, [this, slice] {
    if (Entry* entry = Find(*slice)) {
      entry->taking_merge = false;
      Review(*entry);
    }
  });
  End(slice, kMerge, ask, merged);
}

Task<> Agenda::Rewrite(SliceRef due, std::vector<SliceRef> slices, Lane lane, Ask ask) {
  const schedule::Cause cause = lane == kSplit     ? schedule::Cause::kWrites
                                : lane == kErasure ? schedule::Cause::kErasure
                                                   : schedule::Cause::kPeriodic;
  const Result<> rewritten = co_await jobs_.Rewrite(slices, cause, ask);
  for (const SliceRef& slice : slices) {
    Entry* entry = Find(*slice);
    if (entry == nullptr) continue;
    entry->rewriting = false;
    // It has done whatever any other job was waiting to do.
    if (rewritten) {
      entry->retries = {};
      entry->called = false;
      entry->clock_offset = clock_offset_;
      entry->known_bytes = SizeBytes(slice->runs);
    }
    Review(*entry);
  }
  End(due, lane, ask, rewritten);
}

void Agenda::End(const SliceRef& slice, Lane lane, Ask ask, const Result<>& result) {
  --running_[lane];
  if (Resize()) ReviewAll();
  Wake();
  (lane == kMerge || lane == kSplit ? merge_failure_ : rewrite_failure_) =
      result ? "" : result.error().message;
  Entry* entry = Find(*slice);
  if (entry == nullptr) return;

  std::unique_ptr<Retry>& retry = entry->retries[lane];
  if (result) {
    retry.reset();
  } else {
    Rare<"engine: job to be retried">();
    io::Runtime& runtime = context_.shared.runtime;
    if (!retry) {
      const Settings& settings = context_.settings;
      const std::uint64_t salt = runtime.random().Next();
      retry = std::make_unique<Retry>(
          Retry{ask,
                lane == kPeriodic
                    ? schedule::Backoff::Periodic(settings.identity, salt, settings.interval)
                    : schedule::Backoff::Urgent(settings.identity, salt),
                std::make_unique<io::Timer>(runtime)});
    }
    ++retry->ask.refusals;
    const Duration early = lane == kPeriodic ? OnRefusal(*slice) : Duration::zero();
    retry->rest->Set(retry->backoff.Next(early), [this, entry] { Review(*entry); });
  }
  Review(*entry);
}

// Returns how long there is until the slice's deadline.
Duration Agenda::OnRefusal(const LiveSlice& slice) {
  Journal& journal = context_.journal;
  const Instant now = journal.Now();
  // This tells the next primary that the wait was no outage, so that it adds no wait of its own.
  if (now - journal.logged_time() > context_.settings.interval / kSignsOfLifePerInterval) {
    journal.Append({});
  }
  return SteeringOf(context_, slice.family).Deadline(slice.state) - now;
}

void Agenda::Describe(EngineReport& report) const {
  report.merges_running = running_[kMerge] + running_[kSplit];
  report.rewrites_running = running_[kPeriodic] + running_[kErasure];
  if (report.due_slices == 0) return;
  if (context_.shared.pool_paused) {
    report.why_waiting = "the pool is paused";
  } else if (context_.manifest.cession) {
    report.why_waiting = "it is being split, and the new partition has yet to start";
  } else if (const Instant now = context_.journal.Now() - context_.manifest.schedule.setback.offset;
             pool_clock_ && !rewrite_failure_.empty() && pool_clock_->Next(now).first <= now) {
    report.why_waiting =
        fmt::format("the pool is {}, until {}", schedule::Describe(pool_clock_->hours()),
                    FormatTime(pool_clock_->Next(now).second));
  } else if (!rewrite_failure_.empty()) {
    report.why_waiting = "the last attempt failed, and is being retried: " + rewrite_failure_;
  }
}

}  // namespace neap::engine
