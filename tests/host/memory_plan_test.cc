#include "host/memory_plan.h"

#include <gmock/gmock.h>

#include <vector>

#include "base/ids.h"
#include "base/stretch.h"

namespace neap::host {
namespace {

constexpr std::uint64_t kLarge = kGiB;

std::vector<std::uint64_t> Limits() {
  std::vector<std::uint64_t> limits;
  for (std::uint64_t bytes = 32 * kMiB; bytes < 16'384 * kLarge; bytes += (bytes / 16) + 1)
    limits.push_back(bytes);
  for (std::uint64_t count = 1; count <= 2 * kMostShards; ++count)
    limits.insert(limits.end(), {(count * kLarge) - 1, count * kLarge});
  return limits;
}

// Bug 17.120.
TEST(MemoryPlan, OfTheDefaultsLeavesAnEighthAtEverySizeAndNumberOfShards) {
  for (const std::uint64_t limit : Limits()) {
    for (std::uint32_t shards = 1; shards <= kMostShards; ++shards) {
      SCOPED_TRACE(testing::Message() << limit << " bytes, " << shards << " shards");
      const Result<MemoryPlan> plan = PlanMemory({.limit_bytes = limit, .shards = shards});
      ASSERT_TRUE(plan) << plan.error().message;
      ASSERT_LE(plan->SumBytes(), limit / 8 * 7);
      ASSERT_EQ(plan->shards, std::clamp<std::uint64_t>(limit / kLarge, 1, shards));
      ASSERT_GE(plan->memory_bytes, limit / 16);
      ASSERT_GE(plan->cache_bytes, limit / 8);
      ASSERT_EQ(LogBytes(plan->memory_bytes, limit), limit / 8 * 4);
      if (limit >= kLarge) ASSERT_GE(plan->request_bytes / plan->shards, 256 * kMiB);
    }
  }
}

TEST(MemoryPlan, GivesALargeHostAnEighthForWritesAndAQuarterForItsCache) {
  const MemoryPlan plan = PlanMemory({.limit_bytes = 32 * kLarge}).value();
  EXPECT_EQ(plan.memory_bytes, 4 * kLarge);
  EXPECT_EQ(plan.cache_bytes, 8 * kLarge);
  EXPECT_EQ(plan.request_bytes, 512 * kMiB);
}

TEST(MemoryPlan, TakesAllSettingsThatTheManualOfTheLastReleaseAllowed) {
  for (const std::uint64_t limit : Limits()) {
    for (std::uint64_t memory = kMiB; memory < limit; memory += memory / 2) {
      const std::uint64_t without_cache = (memory * 5 / 2) + (544 * kMiB);
      if (without_cache + (2 * kMiB) > limit) break;
      for (const std::uint64_t cache : {std::uint64_t{kMiB}, (limit - without_cache) / 2}) {
        const Result<MemoryPlan> plan = PlanMemory({limit, memory, cache, 8});
        ASSERT_TRUE(plan) << plan.error().message;
        ASSERT_LE(plan->SumBytes(), limit);
        ASSERT_EQ(plan->memory_bytes, memory);
        ASSERT_EQ(plan->cache_bytes, cache);
      }
    }
  }
  EXPECT_TRUE(PlanMemory({kLarge, 128 * kMiB, 128 * kMiB}));
  EXPECT_TRUE(PlanMemory({.limit_bytes = kLarge, .cache_bytes = 128 * kMiB}));
}

TEST(MemoryPlan, GivesASettingThatIsAbsentWhatTheOtherLeaves) {
  const MemoryPlan plan =
      PlanMemory({.limit_bytes = 8 * kLarge, .cache_bytes = 3 * kLarge}).value();
  EXPECT_LE(plan.SumBytes(), 7 * kLarge);
  EXPECT_GE(plan.memory_bytes, 256 * kMiB);
}

TEST(MemoryPlan, RefusesSettingsThatCannotFitWithTheirSum) {
  const Result<MemoryPlan> plan = PlanMemory({kLarge, 256 * kMiB, 256 * kMiB});
  ASSERT_FALSE(plan);
  EXPECT_THAT(plan.error().message,
              testing::HasSubstr("need 1.45GiB of memory, and it may use 1GiB"));
  EXPECT_FALSE(PlanMemory({kLarge, UINT64_MAX / 3 + 1, kMiB}));
}

TEST(MemoryPlan, TakesTheCacheBeforeTheWritesAsTheLimitNears) {
  EXPECT_EQ(CacheShare(ExcessOf(750, 1000)), 1);
  EXPECT_LT(CacheShare(ExcessOf(810, 1000)), 0.2);
  EXPECT_EQ(WritesShare(ExcessOf(810, 1000)), 1);
  EXPECT_EQ(WritesShare(ExcessOf(2000, 1000)), 0.25);
}

}  // namespace
}  // namespace neap::host
