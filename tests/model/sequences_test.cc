// The scheduler's promises through random sequences of events, on new fleets and on settled ones.
#include <gmock/gmock.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "base/random.h"
#include "model/invent.h"
#include "model/simulation.h"

namespace neap::model {
namespace {

constexpr std::size_t kBins = schedule::kBinsPerInterval;
constexpr double kHour = 1.0 / 168;
constexpr double kRestart = 120.0 / 604800;

// 100,000 slices that were loaded together, on a pool of twice their load.
Scenario NewFleet(std::uint32_t intervals, std::uint64_t seed = 1) {
  Scenario scenario{
      .interval = std::chrono::days(7), .intervals = intervals, .workers = 20, .headroom = 2};
  Random random(seed);
  AddFleet(scenario, {.databases = 300, .families = 3, .bytes = 100'000 * kGiB, .sigma = 1.5},
           random);
  return scenario;
}

// Over the ideal bin.
double Peak(const Scenario& scenario, const Outcome& outcome, std::size_t from = 0) {
  return std::ranges::max(std::span(outcome.demand).subspan(from * kBins)) * kBins /
         scenario.FleetBytes();
}

TEST(Sequences, AWeeklyPauseDoesNotKeepANewFleetFromSpreading) {
  Scenario scenario = NewFleet(3);
  for (int week = 0; week < 3; ++week) scenario.events.emplace(week + 0.1, PoolPause{kHour});
  const Outcome outcome = Simulate(scenario, {});
  EXPECT_LT(Peak(scenario, outcome), 2);
  EXPECT_LT(std::ranges::max(outcome.lateness), 0.05);
}

TEST(Sequences, NoPauseOrPowerLossLinesANewFleetUpAgain) {
  for (const Event event : {Event(PoolPause{kHour / 60}), Event(PowerLoss{24 * kHour, kRestart}),
                            Event(PowerLoss{0.3, kRestart})}) {
    Scenario scenario = NewFleet(2);
    scenario.events.emplace(0.5, event);
    EXPECT_LT(Peak(scenario, Simulate(scenario, {})), 2);
  }
}

TEST(Sequences, ASecondPowerLossFitsThePoolToo) {
  Scenario scenario = NewFleet(5);
  scenario.events.emplace(1, PowerLoss{1, kRestart});
  scenario.events.emplace(2.7, PowerLoss{0.6, kRestart});
  const Outcome outcome = Simulate(scenario, {});
  EXPECT_LT(Peak(scenario, outcome, 3), 2);
  EXPECT_LT(std::ranges::max(outcome.lateness), 0.6);
}

TEST(Sequences, ALongerIntervalKeepsACatchUpSpread) {
  Scenario scenario = NewFleet(4);
  scenario.events.emplace(2, PowerLoss{1, kRestart});
  scenario.events.emplace(3.05, SetInterval{1.05});
  EXPECT_LT(Peak(scenario, Simulate(scenario, {}), 3), 3);
}

TEST(Sequences, AWaveOnEveryTenantIsGoneAfterSixIntervals) {
  Scenario scenario = NewFleet(12);
  scenario.charge_bursts = true;
  Random random(1);
  AddWave(scenario, 4, 1, 1, random);
  EXPECT_LT(Peak(scenario, Simulate(scenario, {}), 10), 1.15);
}

TEST(Sequences, SoIsOneThatTheWorkersHaveForgotten) {
  for (const bool once : {true, false}) {
    Scenario scenario = NewFleet(12);
    Random random(1);
    AddWave(scenario, 4, 0.3, 1, random);
    if (once) scenario.events.emplace(5.5, PowerLoss{0, kRestart});
    scenario.advice.restarts = once ? 0 : 1;
    EXPECT_LT(Peak(scenario, Simulate(scenario, {}), 10), 1.15) << once;
  }
}

// Outages and pauses of any length, each once the fleet has caught up from the last.
TEST(Sequences, EveryCatchUpKeepsItsBoundAndFitsThePool) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    Scenario scenario = NewFleet(7, seed);
    const bool settled = seed % 2 == 1;
    std::map<Instant, double> lengths;  // By their ends.
    for (double at = (settled ? 3 : 0) + random.Fraction(); at < 5;) {
      // A longer one, while slices are still off their phases, is a known issue.
      const double length = (at < 2 ? 0.3 : 1.2) * std::pow(random.Fraction(), 3);
      scenario.events.emplace(
          at, random.Chance(0.5) ? Event(PoolPause{length}) : Event(PowerLoss{length, kRestart}));
      at += length;
      lengths.emplace(StartOf(scenario) + Scale(scenario.interval, at), length);
      at += std::min(0.05 + 1.5 * length, 0.6) + std::pow(random.Fraction(), 2);
    }
    const auto check = [&](const Family&, const schedule::Rewrite& rewrite) {
      Instant bound = rewrite.purged_through + Scale(scenario.interval, 1.05);
      if (const auto next = lengths.upper_bound(rewrite.finished); next != lengths.begin()) {
        const auto [end, length] = *std::prev(next);
        bound = std::max(bound, end + Scale(scenario.interval, std::min(0.05 + 1.5 * length, 0.6)));
      }
      ASSERT_LE(rewrite.finished, bound);
    };
    const Outcome outcome = Simulate(scenario, {.seed = seed, .on_rewrite = check});
    EXPECT_LT(Peak(scenario, outcome), 2.05);
    EXPECT_EQ(outcome.still_late, 0);
  }
}

TEST(Sequences, AfterAnyMixOfEventsTheFleetIsFlatAndOnTimeAgainAndNothingStarvedMeanwhile) {
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    Scenario scenario = NewFleet(14, seed);
    scenario.charge_bursts = true;
    const double first = seed % 2 == 0 ? 0 : 2;
    double away = 0;
    for (int event = 0; event < 12; ++event) {
      const double at = first + 2 * random.Fraction();
      const double length = 0.4 * std::pow(random.Fraction(), 3);
      away += length;
      scenario.events.emplace(
          at, random.Chance(0.5) ? Event(PoolPause{length}) : Event(PowerLoss{length, kRestart}));
      scenario.events.emplace(at + length / 2, Migrate{static_cast<std::uint32_t>(event)});
    }
    AddWave(scenario, first + 2 * random.Fraction(), random.Fraction(), 1, random);
    // It changes the phases, and leaves the fleet's ideal load about as it was.
    scenario.events.emplace(first + 2 * random.Fraction(), SetInterval{1.01});
    const auto check = [&](const Family&, const schedule::Rewrite& rewrite) {
      ASSERT_LE(rewrite.finished - rewrite.purged_through, Scale(rewrite.interval, 1.6 + away));
    };
    const Outcome outcome = Simulate(scenario, {.seed = seed, .on_rewrite = check});
    EXPECT_LT(Peak(scenario, outcome, 11), 1.15);
    EXPECT_LT(std::ranges::max(std::span(outcome.lateness).subspan(11)), 0.05);
    EXPECT_LT(std::ranges::max(std::span(outcome.waste).subspan(11)), 0.02);
  }
}

}  // namespace
}  // namespace neap::model
