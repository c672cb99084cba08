// Shards that share a host's data folder. See journal/loops.md.
#include <gmock/gmock.h>

#include "redis/client.h"
#include "tests/host/sharded.h"

namespace neap::host {
namespace {

class SharedFolder : public Sharded {
 protected:
  std::vector<std::string> RunFiles(std::size_t host) {
    std::vector<std::string> paths = cluster.machine(host).disk().Paths();
    std::erase_if(paths, [](const std::string& path) { return !path.starts_with("files/"); });
    return paths;
  }
};

TEST_F(SharedFolder, AStartWithAnyNumberOfShardsKeepsEveryFile) {
  for (const char* name : {"acme", "zeta"}) {
    cluster.Use(name);
    cluster.Fill(0, 200, name);
  }
  world.RunFor(Cluster::kInterval);
  // Nothing could be fetched again, or rewritten.
  for (std::size_t host = 1; host < 4; ++host) cluster.machine(host).Kill();
  cluster.worker().Kill();
  Restart(0, 2);
  world.RunFor(5s);
  const std::vector<std::string> before = RunFiles(0);
  ASSERT_THAT(before, testing::Contains(testing::HasSubstr("files/0000")));
  ASSERT_THAT(before, testing::Contains(testing::HasSubstr("files/f000")));
  for (const std::uint32_t shards : {3, 1, 5, 2}) {
    Restart(0, shards);
    cluster.machine(0).runtime().Work(2s, shards);
    world.RunFor(5s);
    EXPECT_EQ(RunFiles(0), before) << shards;
  }
}

TEST_F(SharedFolder, ARecordThatIsStillInAQueueCountsForPurging) {
  ASSERT_TRUE(Settle(kZeta));
  const replication::Store& store = cluster.replicas(1, kZeta).Find(kZeta)->store();
  const auto in_log = [&] {
    return std::ranges::count(store.Places(), purge::Place::kLog, &purge::Bound::place) > 0;
  };
  ASSERT_FALSE(in_log());
  const LogIndex last = store.persisted();
  cluster.machine(1).runtime().Work(300ms);
  cluster.Use("zeta");
  Scope scope;
  scope.Spawn(Fulfil(cluster.Send(0, {"SET", "k", "a secret"}), {}));
  ASSERT_TRUE(world.RunUntil([&] { return store.persisted() > last; }, 200ms));
  EXPECT_THAT(cluster.machine(1).disk().Search("a secret"), testing::IsEmpty());
  EXPECT_TRUE(in_log());
  EXPECT_LE(store.held(), last);
}

TEST_F(SharedFolder, EveryAcknowledgedWriteSurvivesAPowerLossAmidCheckpoints) {
  std::map<std::string, int> acknowledged;
  const auto count = [&](std::string name) -> Task<> {
    redis::Client client(outside.runtime(), outside.network(), cluster.OptionsOf(0).self.client);
    if (!co_await client.LogIn(name, "secret", 5s)) co_return;
    for (const std::initializer_list<std::string_view> incr = {"INCR", "n"};;) {
      const Result<redis::Reply> reply = co_await client.Call(incr, 5s);
      if (!reply) co_return;
      acknowledged[name] = std::max<int>(acknowledged[name], reply->integer);
    }
  };
  for (std::uint32_t round = 0; round < 6; ++round) {
    Scope scope;
    for (int i = 0; i < 8; ++i) scope.Spawn(count(i % 2 == 0 ? "acme" : "zeta"));
    world.RunFor(200ms);
    std::vector<Task<Result<>>> mendings;
    mendings.reserve(3);
    for (std::size_t host = 0; host < 3; ++host)
      mendings.push_back(cluster.host(host).replicas().context().log.whole().Mend());
    ASSERT_TRUE(world.Run(AllSucceed(std::move(mendings))));
    scope.Cancel();
    for (std::size_t host = 0; host < 3; ++host) Restart(host, 2 + ((round + host) % 3));
    world.RunFor(10s);
    for (const auto& [name, least] : acknowledged)
      EXPECT_GE(std::stoi(Do(name, 3, {"GET", "n"})), least) << name;
  }
  EXPECT_GT(acknowledged["zeta"], 100);
}

}  // namespace
}  // namespace neap::host
