#include "admin/recovery.h"

#include "catalog/layout.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

// A move ends in the catalog. Only the replica that leaves hears of it, and erases itself.
class RebuildAfterAMoveTest : public testing::Test {
 protected:
  void SetUp() override {
    rig.Fill(0, 20, "kept");
    rig.Change([](catalog::Database& record) { record.wanted[2] = "host-3"; });
    ASSERT_TRUE(world.RunUntil([&] { return Moved(); }));
    for (const std::size_t host : {0, 1, 3}) rig.machine(host).LosePower();
    world.RunFor(5s);
    ASSERT_TRUE(rig.machine(2).disk().Search("acme").empty());

    world.consensus().Wipe();
    for (const std::size_t host : {0, 1, 3}) rig.Start(host);
    world.RunFor(5s);
  }

  // The seeds are what a cluster file lists.
  Rebuilt Rebuild(const std::map<NodeName, catalog::Node>& seeds) {
    rig.Reconnect();
    for (const auto& [name, node] : seeds) rig.admin().Learn(node);
    return rig.Must(RebuildCatalog(rig.admin(), false));
  }

  bool Moved() {
    const std::string key = catalog::layout::DatabaseKey(Rig::kDb);
    return Settled(
        *catalog::layout::FromValue<catalog::Database>(key, *world.consensus().Get(key)));
  }

  Rig rig;
  sim::World& world = rig.world();
  const std::map<NodeName, catalog::Node> nodes = rig.admin().nodes();
};

TEST_F(RebuildAfterAMoveTest, TheReplicaThatLeftIsNotWaitedFor) {
  ASSERT_EQ(Rebuild(nodes).databases, 1);
  ASSERT_TRUE(rig.Settle());
  rig.ExpectFilled(0, 20, "kept");
}

TEST_F(RebuildAfterAMoveTest, ItIsWaitedForWhileAnyHostIsAway) {
  rig.machine(4).Kill();
  const Rebuilt rebuilt = Rebuild(nodes);
  ASSERT_EQ(rebuilt.frozen.size(), 1);
  EXPECT_EQ(rebuilt.frozen[0].why, "no record of it from host-2");
}

TEST_F(RebuildAfterAMoveTest, ItIsWaitedForIfItWasNotAsked) {
  EXPECT_EQ(Rebuild({}).frozen.size(), 1);
}

TEST_F(RebuildAfterAMoveTest, AFrozenDatabaseKeepsItsName) {
  rig.machine(4).Kill();
  ASSERT_EQ(Rebuild(nodes).frozen.size(), 1);
  catalog::Catalog& catalog = rig.admin().catalog();
  ASSERT_TRUE(rig.world().Run(catalog.Create({.id = DbId{2}, .name = "other", .dropped = true})));

  std::vector<Created> created;
  const CreateRequest request{.names = {"acme"}};
  const Result<> outcome = rig.world().Run(CreateDatabases(rig.admin(), request, created));
  ASSERT_FALSE(outcome);
  EXPECT_TRUE(outcome.error().message.starts_with("the hosts have a database named 'acme'"))
      << outcome.error().message;
}

TEST(LostCatalog, ANameIsNotGivenAwayBecauseEtcdMissedACall) {
  for (std::uint64_t missed = 1; missed <= 3; ++missed) {
    Rig rig;
    rig.world().consensus().Wipe();
    rig.RestartEverything();
    rig.world().RunFor(5s);
    rig.Reconnect();

    sim::Consensus& etcd = rig.desk().consensus();
    const std::uint64_t call = etcd.calls() + missed;
    std::optional<Result<>> outcome;
    rig.desk().Spawn([](admin::Cluster& cluster, std::optional<Result<>>& out) -> Task<> {
      std::vector<Created> created;
      const CreateRequest request{.names = {"acme"}};
      out = co_await CreateDatabases(cluster, request, created);
    }(rig.admin(), outcome));
    ASSERT_TRUE(rig.world().RunUntil([&] { return outcome || etcd.calls() == call; }));
    etcd.conditions().reachable = false;
    rig.world().RunFor(100ms);
    etcd.conditions().reachable = true;
    ASSERT_TRUE(rig.world().RunUntil([&] { return outcome.has_value(); }));
    ASSERT_FALSE(*outcome);
    EXPECT_TRUE(outcome->error().message.ends_with("Run `neap catalog rebuild` first"));
  }
}

}  // namespace
}  // namespace neap::admin
