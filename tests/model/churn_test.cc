#include "model/churn.h"

#include <gtest/gtest.h>

#include <numeric>

#include "model/parse.h"
#include "model/sizing.h"

namespace neap::model {
namespace {

constexpr Duration kWeek = std::chrono::days(7);

Churn ChurnOf(const Writes& writes) {
  return Follow(LifeOf(writes, 8 * kGiB, 8, kWeek), kGiB, kWeek);
}

double TimesAWeek(double count) { return count * 8 * kGiB / ToSeconds(kWeek); }

TEST(Churn, ShorterRetentionMeansMoreMerges) {
  const double year = ChurnOf({.ttl = std::chrono::days(365)}).merged;
  const double month = ChurnOf({.ttl = std::chrono::days(30)}).merged;
  const double day = ChurnOf({.ttl = 24h}).merged;
  EXPECT_LT(year, 0.1);
  EXPECT_GT(month, 2 * year);
  EXPECT_GT(day, 5 * month);
}

TEST(Churn, ALargeFamilyThatIsKeptForADayIsMergedLittleOverTwice) {
  const Churn churn = Follow(LifeOf({.ttl = 24h}, 100 * kGiB, 100, kWeek), kGiB, kWeek);
  EXPECT_LT(churn.merged / 7, 2.4);
}

TEST(Churn, OverwritesHaveASliceReclaimedOnceEnoughOfItIsDead) {
  EXPECT_FALSE(ChurnOf({TimesAWeek(0.3)}).reclaimed_after);
  const Duration after = ChurnOf({TimesAWeek(4)}).reclaimed_after.value_or(kWeek);
  EXPECT_NEAR(ToSeconds(after) / ToSeconds(kWeek), 0.25, 0.1);
}

TEST(Churn, ThePoolIsSizedByAllOfItsWork) {
  const Scenario scenario = ParseScenario(R"({"interval_s": 604800, "intervals": 5,
      "pool": {"workers": 4, "headroom": 20},
      "fleet": {"databases": 200, "bytes": "3TB", "sigma": 1, "ttl_s": 604800}})",
                                          1)
                                .value();
  const Outcome outcome = Simulate(scenario, {});
  const double load = std::reduce(outcome.demand.begin(), outcome.demand.end(),
                                  outcome.merge_bytes + outcome.burst_bytes) /
                      5 / scenario.FleetBytes();
  EXPECT_GT(load, 2);
  EXPECT_NEAR(SmallestHeadroom(scenario, {}, {.after = 2}, [](double, double) {}).value(), load,
              0.15 * load);
}

}  // namespace
}  // namespace neap::model
