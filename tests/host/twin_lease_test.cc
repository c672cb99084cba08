// A copy of a host's folder must not acknowledge a write while the original may still serve.
#include <gmock/gmock.h>

#include "catalog/layout.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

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
  void CutOffAndCopy() {
    sim::World::Cut(cluster.machine(0), cluster.machine(kTwin));
    cluster.machine(0).consensus().conditions().reachable = false;
    cluster.machine(kTwin).disk().Restore(cluster.machine(0).disk().TakeImage());
  }
  auto LastStart() {
    return world.consensus().List(catalog::layout::kStarts + copy.self.name).items.at(0).value;
  }

  Cluster cluster{4, GetParam()};
  sim::World& world = cluster.world();
  Options copy = cluster.OptionsOf(kTwin);
};

// The second start can't tell from the catalog that the host has moved.
TEST_P(TwinLease, OneThatIsStartedASecondTimeWaitsOutTheLeaseOfTheOriginal) {
  CutOffAndCopy();
  const auto original = LastStart();
  cluster.Start(kTwin, copy);
  ASSERT_TRUE(world.RunUntil([&] { return LastStart() != original; }));
  cluster.machine(kTwin).Kill();
  world.RunFor(100ms);
  ASSERT_EQ(cluster.Record().config.epoch, 1);

  // The original is being read, so it keeps its leases up. Then it stops hearing its backups.
  cluster.Start(kTwin, copy);
  ASSERT_TRUE(world.RunUntil([&] {
    if (replication::Primary* const primary = cluster.replica(0).primary()) primary->OnGlanced();
    return cluster.replica(1).record().config.epoch > 1 ||
           cluster.replica(2).record().config.epoch > 1;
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
  EXPECT_EQ(cluster.Do(0, {"GET", "key"}), "old");

  cluster.machine(0).Kill();
  world.Heal();
  world.RunFor(10s);
  EXPECT_EQ(cluster.Do(kTwin, {"SET", "key", "new"}), "OK");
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

}  // namespace
}  // namespace neap::host
