// However many slices of large values are due, a host holds memory for only a few of their jobs.
#include <gtest/gtest.h>

#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

TEST(HeavyJobs, TakeTurnsAndAllFinish) {
  constexpr std::size_t kValueBytes = 16 * kMiB;
  constexpr std::size_t kValues = 8;
  Rig rig({.worker_limits = {32, 4}});
  Stored& db = rig.Create({.slice_bytes = kValueBytes, .compression = Compression::kNone});
  for (std::size_t i = 0; i < kValues; ++i) {
    ASSERT_TRUE(rig.world.Run(rig.Put(db, std::to_string(i), std::string(kValueBytes, 'v'))));
    rig.Flush(db);
  }
  rig.world.RunFor(10s);
  ASSERT_EQ(db.manifest.families[0].slices.size(), kValues);

  db.settings.purge_before = rig.world.WallTime();
  rig.engine(db).OnSettings();
  std::ptrdiff_t most_at_once = 0;
  ASSERT_TRUE(rig.world.RunUntil([&] {
    const auto is_output = [](const std::string& path) { return path.ends_with(".part"); };
    most_at_once =
        std::max(most_at_once, std::ranges::count_if(rig.host().disk().Paths(), is_output));
    return PurgedThrough(db.manifest) >= db.settings.purge_before;
  }));
  EXPECT_GT(most_at_once, 1);
  EXPECT_LE(most_at_once * 2 * kValueBytes, HeavyJobs::kBudgetBytes);
}

}  // namespace
}  // namespace neap::engine
