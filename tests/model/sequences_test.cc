// The scheduler's promises through random sequences of events, on new fleets and on settled ones.
#include <gmock/gmock.h>

#include <algorithm>
#include <array>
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

TEST(Sequences, AndOneThatEveryProcessHasForgottenJustBeforeItWasToBeFlattened) {
  for (const double restart : {6.9, 7.5, 7.9}) {
    Scenario scenario = NewFleet(12);
    Random random(1);
    AddWave(scenario, 4, 0.3, 1, random);
    scenario.events.emplace(restart, PowerLoss{0.001, kRestart});
    EXPECT_LT(Peak(scenario, Simulate(scenario, {}), 10), 1.15) << restart;
  }
}

TEST(Sequences, TheLastOfTheWayHomeAfterAWaveMakesNoPeak) {
  Scenario scenario = NewFleet(14);
  Random random(1);
  AddWave(scenario, 2, 0.3, 1, random);
  scenario.events.emplace(6.5, PowerLoss{0.001, kRestart});
  EXPECT_LT(Peak(scenario, Simulate(scenario, {}), 8), 1.15);
}

// How far a change of interval moves the phases depends on when it comes.
constexpr std::array kTimesOfChange = {2.0, 3.0, 4.0, 5.0, 6.0};

TEST(Sequences, AnAbsenceAfterACutLeavesNoHerd) {
  for (const double at : kTimesOfChange) {
    for (const auto& [after, absence] : {std::pair(0.02, Event(PoolPause{kHour})),
                                         std::pair(1.2, Event(PowerLoss{0.1, kRestart}))}) {
      Scenario scenario = NewFleet(static_cast<std::uint32_t>(at) + 3);
      scenario.headroom /= 0.7;
      scenario.events.emplace(at, SetInterval{0.7});
      scenario.events.emplace(at + after, absence);
      EXPECT_LT(0.7 * Peak(scenario, Simulate(scenario, {})), 2.05) << at << " " << after;
    }
  }
}

TEST(Sequences, AChangeOfIntervalMakesNoHerdOfASettledFleet) {
  for (const double at : kTimesOfChange) {
    Scenario scenario = NewFleet(static_cast<std::uint32_t>(at) + 3);
    scenario.events.emplace(at, SetInterval{1.01});
    EXPECT_LT(Peak(scenario, Simulate(scenario, {})), 2) << at;
  }
}

TEST(Sequences, NorOfOneInItsFirstInterval) {
  for (const double factor : {0.6, 0.8, 0.99, 1.05, 1.5}) {
    for (const double at : {0.1, 0.55, 0.9}) {
      SCOPED_TRACE(testing::Message() << factor << " at " << at);
      Scenario scenario = NewFleet(3);
      const double shorter = std::min(factor, 1.0);
      scenario.headroom /= shorter;
      scenario.events.emplace(at, SetInterval{factor});
      const Outcome outcome = Simulate(scenario, {});
      // A cut of over a third is caught up by phase, beside slices that are not at theirs.
      EXPECT_LT(shorter * Peak(scenario, outcome), factor < 0.67 ? 2.6 : 2.1);
      EXPECT_LT(std::ranges::max(outcome.lateness), 0.05 + (1 - shorter));
    }
  }
}

TEST(Sequences, NorOfOneThatHasJustBegunToSteer) {
  for (const double factor : {0.9, 0.99, 1.05}) {
    for (const double at : {0.1, 0.4}) {
      SCOPED_TRACE(testing::Message() << factor << " at " << at);
      Scenario scenario = NewFleet(3);
      Random random(1);
      for (Family& family : scenario.families) family.age = random.Fraction();
      // Otherwise one large family's deadline is a herd by itself.
      for (Family& family : scenario.families) family.bytes = 100 * kGiB;
      const double shorter = std::min(factor, 1.0);
      scenario.headroom /= shorter;
      scenario.events.emplace(at, SetInterval{factor});
      const Outcome outcome = Simulate(scenario, {});
      EXPECT_LT(shorter * Peak(scenario, outcome), 2.1);
      EXPECT_LT(std::ranges::max(outcome.lateness), 0.05 + (1 - shorter));
    }
  }
}

TEST(Sequences, ALongerIntervalLateInACatchUpDoesNotReleaseTheRestAtOnce) {
  Scenario scenario = NewFleet(5);
  scenario.events.emplace(2, PoolPause{0.7});
  scenario.events.emplace(3.1, SetInterval{1.2});
  EXPECT_LT(Peak(scenario, Simulate(scenario, {})), 2.1);
}

// The change leaves the rest of the load one trigger: its deadline, which is near or has passed.
TEST(Sequences, NorDoesOneInTheCatchUpOfANewFleet) {
  struct Case {
    double at;
    Event absence;
    double change;
    double factor;
  };
  for (const auto& [at, absence, change, factor] :
       {Case{0.48, PowerLoss{0.45, kRestart}, 1.32, 1.03}, Case{0.1, PoolPause{1}, 1.45, 1.47},
        Case{0.6, PoolPause{0.41}, 1.2, 1.04}, Case{0.8, PoolPause{0.19}, 1.08, 1.1}}) {
    for (const bool restart : {false, true}) {
      SCOPED_TRACE(testing::Message() << change << " " << restart);
      Scenario scenario = NewFleet(3);
      scenario.events.emplace(at, absence);
      scenario.events.emplace(change, SetInterval{factor});
      if (restart) scenario.events.emplace(change + 0.01, PowerLoss{0, kRestart});
      const Outcome outcome = Simulate(scenario, {});
      EXPECT_LT(Peak(scenario, outcome), 2.5);
      EXPECT_LT(std::ranges::max(outcome.lateness), 0.6);
    }
  }
}

TEST(Sequences, ANewFleetThatIsDarkForMostOfAnIntervalFitsThePool) {
  for (const double down : {0.65, 0.8, 0.95}) {
    Scenario scenario = NewFleet(3);
    scenario.events.emplace(0.3, PowerLoss{down, kRestart});
    EXPECT_LT(Peak(scenario, Simulate(scenario, {})), 2.05) << down;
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

// An outage, a pause or a cut excuses lateness until its bound, and keeps that through a second.
class Excuses {
 public:
  explicit Excuses(const Scenario& scenario) : scenario_(scenario) {}

  // In initial intervals.
  void Add(double start, double end, double length, double interval) {
    double allowed = std::min((0.05 * interval) + (1.5 * length), 0.6 * interval);
    if (start < over_) allowed = std::max(allowed, allowed_);
    allowed_ = allowed;
    over_ = end + allowed;
    bounds_.emplace(At(start), At(over_));
  }

  [[nodiscard]] double over() const { return over_; }
  [[nodiscard]] Instant Bound(const schedule::Rewrite& rewrite) const {
    const Instant usual = rewrite.purged_through + Scale(rewrite.interval, 1.05);
    const auto next = bounds_.upper_bound(rewrite.finished);
    return next == bounds_.begin() ? usual : std::max(usual, std::prev(next)->second);
  }

 private:
  [[nodiscard]] Instant At(double time) const {
    return StartOf(scenario_) + Scale(scenario_.interval, time);
  }

  const Scenario& scenario_;
  std::map<Instant, Instant> bounds_;
  double allowed_ = 0;
  double over_ = 0;
};

// Pairs of outages, pauses and changes of interval, the second at any moment of the first's
// catch-up, with moves meanwhile. Peaks of over 2 are a known issue, but none may be a herd.
TEST(Sequences, EveryRewriteKeepsItsBoundThroughPairsOfEvents) {
  for (std::uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const bool settled = seed % 2 == 1;
    Scenario scenario = NewFleet(settled ? 7 : 5, seed);
    Excuses excuses(scenario);
    double interval = 1;
    double shortest = 1;
    double at = (settled ? 2 : 0) + random.Fraction();
    for (std::uint32_t event = 0; event < 2; ++event) {
      const double start = at;
      double length = 1.2 * std::pow(random.Fraction(), 3);
      if (random.Chance(0.4)) {
        const double factor = 0.7 + (0.6 * random.Fraction());
        scenario.events.emplace(at, SetInterval{factor});
        length = std::max(interval * (1 - factor), 0.0);
        interval *= factor;
        shortest = std::min(shortest, interval);
      } else {
        scenario.events.emplace(
            at, random.Chance(0.5) ? Event(PoolPause{length}) : Event(PowerLoss{length, kRestart}));
        at += length;
      }
      excuses.Add(start, at, length, interval);
      at += kHour + ((excuses.over() - at) * random.Fraction());
      scenario.events.emplace(at - (kHour / 2), Migrate{event});
    }
    scenario.headroom /= shortest;
    const auto check = [&](const Family&, const schedule::Rewrite& rewrite) {
      ASSERT_LE(rewrite.finished, excuses.Bound(rewrite));
    };
    const Outcome outcome = Simulate(scenario, {.seed = seed, .on_rewrite = check});
    EXPECT_LT(shortest * Peak(scenario, outcome), 3.5);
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
