// The schedule as whole hosts keep it, judged by their own record of rewrites.
#include <gmock/gmock.h>

#include <cmath>

#include "rpc/dialer.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using schedule::Rewrite;

constexpr Duration kN = 200s;

class Schedule : public testing::Test {
 protected:
  // A converged database of about a hundred slices, or as many more as it has more keys.
  explicit Schedule(std::size_t keys = 2000) {
    SetInterval(kN);
    cluster_.Change([](catalog::Database& record) { record.settings.slice_bytes = 4 * kKiB; });
    cluster_.Fill(0, keys, "kept");
    world_.RunFor(8 * kN);
    mark_ = world_.WallTime();
  }

  void SetInterval(Duration interval) {
    cluster_.Change([&](catalog::Database& record) { record.settings.interval = interval; });
  }

  // Otherwise the pool is far larger than the database needs.
  void CapThePoolAt(double times_the_load) {
    const double load =
        static_cast<double>(engine::SizeBytes(manifest().families[0])) / ToSeconds(kN);
    cluster_.worker().Kill();
    cluster_.StartWorker(static_cast<std::uint64_t>(times_the_load * load));
  }

  // A worker of the first format gives no advice, so nothing is called forward.
  void SilenceThePool() { cluster_.worker().runtime().set_format(Format::kV1); }

  void SetPoolPaused(bool paused) {
    catalog::Catalog catalog(observer_.runtime(), observer_.consensus());
    ASSERT_TRUE(world_.Run(catalog.SetPoolPaused(paused)));
  }

  // Pauses the pool until every slice is overdue, with the database in use to the end.
  void PauseForAnInterval() {
    SilenceThePool();
    SetPoolPaused(true);
    world_.RunFor(kN * 13 / 10);
    ASSERT_EQ(cluster_.Do(0, {"SET", "k", "v"}), "OK");
    mark_ = world_.WallTime();
  }

  void ExpectAnEvenCatchUp() {
    world_.RunFor(kN * 6 / 10);
    EXPECT_GT(PurgedThrough(), mark_);
    EXPECT_LT(Peak(Rewrites()), 2.2);
  }

  // Those that finished since `mark_`.
  std::vector<Rewrite> Rewrites() {
    rpc::Dialer dialer(observer_.runtime(), observer_.network());
    std::vector<Rewrite> rewrites;
    for (std::size_t host = 0; host < 3; ++host) {
      for (std::optional<std::uint64_t> next = 0; next;) {
        const Address peer = cluster_.machine(host).name() + ":2";
        const RewritePage page = world_.Run(dialer.Call(peer, ListRewrites{"", *next}, 5s)).value();
        for (const RecordedRewrite& row : page.rows) {
          if (row.rewrite.finished >= mark_) rewrites.push_back(row.rewrite);
        }
        next = page.next;
      }
    }
    return rewrites;
  }

  const engine::Manifest& manifest() { return cluster_.replica(2).store().history().manifest(); }
  std::size_t Slices() { return manifest().families[0].slices.size(); }
  Instant PurgedThrough() { return *engine::PurgedThrough(manifest()); }

  // The most that were first asked for in one tenth of an interval, over an even share.
  double Peak(const std::vector<Rewrite>& rewrites) {
    std::map<std::int64_t, double> counts;
    double most = 0;
    for (const Rewrite& each : rewrites)
      most = std::max(most, ++counts[(each.asked - mark_) / (kN / 10)]);
    return most * 10 / static_cast<double>(Slices());
  }

  Cluster cluster_;
  sim::World& world_ = cluster_.world();
  sim::Machine& observer_ = world_.AddMachine("observer");
  Instant mark_;
};

TEST_F(Schedule, RewritesComeAtTheirPhasesBeforeAndAfterAFailover) {
  world_.RunFor(kN);
  cluster_.machine(0).Kill();
  world_.RunFor(2 * kN);
  cluster_.Start(0);
  ASSERT_TRUE(cluster_.Settle());

  const schedule::Steering steering(cluster_.Record().settings.identity, "default", kN, {});
  const std::vector<Rewrite> rewrites = Rewrites();
  EXPECT_NEAR(rewrites.size(), 3 * Slices(), 5);
  for (const Rewrite& rewrite : rewrites) {
    const double turns = ToUnixSeconds(rewrite.started) / ToSeconds(kN);
    EXPECT_NEAR(std::remainder(turns - steering.SlicePhase({rewrite.slice}), 1), 0, 0.02);
    EXPECT_LT(Lateness(rewrite), kN / 20);
  }
}

TEST_F(Schedule, ARestartHerdIsSpreadOutThoughOneHostKeepsRestarting) {
  SilenceThePool();
  for (std::size_t host = 0; host < 3; ++host) cluster_.machine(host).LosePower();
  world_.RunFor(kN * 13 / 10);
  mark_ = world_.WallTime();
  for (std::size_t host = 0; host < 3; ++host) cluster_.Start(host);
  while (world_.WallTime() < mark_ + kN * 6 / 10) {
    world_.RunFor(kN / 20);
    cluster_.machine(0).Kill();
    cluster_.Start(0);
  }
  EXPECT_GT(PurgedThrough(), mark_);
  ASSERT_TRUE(cluster_.Settle());
  EXPECT_LT(Peak(Rewrites()), 2.2);

  mark_ += kN;
  world_.RunFor(2 * kN);
  EXPECT_LT(Peak(Rewrites()), 1.3);
}

TEST_F(Schedule, APrimaryThatNeverServesDoesNotHideTheOutageFromTheNext) {
  SilenceThePool();
  const auto logged = [&] { return cluster_.replica(1).store().history().last().index; };
  const LogIndex before = logged();
  for (std::size_t host = 0; host < 3; ++host) cluster_.machine(host).LosePower();
  world_.RunFor(kN * 13 / 10);
  mark_ = world_.WallTime();
  // With one replica still away, the new primary logs its first entry some time before it serves.
  for (const std::size_t host : {0, 1}) cluster_.Start(host);
  world_.RunFor(100ms);
  ASSERT_TRUE(world_.RunUntil([&] { return logged() > before; }));
  cluster_.machine(0).Kill();
  for (const std::size_t host : {0, 2}) cluster_.Start(host);
  world_.RunFor(kN);
  EXPECT_LT(Peak(Rewrites()), 2.2);
}

TEST_F(Schedule, AnIdlePoolCallsACatchUpForward) {
  CapThePoolAt(10);
  world_.RunFor(kN);
  for (std::size_t host = 0; host < 3; ++host) cluster_.machine(host).LosePower();
  world_.RunFor(kN * 13 / 10);
  mark_ = world_.WallTime();
  for (std::size_t host = 0; host < 3; ++host) cluster_.Start(host);
  world_.RunFor(kN * 15 / 100);
  EXPECT_GT(PurgedThrough(), mark_);
}

// With a hundred slices, the few that a worker's queue holds move a peak by a fifth.
class LargeSchedule : public Schedule {
 protected:
  LargeSchedule() : Schedule(8000) {}
};

TEST_F(LargeSchedule, ButNoFurtherThanAPoolOfTwiceTheLoadCanTake) {
  CapThePoolAt(2);
  SetPoolPaused(true);
  world_.RunFor(kN * 13 / 10);
  mark_ = world_.WallTime();
  SetPoolPaused(false);
  ExpectAnEvenCatchUp();
}

TEST_F(Schedule, AShortPauseIsMadeUpOldestFirst) {
  CapThePoolAt(2);
  SetPoolPaused(true);
  world_.RunFor(kN * 3 / 10);
  SetPoolPaused(false);
  world_.RunFor(kN);
  for (const Rewrite& rewrite : Rewrites()) EXPECT_LT(Lateness(rewrite), kN * 35 / 100);
  EXPECT_GT(PurgedThrough(), mark_);
}

TEST_F(Schedule, NothingIsAskedOfAPoolThatIsClosedAndNothingIsLate) {
  const schedule::OfficeHours hours{.from_minute = 8 * 60, .until_minute = 18 * 60, .day = kN / 5};
  catalog::Catalog catalog(observer_.runtime(), observer_.consensus());
  ASSERT_TRUE(
      world_.Run(catalog.UpdateSettings([&](catalog::ClusterSettings& settings) -> Result<> {
        settings.office_hours = hours;
        return {};
      })));
  world_.RunFor(1s);
  mark_ = world_.WallTime();
  world_.RunFor(3 * kN);
  const schedule::PoolClock clock = schedule::PoolClock::For(hours).value();
  const std::vector<Rewrite> rewrites = Rewrites();
  EXPECT_NEAR(rewrites.size(), 3 * Slices(), Slices() / 2.0);
  for (const Rewrite& rewrite : rewrites) {
    EXPECT_GT(clock.Next(rewrite.asked).first, rewrite.asked);
    EXPECT_LT(Lateness(rewrite), kN / 20);
  }
}

TEST_F(Schedule, SlicesThatASmallerSizeMakesAreSpreadBeforeTheirFirstDeadline) {
  cluster_.Change([](catalog::Database& record) { record.settings.slice_bytes = 128 * kKiB; });
  world_.RunFor(8 * kN);
  ASSERT_LT(Slices(), 12);
  cluster_.Change([](catalog::Database& record) { record.settings.slice_bytes = 4 * kKiB; });
  mark_ = world_.WallTime();
  world_.RunFor(kN * 11 / 10);
  ASSERT_GT(Slices(), 80);
  EXPECT_LT(Peak(Rewrites()), 2);
}

TEST_F(Schedule, AFailoverWhileThePoolIsGoneAddsNoWait) {
  cluster_.worker().Kill();
  world_.RunFor(kN / 2);
  cluster_.machine(0).Kill();
  cluster_.StartWorker();
  world_.RunFor(kN / 20);
  EXPECT_GT(PurgedThrough(), world_.WallTime() - kN - kN / 100);
}

TEST_F(Schedule, WhatCameDueWhileThePoolWasPausedIsSpreadOut) {
  PauseForAnInterval();
  SetPoolPaused(false);
  ExpectAnEvenCatchUp();
}

TEST_F(Schedule, APauseThatEndsWhileTheHostsAreDownLeavesNoHerd) {
  PauseForAnInterval();
  for (std::size_t host = 0; host < 3; ++host) cluster_.machine(host).Kill();
  SetPoolPaused(false);
  for (std::size_t host = 0; host < 3; ++host) cluster_.Start(host);
  ExpectAnEvenCatchUp();
}

TEST_F(Schedule, NorDoesARestartDuringAPause) {
  PauseForAnInterval();
  for (std::size_t host = 0; host < 3; ++host) cluster_.machine(host).Kill();
  world_.RunFor(kN / 50);
  for (std::size_t host = 0; host < 3; ++host) cluster_.Start(host);
  ASSERT_TRUE(cluster_.Settle());
  ASSERT_EQ(cluster_.Do(0, {"SET", "k", "v"}), "OK");
  mark_ = world_.WallTime();
  SetPoolPaused(false);
  ExpectAnEvenCatchUp();
}

TEST_F(Schedule, PausesOfFourteenHoursInEachDayStarveNoSlice) {
  SilenceThePool();
  const Duration day = kN / 7;
  for (int days = 0; days < 28; ++days) {
    SetPoolPaused(true);
    world_.RunFor(day * 14 / 24);
    SetPoolPaused(false);
    world_.RunFor(day * 10 / 24);
    ASSERT_GT(PurgedThrough(), world_.WallTime() - kN - 7 * day) << days;
  }
}

TEST_F(Schedule, AFailoverWhileThePoolIsGoneAddsNoWaitThoughAnOperatorsClockWasAhead) {
  observer_.runtime().SetClockError(24h);
  SetPoolPaused(true);
  SetPoolPaused(false);
  observer_.runtime().SetClockError(0s);
  cluster_.worker().Kill();
  world_.RunFor(kN / 2);
  cluster_.machine(0).Kill();
  cluster_.StartWorker();
  SilenceThePool();
  world_.RunFor(kN / 20);
  EXPECT_GT(PurgedThrough(), world_.WallTime() - kN - kN / 100);
}

TEST_F(Schedule, AnIntervalThatIsCutWhileTheHostsAreDownLeavesNoHerd) {
  SilenceThePool();
  ASSERT_EQ(cluster_.Do(0, {"SET", "k", "v"}), "OK");
  for (std::size_t host = 0; host < 3; ++host) cluster_.machine(host).Kill();
  SetInterval(kN / 2);
  mark_ = world_.WallTime();
  for (std::size_t host = 0; host < 3; ++host) cluster_.Start(host);
  world_.RunFor(kN);
  EXPECT_LT(Peak(Rewrites()), 2 * 2.2);  // The average has doubled.
}

TEST_F(Schedule, RewritesGoOnWhenEveryClockStepsBack) {
  for (std::size_t host = 0; host < 3; ++host) cluster_.machine(host).runtime().SetClockError(-24h);
  for (std::size_t key = 1; key <= 3; ++key) {
    const std::string value = fmt::format("kept-{:0200}", key * 500);
    ASSERT_THAT(cluster_.Search(value), testing::Not(testing::IsEmpty()));
    ASSERT_EQ(cluster_.Do(0, {"DEL", fmt::format("key-{}", key * 500)}), "1");
    world_.RunFor(kN + kN / 20);
    EXPECT_THAT(cluster_.Search(value), testing::IsEmpty());
  }
}

TEST_F(Schedule, AChangedIntervalAppliesAtOnce) {
  SetInterval(10 * kN);
  world_.RunFor(2 * kN);
  EXPECT_LT(Rewrites().size(), Slices() / 4);

  SetInterval(kN / 2);
  world_.RunFor(kN / 40);
  for (int look = 0; look < 40; ++look) {
    ASSERT_GT(PurgedThrough(), world_.WallTime() - kN / 2 - kN / 40);
    world_.RunFor(kN / 20);
  }
}

}  // namespace
}  // namespace neap::host
