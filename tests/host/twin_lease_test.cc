// A copy of a host's folder must not acknowledge a write while the original may still serve.
#include <gmock/gmock.h>

#include "catalog/layout.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using testing::AnyOf;
using testing::Each;
using testing::Not;

constexpr std::size_t kTwin = 3;

class TwinLease : public testing::TestWithParam<std::uint64_t> {
 protected:
  TwinLease() {
    cluster.machine(kTwin).Kill();
    copy.self.name = "host-0";
    EXPECT_EQ(cluster.Do(0, {"SET", "key", "old"}), "OK");
  }

  void KeepTwoReplicas() {
    cluster.Change([](catalog::Database& record) {
      record.wanted = {"host-0", "host-1"};
      record.pinned = true;
    });
    ASSERT_TRUE(cluster.Settle());
    cluster.machine(2).Kill();  // So that no third takes the place of either.
  }
  void ReadByLease() {
    Options options = cluster.OptionsOf(0);
    options.reads_by_lease = copy.reads_by_lease = true;
    world.Run(cluster.host(0).HandOver());
    cluster.machine(0).Kill();
    cluster.Start(0, options);
    ASSERT_TRUE(cluster.Settle());
    ASSERT_EQ(cluster.Do(0, {"GET", "key"}), "old");
  }
  // Returns as soon as the clone has acknowledged a write.
  void CloneAndWrite() {
    CutOffAndCopy();
    cluster.MakeCloneOf(kTwin, 0);
    cluster.Start(kTwin, copy);
    for (int tries = 0; cluster.Do(kTwin, {"SET", "key", "new"}) != "OK"; ++tries) {
      ASSERT_LT(tries, 100);
      world.RunFor(10ms);
    }
  }
  void ExpectTheOriginalToServeNothing() {
    std::vector<Task<std::string>> requests;
    requests.push_back(cluster.Send(0, {"GET", "key"}));
    requests.push_back(cluster.Send(0, {"SET", "other", "lost"}));
    cluster.machine(0).runtime().Resume();
    EXPECT_THAT(world.Run(WhenAll(std::move(requests))), Each(Not(AnyOf("old", "OK"))));
  }
  void CutOffAndCopy() {
    sim::World::Cut(cluster.machine(0), cluster.machine(kTwin));
    cluster.machine(0).consensus().conditions().reachable = false;
    cluster.machine(kTwin).disk().Restore(cluster.machine(0).disk().TakeImage());
  }
  auto LastStart() {
    return world.consensus().List(catalog::layout::kStarts + copy.self.name).items.at(0).value;
  }
  // As if it were a name, which now leads to the copy's machine.
  void GiveTheCopyItsAddress() {
    const std::string key = catalog::layout::kStarts + copy.self.name;
    catalog::Start start = catalog::layout::FromValue<catalog::Start>(key, *LastStart()).value();
    start.peer = copy.self.peer;
    world.consensus().Swap({key, LastStart()}, {{key, catalog::layout::ToValue(start)}});
  }
  // The copy lacks the original's last write.
  void ExpectTheCopyToTakeOverWithAllWrites() {
    ASSERT_EQ(cluster.Do(0, {"SET", "since", "the copy"}), "OK");
    cluster.Start(kTwin, copy);
    world.RunFor(1min);
    EXPECT_EQ(cluster.Do(kTwin, {"GET", "since"}), "the copy");
    EXPECT_EQ(cluster.Do(kTwin, {"SET", "key", "new"}), "OK");
    EXPECT_NE(cluster.Do(0, {"GET", "key"}), "old");
  }

  Cluster cluster{4, GetParam()};
  sim::World& world = cluster.world();
  Options copy = cluster.OptionsOf(kTwin);
};

// The second start can't tell from the catalog that the host has moved.
TEST_P(TwinLease, OneThatIsStartedASecondTimeWaitsOutTheLeaseOfTheOriginal) {
  ReadByLease();
  CutOffAndCopy();
  const std::uint64_t epoch = cluster.Record().config.epoch;
  const auto original = LastStart();
  cluster.Start(kTwin, copy);
  ASSERT_TRUE(world.RunUntil([&] { return LastStart() != original; }));
  cluster.machine(kTwin).Kill();
  world.RunFor(100ms);
  ASSERT_EQ(cluster.Record().config.epoch, epoch);

  // The original is being read, so it keeps its leases up. Then it stops hearing its followers.
  cluster.Start(kTwin, copy);
  ASSERT_TRUE(world.RunUntil([&] {
    if (replication::Primary* const primary = cluster.replica(0).primary()) primary->OnGlanced();
    return cluster.replica(1).record().config.epoch > epoch ||
           cluster.replica(2).record().config.epoch > epoch;
  }));
  for (const std::size_t host : {1, 2}) {
    cluster.machine(host).network().Cut(cluster.machine(0).network());
  }
  ASSERT_EQ(cluster.Do(kTwin, {"SET", "key", "new"}), "OK");
  EXPECT_NE(cluster.Do(0, {"GET", "key"}), "old");
}

TEST_P(TwinLease, OneOfTwoReplicasTakesOverWithAllThatTheOriginalTook) {
  KeepTwoReplicas();
  CutOffAndCopy();
  ExpectTheCopyToTakeOverWithAllWrites();
}

TEST_P(TwinLease, SoItDoesAtTheOriginalsOwnAddress) {
  KeepTwoReplicas();
  CutOffAndCopy();
  GiveTheCopyItsAddress();
  ExpectTheCopyToTakeOverWithAllWrites();
}

TEST_P(TwinLease, AndAfterAStartOnAnEmptyFolderInBetween) {
  KeepTwoReplicas();
  const auto image = cluster.machine(0).disk().TakeImage();
  ASSERT_EQ(cluster.Do(0, {"SET", "key", "later"}), "OK");
  CutOffAndCopy();
  cluster.Start(kTwin, copy, {1});
  world.RunFor(10s);
  cluster.machine(kTwin).Kill();
  cluster.machine(kTwin).disk(1).Restore(image);
  cluster.Start(kTwin, copy, {1});
  world.RunFor(1min);
  EXPECT_EQ(cluster.Do(kTwin, {"GET", "key"}), "later");
}

TEST_P(TwinLease, AndIfTheCatalogHasForgottenTheOriginal) {
  KeepTwoReplicas();
  CutOffAndCopy();
  const std::string key = catalog::layout::kStarts + copy.self.name;
  world.consensus().Swap({key, LastStart()}, {{key, {}}});
  ExpectTheCopyToTakeOverWithAllWrites();
}

TEST_P(TwinLease, AHostThatStartsOnItsOwnFolderAgainNeedsNobodysWord) {
  KeepTwoReplicas();
  for (const std::size_t disk : {0, 1, 0}) {  // The second is a bare mount point.
    cluster.machine(0).LosePower();
    cluster.Start(0, cluster.OptionsOf(0), {disk});
    world.RunFor(5s);
  }
  EXPECT_EQ(cluster.Do(0, {"GET", "key"}), "old");
}

TEST_P(TwinLease, AnOriginalThatWakesAsksWhetherACloneOfItsMachineTookOver) {
  KeepTwoReplicas();
  cluster.machine(0).runtime().Pause();
  cluster.machine(kTwin).disk().Restore(cluster.machine(0).disk().TakeImage());
  cluster.MakeCloneOf(kTwin, 0);
  cluster.machine(0).consensus().conditions().watch_lag = {3s, 6s};
  cluster.Start(kTwin, copy);
  world.RunFor(2s);
  ASSERT_EQ(cluster.Do(kTwin, {"SET", "key", "new"}), "OK");
  ExpectTheOriginalToServeNothing();
}

TEST_P(TwinLease, AnOriginalThatIsCutOffServesNothingBesideAClone) {
  KeepTwoReplicas();
  ASSERT_EQ(cluster.Do(0, {"GET", "key"}), "old");
  CloneAndWrite();
  ExpectTheOriginalToServeNothing();
}

TEST_P(TwinLease, NorDoesOneWhoseClocksStoodStill) {
  KeepTwoReplicas();
  ASSERT_EQ(cluster.Do(0, {"GET", "key"}), "old");
  cluster.machine(0).runtime().PauseWithClocks();
  CloneAndWrite();
  ExpectTheOriginalToServeNothing();
}

TEST_P(TwinLease, ACloneWaitsOutTheLeaseOfAnOriginalThatReadsByOne) {
  KeepTwoReplicas();
  ReadByLease();
  GiveTheCopyItsAddress();  // So that it does not seem to have moved.
  CloneAndWrite();
  ExpectTheOriginalToServeNothing();
}

TEST_P(TwinLease, AHostThatLostPowerIsMovedWithNobodysWord) {
  KeepTwoReplicas();
  cluster.machine(0).LosePower();
  CutOffAndCopy();
  cluster.Start(kTwin, copy);
  world.RunFor(500ms);
  EXPECT_EQ(cluster.Do(kTwin, {"GET", "key"}), "old");
}

INSTANTIATE_TEST_SUITE_P(Seeds, TwinLease, testing::Range<std::uint64_t>(1, 6));

// The machine of one of two replicas is cloned, and the original then takes a write.
class AnOldClone : public TwinLease {
 protected:
  void SetUp() override {
    KeepTwoReplicas();
    world.RunFor(2s);
    cluster.machine(kTwin).disk().Restore(cluster.machine(0).disk().TakeImage());
    cluster.MakeCloneOf(kTwin, 0);
    ASSERT_EQ(cluster.Do(0, {"SET", "key", "later"}), "OK");
  }
  std::string ReadFromTheClone() {
    cluster.machine(kTwin).Kill();
    cluster.Start(kTwin, copy);
    world.RunFor(30s);
    return cluster.Do(kTwin, {"GET", "key"});
  }
};

TEST_P(AnOldClone, CatchesUpBesideAnOriginalThatItCannotReach) {
  sim::World::Cut(cluster.machine(0), cluster.machine(kTwin));
  EXPECT_EQ(ReadFromTheClone(), "later");
}

// Bug 23.110.
TEST_P(AnOldClone, OrIfTheOriginalDiedRightAfterThatWrite) {
  cluster.machine(0).LosePower();
  EXPECT_EQ(ReadFromTheClone(), "later");
}

TEST_P(AnOldClone, WaitsWhileTheOtherReplicaIsAway) {
  for (const std::size_t host : {0, 1}) cluster.machine(host).LosePower();
  cluster.Start(2);
  EXPECT_THAT(ReadFromTheClone(), testing::StartsWith("-TRYAGAIN"));
  cluster.Start(1);
  world.RunFor(10s);
  EXPECT_EQ(cluster.Do(kTwin, {"GET", "key"}), "later");
}

INSTANTIATE_TEST_SUITE_P(Seeds, AnOldClone, testing::Range<std::uint64_t>(1, 4));

}  // namespace
}  // namespace neap::host
