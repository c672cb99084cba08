#include "schedule/advice.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "base/random.h"
#include "schedule/measures.h"

namespace neap::schedule {
namespace {

// journal/advice.md has the measurements behind these. Amounts are shares of the fleet.

// The waste that a worker may cause in each interval. It saves what it doesn't spend, up to a
// point. With half of that saved, a displaced slice closes this share of its gap.
constexpr double kBudget = 0.0188;
constexpr double kMostSavings = 0.013;
constexpr double kFromSavings = 0.4;
constexpr double kLeastFraction = 0.02;

// Rewrites beyond this multiple of the usual rate are a crowd. The pool can do its first part
// within the lateness that is allowed. The rest queues backwards from the deadline, at the rate
// that such a pool has to spare.
constexpr double kEvenRate = 2;
constexpr double kDoneLate = 0.04;
constexpr double kSpareRate = 1.03;
// That may overdraw the savings, by enough for two waves, and a large debt is not repaid while a
// wave is recent. A crowd of over half the fleet gets its room whatever it costs.
constexpr double kDeepestDebt = 0.056;
constexpr double kRecentWave = 0.1;
constexpr double kHugeCrowd = 0.5;
// Near that limit, this much of a crowd closes this share of its gap: what waves that keep coming
// can have within 2% waste. Workers reach the limit at different moments, so it begins before it.
constexpr double kNearLimit = 0.8;
constexpr double kCrowdInDebt = 0.36;
constexpr double kFractionInDebt = 0.15;

// Bursts have stopped when less than this was displaced lately, as far as a worker that has watched
// long enough can tell. A herd then goes just so far toward its phases that it adds no more than
// this to the load anywhere.
constexpr double kCalm = 0.015;
constexpr double kCalmAfterHerd = 0.065;  // Or that share of the herd, however large it was.
constexpr double kWatchedEnough = 2;
constexpr double kLeftOfHerd = 0.08;
constexpr double kWholeHerd = 0.62;  // One this large goes all the way.
// So does the first stretch of any gap, since slices whose phases lie within a herd often took no
// part in the wave.
constexpr double kWholeStretch = 0.17;
// Rewrites beyond this multiple of the usual rate are a lump, and chance makes them up to this
// size.
constexpr double kLumpyRate = 1.1;
constexpr double kLumpByChance = 0.03;
// A worker that has watched this long has seen every herd form, and knows its size better so.
constexpr double kSeenItAll = 3;
// The rest of the way waits for savings, and until the herd has been paid for.
constexpr double kHerdPaidFor = 0.1;
// In intervals: ever more slices are then sent home over this time. If all were from one moment on,
// they would land on those that had just gone before it.
constexpr double kSettingOut = 1;

// In intervals: how long the usual rate and a herd are remembered.
constexpr double kRateMemory = 4;
constexpr double kHerdMemory = 10;

// A worker is idle if nothing waits and fewer offers than this find it full. Until it has done a
// few jobs it can't tell.
constexpr double kIdle = 0.6;
constexpr double kJobsToTell = 32;
// It then calls forward one slice in the finished one's place, and one more for a free slot.
constexpr std::uint8_t kMostCalls = 2;
// In intervals: a backlog has arrived when a job is this late, and none was for a while at all.
constexpr double kBacklog = 0.02;
constexpr double kOnTime = 0.005;
constexpr double kWhile = 0.05;

// In intervals: what the first job is taken to stand for.
constexpr double kFirstLook = 0.01;

// Anything may arrive from a peer, and NaN fails both comparisons.
double Share(double number) { return number > 0 ? std::min(number, 1.0) : 0; }

}  // namespace

double Advice::ForDisplaced(double gap) const {
  return room >= gap ? 1 : std::max(after_burst, room / gap);
}

double Advice::ToFlatten(double gap) const {
  return gap <= kWholeStretch ? 1 : std::lerp(flatten, 1, kWholeStretch / gap);
}

void Adviser::Ledger::Add(const Job& job, double elapsed) {
  const double kept = std::exp(-elapsed / kRateMemory);
  const auto job_bytes = static_cast<double>(std::max<std::uint64_t>(job.bytes, 1));
  watched = watched * kept + (1 - kept) * kRateMemory;
  bytes = bytes * kept + job_bytes;
  share = job_bytes / bytes * watched;
  displaced = displaced * std::exp(-elapsed) + (job.drift.displaced ? share : 0);
  usual = std::lerp(displaced, usual, std::exp(-elapsed / kHerdMemory));
  crowd = std::max(0.0, crowd - kEvenRate * elapsed) + share;
  const double remembered = std::exp(-elapsed / kHerdMemory);
  sudden = std::max(sudden * remembered, job.drift.displaced ? crowd : 0);
  herd = std::max(herd * remembered, displaced - usual);

  // A herd comes round in each cycle, so one that formed before this worker started shows too.
  const bool catching_up = job.due_in < -Scale(job.interval, kUsualLateness);
  lump = std::max(0.0, lump - kLumpyRate * elapsed) + (catching_up ? 0 : share);
  adrift = adrift * std::exp(-elapsed) + (job.drift.gap > 0 ? share : 0);
  if (watched > 1 && watched < kSeenItAll)
    herd = std::max(herd, std::min(lump - kLumpByChance, adrift));
  if (savings > -kMostSavings || displaced < kRecentWave)
    savings = std::min(savings + kBudget * elapsed, kMostSavings);
  paid_for = Quiet() && watched > kWatchedEnough && herd < kHerdPaidFor ? paid_for + elapsed : 0;
}

bool Adviser::Ledger::Quiet() const { return displaced < std::max(kCalm, kCalmAfterHerd * herd); }

Advice Adviser::Ledger::Advise(double lot) const {
  const double saved = Share(2 * savings / kMostSavings);
  const bool affordable = savings > -kDeepestDebt || crowd > kHugeCrowd;
  const bool rationed =
      savings < -kNearLimit * kDeepestDebt && crowd > kDoneLate && crowd < kCrowdInDebt;
  const bool calm = Quiet() && watched > kWatchedEnough;
  // A wave that the pool spread out leaves the slices that it had yet to reach at their phases, and
  // others must not stop short on top of them.
  const double left = kLeftOfHerd * Share(1 - herd / kWholeHerd) * Share(sudden / (herd + 1e-9));
  const double even = herd / (herd + left + 1e-9);
  return {
      .after_burst = rationed ? kFractionInDebt : std::max(kLeastFraction, kFromSavings * saved),
      .room = affordable ? Share((crowd - kDoneLate) / kSpareRate) : 0,
      .adrift = 0,
      .flatten = calm ? even : 0,
      .home = paid_for > lot * kSettingOut && saved == 1,
      .unsure = Quiet() && !calm};
}

Advice Adviser::Advise(const Job& job, Pressure pressure, Uptime now) {
  const Duration interval = std::max<Duration>(job.interval, 1us);
  Ledger& ledger = ledgers_[std::bit_width(static_cast<std::uint64_t>(interval.count()))];
  const Duration elapsed = now - std::exchange(ledger.updated, now);
  ledger.Add(job, ledger.watched > 0 ? ToSeconds(elapsed) / ToSeconds(interval) : kFirstLook);

  Advice advice = ledger.Advise(Random(now.time_since_epoch().count()).Fraction());
  const double gap = Share(job.drift.gap);
  const double fraction = job.drift.displaced ? advice.ForDisplaced(gap) : advice.home ? 1 : 0;
  ledger.savings = std::max(ledger.savings - ledger.share * gap * fraction, -kDeepestDebt);

  // How busy it was before a backlog arrived says nothing about the room that is left now.
  if (job.due_in < -Scale(interval, kOnTime)) {
    const std::optional<Uptime> before = std::exchange(late_, now);
    const bool sudden = !before || now - *before > Scale(interval, kWhile);
    if (sudden && job.due_in < -Scale(interval, kBacklog)) jobs_ = 0;
  }
  const double doubt = std::exp(-static_cast<double>(++jobs_) / kJobsToTell);
  // After a pause, a backlog takes a moment to show.
  if (now - std::exchange(worked_, now) > Scale(interval, kWhile)) woke_ = now;
  if (now - woke_ >= Scale(interval, kOnTime) && pressure.queued == 0 &&
      pressure.busy + doubt < kIdle)
    advice.calls = pressure.full ? 1 : kMostCalls;
  return advice;
}

Advice SecondOpinion::Weigh(Advice advice, const Adviser::Job& job, Uptime now) {
  const Advice own = own_.Advise(job, {}, now);
  if (advice.unsure) advice.flatten = own.flatten;
  const Advice other = std::exchange(last_, advice);
  const auto least = [&](double Advice::* amount) {
    return std::min(Share(advice.*amount), Share(other.*amount));
  };
  return {.after_burst = least(&Advice::after_burst),
          .room = least(&Advice::room),
          .adrift = least(&Advice::adrift),
          .flatten = least(&Advice::flatten),
          .home = advice.home && other.home,
          .calls = other.calls > 0 ? std::min(advice.calls, kMostCalls) : std::uint8_t{0},
          .unsure = advice.unsure && other.unsure && own.unsure};
}

}  // namespace neap::schedule
