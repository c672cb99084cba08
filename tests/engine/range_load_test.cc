#include "engine/range_load.h"

#include <gmock/gmock.h>

#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

TEST(RangeLoad, IsBoundedByRefusalsWhileThePoolIsAwayAndThenByARewrite) {
  Rig rig({});
  const Stored& db = rig.Create({.families = {"a"}});
  ASSERT_TRUE(rig.Write(db, [&rig](Transaction& transaction) {
    // Too much for a flush to fold in, which would drop the ranges.
    transaction.Put(0, "#", Noise(rig.world.random(), kMaxValueBytes), std::nullopt);
    transaction.Put(0, "!", "stays", std::nullopt);
    transaction.Put(0, "~", "goes", std::nullopt);
  }));
  rig.Flush(db);
  rig.StopPool();

  std::size_t bytes = 0;
  const auto delete_ranges = [&] {
    return rig.Write(db, [&bytes](Transaction& transaction) {
      for (int i = 0; i < 100; ++i) {
        const std::string start = fmt::format("{:030000}", bytes += 60'000);
        transaction.DeleteRange(0, {start, start + "~"});
      }
    });
  };
  Result<> deleted;
  while (bytes < 2 * RangeLoad::kRefuseAtBytes && (deleted = delete_ranges())) rig.Flush(db);
  ASSERT_FALSE(deleted);
  EXPECT_THAT(deleted.error().message, testing::HasSubstr("range deletes are waiting"));
  EXPECT_TRUE(rig.Write(db, [](Transaction& transaction) { transaction.Delete(0, "~"); }));

  rig.StartPool();
  rig.world.RunFor(5min);
  EXPECT_TRUE(delete_ranges());
  EXPECT_EQ(rig.Get(db, "!"), "stays");
}

}  // namespace
}  // namespace neap::engine
