// A host whose file system can take no more files.
#include <gmock/gmock.h>

#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

// It is back, and looks sound, before the catalog has answered.
TEST(Inodes, AFollowerThatCouldNotStoreAFileIsNotAdmittedAgainAtOnce) {
  Rig rig;
  rig.Fill(0, 20, "value");
  rig.machine(0).consensus().conditions().latency = {10ms, 20ms};
  std::uint64_t& inodes = rig.machine(2).disk().conditions().inodes;
  const std::uint64_t plenty = std::exchange(inodes, 1);
  const auto in_sync = [&] { return rig.replica(0).record().config.in_sync.size(); };
  ASSERT_TRUE(rig.world().RunUntil([&] { return in_sync() == 2; }));
  inodes = plenty;
  const Duration evicted = rig.world().elapsed();
  ASSERT_TRUE(rig.world().RunUntil([&] { return in_sync() == 3; }));
  EXPECT_GT(ToSeconds(rig.world().elapsed() - evicted), 0.2);
}

TEST(Inodes, AHostRefusesGrowthFromTheLastFewUntilItHasTwiceAsMany) {
  Rig rig;
  sim::Disk& disk = rig.machine(0).disk();
  int keys = 0;
  const auto takes_writes_with = [&](std::uint64_t free_inodes) {
    disk.conditions().inodes = disk.Paths().size() + free_inodes;
    rig.world().RunFor(2s);
    return rig.Do(0, {"SET", fmt::format("key-{}", ++keys), "v"}) == "OK";
  };
  EXPECT_TRUE(takes_writes_with(24));
  EXPECT_FALSE(takes_writes_with(8));
  EXPECT_FALSE(takes_writes_with(24));
  EXPECT_TRUE(takes_writes_with(48));
}

}  // namespace
}  // namespace neap::admin
