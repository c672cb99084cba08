// The engine's own scans let the loop go on, though every block is in the page cache.
#include <gtest/gtest.h>

#include "engine/members.h"
#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

constexpr std::uint64_t kMembers = 60'000;

std::string Member(std::uint64_t number) {
  return PrefixOf(CollectionId{1 + (number / 50)}) + fmt::format("{:02}", number % 50);
}

// Whether the members are deleted by ranges, which a scan does not count as keys that it has
// passed.
class DeadMembers : public testing::TestWithParam<bool> {};

TEST_P(DeadMembers, ArePassedALittleAtATime) {
  Rig rig({.cache_bytes = kMiB});
  rig.StopPool();
  Stored& db = rig.Create({.interval = 8760h, .compression = Compression::kNone});
  ASSERT_TRUE(rig.Write(db, [&](Transaction& transaction) {
    for (std::uint64_t i = 0; i < kMembers; ++i) {
      transaction.Put(1, Member(i), Noise(rig.world.random(), 200), {});
    }
  }));
  rig.Flush(db);
  ASSERT_TRUE(rig.Write(db, [&](Transaction& transaction) {
    for (std::uint64_t i = 0; i < kMembers; i += GetParam() ? 50 : 1) {
      GetParam() ? transaction.DeleteRange(1, {Member(i), Member(i + 49) + '\0'})
                 : transaction.Delete(1, Member(i));
    }
  }));
  rig.Flush(db);

  sim::Disk& disk = rig.host().disk();
  disk.conditions().cache_hit_chance = 1;
  db.settings.purge_before = rig.world.WallTime();
  rig.engine(db).OnSettings();
  const std::uint64_t before = disk.cached_read_bytes();
  std::uint64_t most_at_once = 0;
  std::uint64_t last = before;
  ASSERT_TRUE(rig.world.RunUntil([&] {
    const std::uint64_t read = disk.cached_read_bytes();
    most_at_once = std::max(most_at_once, read - std::exchange(last, read));
    return read - before > kMembers * 200;
  }));
  EXPECT_LT(most_at_once, 4 * kMiB);
}

INSTANTIATE_TEST_SUITE_P(Engine, DeadMembers, testing::Bool());

}  // namespace
}  // namespace neap::engine
