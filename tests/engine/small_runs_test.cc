// Runs that are too small for the pool to merge, and that no flush folds.
#include <gtest/gtest.h>

#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

// Bug 30.80.
TEST(SmallRuns, BurstsThatCompressToAlmostNothingNeverStopWrites) {
  Rig rig({});
  Stored& db = rig.Create({.interval = 1min, .compression = Compression::kZstd});
  const std::string zeros(15 * kMiB, '\0');
  for (int flush = 0; flush < 40; ++flush) {
    const Result<> put = rig.world.Run(rig.Put(db, fmt::format("key-{}", flush % 2), zeros));
    ASSERT_TRUE(put) << flush << ": " << put.error().message;
    rig.Flush(db);
    ASSERT_LE(db.manifest.families[0].slices[0].runs.size(), 30) << flush;
  }
}

}  // namespace
}  // namespace neap::engine
