// What a rebuild may conclude from stale records and silent hosts, and what it puts back.

#include "admin/set_aside.h"
#include "admin/settings.h"
#include "admin/storing.h"
#include "tests/admin/lost_catalog.h"

namespace neap::admin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using testing::StartsWith;

// Host 4 hears of a new database and dies. That then moves to hosts 0 and 1, and is written there.
class FirstRecordTest : public LostCatalogTest {
 protected:
  static constexpr DbId kNew{2};

  FirstRecordTest() {
    Kill({3});
    catalog::Database record = rig.Record();
    rig.Must(rig.admin().catalog().Create({.id = kNew,
                                           .name = "new",
                                           .settings = record.settings,
                                           .passwords = record.passwords,
                                           .wanted = {"host-4", "host-3"}}));
    world.RunFor(500ms);
    Kill({4});
    rig.Must(rig.admin().Update(kNew, [](catalog::Database& moved) {
      moved.wanted = {"host-0", "host-1"};
      return Result<>();
    }));
    Start({3});
    rig.Use("new");
    rig.Fill(0, 20, "kept");
    Kill({0, 1});
    LoseTheCatalog();
    Start({4});
  }

  void ExpectItBack() {
    Start({0, 1});
    EXPECT_THAT(Rebuild().frozen, IsEmpty());
    world.RunFor(40s);
    rig.ExpectFilled(0, 20, "kept");
  }
};

TEST_F(FirstRecordTest, DoesNotOverruleTheRealReplicas) {
  Rebuild();
  EXPECT_FALSE(world.Run(Operator().catalog().Get(kNew)));
  ExpectItBack();
}

TEST_F(FirstRecordTest, NotEvenIfLossIsAccepted) {
  Rebuild(true);
  EXPECT_FALSE(world.Run(Operator().catalog().Get(kNew)));
  ExpectItBack();
}

TEST_F(FirstRecordTest, IsNotSetAsideWhileTheRealReplicasMayBeOutOfSight) {
  Rebuild();
  EXPECT_THAT(Refusal(FindSetAside(Operator(), "new")), HasSubstr("may be a live database"));
  ExpectItBack();
}

class UnbornTest : public LostCatalogTest {};

// Both of its first hosts have the first record, so neither disowns it.
TEST_F(UnbornTest, ARecordThatAllItsHostsHaveWaitsForTheSilentOnes) {
  constexpr DbId kNew{2};
  Kill({3});
  const catalog::Database model = rig.Record();
  rig.Must(rig.admin().catalog().Create({.id = kNew,
                                         .name = "new",
                                         .settings = model.settings,
                                         .passwords = model.passwords,
                                         .wanted = {"host-4", "host-3"}}));
  world.RunFor(500ms);
  Kill({4});
  rig.Start(3);
  world.RunFor(500ms);
  Kill({3});
  rig.Must(rig.admin().Update(kNew, [](catalog::Database& moved) {
    moved.wanted = {"host-0", "host-1"};
    return Result<>();
  }));
  world.RunFor(5s);
  rig.Use("new");
  rig.Fill(0, 20, "kept");
  Kill({0, 1});
  LoseTheCatalog();
  Start({3, 4});

  Rebuild();
  EXPECT_FALSE(world.Run(Operator().catalog().Get(kNew)));
  Start({0, 1});
  EXPECT_THAT(Rebuild().frozen, IsEmpty());
  world.RunFor(40s);
  rig.ExpectFilled(0, 20, "kept");
}

// Host 2 misses a new family, and is the only one of the three that the rebuild hears from.
class MissedFamilyTest : public LostCatalogTest {
 protected:
  MissedFamilyTest() {
    rig.Fill(0, 20, "kept");
    Kill({2});
    rig.Must(ChangeDatabase(rig.admin(), "acme", {.add_families = {"events"}}));
    rig.Do(0, {"EVAL", "redis.call('SELECT', 1) return redis.call('SET', 'k', 'v')", "0"});
    world.RunFor(Rig::kInterval);
    Kill({0, 1});
    LoseTheCatalog();
    Start({2});
    Rebuild(true);
  }
};

TEST_F(MissedFamilyTest, TheReplicasThatHaveItPutItBack) {
  Start({0, 1});
  ASSERT_TRUE(rig.Settle());
  EXPECT_THAT(rig.Record().settings.families, ElementsAre("default", "events"));
  rig.ExpectFilled(0, 20, "kept");
}

TEST_F(MissedFamilyTest, TheirLogsAreNotReadUnderAnotherFamilysName) {
  rig.Change([](catalog::Database& record) {
    record.settings.families.emplace_back("other");
    ++record.settings.added_families;
  });
  Start({0, 1});
  world.RunFor(30s);
  EXPECT_THAT(rig.Do(2, {"GET", "key-0"}), StartsWith("-TRYAGAIN"));
  EXPECT_FALSE(rig.machine(0).disk().Search("kept").empty());

  rig.Change([](catalog::Database& record) { record.accept_loss_on = "host-2"; });
  ASSERT_TRUE(rig.Settle());
  EXPECT_THAT(rig.Record().settings.families, ElementsAre("default", "other"));
  rig.ExpectFilled(0, 20, "kept");
}

// The first three hosts have two folders each, and "acme" lies in the first.
class UnreadFolderTest : public LostCatalogTest {
 protected:
  UnreadFolderTest() {
    rig.Fill(0, 20, "kept");
    for (const std::size_t host : {0, 1, 2}) Restart(host, {0, 1});
  }

  // Disk 2 is empty, as is a folder on which nothing is mounted.
  void Restart(std::size_t host, const std::vector<std::size_t>& disks) {
    rig.machine(host).Kill();
    rig.Start(host, rig.OptionsOf(host), disks);
    world.RunFor(15s);
  }
};

TEST_F(UnreadFolderTest, ARebuildDoesNotTakeItForEmpty) {
  Kill({0, 1, 2});
  LoseTheCatalog();
  for (const std::size_t host : {0, 1, 2}) Restart(host, {2, 1});
  EXPECT_THAT(Rebuild().unheard, ElementsAre("host-0", "host-1", "host-2"));
  EXPECT_THAT(Create({.names = {"acme"}}), HasSubstr("neap catalog rebuild"));
}

TEST_F(UnreadFolderTest, ADropNamesItAndReturns) {
  Restart(0, {2, 1});
  const DatabaseView left = rig.Must(DropDatabase(Operator(), Rig::kDb));
  ASSERT_THAT(left.record.holders, SizeIs(1));
  EXPECT_EQ(left.record.holders[0].host, "host-0");
}

TEST_F(UnreadFolderTest, ADrainReturnsAndPurgesGoOnWaitingForIt) {
  Restart(0, {2, 1});
  EXPECT_EQ(Refusal(Drain(Operator(), "host-0")), "");
  EXPECT_THAT(Refusal(PurgeDatabase(Operator(), "acme", true)), HasSubstr("host-0"));
}

using RebuildTest = LostCatalogTest;

TEST_F(RebuildTest, AcceptingLossRevivesADroppedDatabaseOnlyByName) {
  Kill({1, 2});
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  world.RunFor(10s);
  LoseTheCatalog();
  Start({1, 2});
  EXPECT_THAT(Rebuild(true).frozen, SizeIs(1));
  EXPECT_THAT(rig.Must(FindSetAside(Operator(), "acme")), SizeIs(1));
  EXPECT_THAT(Create({.names = {"acme"}}), HasSubstr("the hosts have a database named 'acme'"));
  EXPECT_EQ(Create({.names = {"other"}}), "");
  EXPECT_THAT(Rebuild(true, {.revive = {"acme"}}).frozen, IsEmpty());
}

TEST_F(RebuildTest, AHostThatWasLeavingMayHaveCarriedOnAndSeenTheDrop) {
  rig.Fill(0, 20, "dropped");
  rig.machine(3).runtime().Pause();
  rig.Change([](catalog::Database& record) { record.wanted = {"host-0", "host-1", "host-3"}; });
  world.RunFor(1s);
  Kill({0, 1});
  rig.machine(3).runtime().Resume();
  world.RunFor(1s);
  Kill({3});
  rig.Change([](catalog::Database& record) { record.wanted = {"host-2", "host-4"}; });
  ASSERT_TRUE(rig.Settle());
  rig.Must(DropDatabase(Operator(), Rig::kDb));
  world.RunFor(1min);
  LoseTheCatalog();
  Start({0, 1, 3});
  EXPECT_THAT(Rebuild().frozen, SizeIs(1));
}

TEST_F(RebuildTest, AcceptingLossOverrulesARecordFromAnEarlierRebuild) {
  rig.Fill(0, 20, "kept");
  Kill({2});
  world.RunFor(5s);
  for (int loss = 0; loss < 2; ++loss) {
    LoseTheCatalog();
    Rebuild();
  }
  Kill({0, 1});
  LoseTheCatalog();
  Start({2});
  ASSERT_EQ(Rebuild(true).databases, 1);
  Start({0, 1});
  ASSERT_TRUE(rig.Settle());
  rig.ExpectFilled(0, 20, "kept");
}

// Version 0.4 left no note of an override, and the survivor has since passed the database on.
TEST_F(RebuildTest, TheReplicasThatALossLeftBehindDoNotOverruleItsSurvivor) {
  Kill({2});
  rig.Fill(0, 20, "given up");
  Kill({0, 1});
  Start({2});
  rig.Change([](catalog::Database& record) {
    record.wanted = {"host-2", "host-3"};
    record.accept_loss_on = "host-2";
  });
  ASSERT_TRUE(rig.Settle());
  rig.Fill(2, 20, "since");
  rig.Change([](catalog::Database& record) { record.wanted = {"host-3", "host-4"}; });
  ASSERT_TRUE(rig.Settle());
  world.RunFor(10s);
  Kill({3, 4});
  LoseTheCatalog();
  Start({0, 1});
  Rebuild();
  Start({3, 4});
  world.RunFor(1min);
  EXPECT_THAT(Refusal(RebuildCatalog(Operator(), false)), HasSubstr("Start etcd empty"));
  LoseTheCatalog();
  Rebuild();
  Start({});
  rig.ExpectFilled(2, 20, "since");
}

// The hosts that come back have a record in which only they are in sync.
class NotedDropTest : public LostCatalogTest {
 protected:
  NotedDropTest() { rig.Fill(0, 20, "dropped"); }

  void OverruleTwoAndDrop(bool rebuilds_between = false) {
    Kill({2});
    rig.Fill(0, 1, "dropped");
    ASSERT_THAT(rig.Record().config.in_sync, SizeIs(2));
    Kill({0, 1});
    Start({2});
    rig.Change([](catalog::Database& record) { record.accept_loss_on = "host-2"; });
    world.RunFor(10s);
    if (rebuilds_between) {
      LoseTheCatalog();
      Rebuild(true);
    }
    rig.Must(DropDatabase(Operator(), Rig::kDb));
  }

  void ExpectItLeftOut() {
    const Rebuilt rebuilt = Rebuild();
    ASSERT_THAT(rebuilt.frozen, SizeIs(1));
    EXPECT_THAT(rebuilt.frozen[0].why, StartsWith("it was dropped"));
    EXPECT_THAT(rig.Do(0, {"GET", "key-0"}), testing::Not(HasSubstr("dropped")));
    EXPECT_EQ(Refusal(FindSetAside(Operator(), "acme")), "");
  }
};

TEST_F(NotedDropTest, IsNotUndoneByHostsThatWereOverruled) {
  OverruleTwoAndDrop();
  LoseTheCatalog();
  Start({0, 1});
  ExpectItLeftOut();
}

TEST_F(NotedDropTest, NorByHostsThatWereRemovedEvenAfterTwoLosses) {
  SetReplicas(2);
  Kill({0, 1, 2});
  EXPECT_NE(Refusal(DropDatabase(Operator(), Rig::kDb)), "");
  for (const char* host : {"host-0", "host-1", "host-2"}) rig.Must(RemoveNode(Operator(), host));
  rig.Must(DropDatabase(Operator(), Rig::kDb));
  for (int losses = 0; losses < 2; ++losses) {
    LoseTheCatalog();
    Rebuild();
  }
  Start({0, 1, 2});
  ExpectItLeftOut();
}

TEST_F(NotedDropTest, CanBeUndoneByNameAndThenStaysSo) {
  OverruleTwoAndDrop();
  LoseTheCatalog();
  Start({0, 1});
  EXPECT_THAT(Rebuild(true).frozen, SizeIs(1));
  EXPECT_THAT(Rebuild(true, {.revive = {"acme"}}).frozen, IsEmpty());
  ASSERT_TRUE(rig.Settle());
  LoseTheCatalog();
  EXPECT_THAT(Rebuild().frozen, IsEmpty());
  rig.ExpectFilled(0, 20, "dropped");
}

TEST_F(NotedDropTest, EvenIfTheNoteIsAheadOfTheClock) {
  OverruleTwoAndDrop(/*rebuilds_between=*/true);
  LoseTheCatalog();
  Start({0, 1});
  EXPECT_THAT(Rebuild(true, {.revive = {"acme"}}).frozen, IsEmpty());
  ASSERT_TRUE(rig.Settle());
  LoseTheCatalog();
  EXPECT_THAT(Rebuild().frozen, IsEmpty());
}

class StalledRebuildTest : public RebuildTest {
 protected:
  // One rebuild stops as soon as it has written such a key, and another finishes.
  void StallAt(const std::string& prefix) {
    LoseTheCatalog();
    admin::Cluster::Options options{.patience = 10min};
    for (const auto& [name, node] : nodes) options.seeds.push_back(node);
    auto& stalling = laptop.Start<admin::Cluster>(laptop.runtime(), laptop.network(),
                                                  laptop.consensus(), std::move(options));
    ASSERT_TRUE(world.Run(stalling.Connect(10s)));
    laptop.Spawn([](auto task, auto& result) -> Task<> { result = co_await task; }(
                                                 RebuildCatalog(stalling, false, {}), outcome));
    ASSERT_TRUE(world.RunUntil([&] { return !world.consensus().List(prefix).items.empty(); }));
    laptop.runtime().Pause();
    Rebuild();
  }

  sim::Machine& laptop = world.AddMachine("laptop");
  std::optional<Result<Rebuilt>> outcome;
};

TEST_F(StalledRebuildTest, ReleasesNoNameAfterASecondLoss) {
  StallAt("neap/db/");
  Kill({0, 1, 2});
  LoseTheCatalog();
  Rebuild();
  laptop.runtime().Resume();
  ASSERT_TRUE(world.RunUntil([&] { return outcome.has_value(); }));
  EXPECT_THAT(rig.Must(Operator().catalog().ReservedNames()), ElementsAre("*"));
}

TEST_F(StalledRebuildTest, PutsNothingBackAfterASecondLoss) {
  StallAt("neap/reserved/");
  Kill({1, 2});
  rig.Must(DropDatabase(Operator(), Rig::kDb));
  world.RunFor(10s);
  LoseTheCatalog();
  Rebuild();
  laptop.runtime().Resume();
  ASSERT_TRUE(world.RunUntil([&] { return outcome.has_value(); }));
  EXPECT_FALSE(*outcome);
  EXPECT_FALSE(world.Run(Operator().catalog().Find("acme")));
}

TEST_F(RebuildTest, FilesWithNoLogAreKeptWhileTheCatalogIsLost) {
  rig.Fill(0, 20, "kept");
  world.RunFor(Rig::kInterval);
  Kill({2});
  for (const char* part : {"log", "checkpoints"}) rig.machine(2).disk().RemoveAll(part);
  LoseTheCatalog();
  Start({2});
  Rebuild();
  world.RunFor(1min);
  EXPECT_FALSE(rig.machine(2).disk().Search("kept").empty());
}

TEST_F(RebuildTest, ADatabaseThatIsNotPutBackIsNotSaidNotToExist) {
  LoseTheCatalog();
  EXPECT_THAT(Refusal(PurgeDatabase(Operator(), "acme", false)), HasSubstr("neap catalog rebuild"));
  EXPECT_THAT(Refusal(MoveDatabase(Operator(), "other", "host-1")), StartsWith("there is no"));
  Kill({4});
  EXPECT_THAT(Refusal(MoveDatabase(Operator(), "other", "host-1")), HasSubstr("host-4"));
}

TEST_F(RebuildTest, AHostThatWasDownWhenItWasDrainedStaysDrained) {
  Kill({4});
  rig.Must(Drain(Operator(), "host-4"));
  world.RunFor(1s);
  Kill({0, 1, 2, 3});
  LoseTheCatalog();
  Start({4});
  Start({0, 1, 2, 3});
  Rebuild();
  EXPECT_TRUE(Operator().FindHost("host-4")->draining);
  rig.Must(Undrain(Operator(), "host-4"));
  Rebuild();
  EXPECT_FALSE(Operator().FindHost("host-4")->draining);
}

TEST_F(RebuildTest, AcceptingLossCoversOnlyWhatWasShown) {
  LoseTheCatalog();
  Kill({2});
  const Consent consent{.shown = rig.Must(ListLosses(Operator(), {}))};
  Kill({1});
  EXPECT_THAT(Refusal(RebuildCatalog(Operator(), true, consent)), HasSubstr("nothing was done"));
  Start({1});
  EXPECT_EQ(Rebuild(true, consent).databases, 1);
}

TEST_F(RebuildTest, AChangeThatNoHostHasStoredIsNotReportedDone) {
  Kill({0, 1, 2});
  const DatabaseChange change{.password = catalog::PasswordHash{"salt", "digest"}};
  EXPECT_NE(Refusal(ChangeDatabase(Operator(), "acme", change)), "");
  EXPECT_THAT(Refusal(PurgeDatabase(Operator(), "acme", false)), HasSubstr("would undo it"));
  EXPECT_THAT(Refusal(DropDatabase(Operator(), Rig::kDb)), HasSubstr("would undo it"));
  Start({1});
  EXPECT_EQ(Refusal(DropDatabase(Operator(), Rig::kDb)), "");
}

TEST_F(RebuildTest, AChangeThatIsOnlyInMemoryIsNotReportedDone) {
  for (const std::size_t host : {0, 1, 2}) rig.machine(host).disk().Stall(1min);
  const DatabaseChange change{.password = catalog::PasswordHash{"salt", "digest"}};
  EXPECT_NE(Refusal(ChangeDatabase(Operator(), "acme", change)), "");
}

TEST_F(RebuildTest, DroppingWhatIsSetAsideLeavesAFrozenNamesake) {
  Kill({2});
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  ASSERT_EQ(Create({.names = {"acme"}, .password = "secret"}), "");
  rig.Fill(0, 20, "live");
  const std::size_t away = rig.Show("acme").record.wanted.back().back() - '0';
  LoseTheCatalog();
  Kill({away});
  Rebuild();
  Start({2});
  const std::vector<DatabaseView> found = rig.Must(FindSetAside(Operator(), "acme"));
  ASSERT_THAT(found, SizeIs(1));
  EXPECT_EQ(rig.Must(DropSetAside(Operator(), found[0].record)).record.id, Rig::kDb);
  EXPECT_TRUE(rig.Must(rig.admin().catalog().ReservedNames()).contains("acme"));
  Start({away});
  Rebuild();
  world.RunFor(40s);
  rig.ExpectFilled(0, 20, "live");
}

TEST_F(RebuildTest, TheHostsOfAFrozenDatabaseAreNotDrained) {
  LoseTheCatalog();
  Kill({2});
  ASSERT_THAT(Rebuild().frozen, SizeIs(1));
  EXPECT_THAT(Refusal(Drain(Operator(), "host-0")), HasSubstr("has a replica of 'acme'"));
  EXPECT_FALSE(Operator().FindHost("host-0")->draining);
  EXPECT_THAT(Refusal(RemoveNode(Operator(), "host-2")), HasSubstr("can't say what it has"));
  EXPECT_FALSE(Operator().FindHost("host-2")->draining);
  EXPECT_EQ(Refusal(Drain(Operator(), "host-4")), "");
  Rebuild(true);
  rig.Must(Undrain(Operator(), "host-4"));
  world.RunFor(40s);
  EXPECT_EQ(Refusal(RemoveNode(Operator(), "host-2")), "");
}

TEST_F(RebuildTest, RemovalsAndDrainsOutlastARestartOfEveryHost) {
  rig.Must(RemoveNode(Operator(), "host-4"));
  rig.Must(Drain(Operator(), "host-3"));
  world.RunFor(100ms);
  Kill({0, 1, 2, 3, 4});
  LoseTheCatalog();
  Start({0, 1, 2, 3});
  EXPECT_THAT(Rebuild().unheard, IsEmpty());
  EXPECT_TRUE(Operator().directory().Removed("host-4"));
  EXPECT_TRUE(Operator().FindHost("host-3")->draining);
}

TEST_F(RebuildTest, ADrainOutlastsTwoRestartsBeforeTheRebuild) {
  rig.Must(Drain(Operator(), "host-4"));
  world.RunFor(1s);
  Kill({0, 1, 2, 3, 4});
  LoseTheCatalog();
  Start({0, 1, 2, 3, 4});
  world.RunFor(10s);
  Kill({0, 1, 2, 3, 4});
  Start({0, 1, 2, 3, 4});
  Rebuild();
  EXPECT_TRUE(Operator().FindHost("host-4")->draining);
}

// Host 0 misses what the operator does next, and is then the only one that a rebuild hears.
class MissedOrdersTest : public LostCatalogTest {
 protected:
  MissedOrdersTest() {
    world.RunFor(10s);
    Kill({0});
  }

  void RebuildFromHostZero(bool accept_loss = false) {
    Kill({1, 2, 3, 4});
    LoseTheCatalog();
    Start({0});
    Rebuild(accept_loss);
  }

  std::string Pause(bool paused) {
    admin::Cluster& cluster = Operator();
    return Refusal(StoreSettings(cluster, [&] { return cluster.catalog().SetPoolPaused(paused); }));
  }
};

TEST_F(MissedOrdersTest, TheNextRebuildPutsThemBackEvenAfterRestarts) {
  rig.Must(RemoveNode(Operator(), "host-4"));
  EXPECT_EQ(Pause(true), "");
  RebuildFromHostZero();
  ASSERT_FALSE(Operator().directory().Removed("host-4"));
  EXPECT_THAT(Pause(false), HasSubstr("may have newer settings"));
  Start({1, 2, 3});
  Kill({1, 2, 3});
  Start({1, 2, 3});
  EXPECT_THAT(Rebuild().unheard, IsEmpty());
  EXPECT_TRUE(Operator().directory().Removed("host-4"));
  EXPECT_TRUE(Operator().directory().settings().pool_paused);
}

TEST_F(MissedOrdersTest, ADrainComesBackThoughTheDrainedHostMissedItToo) {
  Kill({4});
  rig.Must(Drain(Operator(), "host-4"));
  RebuildFromHostZero();
  Start({1, 2, 3, 4});
  ASSERT_FALSE(Operator().FindHost("host-4")->draining);
  Rebuild();
  EXPECT_TRUE(Operator().FindHost("host-4")->draining);
}

TEST_F(MissedOrdersTest, WhatIsOrderedAfterTheFirstRebuildStands) {
  Kill({4});
  for (const bool paused : {true, false, true}) {
    rig.Must(paused ? Drain(Operator(), "host-4") : Undrain(Operator(), "host-4"));
    EXPECT_EQ(Pause(paused), "");
  }
  RebuildFromHostZero(/*accept_loss=*/true);
  rig.Must(Undrain(Operator(), "host-4"));
  SetReplicas(2);
  Start({1, 2, 3, 4});
  Rebuild();
  EXPECT_FALSE(Operator().FindHost("host-4")->draining);
  EXPECT_EQ(Operator().directory().settings().replicas, 2);
}

TEST_F(MissedOrdersTest, ARemovedHostThatWasNeverStoppedStaysRemoved) {
  rig.Must(RemoveNode(Operator(), "host-4"));
  world.RunFor(1s);
  rig.machine(4).runtime().Pause();
  Kill({1, 2, 3});
  LoseTheCatalog();
  Start({0});
  Rebuild();
  rig.machine(4).runtime().Resume();
  Start({1, 2, 3});
  Rebuild();
  EXPECT_TRUE(Operator().directory().Removed("host-4"));
}

TEST_F(MissedOrdersTest, ARemovedHostThatStartsAgainHasRejoined) {
  Kill({4});
  rig.Must(RemoveNode(Operator(), "host-4"));
  RebuildFromHostZero();
  Start({1, 2, 3, 4});
  Rebuild();
  Kill({4});
  Rebuild();
  ASSERT_TRUE(Operator().FindHost("host-4"));
  EXPECT_FALSE(Operator().FindHost("host-4")->draining);
}

TEST_F(RebuildTest, NoChangeIsCalledDoneUntilAHostHasStoredIt) {
  admin::Cluster& cluster = Operator();
  const auto pause = [&] { return cluster.catalog().SetPoolPaused(true); };
  rig.Must(StoreSettings(cluster, [&] { return cluster.catalog().SetPoolPaused(false); }));
  Kill({0, 1, 2, 3, 4});
  const auto not_stored = HasSubstr("losing the catalog would undo it");
  EXPECT_THAT(Refusal(StoreSettings(cluster, pause)), not_stored);
  EXPECT_THAT(Refusal(Drain(cluster, "host-4")), not_stored);
  EXPECT_THAT(Refusal(Undrain(cluster, "host-4")), not_stored);
  EXPECT_THAT(Refusal(RemoveNode(cluster, "host-4")), not_stored);
  EXPECT_TRUE(cluster.directory().settings().pool_paused);

  Start({2});
  EXPECT_EQ(Refusal(StoreSettings(cluster, pause)), "");
  EXPECT_EQ(Refusal(RemoveNode(cluster, "host-4")), "");
}

TEST_F(RebuildTest, AHostWhoseDiskIsStuckHasStoredNoChange) {
  admin::Cluster& cluster = Operator();
  rig.Must(StoreSettings(cluster, [&] { return cluster.catalog().SetPoolPaused(false); }));
  Kill({0, 1, 2, 3});
  rig.machine(4).disk().Stall(1min);
  EXPECT_THAT(
      Refusal(StoreSettings(cluster, [&] { return cluster.catalog().SetPoolPaused(true); })),
      HasSubstr("None has stored it"));
}

TEST_F(RebuildTest, AHostThatIsOnlyListedCanBeRemoved) {
  Operator().Learn({.name = "host-9", .peer = "nowhere:2"});
  EXPECT_EQ(Refusal(RemoveNode(rig.admin(), "host-9")), "");
  EXPECT_TRUE(Operator().directory().Removed("host-9"));
}

TEST_F(RebuildTest, SettingsOutlastAPowerLossJustAfterTheyWereChanged) {
  admin::Cluster& cluster = Operator();
  rig.Must(StoreSettings(cluster, [&] { return cluster.catalog().SetPoolPaused(true); }));
  Kill({0, 1, 2, 3, 4});
  LoseTheCatalog();
  Start({0, 1, 2, 3, 4});
  Rebuild();
  EXPECT_TRUE(Operator().directory().settings().pool_paused);
}

TEST_F(RebuildTest, SettingsArePutBackThoughTheHostsReturnOnlyOnceItHasBegun) {
  SetReplicas(5);
  for (Duration away = 500ms; away < 8s; away += 1s) {
    world.RunFor(10s);
    LoseTheCatalog();
    admin::Cluster& cluster = Operator();
    for (std::size_t host = 0; host < Rig::kHosts; ++host) rig.machine(host).runtime().Pause();
    world.timeline().After(away, [this] {
      for (std::size_t host = 0; host < Rig::kHosts; ++host) rig.machine(host).runtime().Resume();
    });
    const bool done = world.Run(RebuildCatalog(cluster, false)).has_value();
    world.RunFor(10s);
    if (!done) Rebuild();
    ASSERT_EQ(Operator().directory().settings().replicas, 5) << away / 1ms;
  }
}

// Bug 11.13: the rebuild had put back the default `replace_after`, of ten minutes.
TEST_F(RebuildTest, AHostThatIsCutOffAfterwardsIsReplacedAsSoonAsWasSet) {
  rig.Must(Operator().catalog().UpdateSettings([](catalog::ClusterSettings& settings) {
    settings.replace_after = 10s;
    return Result<>();
  }));
  for (Duration away = 500ms; away < 8s; away += 1s) {
    world.RunFor(10s);
    LoseTheCatalog();
    admin::Cluster& cluster = Operator();
    Kill({0, 1, 2, 3, 4});
    world.timeline().After(away, [this] {
      for (std::size_t host = 0; host < Rig::kHosts; ++host) rig.Start(host);
    });
    const bool done = world.Run(RebuildCatalog(cluster, false)).has_value();
    world.RunFor(10s);
    if (!done) Rebuild();
  }
  ASSERT_TRUE(rig.Settle());
  const NodeName name = rig.Record().wanted.back();
  sim::Machine& lost = rig.machine(name.back() - '0');
  lost.network().conditions().refusing = true;
  lost.network().ResetConnections();
  lost.consensus().conditions().reachable = false;
  world.RunFor(1min);
  EXPECT_THAT(rig.InSync(), testing::AllOf(SizeIs(3), testing::Not(testing::Contains(name))));
}

// Bug 11.13: the rebuild had put back the default `replace_after`, of ten minutes.
TEST_F(RebuildTest, AndAHostThatIsThenCutOffIsReplacedAsSoonAsWasSet) {
  rig.Must(Operator().catalog().UpdateSettings([](catalog::ClusterSettings& settings) {
    settings.replace_after = 10s;
    return Result<>();
  }));
  for (Duration away = 500ms; away < 8s; away += 1s) {
    world.RunFor(10s);
    LoseTheCatalog();
    admin::Cluster& cluster = Operator();
    Kill({0, 1, 2, 3, 4});
    world.timeline().After(away, [this] {
      for (std::size_t host = 0; host < Rig::kHosts; ++host) rig.Start(host);
    });
    const bool done = world.Run(RebuildCatalog(cluster, false)).has_value();
    world.RunFor(10s);
    if (!done) Rebuild();
  }
  ASSERT_TRUE(rig.Settle());
  const NodeName name = rig.Record().wanted.back();
  sim::Machine& lost = rig.machine(name.back() - '0');
  lost.network().conditions().refusing = true;
  lost.network().ResetConnections();
  lost.consensus().conditions().reachable = false;
  world.RunFor(1min);
  EXPECT_THAT(rig.InSync(), testing::AllOf(SizeIs(3), testing::Not(testing::Contains(name))));
}

TEST_F(RebuildTest, SettingsCannotBeChangedUntilTheyArePutBack) {
  SetReplicas(5);
  world.RunFor(1s);
  LoseTheCatalog();
  const auto pause = [this] {
    admin::Cluster& cluster = Operator();
    return Refusal(StoreSettings(cluster, [&] { return cluster.catalog().SetPoolPaused(true); }));
  };
  EXPECT_THAT(pause(), HasSubstr("neap catalog rebuild"));
  Rebuild();
  EXPECT_EQ(pause(), "");
  EXPECT_EQ(Operator().directory().settings().replicas, 5);
}

}  // namespace
}  // namespace neap::admin
