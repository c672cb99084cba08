// Hosts that start on another folder than the one they had, which is whole and may come back.
#include <gmock/gmock.h>

#include "admin/recovery.h"
#include "admin/survivor.h"
#include "purge/former_folders.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

using catalog::FolderId;
using purge::FormerFolder;
using replication::Standing;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

constexpr std::size_t kOwn = 0;
constexpr std::size_t kBare = 1;

class FormerFolderTest : public testing::Test {
 protected:
  FormerFolderTest() { rig.Fill(0, Rig::kKeys, "kept"); }

  void StartOn(std::size_t host, std::size_t disk, std::vector<FolderId> given_up = {}) {
    rig.machine(host).LosePower();
    host::Options options = rig.OptionsOf(host);
    options.given_up = std::move(given_up);
    rig.Start(host, std::move(options), {disk});
  }
  void Refill(std::size_t host, std::size_t disk) {
    StartOn(host, disk);
    world.RunFor(10s);
    ASSERT_TRUE(rig.Settle());
  }
  FormerFolder FolderOf(std::size_t host) {
    return {rig.machine(host).name(), host::ParseFolderId(rig.Report(host).folders[0].id).value()};
  }
  std::set<FormerFolder> NamedByAPurge() {
    return rig.Must(PurgeDatabase(rig.admin(), "acme", true)).elsewhere.former_folders;
  }
  Task<Result<Rebuilt>> Rebuild() {
    const std::map<NodeName, catalog::Node> seeds = rig.admin().nodes();
    rig.Reconnect();
    for (const auto& [name, node] : seeds) rig.admin().Learn(node);
    return RebuildCatalog(rig.admin(), false);
  }
  // As version 0.2 left it, and the catalog.
  void TakeIdFrom(std::size_t host) {
    sim::Machine& machine = rig.machine(host);
    machine.LosePower();
    ASSERT_TRUE(world.Run(
        host::WriteLabel(machine.disk(), {kNewestFormat, catalog::ClusterId{}, machine.name()})));
    for (const auto& item : world.consensus().List("neap/folders/" + machine.name()).items) {
      world.consensus().Swap(item, {{item.key, {}}});
    }
  }

  Rig rig;
  sim::World& world = rig.world();
};

TEST_F(FormerFolderTest, IsNamedByPurgesUntilItIsGivenUp) {
  const FormerFolder former = FolderOf(1);
  ASSERT_THAT(NamedByAPurge(), IsEmpty());
  Refill(1, kBare);
  EXPECT_THAT(NamedByAPurge(), ElementsAre(former));
  Refill(1, kBare);
  EXPECT_THAT(NamedByAPurge(), ElementsAre(former));

  StartOn(1, kBare, {former.id});
  world.RunFor(5s);
  EXPECT_THAT(NamedByAPurge(), IsEmpty());
}

class FormerFolderAndADrop : public FormerFolderTest, public testing::WithParamInterface<int> {};

// Bug 29.120. The drop comes so many milliseconds after the host is back on it.
TEST_P(FormerFolderAndADrop, IsNotNamedOnceItHasErasedTheDatabase) {
  const FormerFolder former = FolderOf(1);
  Refill(1, kBare);
  const FormerFolder stand_in = FolderOf(1);
  StartOn(1, kOwn);
  world.RunFor(GetParam() * 1ms);
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  world.RunFor(20s);
  const catalog::Database record = rig.Must(rig.admin().catalog().Get(Rig::kDb));
  EXPECT_THAT(rig.machine(1).disk(kOwn).Search("kept-"), IsEmpty());
  EXPECT_EQ(purge::EntryOf(record, former), nullptr);
  EXPECT_NE(purge::EntryOf(record, stand_in), nullptr) << "it still has the data";
}

INSTANTIATE_TEST_SUITE_P(, FormerFolderAndADrop, testing::Values(0, 2, 5, 10, 20, 50, 100, 300));

TEST_F(FormerFolderTest, IsNamedToWhoeverWouldAcceptLoss) {
  rig.machine(2).LosePower();
  ASSERT_EQ(rig.Do(0, {"SET", "later", "new"}), "OK");
  const std::array former{FolderOf(0), FolderOf(1)};
  for (const std::size_t host : {0, 1}) rig.machine(host).LosePower();
  for (const std::size_t host : {0, 1}) StartOn(host, kBare);
  rig.Start(2);
  world.RunFor(5s);

  const DatabaseView view = rig.Show("acme");
  for (const auto& [host, id] : former) {
    EXPECT_THAT(view.WhyNotServing(), HasSubstr(ToString(id)));
    EXPECT_THAT(DescribeLoss(view, "host-2"),
                HasSubstr(host + " no longer finds its data folder " + ToString(id)));
  }
}

TEST_F(FormerFolderTest, IsNamedThoughItWentWhileTheCatalogWasLost) {
  rig.machine(1).LosePower();
  world.RunFor(10s);
  world.consensus().Wipe();
  for (const std::size_t host : {1, 4}) StartOn(host, kBare);  // The second never had the database.
  world.RunFor(5s);
  rig.Must(Rebuild());
  ASSERT_TRUE(rig.Settle());
  EXPECT_THAT(NamedByAPurge(), ElementsAre(FormerFolder{"host-1", catalog::kUnnamedFolder}));

  const FormerFolder stand_in = FolderOf(1);
  rig.Fill(0, Rig::kKeys, "later");
  Refill(1, kOwn);
  EXPECT_THAT(NamedByAPurge(), ElementsAre(stand_in));
  EXPECT_THAT(rig.machine(1).disk(kOwn).Search("kept-"), IsEmpty());
}

TEST_F(FormerFolderTest, IsNotNamedIfItIsBackBeforeTheRebuild) {
  world.consensus().Wipe();
  for (const std::size_t disk : {kBare, kOwn}) {
    StartOn(1, disk);
    world.RunFor(5s);
  }
  rig.Must(Rebuild());
  ASSERT_TRUE(rig.Settle());
  EXPECT_THAT(NamedByAPurge(), IsEmpty());
}

class FormerFolderAndARebuild : public FormerFolderTest,
                                public testing::WithParamInterface<Duration> {
 protected:
  // The host starts so long after the rebuild does, or if that is negative, before.
  void RebuildAndStartOn(std::size_t disk) {
    rig.machine(1).LosePower();
    world.RunFor(10s);
    world.consensus().Wipe();
    if (GetParam() < 0s) StartOn(1, disk);
    world.RunFor(5s);
    const Promise<Result<Rebuilt>> rebuilt;
    rig.desk().Spawn(Fulfil(Rebuild(), rebuilt));
    if (GetParam() >= 0s) {
      world.RunFor(GetParam());
      StartOn(1, disk);
    }
    rig.Must(rebuilt.Get());
    ASSERT_TRUE(rig.Settle());
  }
  const FormerFolder unnamed{"host-1", catalog::kUnnamedFolder};
};

TEST_P(FormerFolderAndARebuild, IsNamedIfAnEmptyOneTookItsPlace) {
  RebuildAndStartOn(kBare);
  EXPECT_THAT(NamedByAPurge(), ElementsAre(unnamed));
}

TEST_P(FormerFolderAndARebuild, IsNamedIfAnEarlierOneDid) {
  Refill(1, kBare);
  RebuildAndStartOn(kOwn);
  EXPECT_THAT(NamedByAPurge(), ElementsAre(unnamed));
}

INSTANTIATE_TEST_SUITE_P(Delays, FormerFolderAndARebuild,
                         testing::Values(-5s, 0s, 500ms, 1s, 2s, 4s, 30s));

// Two disks are mounted just after their host has started. The larger was slow to get its label.
TEST_F(FormerFolderTest, AStandInIsNamedHoweverSoonItWasGivenData) {
  sim::Machine& machine = rig.machine(3);
  machine.LosePower();
  machine.disk(1).conditions().capacity_bytes = 100 * kGiB;
  machine.disk(2).conditions().sync_latency = {20ms, 20ms};
  rig.Start(3, rig.OptionsOf(3), {1, 2});
  world.RunFor(1s);
  rig.Change([](catalog::Database& record) { record.wanted.back() = "host-3"; });
  const auto has_data = [&](std::size_t disk) {
    return !machine.disk(disk).Search("kept").empty();
  };
  for (int step = 0; step < 1000 && !has_data(1) && !has_data(2); ++step) world.RunFor(10ms);
  const std::size_t used = has_data(1) ? 1 : 2;
  ASSERT_TRUE(has_data(used));
  const FormerFolder stand_in{"host-3",
                              host::ParseFolderId(rig.Report(3).folders[used - 1].id).value()};

  Refill(3, kOwn);
  EXPECT_THAT(NamedByAPurge(), testing::Contains(stand_in));
}

TEST_F(FormerFolderTest, IsNamedByADrop) {
  const FormerFolder former = FolderOf(1);
  rig.machine(1).Kill();
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  StartOn(1, kBare);
  world.RunFor(10s);
  EXPECT_THAT(rig.Record().holders, IsEmpty());
  EXPECT_THAT(rig.Must(LookElsewhere(rig.admin(), rig.Record())).former_folders,
              ElementsAre(former));

  StartOn(1, kOwn);
  world.RunFor(10s);
  EXPECT_THAT(rig.Search("kept-"), IsEmpty());
  EXPECT_FALSE(purge::Lingers(rig.Record()));
}

TEST_F(FormerFolderTest, IsPurgedIfItReturnsAndTheOtherIsNamedInItsStead) {
  Refill(1, kBare);
  const FormerFolder stand_in = FolderOf(1);
  rig.Fill(0, Rig::kKeys, "later");
  Refill(1, kOwn);
  EXPECT_THAT(NamedByAPurge(), ElementsAre(stand_in));
  EXPECT_THAT(rig.machine(1).disk(kOwn).Search("kept-"), IsEmpty());
}

TEST_F(FormerFolderTest, IsStillNamedIfItLeavesAgainBeforeItHasCaughtUp) {
  const FormerFolder former = FolderOf(1);
  Refill(1, kBare);
  for (const std::size_t other : {0, 2}) sim::World::Cut(rig.machine(1), rig.machine(other));
  StartOn(1, kOwn);
  world.RunFor(3s);
  StartOn(1, kBare);
  world.Heal();
  ASSERT_TRUE(rig.Settle());
  EXPECT_THAT(NamedByAPurge(), ElementsAre(former));
}

TEST_F(FormerFolderTest, ANewMachineUnderARemovedHostsNameDoesNotClearIt) {
  const FormerFolder former = FolderOf(2);
  rig.machine(2).Kill();
  rig.Must(RemoveNode(rig.admin(), "host-2", Wiped::kNo));
  StartOn(2, kBare);
  world.RunFor(30s);
  EXPECT_THAT(NamedByAPurge(), ElementsAre(former));

  rig.Reconnect();
  rig.Must(RemoveNode(rig.admin(), "host-2", Wiped::kYes));
  EXPECT_THAT(NamedByAPurge(), IsEmpty());
}

class FormerFolderWithOrWithoutAnId : public FormerFolderTest,
                                      public testing::WithParamInterface<bool> {};

TEST_P(FormerFolderWithOrWithoutAnId, TwoThatWereReplacedDoNotOutvoteTheTrueCopy) {
  for (const std::size_t host : {0, 1}) {
    if (!GetParam()) TakeIdFrom(host);
    Refill(host, kBare);
  }
  EXPECT_EQ(NamedByAPurge().size(), 2);
  rig.Fill(2, Rig::kKeys, "later");
  for (const std::size_t host : {0, 1, 2}) rig.machine(host).LosePower();
  for (int starts = 0; starts < 2; ++starts) {
    for (const std::size_t host : {0, 1}) StartOn(host, kOwn);
    world.RunFor(20s);
    EXPECT_THAT(rig.Do(0, {"GET", "key-0"}), StartsWith("-TRYAGAIN"));
    EXPECT_EQ(rig.replica(0).store().standing(), Standing::kUnsound);
  }

  StartOn(2, kOwn);
  StartOn(1, kBare);
  ASSERT_TRUE(rig.Settle());
  rig.ExpectFilled(0, Rig::kKeys, "later");
}

// Every disk is late after a power cut.
TEST_P(FormerFolderWithOrWithoutAnId, ThoseThatNothingReplacedAreStillWitnesses) {
  for (const std::size_t host : {0, 1, 2}) rig.machine(host).LosePower();
  for (const std::size_t host : {0, 1, 2}) {
    if (!GetParam()) TakeIdFrom(host);
    StartOn(host, kBare);
  }
  world.RunFor(20s);
  EXPECT_THAT(rig.Do(0, {"GET", "key-0"}), StartsWith("-TRYAGAIN"));

  for (const std::size_t host : {0, 1, 2})
    rig.machine(host).disk(kBare).conditions().covered = true;
  world.RunFor(2s);
  for (const std::size_t host : {0, 1, 2}) {
    EXPECT_THAT(rig.exit(host), HasSubstr("taken its place"));
    StartOn(host, kOwn);
  }
  ASSERT_TRUE(rig.Settle());
  rig.ExpectFilled(0, Rig::kKeys, "kept");
  EXPECT_THAT(NamedByAPurge(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Ids, FormerFolderWithOrWithoutAnId, testing::Bool());

TEST(FormerFolder, IsNamedWhereverItsHostDiesOnTheWay) {
  for (Duration lasts = 0ms; lasts < 60ms; lasts += 3ms) {
    Rig rig;
    rig.Fill(0, 10, "kept");
    const FormerFolder former{"host-1", host::ParseFolderId(rig.Report(1).folders[0].id).value()};
    for (const Duration run : {lasts, Duration(10s)}) {
      rig.machine(1).LosePower();
      rig.Start(1, rig.OptionsOf(1), {kBare});
      rig.world().RunFor(run);
    }
    ASSERT_TRUE(rig.Settle());
    EXPECT_TRUE(purge::Superseded(rig.Record(), former)) << ToSeconds(lasts);
  }
}

}  // namespace
}  // namespace neap::admin
