// Two of host 0's folders have a replica of the same database.
#include <gmock/gmock.h>

#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using testing::IsEmpty;
using testing::Not;

constexpr std::size_t kKeys = 40;

class Doubles : public testing::Test {
 protected:
  sim::Disk& disk(std::size_t number) { return cluster.machine(0).disk(number); }
  void Restart(const std::vector<std::size_t>& disks) {
    cluster.machine(0).LosePower();
    cluster.Start(0, cluster.OptionsOf(0), disks);
    world.RunFor(15s);
  }
  void Want(std::vector<NodeName> hosts) {
    cluster.Change([&](catalog::Database& record) {
      record.wanted = hosts;
      record.pinned = true;
    });
    ASSERT_TRUE(cluster.Settle());
    world.RunFor(5s);
  }
  // The database leaves disk 0, comes back to disk 1, and is overwritten. Then disk 0 goes back.
  void MakeADouble() {
    Restart({0, 1});
    cluster.Fill(0, kKeys, "secret");
    const sim::Disk::Image earlier = disk(0).TakeImage();
    Want({"host-1", "host-2", "host-3"});
    disk(0).conditions().capacity_bytes /= 100;
    Want({"host-0", "host-1", "host-2"});
    cluster.Fill(0, kKeys, "later");
    overwritten = world.WallTime();
    world.RunFor(2 * Cluster::kInterval);
    ASSERT_THAT(disk(1).Search("later-"), Not(IsEmpty()));
    cluster.machine(0).LosePower();
    disk(0).Restore(earlier);
  }

  Cluster cluster{4};
  sim::World& world = cluster.world();
  Instant overwritten;
};

TEST_F(Doubles, TheOneThatWentBackIsErasedWhicheverIsReadFirst) {
  MakeADouble();
  const sim::Disk::Image earlier = disk(0).TakeImage();
  for (const std::size_t slow : {0, 1}) {
    cluster.machine(0).LosePower();
    disk(0).Restore(earlier);
    disk(slow).Stall(1s);
    Restart({0, 1});
    ASSERT_EQ(cluster.exit(0), "");
    ASSERT_TRUE(cluster.Settle());
    EXPECT_EQ(cluster.replica(0).context().folder, 1);
    cluster.ExpectFilled(0, kKeys, "later");
    EXPECT_THAT(disk(0).Search("secret-"), IsEmpty());
  }
}

TEST_F(Doubles, UntilThenItCountsForPurging) {
  MakeADouble();
  for (const std::size_t host : {1, 2}) cluster.machine(host).Kill();
  Restart({0, 1});
  ASSERT_THAT(disk(0).Search("secret-"), Not(IsEmpty()));
  EXPECT_LT(cluster.replica(0).store().PurgedThrough(), overwritten);
  EXPECT_LT(cluster.replica(0).store().VouchedThrough(), overwritten);
}

TEST_F(Doubles, ItIsNotErasedWithTheLastSoundCopyOfAFile) {
  cluster.Change([](catalog::Database& record) { record.settings.interval = 24h; });
  Restart({0, 1});
  cluster.Fill(0, kKeys, "kept");
  cluster.replica(0).FlushSoon();
  world.RunFor(5s);
  const sim::Disk::Image earlier = disk(0).TakeImage();
  Want({"host-1", "host-2", "host-3"});
  disk(0).conditions().capacity_bytes /= 100;
  Want({"host-0", "host-1"});
  cluster.machine(0).LosePower();
  disk(0).Restore(earlier);
  std::size_t spoiled = 0;
  for (const std::string& path : disk(1).Paths()) {
    if (!path.starts_with("files/")) continue;
    for (sim::Disk* const copy : {&disk(1), &cluster.machine(1).disk()}) {
      for (std::size_t at = 100; at < 2000; ++at) copy->FlipBit(path, at, at % 8);
    }
    ++spoiled;
  }
  ASSERT_GT(spoiled, 0);
  Restart({0, 1});
  EXPECT_EQ(cluster.replica(0).context().folder, 1);
  EXPECT_THAT(disk(0).Search("kept-"), IsEmpty());
  cluster.ExpectFilled(0, kKeys, "kept");
}

// As when an operator adds the folder that was missing to the one that stood in for it.
TEST_F(Doubles, OneThatHasOnlyALaterRecordDoesNotOustTheData) {
  cluster.Fill(0, kKeys, "kept");
  Want({"host-0", "host-1"});
  cluster.machine(1).Kill();  // So that nothing fills the folder that stands in.
  Restart({1});
  cluster.Change([](catalog::Database& record) { record.pinned = false; });
  world.RunFor(1s);
  Restart({1, 0});
  EXPECT_EQ(cluster.replica(0).context().folder, 1);
  EXPECT_THAT(disk(0).Search("kept-"), Not(IsEmpty()));
  cluster.Start(1);
  ASSERT_TRUE(cluster.Settle());
  cluster.ExpectFilled(0, kKeys, "kept");
  EXPECT_THAT(cluster.Record().removed, IsEmpty());
}

}  // namespace
}  // namespace neap::host
