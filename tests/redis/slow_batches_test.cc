#include <gtest/gtest.h>

#include "redis/statistics.h"

namespace neap::redis {
namespace {

TEST(SlowBatches, TheLatestAreFoundByTheirNumbersAcrossAReset) {
  SlowBatches log;
  for (const std::size_t added : {std::size_t{5}, 3 * kSlowBatchesKept + 1, kSlowBatchesKept}) {
    for (std::size_t i = 1; i <= added; ++i) {
      const std::uint64_t number = log.count();
      log.Add().more_commands = number;
      ASSERT_EQ(log.kept().size(), std::min(i, kSlowBatchesKept));
      for (std::size_t age = 0; age < log.kept().size(); ++age)
        ASSERT_EQ(log[number - age].more_commands, number - age);
    }
    log.Clear();
    EXPECT_TRUE(log.kept().empty());
  }
}

}  // namespace
}  // namespace neap::redis
