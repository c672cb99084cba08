// The pool that `status` advises, for a fleet that is one tenant whose keys soon expire.
#include <gmock/gmock.h>

#include "insight/pool.h"
#include "tests/admin/rig.h"

namespace neap::insight {
namespace {

using admin::Rig;

constexpr Duration kN = 150s;
constexpr std::size_t kSeries = 20;
constexpr std::size_t kPointBytes = 16 * kKiB;
constexpr std::uint64_t kWrittenBytesPerS = kSeries * kPointBytes;

// Each second adds a point to every series. It is `metrics-steady-0.15` at a 32nd of its size.
class ShortRetention : public testing::Test {
 protected:
  explicit ShortRetention(std::uint64_t seed = 1) : rig_(seed) {
    for (std::size_t host = 0; host < Rig::kHosts; ++host) {
      host::Options options = rig_.OptionsOf(host);
      options.memory_bytes = 4 * kMiB;
      rig_.machine(host).Kill();
      rig_.Start(host, options);
    }
    EXPECT_TRUE(rig_.Settle());
    rig_.Change([](catalog::Database& record) {
      record.settings.interval = kN;
      record.settings.slice_bytes = 32 * kMiB;
    });
  }

  void CapThePool(std::uint64_t bytes_per_s) {
    rig_.worker().Kill();
    rig_.StartWorker(bytes_per_s);
    rig_.Must(rig_.admin().catalog().UpdateSettings([&](catalog::ClusterSettings& settings) {
      settings.worker_bytes_per_s = bytes_per_s;
      return Result<>();
    }));
  }
  Load Advice() { return AssessPool(world_.Run(admin::SurveyFleet(rig_.admin()))).load; }
  // It is less than `status` advises while the slices are large.
  void CapAtTheLoad() { CapThePool(static_cast<std::uint64_t>(Advice().SteadyOnceCut())); }
  void TakeTheAdvice() { CapThePool(static_cast<std::uint64_t>(Advice().Steady())); }

  // Returns the worst lateness.
  Duration Write(int intervals, double retention) { return Write(intervals * kN, retention); }
  Duration Write(Duration span, double retention) {
    const std::string life_ms = std::to_string(Scale(kN, retention) / 1ms);
    Duration worst{};
    for (const Instant end = world_.WallTime() + span; world_.WallTime() < end; ++tick_) {
      const Instant next = world_.WallTime() + 1s;
      for (std::size_t series = 0; series < kSeries; ++series) {
        const std::string key = fmt::format("{:03}:{:06}", series, tick_);
        EXPECT_EQ(rig_.Do(0, {"SET", key, std::string(point_bytes_, 'v'), "PX", life_ms}), "OK");
      }
      if (delete_every_ > 0 && tick_ % delete_every_ == 0)
        std::ignore = rig_.Do(0, {"DEL", fmt::format("{:03}:{:06}", tick_ % kSeries, tick_ - 20)});
      world_.RunFor(std::max<Duration>(next - world_.WallTime(), 1ms));
      if (const auto purged = engine::PurgedThrough(rig_.replica(0).store().history().manifest()))
        worst = std::max(worst, world_.WallTime() - *purged - kN);
    }
    return worst;
  }
  void FollowTheAdviceDown() {
    for (int interval = 0; interval < 5; ++interval) {
      TakeTheAdvice();
      EXPECT_LT(Write(1, 2), schedule::Allowance(kN)) << interval;
    }
    EXPECT_LT(Advice().Steady(), 1.25 * Advice().SteadyOnceCut());
  }

  Rig rig_;
  sim::World& world_ = rig_.world();
  std::size_t point_bytes_ = kPointBytes;
  int tick_ = 0;
  int delete_every_ = 0;  // In seconds: one recent point.
};

TEST_F(ShortRetention, TheAdvisedPoolIsOnTimeAndIsNotKeptBusyWithWhatHasExpired) {
  Write(2, 0.15);
  CapAtTheLoad();
  EXPECT_LT(Write(3, 0.15), schedule::Allowance(kN));
  const admin::Survey survey = world_.Run(admin::SurveyFleet(rig_.admin()));
  EXPECT_LT(AssessPool(survey).load.work.thrown_away, 0.05 * kWrittenBytesPerS);
}

TEST_F(ShortRetention, NoRewriteOutlastsItsInputsHoweverSlowThePoolIs) {
  rig_.worker().Kill();
  rig_.StartWorker(kWrittenBytesPerS / 100);  // The hosts don't know of this limit.
  EXPECT_LT(Write(2, 0.15), Scale(kN, 0.15) + 2s);
  // Only what had expired is gone.
  for (int tick = tick_ - 20; tick < tick_; ++tick)
    EXPECT_EQ(rig_.Do(0, {"STRLEN", fmt::format("007:{:06}", tick)}), std::to_string(kPointBytes));
}

TEST_F(ShortRetention, TheAdvisedPoolIsOnTimeThoughItCouldNotCutTheSlices) {
  CapThePool(kWrittenBytesPerS * 7 / 10);
  Write(2, 0.4);
  CapAtTheLoad();
  EXPECT_LT(Write(2, 0.4), schedule::Allowance(kN));
}

TEST_F(ShortRetention, AndWhenKeysLiveForMostOfAnInterval) {
  Write(2, 0.7);
  CapAtTheLoad();
  EXPECT_LT(Write(2, 0.7), schedule::Allowance(kN));
}

class LongerRetention : public ShortRetention, public testing::WithParamInterface<int> {
 protected:
  LongerRetention() : ShortRetention(GetParam()) {}
};

// Their runs then leave just after the deadline, and a job that had no chance would keep them.
TEST_P(LongerRetention, IsOnTimeToo) {
  Write(2, 0.85);
  CapAtTheLoad();
  EXPECT_LT(Write(2, 0.85), schedule::Allowance(kN));
}

INSTANTIATE_TEST_SUITE_P(Seeds, LongerRetention, testing::Values(1, 2, 3, 4, 5, 7, 10, 19));

TEST_F(ShortRetention, AndThroughAHandover) {
  Write(2, 0.7);
  CapAtTheLoad();
  rig_.Change([](catalog::Database& record) { std::swap(record.wanted[0], record.wanted[1]); });
  EXPECT_LT(Write(1, 0.7), schedule::Allowance(kN));
  EXPECT_EQ(rig_.Record().config.primary, "host-1");
}

TEST_F(ShortRetention, RunsThatExpireClaimNoPurgeOfWhatLaterOnesStillHold) {
  Write(1, 0.4);
  for (int round = 0; round < 4; ++round) {
    const std::string value = fmt::format("a-doomed-value-{}", round);
    ASSERT_EQ(rig_.Do(0, {"SET", "007:doomed", value, "PX", "60000"}), "OK");
    Write(35s, 0.4);
    ASSERT_EQ(rig_.Do(0, {"DEL", "007:doomed"}), "1");
    const Instant deleted = world_.WallTime();
    const auto& history = rig_.replica(0).store().history();
    while (*engine::PurgedThrough(history.manifest()) <= deleted) Write(1s, 0.4);
    world_.RunFor(1s);
    const auto none = testing::Not(testing::Contains(testing::HasSubstr("/files/")));
    EXPECT_THAT(rig_.Search(value), none);
    EXPECT_THAT(rig_.Search(":doomed"), none);
  }
}

TEST_F(ShortRetention, KeysThatLiveForAnIntervalNeedNoRewrite) {
  Write(2, 1);
  CapAtTheLoad();
  EXPECT_LT(Write(2, 1), schedule::Allowance(kN));
}

struct Workload {
  double retention = 0;
  int delete_every = 0;
  std::uint64_t seed = 1;
};

class AnyRetention : public ShortRetention, public testing::WithParamInterface<Workload> {
 protected:
  AnyRetention() : ShortRetention(GetParam().seed) {}
};

TEST_P(AnyRetention, IsOnTimeOnThePoolThatIsAdvisedFromOneIntervalToTheNext) {
  const double retention = GetParam().retention;
  delete_every_ = GetParam().delete_every;
  Write(3, retention);
  for (int interval = 0; interval < 3; ++interval) {
    TakeTheAdvice();
    EXPECT_LT(Write(1, retention), schedule::Allowance(kN)) << interval;
  }
}

INSTANTIATE_TEST_SUITE_P(Workloads, AnyRetention,
                         testing::Values(Workload{0.95, 7}, Workload{1.02, 0, 3}, Workload{1.2}));

TEST_F(ShortRetention, TheAdviceComesDownToTheLoadAsRewritesCutTheSlices) {
  Write(3, 2);
  EXPECT_GT(Advice().Steady(), 1.75 * Advice().SteadyOnceCut());
  FollowTheAdviceDown();
}

// A smaller database's slices are not cut ahead for workers that may slow down.
TEST_F(ShortRetention, EvenFromFourTimesTheLoad) {
  point_bytes_ = kPointBytes / 4;
  Write(3, 2);
  EXPECT_GT(Advice().Steady(), 4 * Advice().SteadyOnceCut());
  FollowTheAdviceDown();
}

}  // namespace
}  // namespace neap::insight
