// Each database needs a change in etcd to get a primary, and etcd makes them one after another.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/host/cluster.h"

namespace neap::host {
namespace {

class ManyDatabasesTest : public testing::Test {
 protected:
  static constexpr std::size_t kDatabases = 100;
  // As measured: see docs/scaling.md.
  static constexpr Duration kSwapCost = 400us;

  // Each stands for its share of `databases`, and costs etcd as much as they would.
  void StandFor(std::size_t databases) {
    catalog::Catalog catalog(cluster.worker().runtime(), cluster.worker().consensus());
    catalog::Database record = cluster.Record();
    for (std::size_t id = 2; id <= kDatabases; ++id) {
      std::ranges::rotate(record.wanted, record.wanted.begin() + 1);
      ASSERT_TRUE(world.Run(catalog.Create({.id = DbId{id},
                                            .name = fmt::format("db-{}", id),
                                            .settings = record.settings,
                                            .passwords = record.passwords,
                                            .wanted = record.wanted})));
    }
    world.RunFor(10s);
    world.consensus().SetSwapCost(kSwapCost * static_cast<int>(databases / kDatabases));
  }

  Task<Result<>> Write(std::size_t id) {
    for (int tries = 0; tries < 100; ++tries) {
      cluster.Use(id == 1 ? "acme" : fmt::format("db-{}", id));
      std::vector<std::string> command{"SET", "k", "v"};
      if (co_await cluster.Send(1, std::move(command)) == "OK") co_return {};
      co_await io::Sleep(cluster.worker().runtime(), 100ms);
    }
    co_return Fail(ErrorKind::kUnavailable, "database {} takes no write", id);
  }

  Duration UntilAllTakeAWrite() {
    const Duration began = world.elapsed();
    EXPECT_TRUE(
        world.Run(ForEach(kDatabases, kDatabases, [this](std::size_t i) { return Write(i + 1); })));
    return world.elapsed() - began;
  }

  Duration Freeze(std::size_t databases) {
    StandFor(databases);
    UntilAllTakeAWrite();
    cluster.machine(0).runtime().Pause();
    return UntilAllTakeAWrite();
  }

  Duration RestartAll(std::size_t databases) {
    StandFor(databases);
    for (std::size_t host = 0; host < 3; ++host) cluster.machine(host).LosePower();
    for (std::size_t host = 0; host < 3; ++host) cluster.Start(host);
    return UntilAllTakeAWrite();
  }

  // A host's queues then let in as many for each real database as they would.
  void ScaleQueues(std::size_t databases) {
    for (std::size_t host = 0; host < 3; ++host) {
      replication::Commons& commons = cluster.host(host).replicas().context().commons;
      const auto scaled = [&](std::size_t permits) {
        return std::max<std::size_t>(1, permits * kDatabases / databases);
      };
      commons.elections.SetPermits(scaled(512));
      commons.idle_elections.SetPermits(scaled(512));
      commons.changes.SetPermits(scaled(32));
    }
  }

  Duration UntilSomeTakeAWrite(std::size_t one_in) {
    const Duration began = world.elapsed();
    EXPECT_TRUE(world.Run(ForEach(kDatabases / one_in, kDatabases,
                                  [&](std::size_t i) { return Write(one_in * (i + 1)); })));
    return world.elapsed() - began;
  }

  Cluster cluster;
  sim::World& world = cluster.world();
};

TEST_F(ManyDatabasesTest, AFreezeWith1000ReplicasCostsUnderTwoSeconds) {
  EXPECT_LE(Freeze(1000), 2s);
}

TEST_F(ManyDatabasesTest, SoShouldOneWith3000) {
  const Duration pause = Freeze(3000);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(pause, 2s) << "bug 8.20", "bug 8.20");
  EXPECT_LE(pause, 1500ms + 3000 * kSwapCost);
}

TEST_F(ManyDatabasesTest, ARestartOf24000TakesUnderTwentySeconds) {
  EXPECT_LE(RestartAll(24'000), 20s);
}

// Bug 17.64. One host's member of etcd is so slow that its followers would usually give up on it.
TEST_F(ManyDatabasesTest, ARestartElectsEachOnceThoughEtcdIsSlow) {
  StandFor(kDatabases);
  for (std::size_t host = 0; host < 3; ++host) cluster.machine(host).LosePower();
  cluster.machine(0).consensus().conditions().latency = {300ms, 400ms};
  for (std::size_t host = 0; host < 3; ++host) cluster.Start(host);
  world.RunFor(30s);
  std::uint64_t elections = 0;
  for (std::size_t host = 0; host < 3; ++host)
    elections += cluster.Report(host).replication.elections;
  EXPECT_EQ(elections, kDatabases);
}

TEST_F(ManyDatabasesTest, ARestartAsksEtcdLittleButToElectEach) {
  StandFor(kDatabases);
  world.consensus().SetSwapCost(20ms);  // So that no two elections share a read.
  const auto count_calls = [this] {
    std::uint64_t calls = 0;
    for (std::size_t host = 0; host < 3; ++host) calls += cluster.machine(host).consensus().calls();
    return calls;
  };
  for (std::size_t host = 0; host < 3; ++host) cluster.machine(host).LosePower();
  const std::uint64_t before = count_calls();
  for (std::size_t host = 0; host < 3; ++host) cluster.Start(host);
  world.RunFor(5s);
  const std::uint64_t calls = count_calls() - before;
  RecordProperty("calls", std::to_string(calls));
  EXPECT_LT(calls, kDatabases + 3 * 25);
  EXPECT_LT(UntilAllTakeAWrite(), 1s);
}

TEST_F(ManyDatabasesTest, ButAClientDoesNotWaitForAHostThatHasLostEtcd) {
  StandFor(kDatabases);
  for (std::size_t host = 0; host < 3; ++host) cluster.machine(host).LosePower();
  cluster.machine(0).consensus().conditions().reachable = false;
  for (std::size_t host = 0; host < 3; ++host) cluster.Start(host);
  EXPECT_LT(UntilAllTakeAWrite(), replication::kCrowdedHeadStart);
}

TEST_F(ManyDatabasesTest, SoShouldOneOf240000) {
  const Duration pause = RestartAll(240'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(pause, 20s) << "bug 8.20", "bug 8.20");
}

TEST_F(ManyDatabasesTest, InAFreezeThoseInUseDoNotWaitForTheIdle) {
  StandFor(3000);
  UntilAllTakeAWrite();
  ScaleQueues(3000);
  cluster.machine(0).runtime().Pause();
  EXPECT_LE(UntilSomeTakeAWrite(10), 2s);
}

TEST_F(ManyDatabasesTest, NorDoTheyInARestart) {
  StandFor(240'000);
  for (std::size_t host = 0; host < 3; ++host) cluster.machine(host).LosePower();
  for (std::size_t host = 0; host < 3; ++host) cluster.Start(host);
  ScaleQueues(240'000);
  EXPECT_LE(UntilSomeTakeAWrite(25), 20s);
}

}  // namespace
}  // namespace neap::host
