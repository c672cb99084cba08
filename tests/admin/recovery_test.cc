#include "admin/recovery.h"

#include <gmock/gmock.h>

#include <array>

#include "catalog/layout.h"
#include "io/whereabouts.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

// A move ends in the catalog. Only the replica that leaves hears of it.
class RebuildAfterAMoveTest : public testing::Test {
 protected:
  void SetUp() override {
    rig.Fill(0, 20, "kept");
    rig.Change([](catalog::Database& record) { record.wanted[2] = "host-3"; });
    ASSERT_TRUE(world.RunUntil([&] { return Moved(); }));
    // They can still show it their copies, but store nothing more.
    for (const std::size_t host : {0, 1, 3}) rig.machine(host).disk().Stall(2s);
    world.RunFor(1s);
    for (const std::size_t host : {0, 1, 3}) rig.machine(host).LosePower();
    world.RunFor(5s);
    ASSERT_FALSE(rig.machine(2).disk().Search("kept").empty());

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

TEST_F(RebuildAfterAMoveTest, TheReplicaThatIsLeavingStaysAWitnessUntilTheOthersKnow) {
  ASSERT_EQ(Rebuild(nodes).databases, 1);
  ASSERT_TRUE(rig.Settle());
  rig.ExpectFilled(0, 20, "kept");
  world.RunFor(5s);
  EXPECT_TRUE(rig.machine(2).disk().Search("acme").empty());
}

TEST_F(RebuildAfterAMoveTest, ItIsWaitedForWhileItIsAway) {
  rig.machine(2).Kill();
  const Rebuilt rebuilt = Rebuild(nodes);
  ASSERT_EQ(rebuilt.frozen.size(), 1);
  EXPECT_EQ(rebuilt.frozen[0].why, "no record of it from host-2");
}

TEST_F(RebuildAfterAMoveTest, ItIsWaitedForIfItWasNotAsked) {
  // As if the hosts that still run were of 0.4, which leaves no address.
  for (const auto& note : world.consensus().List(io::kWhereaboutsPrefix).items)
    world.consensus().Swap(note, {{note.key, std::nullopt}});
  EXPECT_EQ(Rebuild({}).frozen.size(), 1);
}

TEST_F(RebuildAfterAMoveTest, AFrozenDatabaseKeepsItsName) {
  rig.machine(2).Kill();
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

// The replica that left has erased itself. Only host-3 stored that the move had ended.
class RebuildAfterALeaveTest : public RebuildAfterAMoveTest {
 protected:
  void SetUp() override {
    rig.Fill(0, 20, "kept");
    rig.Change([](catalog::Database& record) { record.wanted[2] = "host-3"; });
    ASSERT_TRUE(world.RunUntil([&] { return Moved(); }));
    const std::array earlier = {rig.machine(0).disk().TakeImage(),
                                rig.machine(1).disk().TakeImage()};
    world.RunFor(5s);
    ASSERT_TRUE(rig.machine(2).disk().Search("acme").empty());
    for (const std::size_t host : {0, 1, 3}) rig.machine(host).LosePower();
    for (const std::size_t host : {0, 1}) rig.machine(host).disk().Restore(earlier.at(host));

    world.consensus().Wipe();
    for (const std::size_t host : {0, 1, 3}) rig.Start(host);
    world.RunFor(5s);
  }
};

TEST_F(RebuildAfterALeaveTest, TheReplicaThatLeftIsNotWaitedFor) {
  ASSERT_EQ(Rebuild(nodes).databases, 1);
  ASSERT_TRUE(rig.Settle());
  rig.ExpectFilled(0, 20, "kept");
}

TEST_F(RebuildAfterALeaveTest, ItIsWaitedForWhileTheHostThatKnowsIsAway) {
  rig.machine(3).Kill();
  const Rebuilt rebuilt = Rebuild(nodes);
  ASSERT_EQ(rebuilt.frozen.size(), 1);
  EXPECT_THAT(rebuilt.frozen[0].why, testing::HasSubstr("host-2"));
}

TEST_F(RebuildAfterALeaveTest, AHostThatNeverHadItIsNotWaitedFor) {
  rig.machine(4).Kill();
  ASSERT_EQ(Rebuild(nodes).databases, 1);
  ASSERT_TRUE(rig.Settle());
  rig.ExpectFilled(0, 20, "kept");
}

std::string WhyNotCreated(Rig& rig, const std::string& name) {
  std::vector<Created> created;
  const Result<> outcome =
      rig.world().Run(CreateDatabases(rig.admin(), {.names = {name}}, created));
  return outcome ? "" : outcome.error().message;
}

// The catalog is lost, and a database's three hosts are away or back as each test says.
class FrozenNameTest : public testing::Test {
 protected:
  FrozenNameTest() {
    rig.Fill(0, 20, "kept");
    for (std::size_t host = 0; host < Rig::kHosts; ++host) rig.machine(host).Kill();
    rig.world().consensus().Wipe();
    Start({3, 4});
  }

  void Start(std::initializer_list<std::size_t> hosts) {
    for (const std::size_t host : hosts) rig.Start(host);
    rig.world().RunFor(5s);
  }

  Rebuilt Rebuild(bool accept_loss = false) {
    rig.Reconnect();
    for (const auto& [name, node] : nodes) rig.admin().Learn(node);
    const Rebuilt rebuilt = rig.Must(RebuildCatalog(rig.admin(), accept_loss));
    rig.Must(rig.admin().catalog().UpdateSettings([](catalog::ClusterSettings& settings) {
      settings.replicas = 2;  // So that the hosts that are left could take a new database.
      return Result<>();
    }));
    rig.Reconnect();
    return rebuilt;
  }

  Rig rig;
  const std::map<NodeName, catalog::Node> nodes = rig.admin().nodes();
};

TEST_F(FrozenNameTest, IsKeptAfterAllOfItsHostsHaveGone) {
  Start({0, 1});
  ASSERT_EQ(Rebuild().frozen.size(), 1);
  for (const std::size_t host : {0, 1}) rig.machine(host).Kill();
  EXPECT_THAT(WhyNotCreated(rig, "acme"), StartsWith("the hosts have a database named 'acme'"));
  // Host 2 has never been heard, and may have a database of which there is no other copy.
  EXPECT_THAT(WhyNotCreated(rig, "other"), StartsWith("the hosts may have a database named"));
  Rebuild();
  EXPECT_THAT(WhyNotCreated(rig, "acme"), StartsWith("the hosts have a database named 'acme'"));

  Start({0, 1, 2});
  EXPECT_THAT(Rebuild().frozen, IsEmpty());
  rig.ExpectFilled(0, 20, "kept");
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  EXPECT_EQ(WhyNotCreated(rig, "acme"), "");
}

TEST_F(FrozenNameTest, IsKeptIfTheRebuildHeardFromNoneOfItsHosts) {
  EXPECT_THAT(Rebuild().unheard, ElementsAre("host-0", "host-1", "host-2"));
  EXPECT_THAT(WhyNotCreated(rig, "acme"), StartsWith("the hosts may have a database named 'acme'"));
  Start({0, 1, 2});
  EXPECT_THAT(Rebuild().unheard, IsEmpty());
  EXPECT_EQ(WhyNotCreated(rig, "other"), "");
}

TEST_F(FrozenNameTest, IsGivenUpByAcceptingLoss) {
  Start({0});
  ASSERT_EQ(Rebuild().frozen.size(), 1);
  rig.machine(0).Kill();
  Rebuild(true);
  EXPECT_EQ(WhyNotCreated(rig, "acme"), "");
}

TEST_F(FrozenNameTest, IsKeptByItsHostsIfNoRebuildReservedIt) {
  Start({0, 1});
  ASSERT_EQ(Rebuild().frozen.size(), 1);
  rig.Must(rig.admin().catalog().SetReserved("acme", false));
  EXPECT_THAT(WhyNotCreated(rig, "acme"), StartsWith("the hosts have a database named 'acme'"));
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
