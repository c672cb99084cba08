// The scheduler's promises, on a fleet small enough for a test. tools/bench/programs/targets
// measures Harbor's.
#include "model/simulation.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "base/random.h"
#include "model/invent.h"
#include "model/sizing.h"

namespace neap::model {
namespace {

using testing::Each;
using testing::Lt;

constexpr std::size_t kBins = schedule::kBinsPerInterval;

// 40,000 slices. Ages are spread unless one is given.
Scenario SmallFleet(std::uint32_t intervals, std::optional<double> age = {}) {
  Scenario scenario{.interval = 20min, .intervals = intervals, .workers = 10, .headroom = 2};
  Random random(1);
  AddFleet(scenario,
           {.databases = 200,
            .families = 3,
            .bytes = 40'000 * kGiB,
            .sigma = 1.5,
            .age = age.value_or(0),
            .age_spread = age ? 0.0 : 1.0},
           random);
  return scenario;
}

std::span<const double> From(const std::vector<double>& values, std::size_t first) {
  return std::span(values).subspan(first);
}

// Over the ideal bin.
double PeakFrom(const Scenario& scenario, const Outcome& outcome, std::size_t interval) {
  return std::ranges::max(From(outcome.demand, interval * kBins)) * kBins / scenario.FleetBytes();
}

double MeanWasteFrom(const Outcome& outcome, std::size_t interval) {
  const auto waste = From(outcome.waste, interval);
  return std::reduce(waste.begin(), waste.end()) / static_cast<double>(waste.size());
}

double Lateness(const Outcome& outcome) { return std::ranges::max(outcome.lateness); }

TEST(Simulation, AnAlignedFleetConverges) {
  for (const double age : {0.0, 0.5, 0.99}) {
    const Scenario scenario = SmallFleet(7, age);
    const Outcome outcome = Simulate(scenario, {});
    EXPECT_LT(PeakFrom(scenario, outcome, 4), 1.15) << age;
    EXPECT_THAT(From(outcome.waste, 4), Each(Lt(0.02))) << age;
  }
}

TEST(Simulation, TheOtherPoliciesFallShortAsTheyAreKnownTo) {
  const Scenario scenario = SmallFleet(4, 1.5);
  EXPECT_GT(PeakFrom(scenario, Simulate(scenario, {{Rule::kNone}}), 3), 1.9);
  EXPECT_NEAR(Simulate(scenario, {{Rule::kJitter}}).waste[3], 0.125, 0.02);
  EXPECT_NEAR(PeakFrom(scenario, Simulate(scenario, {{Rule::kFixed}}), 0), 4.1, 0.3);
}

TEST(Simulation, ARestartHerdFitsThePoolThoughSomeKeepRestarting) {
  Scenario scenario = SmallFleet(6);
  scenario.events.emplace(2, PowerLoss{1, 0.001});
  for (int restart = 1; restart < 100; ++restart) {
    for (std::uint32_t db = 0; db < 20; ++db)
      scenario.events.emplace(3 + restart * 0.01, Migrate{db});
  }
  const Outcome outcome = Simulate(scenario, {});
  EXPECT_LT(PeakFrom(scenario, outcome, 3), 2);
  EXPECT_LT(PeakFrom(scenario, outcome, 4), 1.15);
  EXPECT_LT(Lateness(outcome), 0.6);
}

TEST(Simulation, ASlowReturnFitsAPoolThatReturnsSlowlyToo) {
  Scenario scenario = SmallFleet(6);
  scenario.events.emplace(2, PowerLoss{1, 0.35});
  scenario.events.emplace(3, PoolCapacity{0.25, 0.25});
  scenario.events.emplace(3.25, PoolCapacity{0.85, 1});
  const Outcome outcome = Simulate(scenario, {});
  EXPECT_LT(PeakFrom(scenario, outcome, 3), 2);
  EXPECT_LT(Lateness(outcome), 0.6);
}

TEST(Simulation, AFleetThatBeginsInTheDarkPlansItsCatchUpWhenItIsBack) {
  Scenario scenario = SmallFleet(1, 1.5);
  scenario.events.emplace(0, PowerLoss{0.2, 0});
  scenario.advice.silent = 1;  // So that none is called forward.
  const auto mirrored = [&](const Family& family, const schedule::Rewrite& rewrite) {
    if (rewrite.purged_through > StartOf(scenario)) return;
    const schedule::CatchUp only{rewrite.in_service, Scale(scenario.interval, 0.57)};
    const schedule::Steering steering(scenario.databases[family.db].identity, family.name,
                                      scenario.interval, {only.returned, {only}});
    ASSERT_EQ(rewrite.asked, steering.Trigger({rewrite.slice, rewrite.purged_through}));
  };
  EXPECT_GT(Simulate(scenario, {.on_rewrite = mirrored}).rewrites, 40'000);
}

TEST(Simulation, ADeadPoolIsCaughtUpOldestFirstWithNoHerdOfRetries) {
  Scenario scenario = SmallFleet(8);
  scenario.events.emplace(5.5, PoolCapacity{0, 0.5});
  std::vector<double> retries(50);
  const auto count = [&](Instant at, bool retry) {
    const auto bin = (at - StartOf(scenario)) / (scenario.interval / 1000) - 6000;
    if (retry && bin >= 0 && bin < 50) ++retries[bin];
  };
  const Outcome outcome = Simulate(scenario, {.on_ask = count});
  EXPECT_NEAR(Lateness(outcome), 0.55, 0.05);
  EXPECT_THAT(schedule::PeakOverAverage(retries), testing::AllOf(testing::Ge(1), Lt(3)));
  EXPECT_LT(PeakFrom(scenario, outcome, 5), 1.15);
}

TEST(Simulation, BurstsWasteLittleWhetherScatteredOrInWaves) {
  Random random(2);
  for (const bool charged : {false, true}) {
    Scenario scattered = SmallFleet(10);
    scattered.charge_bursts = charged;
    Scenario waves = scattered;
    AddScatteredBursts(scattered, 0, 1.5, 1, random);
    for (int wave = 0; wave < 5; ++wave) AddWave(waves, 3 + 1.5 * wave, 0.3, 1, random);
    EXPECT_LT(MeanWasteFrom(Simulate(scattered, {}), 5), 0.02);
    EXPECT_LT(MeanWasteFrom(Simulate(waves, {}), 5), 0.02);
  }
}

TEST(Simulation, SoDoFiveWavesOnAConvergedFleet) {
  Scenario scenario = SmallFleet(12);
  Random random(2);
  for (int wave = 0; wave < 5; ++wave) AddWave(scenario, 4.5 + 1.5 * wave, 0.3, 1, random);
  EXPECT_LT(MeanWasteFrom(Simulate(scenario, {}), 6), 0.02);
}

TEST(Simulation, BurstsWasteLittleEvenAsTheyBeginOnAConvergedFleet) {
  Scenario scenario = SmallFleet(10);
  Random random(4);
  AddScatteredBursts(scenario, 6, 1.5, 1, random);
  EXPECT_LT(MeanWasteFrom(Simulate(scenario, {}), 7), 0.02);
}

TEST(Simulation, ABurstOn30PercentOfTheFleetFitsAPoolOfFourTimesTheLoad) {
  Scenario scenario = SmallFleet(6);
  scenario.headroom = 4;
  for (std::uint32_t family = 0; family < scenario.families.size(); ++family) {
    scenario.events.emplace(4, Burst{family, 0.3});
  }
  EXPECT_LT(Lateness(Simulate(scenario, {})), 0.05);
}

// Tenants differ in size, so a wave on 30% of them can hit well over 30% of the bytes.
TEST(Simulation, AWaveOnWholeTenantsFitsAPoolThatGrowsWithTheBytesItHits) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Scenario scenario = SmallFleet(6);
    Random random(seed);
    AddWave(scenario, 4, 0.3, 1, random);
    double hit = 0;
    for (const auto& [at, event] : scenario.events) {
      hit += scenario.families[std::get<Burst>(event).family].bytes / scenario.FleetBytes();
    }
    scenario.headroom = 4 * std::max(1.0, hit / 0.3);
    EXPECT_LT(Lateness(Simulate(scenario, {})), 0.05) << seed;
  }
}

TEST(Simulation, TheHerdFromOneWaveBreaksUp) {
  Scenario scenario = SmallFleet(10);
  Random random(3);
  AddWave(scenario, 3, 1, 1, random);
  EXPECT_LT(PeakFrom(scenario, Simulate(scenario, {}), 8), 1.15);
}

TEST(Simulation, SoDoesThatOfAWaveWhichThePoolItselfRewrote) {
  Scenario scenario = SmallFleet(12);
  scenario.slice_bytes = kGiB / 4;
  scenario.charge_bursts = true;
  Random random(3);
  AddWave(scenario, 5, 0.3, 1, random);
  EXPECT_LT(PeakFrom(scenario, Simulate(scenario, {}), 10), 1.15);
}

TEST(Simulation, AnIntervalThatIsCutTo70PercentStaysWithinThePool) {
  Scenario scenario = SmallFleet(10);
  scenario.slice_bytes = kGiB / 4;
  scenario.events.emplace(5, SetInterval{0.7});
  EXPECT_LT(PeakFrom(scenario, Simulate(scenario, {}), 5), 2);
}

TEST(Simulation, AClockThatStepsBackMakesNothingLate) {
  Scenario scenario = SmallFleet(8);
  for (std::uint32_t db = 0; db < 100; ++db) scenario.events.emplace(5.2, ClockSkew{db, -0.4});
  const Outcome outcome = Simulate(scenario, {});
  EXPECT_LT(Lateness(outcome), 0.05);
  EXPECT_LT(MeanWasteFrom(outcome, 5), 0.005);
}

TEST(Simulation, APoolJustOverTheAverageLoadIsEnough) {
  const auto ignore = [](double, double) {};
  EXPECT_LE(SmallestHeadroom(SmallFleet(6), {}, {.after = 3}, ignore).value(), 1.05);
  Scenario unadvised = SmallFleet(1, 2);
  unadvised.advice.silent = 1;
  EXPECT_FALSE(SmallestHeadroom(unadvised, {}, {}, ignore));
}

TEST(Simulation, AnIdlePoolShortensACatchUpAsFarAsTheHostsCanTakeIt) {
  Scenario scenario = SmallFleet(2, 1.5);
  scenario.interval = std::chrono::days(7);
  scenario.headroom = 10;
  scenario.hosts = {.count = 10, .jobs = 32};
  EXPECT_LT(Lateness(Simulate(scenario, {})), 0.15);
  scenario.hosts->bytes_per_s = 2.5 * scenario.FleetBytes() / 10 / ToSeconds(scenario.interval);
  EXPECT_NEAR(Lateness(Simulate(scenario, {})), 0.45, 0.06);
}

TEST(Simulation, AHostsLimitOnJobsHoldsBackAPoolWithManySlots) {
  Scenario scenario = SmallFleet(4);
  scenario.limits = {.slots = 16};
  scenario.hosts = {.count = 1, .jobs = 32};
  EXPECT_LT(Lateness(Simulate(scenario, {})), 0.05);
  scenario.hosts->jobs = 4;  // So only four of the ten workers can be busy.
  EXPECT_GT(Lateness(Simulate(scenario, {})), 0.2);
}

TEST(Simulation, WorkersThatLieRestartOrSayNothingMakeNothingLate) {
  for (const AdviceFaults faults : {AdviceFaults{.lying = 0.1}, {.silent = 1}, {.restarts = 1}}) {
    Scenario scenario = SmallFleet(9);
    scenario.advice = faults;
    Random random(5);
    AddScatteredBursts(scenario, 0, 1.5, 1, random);
    const Outcome outcome = Simulate(scenario, {});
    EXPECT_LT(MeanWasteFrom(outcome, 5), 0.03);
    EXPECT_THAT(From(outcome.lateness, 5), Each(Lt(0.05)));
  }
}

TEST(Simulation, APoolThatClosesForTenHoursADayNeedsUnderTwiceTheLoad) {
  Scenario scenario = SmallFleet(8);
  scenario.interval = std::chrono::days(7);
  scenario.headroom = 1.95;
  scenario.clock = schedule::PoolClock::For(*schedule::ParseOfficeHours("08:00-18:00")).value();
  const Outcome outcome = Simulate(scenario, {});
  EXPECT_THAT(From(outcome.lateness, 5), Each(Lt(0.05)));
  EXPECT_LT(MeanWasteFrom(outcome, 5), 0.01);
}

TEST(Simulation, OfficeHoursAddNoRewritesToACatchUp) {
  Scenario scenario = SmallFleet(1, 1.5);
  scenario.interval = std::chrono::days(7);
  scenario.headroom = 3.6;
  scenario.advice.silent = 1;
  scenario.clock = schedule::PoolClock::For(*schedule::ParseOfficeHours("08:00-18:00")).value();
  // Those that missed their phases by under 0.43 come round again.
  EXPECT_NEAR(Simulate(scenario, {}).rewrites / 40'000.0, 1.43, 0.03);
}

Scenario RandomMix(Random& random) {
  Scenario scenario{.interval = random.Between(1s, 200h),
                    .intervals = 14,
                    .workers = static_cast<std::uint32_t>(1 + random.Below(4)),
                    .headroom = 3,
                    .charge_bursts = random.Chance(0.5)};
  AddFleet(scenario, {10, 2, 3, 0, 1000 * kGiB, 2, 0, 2}, random);
  for (int i = 0; i < 25; ++i) {
    const auto db = static_cast<std::uint32_t>(random.Below(10));
    const double size = std::pow(random.Fraction(), 3);
    const Event events[] = {PowerLoss{size, size / 10}, PoolCapacity{random.Below(3) / 2.0, size},
                            SetInterval{1 - size / 5},  Burst{db, random.Fraction()},
                            ClockSkew{db, size - 0.25}, Migrate{db}};
    scenario.events.emplace(5 * random.Fraction(), events[random.Below(std::size(events))]);
  }
  return scenario;
}

TEST(Simulation, AfterAnyMixOfEventsEverySliceIsRewrittenOnTimeAgain) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const Scenario scenario = RandomMix(random);
    std::map<std::pair<const Family*, std::uint32_t>, Instant> last_started;
    const auto check = [&](const Family& family, const schedule::Rewrite& rewrite) {
      Instant& last = last_started[{&family, rewrite.slice}];
      ASSERT_TRUE(last <= rewrite.purged_through && rewrite.purged_through <= rewrite.asked &&
                  rewrite.asked <= rewrite.started && rewrite.started < rewrite.finished);
      last = rewrite.started;
    };
    const Outcome outcome = Simulate(scenario, {.seed = seed, .on_rewrite = check});
    EXPECT_EQ(outcome.demand, Simulate(scenario, {.seed = seed}).demand);
    EXPECT_EQ(outcome.still_late, 0);
    EXPECT_LT(outcome.lateness.back(), 0.05);
    for (const Family& family : scenario.families) {
      for (std::uint32_t slice = 0; slice < scenario.Slices(family); ++slice) {
        ASSERT_GT((last_started[{&family, slice}]), StartOf(scenario) + scenario.interval * 12);
      }
    }
  }
}

}  // namespace
}  // namespace neap::model
