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
    const Advice advice = adviser.Advise({drift, 1 << 20, interval}, pressure, now);
    if (drift.displaced) waste += advice.ForDisplaced(drift.gap) * drift.gap / kJobsPerInterval;
    return advice;
  }

  // Returns the waste that its advice causes, if this share of the rewrites follow a burst.
  double Run(double intervals, double displaced = 0) {
    const double before = waste;
    for (int job = 0; job < intervals * kJobsPerInterval; ++job) {
      now += kN / kJobsPerInterval;
      const Drift drift = random.Chance(displaced) ? Drift{random.Fraction(), true} : Drift{};
      Do(drift);
    }
    return (waste - before) / intervals;
  }

  // Returns the advice for the last of a wave.
  Advice Wave(double share) {
    Advice advice;
    for (int job = 0; job < share * kJobsPerInterval; ++job) advice = Do({random.Fraction(), true});
    return advice;
  }

  Adviser adviser;
  double waste = 0;  // In fleets.
  Uptime now{};
  Random random{1};
};

TEST(Adviser, StaysWithinItsBudgetHoweverOftenBurstsCome) {
  for (const double displaced : {0.01, 0.1, 0.5, 1.0}) {
    EXPECT_LT(Worker().Run(20, displaced), 0.02) << displaced;
  }
}

TEST(Adviser, MakesRoomForAWaveButNotForTheSameBurstsOneByOne) {
  Worker worker;
  worker.Run(5, 0.3);
  EXPECT_LT(worker.Do({0.5, true}).ForDisplaced(0.5), 0.15);
  EXPECT_NEAR(worker.Wave(0.1).room, 0.06, 0.01);
  EXPECT_NEAR(worker.Wave(0.1).room, 0.16, 0.01);
}

TEST(Adviser, WavesThatKeepComingAreRationed) {
  Worker worker;
  worker.Run(5);
  for (int wave = 0; wave < 3; ++wave) {
    worker.Wave(0.4);
    worker.Run(1.5);
  }
  worker.waste = 0;
  for (int wave = 0; wave < 10; ++wave) {
    worker.Wave(0.4);
    worker.Run(1.5);
  }
  EXPECT_LT(worker.waste / 15, 0.02);
}

TEST(Adviser, CallsItCalmOnlyAfterWatchingForAFewIntervals) {
  Worker worker;
  worker.Run(2);
  EXPECT_FALSE(worker.Do().home);
  worker.Run(2);
  EXPECT_TRUE(worker.Do().home);
  worker.Wave(0.3);
  worker.Run(1.5);
  EXPECT_EQ(worker.Do().flatten, 0);
  worker.Run(1.6);
  EXPECT_NEAR(worker.Do().flatten, 0.8, 0.05);
  EXPECT_FALSE(worker.Do().home);
  worker.Run(8);
  EXPECT_TRUE(worker.Do().home);
}

TEST(Adviser, LearnsOfAHerdThatFormedBeforeItStarted) {
  Worker worker;
  for (int cycle = 0; cycle < 3; ++cycle) {
    // Three tenths of the fleet come round together, and the rest evenly.
    for (int job = 0; job < kJobsPerInterval; ++job) {
      const bool in_herd = job >= 350 && job < 650;
      if (!in_herd) worker.now += kN / 700;
      worker.Do(in_herd ? Drift{worker.random.Fraction()} : Drift{});
    }
  }
  const Advice advice = worker.Do();
  EXPECT_GT(advice.flatten, 0.8);
  EXPECT_FALSE(advice.home);
}

TEST(Adviser, KeepsTenantsWithOtherIntervalsApart) {
  Worker worker;
  worker.Run(5);
  for (int job = 0; job < 5000; ++job) (void)worker.Do({0.5, true}, {}, kN / 10);
  EXPECT_TRUE(worker.Do().home);
}

TEST(Adviser, DoubtsThatItIsIdleWhenABacklogArrives) {
  Worker worker;
  worker.Run(1);
  const auto late = [&] { return worker.adviser.Advise({{}, 1, kN, -kN / 4}, {}, worker.now); };
  EXPECT_EQ(late().calls, 0);
  for (int job = 0; job < 32; ++job) (void)late();
  EXPECT_EQ(late().calls, 2);
}

TEST(Adviser, CallsNothingForwardJustAfterAPause) {
  Worker worker;
  worker.Run(1);
  worker.now += kN / 4;
  EXPECT_EQ(worker.Do().calls, 0);
  worker.Run(0.01);
  EXPECT_EQ(worker.Do().calls, 2);
}

TEST(Adviser, IsIdleOnlyOnceItKnowsAndWhileNothingWaits) {
  Worker worker;
  EXPECT_EQ(worker.Do().calls, 0);
  worker.Run(0.1);
  EXPECT_EQ(worker.Do().calls, 2);
  EXPECT_EQ(worker.Do({}, {.full = true}).calls, 1);
  EXPECT_EQ(worker.Do({}, {.busy = 0.9}).calls, 0);
  EXPECT_EQ(worker.Do({}, {.queued = 1}).calls, 0);
}

TEST(SecondOpinion, OneWrongReplyIsNotFollowed) {
  SecondOpinion opinion;
  const Advice honest{0.1, 0.02, 0, 0, false, 0};
  (void)opinion.Weigh(honest);
  EXPECT_EQ(opinion.Weigh({1, 1, 1, 1, true, 2}), honest);
  EXPECT_EQ(opinion.Weigh(honest), honest);
  EXPECT_EQ(opinion.Weigh({std::numeric_limits<double>::quiet_NaN(), -5}), (Advice{0, 0, 0}));
}

}  // namespace
}  // namespace neap::schedule
