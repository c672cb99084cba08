// A copy of a host's folder must not acknowledge a write while the original may still serve.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "catalog/layout.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using testing::AnyOf;
using testing::Each;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

constexpr std::size_t kTwin = 3;

class TwinLease : public testing::TestWithParam<std::uint64_t> {
 protected:
  TwinLease() {
    cluster.machine(kTwin).Kill();
    copy.self.name = "host-0";
    EXPECT_EQ(cluster.Do(0, {"SET", "key", "old"}), "OK");
  }

  void KeepOneReplica() {
    cluster.Change([](catalog::Database& record) { record.wanted = {"host-0"}; });
    ASSERT_TRUE(cluster.Settle());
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
  // As if it were a name, which now leads to the copy's machine. Returns the word for the original.
  std::string GiveTheCopyItsAddress() {
    const std::string key = catalog::layout::kStarts + copy.self.name;
    catalog::Start start = catalog::layout::FromValue<catalog::Start>(key, *LastStart()).value();
    start.peer = copy.self.peer;
    world.consensus().Swap({key, LastStart()}, {{key, catalog::layout::ToValue(start)}});
    return fmt::format("{}/{}", start.peer, start.number);
  }
  void ExpectTheCopyToWait(std::size_t disk = 0) {
    cluster.Start(kTwin, copy, {disk});
    world.RunFor(1min);
    EXPECT_THAT(cluster.Do(kTwin, {"SET", "key", "new"}), StartsWith("-"));
    EXPECT_THAT(cluster.Do(0, {"GET", "key"}), AnyOf("old", HasSubstr("waiting for the catalog")));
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

  // The original is being read, so it keeps its leases up. Then it stops hearing its backups.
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

TEST_P(TwinLease, OneOfAnOnlyReplicaWaitsUntilTheOriginalIsKnownToHaveStopped) {
  KeepOneReplica();
  CutOffAndCopy();
  cluster.Start(kTwin, copy);
  world.RunFor(1min);
  EXPECT_THAT(cluster.Do(kTwin, {"SET", "key", "new"}), StartsWith("-TRYAGAIN"));

  cluster.machine(0).consensus().conditions().reachable = true;
  EXPECT_EQ(cluster.Do(0, {"GET", "key"}), "old");
  world.Run(cluster.host(0).HandOver());
  cluster.machine(0).Kill();
  world.Heal();
  world.RunFor(10s);
  EXPECT_EQ(cluster.Do(kTwin, {"SET", "key", "new"}), "OK");
}

TEST_P(TwinLease, AFirewallThatRefusesCallsIsNoProof) {
  KeepOneReplica();
  CutOffAndCopy();
  for (const std::size_t from : {std::size_t{0}, kTwin}) cluster.machine(from).network().HealAll();
  cluster.machine(0).network().conditions().refusing = true;
  ExpectTheCopyToWait();
}

TEST_P(TwinLease, NorIsTheOriginalsOwnAddress) {
  KeepOneReplica();
  CutOffAndCopy();
  const std::string word = GiveTheCopyItsAddress();
  copy.stopped_at = copy.self.peer;  // As left in a file after an earlier move.
  ExpectTheCopyToWait();

  cluster.machine(0).LosePower();
  cluster.machine(kTwin).Kill();
  copy.stopped_at = word;
  cluster.Start(kTwin, copy);
  world.RunFor(10s);
  EXPECT_EQ(cluster.Do(kTwin, {"GET", "key"}), "old");
}

TEST_P(TwinLease, NorIsAStartOnAnEmptyFolderInBetween) {
  KeepOneReplica();
  const auto image = cluster.machine(0).disk().TakeImage();
  CutOffAndCopy();
  cluster.Start(kTwin, copy, {1});
  world.RunFor(10s);
  cluster.machine(kTwin).Kill();
  cluster.machine(kTwin).disk(1).Restore(image);
  ExpectTheCopyToWait(1);
}

TEST_P(TwinLease, NorIsACatalogThatHasForgottenTheOriginal) {
  KeepOneReplica();
  CutOffAndCopy();
  const std::string key = catalog::layout::kStarts + copy.self.name;
  world.consensus().Swap({key, LastStart()}, {{key, {}}});
  ExpectTheCopyToWait();
}

TEST_P(TwinLease, NorAreReplicasThatTheOriginalHasYetToHearOf) {
  KeepOneReplica();
  CutOffAndCopy();
  cluster.CutOff(0);
  cluster.Change([](catalog::Database& record) { record.wanted.emplace_back("host-1"); });
  ExpectTheCopyToWait();
}

TEST_P(TwinLease, AHostThatStartsOnItsOwnFolderAgainNeedsNobodysWord) {
  KeepOneReplica();
  for (const std::size_t disk : {0, 1, 0}) {  // The second is a bare mount point.
    cluster.machine(0).LosePower();
    cluster.Start(0, cluster.OptionsOf(0), {disk});
    world.RunFor(5s);
  }
  EXPECT_EQ(cluster.Do(0, {"GET", "key"}), "old");
}

TEST_P(TwinLease, AnOriginalThatWakesAsksWhetherACloneOfItsMachineTookOver) {
  KeepOneReplica();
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
  KeepOneReplica();
  ASSERT_EQ(cluster.Do(0, {"GET", "key"}), "old");
  CloneAndWrite();
  ExpectTheOriginalToServeNothing();
}

TEST_P(TwinLease, NorDoesOneWhoseClocksStoodStill) {
  KeepOneReplica();
  ASSERT_EQ(cluster.Do(0, {"GET", "key"}), "old");
  cluster.machine(0).runtime().PauseWithClocks();
  CloneAndWrite();
  ExpectTheOriginalToServeNothing();
}

TEST_P(TwinLease, ACloneWaitsOutTheLeaseOfAnOriginalThatReadsByOne) {
  KeepOneReplica();
  ReadByLease();
  copy.stopped_at = GiveTheCopyItsAddress();  // So that it does not seem to have moved.
  CloneAndWrite();
  ExpectTheOriginalToServeNothing();
}

TEST_P(TwinLease, AnOnlyReplicaWaitsForTheCatalogAndLogsNothingMeanwhile) {
  KeepOneReplica();
  cluster.machine(0).consensus().conditions().reachable = false;
  EXPECT_THAT(cluster.Do(0, {"GET", "key"}), HasSubstr("waiting for the catalog"));
  EXPECT_THAT(cluster.Do(0, {"SET", "key", "new"}), StartsWith("-TRYAGAIN"));
  cluster.machine(0).consensus().conditions().reachable = true;
  EXPECT_EQ(cluster.Do(0, {"GET", "key"}), "old");
}

TEST_P(TwinLease, OrUntilAnOperatorSaysSo) {
  KeepOneReplica();
  cluster.machine(0).LosePower();
  CutOffAndCopy();
  copy.stopped_at = cluster.OptionsOf(0).self.peer;
  cluster.Start(kTwin, copy);
  world.RunFor(10s);
  EXPECT_EQ(cluster.Do(kTwin, {"GET", "key"}), "old");
}

TEST_P(TwinLease, TheOriginalThenWaitsInItsTurnEvenOnceTheCopyHasStopped) {
  KeepOneReplica();
  cluster.machine(0).LosePower();
  cluster.machine(kTwin).disk().Restore(cluster.machine(0).disk().TakeImage());
  copy.stopped_at = cluster.OptionsOf(0).self.peer;
  cluster.Start(kTwin, copy);
  world.RunFor(500ms);
  ASSERT_EQ(cluster.Do(kTwin, {"SET", "key", "new"}), "OK");
  world.Run(cluster.host(kTwin).HandOver());
  cluster.machine(kTwin).Kill();
  cluster.Start(0);
  world.RunFor(30s);
  EXPECT_THAT(cluster.Do(0, {"GET", "key"}), StartsWith("-"));
}

TEST_P(TwinLease, AHostThatStoppedInOrderIsMovedWithNoWait) {
  KeepOneReplica();
  world.Run(cluster.host(0).HandOver());
  cluster.machine(0).LosePower();
  CutOffAndCopy();
  cluster.Start(kTwin, copy);
  world.RunFor(500ms);
  EXPECT_EQ(cluster.Do(kTwin, {"GET", "key"}), "old");
}

INSTANTIATE_TEST_SUITE_P(Seeds, TwinLease, testing::Range<std::uint64_t>(1, 6));

// The machine of an only replica is cloned, and the original then takes a write.
class AnOldClone : public TwinLease {
 protected:
  void SetUp() override {
    KeepOneReplica();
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

TEST_P(AnOldClone, WaitsBesideAnOriginalThatItCannotReach) {
  sim::World::Cut(cluster.machine(0), cluster.machine(kTwin));
  world.RunFor(300ms);
  EXPECT_THAT(ReadFromTheClone(), StartsWith("-"));
  EXPECT_EQ(cluster.Do(0, {"GET", "key"}), "later");
}

TEST_P(AnOldClone, OrOneThatHasLostPowerAndThenComesBackByItself) {
  world.RunFor(300ms);
  cluster.machine(0).LosePower();
  EXPECT_THAT(ReadFromTheClone(), StartsWith("-"));
  cluster.Start(0);
  world.RunFor(500ms);
  EXPECT_EQ(cluster.Do(0, {"GET", "key"}), "later");
}

TEST_P(AnOldClone, OrOneThatStoppedInOrderUntilAnOperatorGivesThatUp) {
  const std::uint64_t start = cluster.replicas(0).context().incarnation.own()->number;
  world.Run(cluster.host(0).HandOver());
  cluster.machine(0).LosePower();
  EXPECT_THAT(ReadFromTheClone(), StartsWith("-"));
  copy.stopped_at = fmt::format("{}/{}", copy.self.peer, start);
  EXPECT_EQ(ReadFromTheClone(), "old");
  copy.stopped_at.clear();
  EXPECT_EQ(ReadFromTheClone(), "old");
}

TEST_P(AnOldClone, ShouldWaitThoughTheOriginalDiedRightAfterThatWrite) {
  // It is cloned again just after a note, so that the next is not due.
  const std::string key = catalog::layout::kLogEnds + copy.self.name;
  world.RunFor(1s);
  const auto noted = world.consensus().Get(key);
  ASSERT_EQ(cluster.Do(0, {"SET", "key", "old"}), "OK");
  ASSERT_TRUE(world.RunUntil([&] { return world.consensus().Get(key) != noted; }));
  cluster.machine(kTwin).disk().Restore(cluster.machine(0).disk().TakeImage());
  ASSERT_EQ(cluster.Do(0, {"SET", "key", "later"}), "OK");
  cluster.machine(0).LosePower();
  const std::string read = ReadFromTheClone();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(read, "old") << "bug 23.110", "bug 23.110");
}

INSTANTIATE_TEST_SUITE_P(Seeds, AnOldClone, testing::Range<std::uint64_t>(1, 4));

}  // namespace
}  // namespace neap::host
