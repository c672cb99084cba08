#include "catalog/catalog.h"

#include <gmock/gmock.h>

#include "catalog/directory.h"
#include "catalog/layout.h"
#include "catalog/registration.h"
#include "sim/world.h"

namespace neap::catalog {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class CatalogTest : public testing::Test {
 protected:
  static Database Draft(std::uint64_t id, std::string name) {
    return {.id = DbId{id}, .name = std::move(name), .wanted = {"a", "b", "c"}};
  }
  Database Create(std::uint64_t id, std::string name) {
    return world.Run(catalog.Create(Draft(id, std::move(name)))).value().record;
  }
  Database Update(DbId id, const std::function<void(Database&)>& change) {
    return world
        .Run(catalog.Update(id,
                            [&](Database& record) -> Result<> {
                              change(record);
                              return {};
                            }))
        .value();
  }
  std::vector<Database> HeldBy(const NodeName& host) {
    return world.Run(catalog.ListHeldBy(host)).value();
  }
  void StoreSettings() {
    ASSERT_TRUE(world.Run(catalog.UpdateSettings([](ClusterSettings& settings) -> Result<> {
      settings.pool_paused = true;
      return {};
    })));
  }

  sim::World world;
  sim::Machine& machine = world.AddMachine("a");
  Catalog catalog{machine.runtime(), machine.consensus()};
};

TEST_F(CatalogTest, ANameHasOneLiveDatabase) {
  const Database first = Create(1, "acme");
  const auto second = world.Run(catalog.Create(Draft(2, "acme"))).value();
  EXPECT_FALSE(second.applied);
  EXPECT_EQ(second.record, first);
  EXPECT_EQ(world.Run(catalog.Get(DbId{2})).error().kind, ErrorKind::kNotFound);

  Update(first.id, [](Database& record) { record.dropped = true; });
  EXPECT_EQ(world.Run(catalog.Find("acme")).error().kind, ErrorKind::kNotFound);
  EXPECT_TRUE(world.Run(catalog.FindLatest("acme")).value().dropped);
  EXPECT_EQ(Create(3, "acme").id, DbId{3});
  EXPECT_TRUE(world.Run(catalog.Get(first.id)).value().dropped);
}

TEST_F(CatalogTest, ARepeatedCreateDoesNotReviveADroppedDatabase) {
  Update(Create(1, "acme").id, [](Database& record) { record.dropped = true; });
  EXPECT_TRUE(Create(1, "acme").dropped);
}

TEST_F(CatalogTest, NorOnceItsNameHasPassedOnAndIsFreeAgain) {
  const auto drop = [](Database& record) { record.dropped = true; };
  const Database tombstone = Update(Create(1, "acme").id, drop);
  Update(Create(2, "acme").id, drop);
  EXPECT_EQ(Create(1, "acme"), tombstone);
  EXPECT_EQ(world.Run(catalog.Get(tombstone.id)).value(), tombstone);
  EXPECT_EQ(world.Run(catalog.FindLatest("acme")).value().id, DbId{2});
}

// As a rebuild puts it back, which gives it no name.
TEST_F(CatalogTest, NorIfOnlyItsTombstoneIsThere) {
  Database tombstone = Draft(1, "acme");
  tombstone.dropped = true;
  ASSERT_TRUE(world.Run(catalog.Create(tombstone)).value().applied);
  EXPECT_TRUE(Create(1, "acme").dropped);
}

TEST_F(CatalogTest, AHostThatStartsJustBeforeASwapVoidsWhatRestsOnItsEarlierStart) {
  const Database record = Create(1, "acme");
  const Start first{7, 1, "a:1"};
  const auto pin_while_noting = [&](const Start& before, const Start& after) {
    const auto pin = [&](Database& next) -> Result<> {
      const std::string key = std::string(layout::kStarts) + "a";
      world.consensus().Swap({key, layout::ToValue(before)}, {{key, layout::ToValue(after)}});
      next.pinned = !next.pinned;
      return {};
    };
    return world.Run(catalog.UpdateUnlessRestarted(record.id, {{"a", first}, {"b", {}}}, pin));
  };
  ASSERT_TRUE(world.Run(catalog.ReplaceStart("a", std::nullopt, first)));
  const Start stopped{7, 1};
  EXPECT_TRUE(pin_while_noting(first, stopped).value());
  EXPECT_FALSE(pin_while_noting(stopped, {7, 2, "a:1"}).value());
  EXPECT_TRUE(world.Run(catalog.Get(record.id)).value().pinned);
}

TEST_F(CatalogTest, OnlyOneOfTwoSwapsApplies) {
  const Database current = Create(1, "acme");
  Database next = current;
  next.config = {.epoch = 1, .primary = "a"};
  const auto first = world.Run(catalog.Swap(current, next)).value();
  const auto second = world.Run(catalog.Swap(current, next)).value();
  EXPECT_TRUE(first.applied);
  EXPECT_EQ(first.record.version, current.version + 1);
  EXPECT_FALSE(second.applied);
  EXPECT_EQ(second.record, first.record);
}

TEST_F(CatalogTest, AFormerMemberKeepsItsCopyUntilItStopsHolding) {
  const DbId id = Create(1, "acme").id;
  const Database moved = Update(id, [](Database& record) { record.wanted = {"b", "c", "d"}; });
  EXPECT_THAT(HeldBy("a"), ElementsAre(moved));
  EXPECT_THAT(HeldBy("d"), ElementsAre(moved));
  Update(id, [](Database& record) { record.holders.erase(record.holders.begin()); });
  EXPECT_THAT(HeldBy("a"), IsEmpty());
}

TEST_F(CatalogTest, FollowingRidesOutOutagesAndNeverReportsALostCatalogAsARemoval) {
  const DbId id = Create(1, "acme").id;
  std::vector<std::uint64_t> versions;
  int listings = 0;
  sim::Machine& follower = world.AddMachine("b");
  auto& followed = follower.Start<Catalog>(follower.runtime(), follower.consensus());
  follower.Spawn(followed.Follow(
      "b", [&](DbId, const Database* record) { versions.push_back(record ? record->version : 0); },
      [&] { ++listings; }));
  world.RunFor(1s);

  follower.consensus().conditions().reachable = false;
  Update(id, [](Database& record) { record.pinned = true; });
  world.consensus().Compact();
  world.RunFor(10s);
  world.Heal();
  world.RunFor(10s);
  world.consensus().Wipe();
  world.RunFor(10s);
  EXPECT_THAT(versions, ElementsAre(1, 2));
  EXPECT_EQ(listings, 3);
}

TEST_F(CatalogTest, AMalformedValueIsAnErrorThatNamesItsKey) {
  const std::string key = layout::DatabaseKey(DbId{7});
  world.consensus().Swap({key, {}}, {{key, "NC\x01\xff"}});
  EXPECT_THAT(world.Run(catalog.Get(DbId{7})).error().message, testing::HasSubstr(key));
}

TEST_F(CatalogTest, SwapsARecordThatAnEarlierVersionWrote) {
  struct Earlier {
    DbId id;
    std::uint64_t version;
  };
  const std::string key = layout::DatabaseKey(DbId{7});
  world.consensus().Swap({key, {}}, {{key, layout::ToValue(Earlier{DbId{7}, 4})}});
  EXPECT_EQ(Update(DbId{7}, [](Database& record) { record.pinned = true; }).version, 5);
}

TEST_F(CatalogTest, NoUndrainLetsTwoDrainsOverlookEachOther) {
  for (const char* name : {"a", "b"}) ASSERT_TRUE(world.Run(catalog.Register({.name = name})));
  const auto only_one = [](std::vector<Node> hosts) -> Task<Result<>> {
    if (std::ranges::none_of(hosts, &Node::draining)) co_return {};
    co_return Fail(ErrorKind::kInvalid, "one is leaving already");
  };
  Directory directory(machine.runtime(), machine.consensus());
  int left = 0;
  for (int round = 0; round < 100; ++round) {
    machine.consensus().conditions().late_swap_chance = 0.5;
    std::ignore = world.Run(catalog.BeginDrain("a", only_one));
    machine.consensus().conditions().late_swap_chance = 0;
    ASSERT_TRUE(world.Run(catalog.SetDraining("a", false)));
    std::ignore = world.Run(catalog.BeginDrain("b", only_one));
    world.RunFor(11s);
    ASSERT_FALSE(directory.Find("a")->draining && directory.Find("b")->draining);
    left += directory.Find("b")->draining ? 1 : 0;
    for (const char* name : {"a", "b"}) ASSERT_TRUE(world.Run(catalog.SetDraining(name, false)));
  }
  EXPECT_GT(left, 50);
}

TEST_F(CatalogTest, ARestartedHostIsStillDraining) {
  const Directory directory(machine.runtime(), machine.consensus());
  ASSERT_TRUE(world.Run(catalog.Register({.name = "a", .peer = "old"})));
  ASSERT_TRUE(world.Run(catalog.SetDraining("a", true)));
  ASSERT_TRUE(world.Run(catalog.Register({.name = "a", .peer = "new"})));
  world.RunFor(1s);
  EXPECT_EQ(*directory.Find("a"),
            (Node{.name = "a", .peer = "new", .draining = true, .version = 1}));
}

TEST_F(CatalogTest, TheDirectoryForgetsRemovedNodesButNotLostOnes) {
  StoreSettings();
  for (const char* name : {"w1", "w2", "w3"}) {
    ASSERT_TRUE(world.Run(catalog.Register({.name = name, .role = Role::kWorker, .peer = name})));
  }
  sim::Machine& other = world.AddMachine("b");
  const auto& directory = other.Start<Directory>(other.runtime(), other.consensus());
  world.RunFor(1s);
  ASSERT_TRUE(world.Run(catalog.Unregister("w1")));
  world.RunFor(1s);
  EXPECT_THAT(directory.workers(), ElementsAre("w2", "w3"));

  other.consensus().conditions().reachable = false;
  ASSERT_TRUE(world.Run(catalog.Unregister("w2")));
  world.consensus().Compact();
  world.Heal();
  world.RunFor(10s);
  EXPECT_THAT(directory.workers(), ElementsAre("w3"));

  world.consensus().Wipe();
  world.RunFor(10s);
  EXPECT_THAT(directory.workers(), ElementsAre("w3"));
  EXPECT_TRUE(directory.settings().pool_paused);
}

TEST(Names, AreSafeInKeysAndUrls) {
  EXPECT_TRUE(CheckName("database", "Acme-prod_2.eu"));
  for (const char* name : {"", "a/b", "a b", "-a", "..", "a:b", "<b>", "caf\xc3\xa9"}) {
    EXPECT_FALSE(CheckName("database", name)) << name;
  }
  EXPECT_FALSE(CheckName("database", std::string(129, 'a')));
}

TEST_F(CatalogTest, AWorkerRegistersAgainAfterALossButNotAfterItsRemoval) {
  Directory directory(machine.runtime(), machine.consensus());
  const Registration registration(machine.runtime(), catalog, directory, {"w", Role::kWorker});
  const auto registered_after_a_loss = [&] {
    world.RunFor(5s);
    world.consensus().Wipe();
    world.RunFor(1min);
    return world.consensus().Get(layout::NodeKey("w")).has_value();
  };
  EXPECT_TRUE(registered_after_a_loss());
  ASSERT_TRUE(world.Run(catalog.Unregister("w")));
  EXPECT_FALSE(registered_after_a_loss());
}

}  // namespace
}  // namespace neap::catalog
