#include "schedule/advice.h"

#include <gtest/gtest.h>

#include <limits>

#include "base/random.h"

namespace neap::schedule {
namespace {

constexpr Duration kN = 1h;
constexpr int kJobsPerInterval = 1000;

// A worker that does the same periodic rewrites in each interval.
struct Worker {
  Advice Do(Drift drift = {}, Adviser::Pressure pressure = {}, Duration interval = kN) {
    return adviser.Advise({drift, 1 << 20, interval}, pressure, now);
  }

  // Returns the waste that its advice causes, if this share of the rewrites follow a burst.
  double Run(double intervals, double displaced = 0) {
    double waste = 0;
    for (int job = 0; job < intervals * kJobsPerInterval; ++job) {
      now += kN / kJobsPerInterval;
      const Drift drift = random.Chance(displaced) ? Drift{random.Fraction(), true} : Drift{};
      waste += Do(drift).after_burst * drift.gap;
    }
    return waste / intervals / kJobsPerInterval;
  }

  // Returns the advice for the last of a wave.
  Advice Wave(double share) {
    Advice advice;
    for (int job = 0; job < share * kJobsPerInterval; ++job) advice = Do({random.Fraction(), true});
    return advice;
  }

  Adviser adviser;
  Uptime now{};
  Random random{1};
};

TEST(Adviser, StaysWithinItsBudgetHoweverOftenBurstsCome) {
  for (const double displaced : {0.01, 0.1, 0.5, 1.0}) {
    EXPECT_LT(Worker().Run(20, displaced), 0.02) << displaced;
  }
}

TEST(Adviser, SpreadsAWaveFurtherThanTheSameBurstsOneByOne) {
  Worker worker;
  worker.Run(5, 0.3);
  EXPECT_LT(worker.Do({0.5, true}).after_burst, 0.15);
  EXPECT_GT(worker.Wave(0.1).after_burst, 0.2);
}

TEST(Adviser, CallsItCalmOnlyAfterWatchingForAFewIntervals) {
  Worker worker;
  worker.Run(2);
  EXPECT_FALSE(worker.Do().calm);
  worker.Run(2);
  EXPECT_TRUE(worker.Do().calm);
  worker.Wave(0.3);
  worker.Run(1.5);
  EXPECT_FALSE(worker.Do().calm);
  worker.Run(1.5);
  EXPECT_TRUE(worker.Do().calm);
}

TEST(Adviser, KeepsTenantsWithOtherIntervalsApart) {
  Worker worker;
  worker.Run(5);
  for (int job = 0; job < 5000; ++job) (void)worker.Do({0.5, true}, {}, kN / 10);
  EXPECT_TRUE(worker.Do().calm);
}

TEST(Adviser, IsIdleOnlyOnceItKnowsAndWhileNothingWaits) {
  Worker worker;
  EXPECT_FALSE(worker.Do().idle);
  worker.Run(0.1);
  EXPECT_TRUE(worker.Do().idle);
  EXPECT_FALSE(worker.Do({}, {.busy = 0.9}).idle);
  EXPECT_FALSE(worker.Do({}, {.queued = 1}).idle);
}

TEST(SecondOpinion, OneWrongReplyIsNotFollowed) {
  SecondOpinion opinion;
  const Advice honest{0.1, 0.002, false, false};
  (void)opinion.Weigh(honest);
  EXPECT_EQ(opinion.Weigh({1, 1, true, true}), honest);
  EXPECT_EQ(opinion.Weigh(honest), honest);
  EXPECT_EQ(opinion.Weigh({std::numeric_limits<double>::quiet_NaN(), -5}), (Advice{0, 0}));
}

}  // namespace
}  // namespace neap::schedule
