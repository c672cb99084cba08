// Host 0 has two data folders, and something befalls one of them.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "catalog/layout.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr std::size_t kKeys = 40;

// "acme" lies in its first folder and "beta" in its second, and it leads both.
class Folders : public testing::Test {
 protected:
  static constexpr DbId kBeta{2};

  explicit Folders(std::size_t hosts = 3) : cluster(hosts) {
    Restart({0, 1});
    beta = cluster.Record();
    beta = {.id = kBeta,
            .name = "beta",
            .created = world.WallTime(),
            .settings = beta.settings,
            .passwords = beta.passwords,
            .wanted = beta.wanted};
    beta.pinned = true;
    cluster.Change([](catalog::Database& record) { record.pinned = true; });
    NEAP_CHECK(world.Run(catalog.Create(beta)));
    world.RunFor(5s);
    for (const char* name : {"beta", "acme"}) {
      cluster.Use(name);
      cluster.Fill(1, kKeys, name);
    }
    world.RunFor(Cluster::kInterval / 2);
    acme = cluster.Record();
  }

  sim::Disk& disk(std::size_t number) { return cluster.machine(0).disk(number); }
  void Restart(const std::vector<std::size_t>& disks, std::vector<FolderId> given_up = {}) {
    cluster.machine(0).Kill();
    Options options = cluster.OptionsOf(0);
    options.given_up = std::move(given_up);
    cluster.Start(0, std::move(options), disks);
    world.RunFor(15s);
  }
  FolderId IdOf(std::size_t folder) {
    return ParseFolderId(cluster.Report(0).folders.at(folder).id).value();
  }
  void Break(sim::Disk& broken) {
    sim::Disk::Conditions& conditions = broken.conditions();
    conditions.read_error_chance = conditions.write_error_chance = 1;
    conditions.sync_error_chance = conditions.name_error_chance = 1;
  }
  catalog::Database Beta() { return world.Run(catalog.Get(kBeta)).value(); }
  purge::Places PlacesOfBeta() { return cluster.replicas(0).Find(kBeta)->store().Places(); }

  // The longest that it went without a write that succeeded.
  Duration WriteFor(const char* database, Duration length) {
    cluster.Use(database);
    Duration longest{};
    for (Duration last = world.elapsed(), end = last + length; last < end; world.RunFor(20ms)) {
      if (cluster.Do(1, {"SET", "k", "v"}) != "OK") continue;
      longest = std::max(longest, world.elapsed() - last);
      last = world.elapsed();
    }
    return longest;
  }
  void ExpectOnlyBetaHasLeft() {
    EXPECT_EQ(cluster.Record().config, acme.config);
    EXPECT_THAT(Beta().config.in_sync, Not(Contains("host-0")));
    ExpectNothingLost();
  }
  void ExpectNothingLost() {
    for (const char* name : {"beta", "acme"}) {
      cluster.Use(name);
      cluster.ExpectFilled(0, kKeys, name);
    }
  }
  void ExpectAway() {
    EXPECT_THAT(PlacesOfBeta(), ElementsAre(purge::Bound{purge::Place::kFailedFolder}));
    EXPECT_TRUE(Holds(Beta(), "host-0"));
    EXPECT_NE(cluster.Report(0).folders.at(1).failure, "");
  }

  Cluster cluster;
  sim::World& world = cluster.world();
  catalog::Catalog catalog{cluster.worker().runtime(), cluster.worker().consensus()};
  catalog::Database acme;
  catalog::Database beta;
};

class FoldersWithASpareHost : public Folders {
 protected:
  FoldersWithASpareHost() : Folders(4) {}
};

// 27.2: it keeps that list in the second while it does without the first.
TEST_F(Folders, NoHalfWrittenListOfTheClocksStepsStaysInTheSecond) {
  const std::string part = "neap-clock-leaps.part";
  cluster.machine(0).Kill();
  sim::Disk::Image image = disk(1).TakeImage();
  image.files[part] = "cut off";
  disk(1).Restore(image);
  Restart({0, 1});
  EXPECT_FALSE(disk(1).TakeImage().files.contains(part));
}

TEST_F(Folders, EachHasItsOwnReplicasAndLogInWhicheverOrderTheyAreNamed) {
  for (const auto& order : {std::vector<std::size_t>{1, 0}, {0, 1}}) {
    Restart(order);
    ExpectNothingLost();
    EXPECT_THAT(disk(0).Search("beta-"), IsEmpty());
    EXPECT_THAT(disk(1).Search("beta-"), Not(IsEmpty()));
    EXPECT_THAT(disk(1).Search("acme-"), IsEmpty());
    EXPECT_TRUE(Settled(Beta()) && Settled(cluster.Record()));
  }
}

TEST_F(Folders, ALabelWhoseNameTheLastProcessDidNotSyncIsMadeDurable) {
  cluster.machine(0).Kill();
  sim::Disk::Image image = disk(1).TakeImage();
  Bytes spare(std::move(image.files.extract(kSpareLabelPath).mapped()));
  disk(1).Restore(image);
  const auto file = world.Run(disk(1).Create(kSpareLabelPath)).value();
  ASSERT_TRUE(world.Run(file->WriteAndSync(0, std::move(spare), io::Lane::kCommit)));
  Restart({0, 1});
  EXPECT_TRUE(disk(1).TakeImage().files.contains(kSpareLabelPath));
}

TEST_F(Folders, ALabelThatTheLastProcessLeftHalfWrittenIsRemoved) {
  cluster.machine(0).Kill();
  ASSERT_TRUE(world.Run(disk(1).Create("label.part")));
  Restart({0, 1});
  EXPECT_THAT(disk(1).Paths(), Not(Contains("label.part")));
}

// Bug 20.44. Under a new id, the other's label would disown it at the next start.
TEST_F(Folders, OneWithNoLabelIsNotTakenWhileTheOthersCannotBeRead) {
  cluster.machine(0).Kill();
  disk(1).RemoveAll(kLabelPath);
  Break(disk(0));
  Restart({0, 1});
  world.RunFor(2min);
  EXPECT_NE(cluster.exit(0), "");
  EXPECT_THAT(disk(1).Paths(), Not(Contains(kLabelPath)));
  EXPECT_LT(WriteFor("beta", 5s), 2s);
  EXPECT_THAT(Beta().config.in_sync, Not(Contains("host-0")));
}

// Bug 22.64.
TEST_F(Folders, NorIfTheCatalogIsLost) {
  cluster.machine(0).Kill();
  disk(1).RemoveAll(kLabelPath);
  Break(disk(0));
  world.consensus().Wipe();
  Restart({0, 1});
  world.RunFor(2min);
  EXPECT_THAT(cluster.exit(0), HasSubstr("has no label"));
  EXPECT_THAT(disk(1).Paths(), Not(Contains(kLabelPath)));
}

// Bug 20.44. It may be the bare mount point of the host's own.
TEST_F(Folders, NorABlankOneIfTheCatalogIsLost) {
  cluster.machine(0).Kill();
  Break(disk(0));
  world.consensus().Wipe();
  Restart({0, 2});
  world.RunFor(2min);
  EXPECT_THAT(cluster.exit(0), HasSubstr("has no label"));
  EXPECT_THAT(disk(2).Paths(), Not(Contains(kLabelPath)));
}

TEST_F(Folders, OneThatFailsTakesOnlyItsOwnReplicasAndTheyReturnWithIt) {
  Break(disk(1));
  EXPECT_LT(WriteFor("beta", 5s), 1s);
  EXPECT_LT(WriteFor("acme", 5s), 100ms);
  ExpectOnlyBetaHasLeft();
  ExpectAway();

  disk(1).conditions() = {};
  Restart({0, 1});
  EXPECT_TRUE(Settled(Beta()));
}

TEST_F(Folders, AFollowerWhoseFolderFailsIsEvictedAtOnce) {
  ASSERT_TRUE(world.Run(catalog.Update(kBeta, [](catalog::Database& record) -> Result<> {
    std::swap(record.wanted[0], record.wanted[1]);
    return {};
  })));
  world.RunFor(5s);
  Break(disk(1));
  EXPECT_LT(WriteFor("beta", 5s), 300ms);
  ExpectOnlyBetaHasLeft();
}

TEST_F(Folders, OneThatSticksHoldsUpNoOtherAndComesBackByItself) {
  disk(1).Stall(15s);
  EXPECT_LT(WriteFor("beta", 5s), 4s);
  EXPECT_LT(WriteFor("acme", 5s), 100ms);
  ExpectOnlyBetaHasLeft();
  world.RunFor(20s);
  EXPECT_TRUE(Settled(Beta()));
}

TEST_F(Folders, AFollowersThatSticksAsAFileArrivesHoldsUpNoFlushOnceItIsEvicted) {
  ASSERT_TRUE(world.Run(catalog.Update(kBeta, [](catalog::Database& record) -> Result<> {
    std::swap(record.wanted[0], record.wanted[1]);
    return {};
  })));
  world.RunFor(5s);
  cluster.Use("beta");
  ASSERT_EQ(cluster.Do(1, {"SET", "k", "top-secret"}), "OK");
  ASSERT_TRUE(world.RunUntil([&] {
    return std::ranges::any_of(disk(1).Paths(), [](const std::string& path) {
      return path.starts_with("files/") && path.ends_with(".part");
    });
  }));
  disk(1).Stall(1h);
  world.RunFor(5s);
  ASSERT_EQ(cluster.Do(1, {"DEL", "k"}), "1");
  world.RunFor(Cluster::kPurgeBound + 5s);
  EXPECT_THAT(cluster.machine(1).disk().Search("top-secret"), IsEmpty());
}

TEST_F(Folders, OneThatWorksAgainAfterAnErrorIsTakenBackOnceADatabaseWaitsForIt) {
  cluster.machine(2).Kill();
  WriteFor("beta", 3s);
  Break(disk(1));
  EXPECT_NE(cluster.Do(1, {"SET", "k", "v"}), "OK");
  world.RunFor(15s);
  ASSERT_EQ(cluster.exit(0), "");
  disk(1).conditions() = {};
  world.RunFor(10s);
  EXPECT_THAT(cluster.exit(0), HasSubstr("disk-1 works again"));
  Restart({0, 1});
  ExpectNothingLost();
}

TEST_F(Folders, SoIsOneThatFailedAtTheStart) {
  cluster.machine(2).Kill();
  WriteFor("beta", 3s);
  Break(disk(1));
  Restart({0, 1});
  ASSERT_EQ(cluster.exit(0), "");
  disk(1).conditions() = {};
  world.RunFor(10s);
  EXPECT_THAT(cluster.exit(0), HasSubstr("disk-1 works again"));
  Restart({0, 1});
  ExpectNothingLost();
}

TEST_F(Folders, AndOneThatIsMountedLate) {
  cluster.machine(2).Kill();
  WriteFor("beta", 3s);
  Restart({0, 2});
  world.RunFor(1min);
  ASSERT_EQ(cluster.exit(0), "");
  EXPECT_THAT(disk(2).Paths(), IsEmpty());
  disk(2).conditions().covered = true;
  world.RunFor(10s);
  EXPECT_THAT(cluster.exit(0), HasSubstr("disk-2 works again"));
  Restart({0, 1});
  ExpectNothingLost();
}

TEST_F(Folders, AndOneWhoseReplicaWasEvictedButIsTheOnlySecondCopy) {
  Break(disk(1));
  WriteFor("beta", 5s);
  disk(1).conditions() = {};
  cluster.machine(2).Kill();
  world.RunFor(15s);
  EXPECT_THAT(cluster.exit(0), HasSubstr("disk-1 works again"));
  Restart({0, 1});
  ExpectNothingLost();
}

TEST_F(Folders, ButNotWhileTheNextStartWouldFailToo) {
  cluster.machine(2).Kill();
  WriteFor("beta", 3s);
  for (const auto chance :
       {&sim::Disk::Conditions::read_error_chance, &sim::Disk::Conditions::sync_error_chance}) {
    disk(1).conditions() = {.failing_paths = "log"};
    disk(1).conditions().*chance = 1;
    Restart({0, 1});
    world.RunFor(3min);
    ASSERT_EQ(cluster.exit(0), "");
    EXPECT_NE(cluster.Report(0).folders.at(1).failure, "");
  }
}

TEST_F(Folders, ButNotAtTheCostOfARestartWhileNoneDoes) {
  Break(disk(1));
  WriteFor("beta", 5s);
  disk(1).conditions() = {};
  world.RunFor(1min);
  EXPECT_EQ(cluster.exit(0), "");
}

TEST_F(Folders, NorWhileTheCatalogIsDown) {
  world.consensus().SetDown(true);
  Break(disk(1));
  cluster.Use("beta");
  EXPECT_NE(cluster.Do(1, {"SET", "k", "v"}), "OK");
  disk(1).conditions() = {};
  world.RunFor(1min);
  cluster.Use("acme");
  EXPECT_EQ(cluster.Do(1, {"SET", "k", "v"}), "OK");
}

TEST_F(Folders, OneWhoseLogTakesOverAMinuteToOpenIsNotGivenUp) {
  cluster.machine(0).Kill();
  disk(1).conditions().latency = {4s, 4s};
  cluster.Start(0, cluster.OptionsOf(0), {0, 1});
  const Duration began = world.elapsed();
  const auto& folder = *std::next(cluster.replicas(0).contexts().begin());
  world.RunFor(7s);  // Its label has a limit of its own.
  disk(1).conditions().latency = {8s, 8s};
  ASSERT_TRUE(world.RunUntil([&] { return folder.failure || cluster.replicas(0).all_opened(); }));
  EXPECT_FALSE(folder.failure);
  EXPECT_GT(world.elapsed() - began, 80s);
}

TEST_F(Folders, APeerThatFetchesFromOneThatSticksIsToldSoAtOnce) {
  const FileInfo file = cluster.replicas(0).Find(kBeta)->store().NeededFiles().at(0);
  disk(1).conditions().cache_hit_chance = 0;
  disk(1).Stall(1h);
  world.RunFor(7s);
  rpc::Dialer dialer(cluster.worker().runtime(), cluster.worker().network());
  const Result<Bytes> chunk =
      world.Run(dialer.Call(cluster.OptionsOf(0).self.peer, files::ReadChunk{kBeta, file.id}, 1s));
  EXPECT_THAT(chunk.error().message, HasSubstr("its disk is stalled"));
}

TEST_F(Folders, OneThatIsSlowStepsAsideAlone) {
  const Duration usual = WriteFor("beta", 10s);
  disk(1).conditions().sync_latency = {300ms, 300ms};
  WriteFor("beta", 5s);
  EXPECT_LT(WriteFor("beta", 5s), 2 * usual);
  ExpectOnlyBetaHasLeft();
  EXPECT_THAT(cluster.Report(0).slowness, HasSubstr("disk-1"));
}

TEST_F(Folders, OneThatIsFullStopsOnlyItsOwnFromGrowing) {
  disk(1).conditions().capacity_bytes = disk(1).UsedBytes() + 2 * kKiB;
  world.RunFor(2s);
  EXPECT_EQ(cluster.Do(1, {"SET", "more", "v"}), "OK");
  cluster.Use("beta");
  EXPECT_THAT(cluster.Do(1, {"SET", "more", "v"}), HasSubstr("host-0 is short of disk space"));
}

TEST_F(FoldersWithASpareHost, OneThatIsFullShedsItsReplicas) {
  disk(1).conditions().capacity_bytes = disk(1).UsedBytes() + 20 * kKiB;
  world.RunFor(1min);
  ExpectOnlyBetaHasLeft();
  EXPECT_EQ(Beta().config.in_sync.size(), 3);
  EXPECT_LT(WriteFor("beta", 1s), 100ms);
}

TEST_F(Folders, OneThatIsNearlyFullIsGivenNoReplicaThoughItHasTheMostRoomForEach) {
  const auto other = world.Run(disk(1).Create("another-programs")).value();
  ASSERT_TRUE(world.Run(other->Write(0, Bytes(std::string(64 * kMiB, 'x')), io::Lane::kBulk)));
  disk(1).conditions().capacity_bytes = disk(1).UsedBytes() + 9 * kMiB;
  disk(0).conditions().capacity_bytes = disk(0).UsedBytes() + 1 * kMiB;
  world.RunFor(2s);
  ASSERT_FALSE(cluster.Report(0).condition.disk_low);
  catalog::Database record = beta;
  record.id = DbId{3};
  record.name = "gamma";
  ASSERT_TRUE(world.Run(catalog.Create(record)));
  world.RunFor(2s);
  EXPECT_EQ(cluster.Report(0).folders.at(0).replicas, 2);
}

// With no room for a segment, its log can't be rid of the first that leaves.
TEST_F(FoldersWithASpareHost, OneThatIsFullShedsThemAllThoughItCanEraseNone) {
  for (std::uint64_t id = 3; id < 7; ++id) {
    catalog::Database record = beta;
    record.id = DbId{id};
    record.name = fmt::format("more-{}", id);
    ASSERT_TRUE(world.Run(catalog.Create(record)));
  }
  world.RunFor(10s);
  const auto members = [&] { return cluster.Report(0).folders.at(1).replicas; };
  ASSERT_GT(members(), 1);
  disk(1).conditions().capacity_bytes = disk(1).UsedBytes() + 10 * kKiB;
  world.RunFor(40s);
  EXPECT_EQ(members(), 0);
}

TEST_F(FoldersWithASpareHost, TheReplicasOfOneThatFailsAreReplacedButNotCalledPurged) {
  Break(disk(1));
  WriteFor("beta", 1min);
  ExpectOnlyBetaHasLeft();
  EXPECT_EQ(Beta().config.in_sync.size(), 3);
  world.RunFor(30min);
  EXPECT_THAT(Beta().wanted, Not(Contains("host-0")));
  ExpectAway();

  Restart({0, 1});
  ExpectAway();
  disk(1).conditions() = {};
  Restart({0, 1});
  world.RunFor(Cluster::kInterval);
  EXPECT_EQ(Holds(Beta(), "host-0"), !disk(1).Search("beta-").empty());
}

TEST_F(Folders, WhatCameDueWhileOneHeldUpTheStartIsPurgedFromTheOtherAtOnce) {
  ASSERT_EQ(cluster.Do(1, {"SET", "k", "a-doomed-value"}), "OK");
  world.RunFor(Cluster::kPurgeBound);
  ASSERT_EQ(cluster.Do(1, {"DEL", "k"}), "1");
  cluster.machine(0).Kill();
  disk(1).Stall(5min);
  world.RunFor(Cluster::kPurgeBound);
  cluster.Start(0, cluster.OptionsOf(0), {0, 1});
  world.RunFor(9s);
  ASSERT_THAT(disk(0).Search("a-doomed-value"), Not(IsEmpty()));
  EXPECT_FALSE(cluster.replicas(0).listed());
  world.RunFor(3s);
  EXPECT_THAT(disk(0).Search("a-doomed-value"), IsEmpty());
}

TEST_F(Folders, OneThatIsStuckAtTheStartShouldNotHoldUpTheOther) {
  cluster.machine(0).Kill();
  disk(1).Stall(5min);
  cluster.Start(0, cluster.OptionsOf(0), {0, 1});
  world.RunFor(5s);
  const bool serves = cluster.replicas(0).listed();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(serves) << "bug 10.22", "bug 10.22");
}

// No replica is made anew in its own host's other folder, or on a host that is being drained.
TEST_F(Folders, OneThatFailsShouldNotStopTwoReplicasWhileTheOnlyOtherHostDrains) {
  cluster.Change([](catalog::Database& record) { record.wanted = {"host-1", "host-0"}; });
  ASSERT_TRUE(cluster.Settle());
  ASSERT_TRUE(world.Run(catalog.SetDraining("host-2", true)));
  world.RunFor(10s);
  disk(0).RemoveAll("");
  world.RunFor(1min);
  const std::string reply = cluster.Do(1, {"SET", "k", "v"});
  EXPECT_THAT(reply, testing::AnyOf("OK", HasSubstr("waiting for host-0")));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reply, "OK") << "bug 11.14", "bug 11.14");

  ASSERT_TRUE(world.Run(catalog.SetDraining("host-2", false)));
  world.RunFor(20s);
  EXPECT_EQ(cluster.Do(1, {"SET", "k", "v"}), "OK");
  cluster.ExpectFilled(1, kKeys, "acme");
}

// A host that could not open a folder takes no replica, since that folder may hold a copy of it.
// It tries the folder again only when it restarts.
TEST_F(Folders, NorWhileThatHostDoesWithoutAFolderThatWorksAgain) {
  cluster.Change([](catalog::Database& record) { record.wanted = {"host-1", "host-0"}; });
  ASSERT_TRUE(cluster.Settle());
  const auto restart_other = [&] {
    cluster.machine(2).Kill();
    cluster.Start(2, cluster.OptionsOf(2), {0, 1});
    world.RunFor(15s);
  };
  restart_other();
  Break(cluster.machine(2).disk(1));
  restart_other();
  cluster.machine(2).disk(1).conditions() = {};
  disk(0).RemoveAll("");
  world.RunFor(1min);
  const std::string reply = cluster.Do(1, {"SET", "k", "v"});
  EXPECT_THAT(reply, testing::AnyOf("OK", HasSubstr("waiting for host-0")));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reply, "OK") << "bug 29.1", "bug 29.1");

  restart_other();
  world.RunFor(20s);
  EXPECT_EQ(cluster.Do(1, {"SET", "k", "v"}), "OK");
  cluster.ExpectFilled(1, kKeys, "acme");
}

// Bug 29.193.
TEST_F(Folders, OneThatStallsGetsItsListOfThoseThatWereLeftAfterwards) {
  const std::string list = "folders-left";
  cluster.machine(0).Kill();
  disk(0).Restore({});
  disk(1).Restore({});
  cluster.Start(0, cluster.OptionsOf(0), {0, 1});
  const auto begun = [&](const std::string& path) { return path.starts_with(list); };
  ASSERT_TRUE(world.RunUntil([&] { return std::ranges::any_of(disk(0).Paths(), begun); }, 15s));
  disk(1).Stall(5s);
  world.RunFor(1min);
  ASSERT_THAT(disk(1).Paths(), Contains(list));
  EXPECT_THAT(disk(1).Paths(), Not(Contains(list + ".part")));
  EXPECT_NE(disk(1).Contents(list), "");
  EXPECT_EQ(disk(1).Contents(list), disk(0).Contents(list));
  ExpectNothingLost();
}

// One call sticks while later ones would go through, so it would take effect after the next try.
TEST_F(Folders, ThatListIsNotWrittenAgainWhileTheLastTryIsStillUnderWay) {
  const std::string list = "folders-left";
  cluster.machine(0).Kill();
  disk(0).Restore({});
  disk(1).Restore({});
  cluster.Start(0, cluster.OptionsOf(0), {0, 1});
  const auto has_draft = [&] { return std::ranges::count(disk(1).Paths(), list + ".part") > 0; };
  ASSERT_TRUE(world.RunUntil(has_draft, 15s));
  disk(1).Stall(8s);
  world.RunFor(1s);
  disk(1).Stall(0s);
  world.RunFor(6s);
  ASSERT_GT(disk(1).OldestCalls().prompt, 6s);
  EXPECT_THAT(disk(1).Paths(), Not(Contains(list)));
  world.RunFor(1min);
  ASSERT_THAT(disk(1).Paths(), Contains(list));
  EXPECT_FALSE(has_draft());
  EXPECT_EQ(disk(1).Contents(list), disk(0).Contents(list));
}

TEST_F(Folders, ThoseThatStickAfterTheirLabelsHoldUpTheOtherForAMinuteInAll) {
  Restart({0, 1, 2});
  cluster.machine(0).Kill();
  // The start goes on when the first folder's label has been read too.
  disk(0).Stall(2s);
  cluster.Start(0, cluster.OptionsOf(0), {0, 1, 2});
  world.RunFor(1s);
  disk(1).Stall(5min);
  disk(2).Stall(5min);
  world.RunFor(50s);
  EXPECT_FALSE(cluster.replicas(0).listed());
  world.RunFor(14s);
  ASSERT_TRUE(cluster.replicas(0).listed());
  ExpectAway();
}

TEST_F(Folders, OneThatIsSlowToSpinUpIsNotGivenUp) {
  disk(1).Stall(8s);
  Restart({0, 1});
  EXPECT_TRUE(cluster.replicas(0).all_opened());
  EXPECT_THAT(Beta().config.in_sync, Contains("host-0"));
}

TEST_F(Folders, OneThatFailsOrSticksAtTheStartKeepsNoOtherWaitingForGood) {
  for (const char* failing : {"", "log", "files", "stuck"}) {
    if (failing == std::string("stuck")) {
      disk(1).Stall(5min);
    } else {
      Break(disk(1));
      disk(1).conditions().failing_paths = failing;
    }
    Restart({0, 1});
    world.RunFor(70s);
    ExpectAway();
    EXPECT_TRUE(Settled(cluster.Record())) << failing;
    EXPECT_THAT(disk(1).Search("beta-"), Not(IsEmpty()));
    disk(1).conditions() = {};
  }
}

// As a mount point does while its disk is not mounted.
TEST_F(Folders, AnEmptyOneInItsPlaceIsNotTakenForItUntilItIsGivenUp) {
  const FolderId lost = IdOf(1);
  Restart({0, 2});
  ExpectAway();
  EXPECT_THAT(cluster.Report(0).missing_folders, ElementsAre(ToString(lost)));
  EXPECT_THAT(disk(2).Paths(), IsEmpty());

  Restart({0, 2}, {lost});
  EXPECT_TRUE(Settled(Beta()));
  Restart({0, 2});
  EXPECT_THAT(cluster.Report(0).missing_folders, IsEmpty());
  ExpectNothingLost();

  Restart({0, 2, 1}, {lost});
  EXPECT_THAT(cluster.exit(0), HasSubstr("given up"));
  Restart({0, 2, 1});
  EXPECT_THAT(cluster.exit(0), HasSubstr("old copy"));
}

TEST_F(Folders, WithoutTheCatalogItStillDoesNotSayThatItLacksWhatMayLieThere) {
  world.consensus().SetDown(true);
  Restart({0, 2});
  rpc::Dialer dialer(cluster.worker().runtime(), cluster.worker().network());
  const auto reports = world.Run(dialer.Call(rpc::Peer{"host-0:2"}, DescribeReplicas{{kBeta}}, 1s));
  EXPECT_EQ(reports.value().at(0).purged_through, purge::kUnknown);
  EXPECT_TRUE(cluster.Report(0).has_unread_folder);
}

TEST_F(Folders, NorIsOneThatIsUnmountedUnderTheHost) {
  disk(1).RemoveAll();
  world.RunFor(5s);
  ExpectAway();
  EXPECT_THAT(disk(1).Paths(), IsEmpty());
  ExpectOnlyBetaHasLeft();
}

TEST_F(Folders, OneThatIsLeftOutOrCopiedOrAnothersIsRefused) {
  const std::string second = ToString(IdOf(1));
  Restart({0});
  EXPECT_THAT(cluster.exit(0), HasSubstr("--give-up-folder " + second));
  disk(2).Restore(disk(1).TakeImage());
  Restart({0, 1, 2});
  EXPECT_THAT(cluster.exit(0), HasSubstr("a copy of the other"));
  disk(2).Restore(cluster.machine(1).disk().TakeImage());
  Restart({0, 1, 2});
  EXPECT_THAT(cluster.exit(0), HasSubstr("disk-2: the data folder belongs to host-1"));
  Restart({0, 1});
  ExpectNothingLost();
}

TEST_F(Folders, AHostWithNoneLeftExits) {
  Break(disk(0));
  Break(disk(1));
  WriteFor("acme", 2s);
  WriteFor("beta", 2s);
  EXPECT_THAT(cluster.exit(0), HasSubstr("Input/output error"));
}

TEST(AddingAFolder, SurvivesAPowerLossAtEveryStep) {
  for (std::size_t step = 1; step < 40; ++step) {
    Cluster cluster;
    sim::Machine& machine = cluster.machine(0);
    const auto changes = [&] { return machine.disk(0).changes() + machine.disk(1).changes(); };
    machine.Kill();
    cluster.Start(0, cluster.OptionsOf(0), {1, 0});
    std::ignore =
        cluster.world().RunUntil([&, at = changes() + step] { return changes() >= at; }, 5s);
    machine.LosePower();
    cluster.Start(0, cluster.OptionsOf(0), {1, 0});
    ASSERT_TRUE(cluster.Settle()) << step;
    cluster.world().RunFor(2s);
    for (const FolderReport& folder : cluster.Report(0).folders) {
      EXPECT_TRUE(folder.in_use && folder.failure.empty()) << step << folder.failure;
    }
  }
}

}  // namespace
}  // namespace neap::host
