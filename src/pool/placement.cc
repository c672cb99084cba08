#include "pool/placement.h"

#include <algorithm>
#include <cmath>
#include <deque>

#include "base/rare.h"
#include "pool/watchdog.h"
#include "schedule/measures.h"

namespace neap::pool {
namespace {

using Step = schedule::Search::Step;

constexpr Duration kCrowdedFor = 1s;
constexpr std::size_t kMostFailures = 4;  // Of workers that were reached, before the job gives up.

constexpr Duration kFirstLook = 300ms;
constexpr int kLooksPerInterval = 1000;  // At the least, and yet no more than one a second.
// A job may move once its worker would need this share of the lateness that is allowed, or this
// long.
constexpr int kShareOfAllowance = 8;
constexpr Duration kLongestPatience = 30s;
// And only to one that would do all of it this many times sooner. Sharing a worker costs less.
constexpr int kLeastGain = 2;
// A worker this many times slower than is usual gets a long job only as a last resort.
constexpr double kCrawl = 4;
constexpr int kChoosyRescues = 3;  // Offers that ask for full speed, before any slot will do.
constexpr Duration kRecently = 20s;
// What a host has heard of speeds may all be from the slow worker, if no other has measured its
// own. So after this many times its patience it asks them anyway.
constexpr int kHearsayLasts = 3;
constexpr std::size_t kMarks =
    4;  // Of progress, about a pulse apart, by which its speed is judged.
constexpr double kSlowestStretch = 1e4;

}  // namespace

// An attempt that runs beside its placement.
class Placement::Try {
 public:
  Try(Placement& placement, std::unique_ptr<Line> given, Offer offer)
      : line(std::move(given)),
        attempt(std::in_place, placement.commons_.runtime, placement.commons_.store, *line,
                placement.job_),
        tab(std::make_shared<Ledger::Tab>(placement.commons_.ledger, placement.job_.claim.tenant,
                                          placement.job_.reason, placement.job_.claim.interval)),
        runtime_(placement.commons_.runtime) {
    scope_.Spawn(Drive(std::move(offer), placement.ended_));
    scope_.Spawn(Count());
  }

  [[nodiscard]] Progress& progress() { return attempt->progress(); }
  // Since it started, less the time that it has waited for this host.
  [[nodiscard]] Duration Spent() {
    return runtime_.Now() - progress().started.value_or(runtime_.Now()) - progress().held.total();
  }
  // How much longer it would need, at the speed of its last few seconds.
  [[nodiscard]] Duration Needs(std::uint64_t input_bytes) {
    const Mark& last = marks_.back();
    if (Spent() - last.spent >= 2 * kPulse) return Scale(kPulse, kSlowestStretch);
    const Duration taken = last.spent - marks_.front().spent;
    const double times = static_cast<double>(input_bytes - std::min(input_bytes, last.bytes)) /
                         static_cast<double>(last.bytes - marks_.front().bytes + 1);
    // One that has all of its input may still be far from done.
    return std::max(Scale(taken, std::min(times, kSlowestStretch)), Spent() / 2);
  }

  std::unique_ptr<Line> line;
  std::optional<Attempt> attempt;
  std::shared_ptr<Ledger::Tab> tab;
  std::optional<Result<Outcome>> outcome;

 private:
  struct Mark {
    Duration spent{};
    std::uint64_t bytes = 0;
  };

  Task<> Drive(Offer offer, Signal& ended) {
    outcome = co_await attempt->Run(std::move(offer));
    progress().changed.NotifyAll();
    ended.NotifyAll();
  }
  Task<> Count() {
    while (!outcome) {
      const std::uint64_t bytes = std::max(marks_.back().bytes, progress().taken_bytes.value_or(0));
      if (progress().started) tab->Reach(bytes);
      if (Spent() - marks_.back().spent >= kPulse / 2) marks_.push_back({Spent(), bytes});
      if (marks_.size() > kMarks) marks_.pop_front();
      co_await progress().changed.Wait();
    }
  }

  const io::Runtime& runtime_;
  std::deque<Mark> marks_{1};
  Scope scope_;
};

Placement::Placement(Commons& commons, const Job& job, Uptime claimed)
    : commons_(commons), job_(job), claimed_(claimed), company_(++commons.placements) {}

Placement::~Placement() { --commons_.placements; }

Task<Result<Outcome>> Placement::Run() {
  NEAP_CO_LET(offer_, co_await MakeOffer(job_, commons_.runtime.Now() >= commons_.crowded_until));
  NEAP_CO_LET(current_, co_await Place());
  scope_.Spawn(LookAround());
  while (!current_->outcome) co_await ended_.Wait();
  scope_.Cancel();
  co_return Conclude(std::move(current_));
}

// Returns a try that was admitted, or the last that was not.
Task<Result<std::unique_ptr<Placement::Try>>> Placement::Place() {
  Lines& lines = commons_.lines;
  schedule::Search search(commons_.looks);
  std::set<Address> tried;
  std::optional<Address> least;
  std::size_t failures = 0;
  for (bool reachable = true;;) {
    const Step step = search.Next(reachable ? lines.Untried(tried) : 0, commons_.runtime.Now());
    const bool back = step == Step::kGoBack && least;
    const bool last = step == Step::kGoBack || step == Step::kAskLast;
    auto line = co_await lines.Take({.tried = tried,
                                     .paid = step == Step::kAskFurther,
                                     .desperate = !least,
                                     .only = back ? least : std::nullopt});
    if (!line) {
      if (back || !least) co_return Failure(std::move(line.error()));
      reachable = false;
      continue;
    }
    const Address worker = (*line)->worker;
    std::unique_ptr<Try> asked = co_await Ask(std::move(*line), last);
    if (asked->progress().started) search.OnStarted();
    if (asked->progress().admitted || !asked->outcome) co_return asked;

    const Result<Outcome>& outcome = *asked->outcome;
    const bool usable = outcome && std::isfinite(outcome->occupancy);
    if (usable ? last : back || ++failures == kMostFailures) co_return asked;
    if (!usable && !least && lines.Untried(tried) == 0) co_return asked;
    if (usable && search.OnRefused(outcome->occupancy)) least = worker;
    std::ignore = Conclude(std::move(asked));
  }
}

Task<std::unique_ptr<Placement::Try>> Placement::Ask(std::unique_ptr<Line> line, bool may_wait,
                                                     std::optional<Duration> within) {
  Offer offer = offer_;
  offer.cap = commons_.cap;
  offer.claim.due_in -= commons_.runtime.Now() - claimed_;
  offer.claim.may_wait = may_wait;
  offer.may_share = within && ++rescues_ > kChoosyRescues;
  if (within) {
    offer.least_bytes_per_s = Speed(*within);
  } else if (!may_wait) {
    offer.least_bytes_per_s =
        std::min(Speed(Patience()), commons_.speeds.Usual().value_or(0) / kCrawl);
  }
  auto asked = std::make_unique<Try>(*this, std::move(line), std::move(offer));
  while (!asked->progress().admitted && !asked->outcome) co_await asked->progress().changed.Wait();
  co_return asked;
}

Task<> Placement::LookAround() {
  io::Runtime& runtime = commons_.runtime;
  const Duration longest = std::max<Duration>(job_.claim.interval / kLooksPerInterval, kPulse);
  for (Duration pause = kFirstLook;; pause = std::min(2 * pause, longest)) {
    co_await io::Sleep(runtime, runtime.random().Between(pause / 2, pause));
    const std::optional<Duration> within = TimeToBeat();
    if (current_->progress().started && !within) {
      pause = kPulse / 2;
    } else if ((within ? commons_.rescues : commons_.looks).Spend(runtime.Now())) {
      co_await TryElsewhere(within);
      if (within && rescues_ <= kChoosyRescues) pause = kFirstLook / 2;
    }
  }
}

Task<> Placement::TryElsewhere(std::optional<Duration> within) {
  std::set<Address> tried = {current_->line->worker};
  auto line = co_await commons_.lines.Take({.tried = tried, .paid = true, .desperate = true});
  if (!line || (current_->progress().started && !within)) co_return;
  std::unique_ptr<Try> rival = co_await Ask(std::move(*line), false, within);
  if (!rival->progress().started) {
    if (rival->outcome) std::ignore = Conclude(std::move(rival));
    co_return;
  }
  (within ? commons_.rescues : commons_.looks).Refund();
  if (within) {
    Rare<"pool: a job left a slow worker">();
    ++moves_;
    commons_.lines.OnSlow(current_->line->worker);
  } else if (current_->progress().started) {
    co_return;
  } else {
    Rare<"pool: a job left a queue for a free worker">();
  }
  current_ = std::move(rival);
  ended_.NotifyAll();
}

// How soon another worker would have to do the job, if the one that has it is too slow.
std::optional<Duration> Placement::TimeToBeat() const {
  const Duration spent = current_->Spent();
  if (spent < 2 * kPulse * (1 << moves_)) return std::nullopt;
  const Duration needed = current_->Needs(job_.InputBytes());
  if (spent + needed < Patience()) return std::nullopt;
  const Duration within = needed / kLeastGain;
  if (spent >= kHearsayLasts * Patience()) return within;
  const std::optional<double> usual = commons_.speeds.Usual(commons_.runtime.Now() - kRecently);
  return usual && *usual < Speed(within) ? std::nullopt : std::optional(within);
}

Duration Placement::Patience() const {
  return std::min(schedule::Allowance(job_.claim.interval) / kShareOfAllowance, kLongestPatience);
}

double Placement::Speed(Duration time) const {
  return static_cast<double>(job_.InputBytes()) / ToSeconds(time);
}

Result<Outcome> Placement::Conclude(std::unique_ptr<Try> ended) {
  Result<Outcome> outcome = *std::move(ended->outcome);
  if (outcome) {
    const std::size_t sharing = std::max(company_, commons_.placements);
    outcome->timing = {ended->Spent(), ended->progress().held.total() / static_cast<int>(sharing)};
  }
  got_wrong_patch_ = got_wrong_patch_ || ended->attempt->got_wrong_patch();
  ended->attempt.reset();
  if (outcome && outcome->bytes_per_s)
    commons_.speeds.Add(*outcome->bytes_per_s, commons_.runtime.Now());
  if (outcome && outcome->refused) commons_.crowded_until = commons_.runtime.Now() + kCrowdedFor;
  if (outcome && std::isfinite(outcome->occupancy)) {
    commons_.lines.Keep(std::move(ended->line));
  } else if (outcome || outcome.error().kind == ErrorKind::kUnavailable) {
    commons_.lines.OnDown(ended->line->worker);
  }
  if (outcome && !outcome->refused) {
    ended->tab->Reach(job_.InputBytes());
    outcome->tab = std::move(ended->tab);
  }
  return outcome;
}

}  // namespace neap::pool
