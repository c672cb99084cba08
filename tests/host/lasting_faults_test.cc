// One fault stays, no operator comes, and a fourth host is spare.
#include <gmock/gmock.h>

#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint64_t kSeeds = 20;

// Tenants write and read through host 1 meanwhile. Returns how long it took.
Duration WorkUntil(Cluster& cluster, const std::function<bool()>& done, Duration limit) {
  sim::World& world = cluster.world();
  const Duration began = world.elapsed();
  Scope tenants;
  tenants.Spawn([](Cluster& served) -> Task<> {
    for (int key = 0;; ++key) {
      co_await served.Send(1, {"APPEND", fmt::format("key-{}", key * 37 % 300), "more"});
      co_await io::Sleep(served.worker().runtime(), 20ms);
    }
  }(cluster));
  (void)world.RunUntil(done, limit);
  return world.elapsed() - began;
}

TEST(ALastingFault, ThatCutsAFollowerOffFromItsPrimaryAloneHasItReplacedAndPurged) {
  Cluster cluster(4);
  ASSERT_EQ(cluster.Do(0, {"SET", "k", "a-doomed-value"}), "OK");
  cluster.machine(2).network().Cut(cluster.machine(0).network());
  cluster.world().RunFor(5s);
  ASSERT_EQ(cluster.Do(0, {"DEL", "k"}), "1");
  cluster.world().RunFor(9min);
  EXPECT_THAT(cluster.InSync(), ElementsAre("host-0", "host-1"));
  cluster.world().RunFor(2min);
  EXPECT_THAT(cluster.InSync(), ElementsAre("host-0", "host-1", "host-3"));
  EXPECT_THAT(cluster.Search("a-doomed-value"), IsEmpty());
}

TEST(ALastingFault, ThatFailsSomeOfAPrimarysReadsHasItGiveWay) {
  for (std::uint64_t seed = 1; seed <= kSeeds; ++seed) {
    Cluster cluster(4, seed);
    cluster.Fill(0, 300, "value");
    cluster.world().RunFor(Cluster::kPurgeBound);
    sim::Disk::Conditions& disk = cluster.machine(0).disk().conditions();
    disk = {.cache_hit_chance = 0, .read_error_chance = 0.3, .failing_paths = "files"};
    const auto gave_way = [&] { return cluster.replicas(0).context().condition.failing; };
    EXPECT_LT(ToSeconds(WorkUntil(cluster, gave_way, 1min)), 15) << seed;
  }
}

// Nothing is written there, so only the rewrite's reads meet the fault.
TEST(ALastingFault, ThatKeepsAnIdlePrimaryFromOpeningItsFilesHasItGiveWay) {
  Cluster cluster(4);
  cluster.Fill(0, 300, "value");
  cluster.world().RunFor(Cluster::kPurgeBound + 12s);
  cluster.machine(0).disk().conditions() = {.name_error_chance = 1, .failing_paths = "files"};
  cluster.world().RunFor(Cluster::kPurgeBound + 5s);
  EXPECT_TRUE(cluster.replicas(0).context().condition.failing);
  EXPECT_NE(cluster.Record().config.primary, "host-0");
}

// As with a bad inode. Others open, and so would a new file under that name.
TEST(ALastingFault, ThatKeepsOneOfAPrimarysFilesFromOpeningHasItRepaired) {
  Cluster cluster(4);
  cluster.Fill(0, 300, "value");
  cluster.world().RunFor(Cluster::kPurgeBound + 12s);
  sim::Disk& disk = cluster.machine(0).disk();
  const std::string path = disk.Search("value-").at(0);
  ASSERT_THAT(path, testing::StartsWith("files/"));
  disk.conditions() = {.name_error_chance = 1, .failing_paths = path};
  const auto repairing = [&] { return cluster.replica(0).store().holdings().missing_files() > 0; };
  EXPECT_TRUE(cluster.world().RunUntil(repairing, Cluster::kPurgeBound));
  disk.conditions() = {};
  cluster.ExpectFilled(1, 300, "value");
}

// Some of its packets are held up for so long that its links are dropped, and dialled anew.
TEST(ALastingFault, ThatKeepsSilencingAPrimarysLinksHasItStepAside) {
  for (std::uint64_t seed = 1; seed <= kSeeds; ++seed) {
    Cluster cluster(4, seed);
    WorkUntil(cluster, [] { return false; }, 10s);
    cluster.machine(0).network().conditions().latency = {1ms, 20ms, 0.03, 1500ms};
    const auto aside = [&] { return cluster.replicas(0).context().condition.slow; };
    EXPECT_LT(ToSeconds(WorkUntil(cluster, aside, 1min)), 30) << seed;
  }
}

TEST(ALastingFault, ThatLeavesAPrimaryNoRoomHasItReplacedThoughItHasHandedOver) {
  Cluster cluster(4);
  cluster.Fill(0, 20, "value");
  cluster.machine(0).disk().conditions().inodes = cluster.machine(0).disk().Paths().size();
  cluster.world().RunFor(15s);
  EXPECT_THAT(cluster.InSync(), ElementsAre("host-1", "host-2", "host-3"));
  EXPECT_EQ(cluster.Do(1, {"SET", "k", "v"}), "OK");
}

// With no file to store, a replica on a full disk stays in sync, and its database can't grow.
void PinAndLeaveNoWork(Cluster& cluster) {
  cluster.Change([](catalog::Database& record) {
    record.pinned = true;
    record.settings.interval = 24h;
  });
  cluster.world().RunFor(10s);
}

void FillDisk(Cluster& cluster, std::size_t host) {
  sim::Disk& disk = cluster.machine(host).disk();
  disk.conditions().capacity_bytes = disk.UsedBytes() + 2 * kKiB;
  cluster.world().RunFor(15s);
}

TEST(ALastingFault, ThatLeavesAPinnedPrimaryNoRoomHasItReplacedToo) {
  Cluster cluster(4);
  PinAndLeaveNoWork(cluster);
  FillDisk(cluster, 0);
  EXPECT_THAT(cluster.InSync(), ElementsAre("host-1", "host-2", "host-3"));
  EXPECT_EQ(cluster.Do(1, {"SET", "k", "v"}), "OK");
}

// The spare host answers all along, so nothing else has the controller look again.
TEST(ALastingFault, ThatFillsADiskWhileNoOtherHasRoomHasItsReplicaMovedOnceOneHas) {
  Cluster cluster(4);
  PinAndLeaveNoWork(cluster);
  FillDisk(cluster, 3);
  FillDisk(cluster, 2);
  cluster.machine(3).disk().conditions() = {};
  cluster.world().RunFor(15s);
  EXPECT_THAT(cluster.InSync(), ElementsAre("host-0", "host-1", "host-3"));
  EXPECT_EQ(cluster.Do(1, {"SET", "k", "v"}), "OK");
}

}  // namespace
}  // namespace neap::host
