// However many slices of large values are due, a host holds memory for only a few of their jobs.
#include <gtest/gtest.h>

#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

// Returns the most jobs that ran at once.
std::ptrdiff_t Purge(Rig& rig, Stored& db) {
  db.settings.purge_before = rig.world.WallTime();
  rig.engine(db).OnSettings();
  std::ptrdiff_t most_at_once = 0;
  EXPECT_TRUE(rig.world.RunUntil([&] {
    const auto is_output = [](const std::string& path) { return path.ends_with(".part"); };
    most_at_once =
        std::max(most_at_once, std::ranges::count_if(rig.host().disk().Paths(), is_output));
    return PurgedThrough(db.manifest) >= db.settings.purge_before;
  }));
  return most_at_once;
}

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

  const std::ptrdiff_t most_at_once = Purge(rig, db);
  EXPECT_GT(most_at_once, 1);
  EXPECT_LE(most_at_once * 2 * kValueBytes, HeavyJobs::kBudgetBytes);
}

// Bug 17.120.
TEST(HeavyJobs, OnASmallHostJobsOnSmallValuesTakeTurnsToo) {
  constexpr std::size_t kSliceBytes = 4 * kMiB;
  constexpr std::size_t kValueBytes = 64 * kKiB;
  Rig rig({.worker_limits = {32, 4}});
  rig.shared().heavy_jobs = std::make_shared<HeavyJobs>(3 * kSliceBytes);
  Stored& db = rig.Create({.slice_bytes = kSliceBytes, .compression = Compression::kNone});
  for (std::size_t i = 1; i <= 8 * kSliceBytes / kValueBytes; ++i) {
    ASSERT_TRUE(
        rig.world.Run(rig.Put(db, std::to_string(1000 + i), std::string(kValueBytes, 'v'))));
    if (i * kValueBytes % (kSliceBytes / 4 * 3) == 0) rig.Flush(db);
  }
  rig.Flush(db);
  rig.world.RunFor(10s);
  ASSERT_GE(db.manifest.families[0].slices.size(), 8);
  EXPECT_LE(Purge(rig, db), 3);
}

}  // namespace
}  // namespace neap::engine
