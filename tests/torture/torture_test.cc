#include <gtest/gtest.h>

#include "torture/trial.h"

namespace neap::torture {
namespace {

class Seeds : public testing::TestWithParam<std::uint64_t> {};

constexpr std::uint64_t kSeedsInGroup = 10;

TEST_P(Seeds, KeepEveryPromise) {
  for (std::uint64_t seed = GetParam(); seed < GetParam() + kSeedsInGroup; ++seed) {
    const Result<Totals> totals = RunTrial(seed, Trace::kOff);
    EXPECT_TRUE(totals) << "build/torture --seed " << seed << "\n" << totals.error().message;
  }
}

INSTANTIATE_TEST_SUITE_P(Fixed, Seeds, testing::Range<std::uint64_t>(0, 100, kSeedsInGroup));

TEST(Trial, SeedsThatOnceFailedPass) {
  for (const std::uint64_t seed : {292, 703732, 704517, 705451, 705582}) {
    const Result<Totals> totals = RunTrial(seed, Trace::kOff);
    EXPECT_TRUE(totals) << "build/torture --seed " << seed << "\n" << totals.error().message;
  }
}

TEST(Trial, ASeedReplaysExactly) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    EXPECT_EQ(RunTrial(seed, Trace::kOff).value(), RunTrial(seed, Trace::kOff).value()) << seed;
  }
}

}  // namespace
}  // namespace neap::torture
