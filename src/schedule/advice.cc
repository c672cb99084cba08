#include "schedule/advice.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace neap::schedule {
namespace {

// journal/advice.md has the measurements behind these. Amounts are shares of the fleet.

// The waste that a worker may cause in each interval. It saves what it doesn't spend, up to a
// point, and with full savings has a displaced slice close this share of its gap.
constexpr double kBudget = 0.015;
constexpr double kMostSavings = 0.02;
constexpr double kFromSavings = 0.3;
constexpr double kLeastFraction = 0.002;
// Waves that keep coming keep it in debt. It then earns less, so that the few intervals after the
// first of them stay under 2% too.
constexpr double kEarnedInDebt = 0.8;

// Rewrites beyond this multiple of the usual rate are a crowd. It needs room in proportion to its
// size, savings or none.
constexpr double kEvenRate = 1.4;
constexpr double kPerCrowd = 3;
// That is limited to what fits a wave on a third of the fleet into a pool of 1.65 times the load,
// and to less as the debt grows. Only a still larger wave gets more.
constexpr double kForWave = 0.3;
constexpr double kForWaveInDebt = 0.12;
constexpr double kDeepDebt = 0.05;
constexpr double kLargeWave = 0.35;
constexpr double kPerLargerWave = 2;

// The way home costs half a rewrite, so the budget covers it for this much in each interval. It is
// advanced for the largest crowd, and then has to be earned.
constexpr double kCalm = 2 * kBudget;
constexpr double kAdvance = 0.8;

// A worker is idle if nothing waits and fewer offers than this find it full. Until it has done a
// few jobs it can't tell.
constexpr double kIdle = 0.6;
constexpr double kJobsToTell = 32;

// In intervals: what the first job is taken to stand for.
constexpr double kFirstLook = 0.01;

// Anything may arrive from a peer, and NaN fails both comparisons.
double Share(double number) { return number > 0 ? std::min(number, 1.0) : 0; }

}  // namespace

void Adviser::Ledger::Add(const Job& job, double elapsed) {
  const double kept = std::exp(-elapsed);
  const auto job_bytes = static_cast<double>(std::max<std::uint64_t>(job.bytes, 1));
  watched = watched * kept + 1 - kept;
  bytes = bytes * kept + job_bytes;
  share = job_bytes / bytes * watched;
  displaced = displaced * kept + (job.drift.displaced ? share : 0);
  crowd = std::max(0.0, crowd - kEvenRate * elapsed) + share;
  largest_crowd = std::max(largest_crowd, crowd);
  savings += kBudget * elapsed * (savings < 0 ? kEarnedInDebt : 1);
  owed = std::max(0.0, owed - std::max(0.0, savings - kMostSavings));
  savings = std::min(savings, kMostSavings);
}

double Adviser::Ledger::AfterBurst() const {
  const double for_wave =
      std::clamp(kForWave * (1 + savings / kDeepDebt), kForWaveInDebt, kForWave);
  const double most = std::max(for_wave, kPerLargerWave * (crowd - kLargeWave));
  return Share(std::max(
      {kLeastFraction, kFromSavings * savings / kMostSavings, std::min(kPerCrowd * crowd, most)}));
}

Advice Adviser::Advise(const Job& job, Pressure pressure, Uptime now) {
  const Duration interval = std::max<Duration>(job.interval, 1us);
  Ledger& ledger = ledgers_[std::bit_width(static_cast<std::uint64_t>(interval.count()))];
  const Duration elapsed = now - std::exchange(ledger.updated, now);
  ledger.Add(job, ledger.watched > 0 ? ToSeconds(elapsed) / ToSeconds(interval) : kFirstLook);

  const double doubt = std::exp(-static_cast<double>(++jobs_) / kJobsToTell);
  const Advice advice{
      .after_burst = ledger.AfterBurst(),
      .adrift = kLeastFraction,
      .calm = ledger.displaced < kCalm && ledger.owed <= kAdvance * ledger.largest_crowd,
      .idle = pressure.queued == 0 && pressure.busy + doubt < kIdle};

  const double gap = ledger.share * Share(job.drift.gap);
  if (job.drift.displaced) {
    ledger.savings -= gap * advice.after_burst;
  } else if (advice.calm) {
    ledger.owed += gap;
  } else {
    ledger.savings -= gap * advice.adrift;
  }
  return advice;
}

Advice SecondOpinion::Weigh(const Advice& advice) {
  const Advice other = std::exchange(last_, advice);
  return {std::min(Share(advice.after_burst), Share(other.after_burst)),
          std::min(Share(advice.adrift), Share(other.adrift)), advice.calm && other.calm,
          advice.idle && other.idle};
}

}  // namespace neap::schedule
