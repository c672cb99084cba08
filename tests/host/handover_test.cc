// A move or an orderly stop ends, and fails no request that is sent through another host.
#include <gtest/gtest.h>

#include "redis/client.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

Task<> KeepWriting(Cluster& cluster, Duration delay, std::vector<std::string>& errors) {
  co_await io::Sleep(cluster.worker().runtime(), delay);
  while (true) {
    std::string reply = co_await cluster.Send(2, {"SET", "k", "v"});
    if (reply != "OK") errors.push_back(std::move(reply));
  }
}

// As a SIGTERM does.
void Stop(Cluster& cluster, std::size_t host) {
  cluster.world().Run(cluster.host(host).HandOver());
  cluster.world().RunFor(20ms);
}

class SlowCommits : public testing::Test {
 protected:
  SlowCommits() {
    for (const std::size_t host : {0, 1, 2}) {
      cluster.machine(host).disk().conditions().sync_latency = {300ms, 300ms};
    }
    for (int writer = 0; writer < 8; ++writer) {
      writers.Spawn(KeepWriting(cluster, writer * 70ms, errors));
    }
    cluster.world().RunFor(10s);
  }

  Cluster cluster;
  std::vector<std::string> errors;
  Scope writers;
};

TEST_F(SlowCommits, ABusyDatabaseIsMoved) {
  cluster.Change([](catalog::Database& record) {
    record.pinned = true;
    std::swap(record.wanted[0], record.wanted[1]);
  });
  cluster.world().RunFor(10s);
  EXPECT_EQ(cluster.Record().config.primary, "host-1");
  EXPECT_EQ(errors, std::vector<std::string>());
}

TEST_F(SlowCommits, ItsPrimaryStopsInOrder) {
  Stop(cluster, 0);
  cluster.machine(0).Kill();
  cluster.world().RunFor(10s);
  EXPECT_EQ(errors, std::vector<std::string>());
}

TEST_F(SlowCommits, EvenIfTheHandoverThenTakesSeveralSeconds) {
  for (const std::size_t host : {0, 1, 2}) {
    cluster.machine(host).disk().conditions().sync_latency = {900ms, 900ms};
  }
  cluster.world().RunFor(10s);
  Stop(cluster, 0);
  EXPECT_EQ(cluster.InSync(), std::vector<NodeName>({"host-1", "host-2"}));
  cluster.machine(0).Kill();
  cluster.world().RunFor(10s);
  EXPECT_EQ(errors, std::vector<std::string>());
}

TEST(Leaving, AFetchThatOutlastsItsReplicaKeepsNoFile) {
  Cluster cluster(4);
  sim::World& world = cluster.world();
  cluster.Fill(0, 20, "kept");
  world.RunFor(Cluster::kInterval / 2);
  const auto leaver = cluster.replicas(2).Require(Cluster::kDb).value();
  cluster.Change([](catalog::Database& record) {
    record.pinned = true;
    record.wanted.back() = "host-3";
  });
  ASSERT_TRUE(world.RunUntil([&] { return leaver->gone(); }));

  const replication::Stock late{
      .db = Cluster::kDb, .files = cluster.replica(0).store().NeededFiles(), .within = 10min};
  ASSERT_FALSE(late.files.empty());
  (void)world.Run(leaver->store().holdings().Stock(late), 20min);
  world.RunFor(1s);
  EXPECT_EQ(cluster.machine(2).disk().Search("kept-"), std::vector<std::string>());
}

class OldRoute : public testing::TestWithParam<std::uint64_t> {};

// Host 3 has no replica, so nothing tells it of the handover.
std::string ReplyAtTheExit(std::uint64_t seed, std::initializer_list<std::string_view> command) {
  Cluster cluster(4, seed);
  sim::World& world = cluster.world();
  sim::Machine& tenant = world.AddMachine("tenant");
  redis::Client connection(tenant.runtime(), tenant.network(), "host-3:1");
  EXPECT_TRUE(world.Run(connection.LogIn("acme", "secret", 5s)));
  EXPECT_EQ(world.Run(connection.Call({"SET", "k", "before"}, 15s)).value().text, "OK");

  Stop(cluster, 0);
  cluster.machine(0).runtime().Pause();
  io::Timer exit(tenant.runtime());
  exit.Set(5ms, [&] { cluster.machine(0).Kill(); });
  return world.Run(connection.Call(command, 15s)).value().text;
}

TEST_P(OldRoute, AWriteThatMeetsTheOldPrimarysExitIsSentOn) {
  EXPECT_EQ(ReplyAtTheExit(GetParam(), {"SET", "k", "during"}), "OK");
}

TEST_P(OldRoute, SoIsAScriptThatOnlyReads) {
  EXPECT_EQ(ReplyAtTheExit(GetParam(), {"EVAL_RO", "return redis.call('GET', 'k')", "0"}),
            "before");
}

// With nothing left to hand over, it could exit before any heartbeat had told of that.
TEST_P(OldRoute, EvenIfItHadNothingLeftToHandOver) {
  Cluster cluster(5, GetParam());
  sim::World& world = cluster.world();
  sim::Machine& tenant = world.AddMachine("tenant");
  redis::Client connection(tenant.runtime(), tenant.network(), "host-4:1");
  ASSERT_TRUE(world.Run(connection.LogIn("acme", "secret", 5s)));
  ASSERT_EQ(world.Run(connection.Call({"SET", "k", "before"}, 15s)).value().text, "OK");
  cluster.Change([](catalog::Database& record) { record.wanted = {"host-1", "host-2"}; });
  ASSERT_TRUE(world.RunUntil([&] { return !cluster.replica(0).store().member(); }));

  Stop(cluster, 0);
  cluster.machine(0).runtime().Pause();
  io::Timer exit(tenant.runtime());
  exit.Set(5ms, [&] { cluster.machine(0).Kill(); });
  EXPECT_EQ(world.Run(connection.Call({"SET", "k", "during"}, 15s)).value().text, "OK");
}

INSTANTIATE_TEST_SUITE_P(Seeds, OldRoute, testing::Range<std::uint64_t>(1, 6));

}  // namespace
}  // namespace neap::host
