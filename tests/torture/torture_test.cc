#include <gtest/gtest.h>

#include <vector>

#include "torture/trial.h"

namespace neap::torture {
namespace {

class Seeds : public testing::TestWithParam<std::uint64_t> {};

constexpr std::uint64_t kSeedsInGroup = 4;

TEST_P(Seeds, KeepEveryPromise) {
  for (std::uint64_t seed = GetParam(); seed < GetParam() + kSeedsInGroup; ++seed) {
    const Result<Totals> totals = RunTrial(seed, Trace::kOff);
    EXPECT_TRUE(totals) << "build/torture --seed " << seed << "\n" << totals.error().message;
  }
}

INSTANTIATE_TEST_SUITE_P(Fixed, Seeds, testing::Range<std::uint64_t>(0, 100, kSeedsInGroup));

TEST(Trial, SeedsThatOnceFailedPass) {
  for (const std::uint64_t seed : {292, 703732, 704517, 705451, 705582, 9000820}) {
    const Result<Totals> totals = RunTrial(seed, Trace::kOff);
    EXPECT_TRUE(totals) << "build/torture --seed " << seed << "\n" << totals.error().message;
  }
}

class SeedsInARow : public testing::TestWithParam<std::vector<int>> {};

// Each finds the heap as those before it have left it.
TEST_P(SeedsInARow, ReplayExactly) {
  for (const int seed : GetParam()) {
    EXPECT_EQ(RunTrial(seed, Trace::kOff).value(), RunTrial(seed, Trace::kOff).value()) << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Fixed, SeedsInARow,
                         testing::Values(std::vector{0, 1, 2}, std::vector{3, 4, 5},
                                         std::vector{6, 7}, std::vector{8, 9}));

}  // namespace
}  // namespace neap::torture
