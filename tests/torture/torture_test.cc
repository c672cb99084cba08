#include <gtest/gtest-spi.h>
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

TEST(Trial, ASeedReplaysExactly) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    EXPECT_EQ(RunTrial(seed, Trace::kOff).value(), RunTrial(seed, Trace::kOff).value()) << seed;
  }
}

// A change to the order of events can move each of these known issues to another seed.
TEST(Trial, AHostWithASlowDiskShouldPurgeInTime) {
  const Result<Totals> totals = RunTrial(292, Trace::kOff, KnownIssues::kChecked);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(totals) << "bug 8.96: " << totals.error().message,
                          "a purge deadline was missed");
}

TEST(Trial, NorShouldOneThatRestartsBesideAStuckDiskBeLate) {
  const Result<Totals> totals = RunTrial(704517, Trace::kOff);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(totals) << "bug 8.99: " << totals.error().message,
                          "a purge deadline was missed");
}

TEST(Trial, DoctorShouldBlameOnlyTheFolderThatWasEmptied) {
  const Result<Totals> totals = RunTrial(703732, Trace::kOff);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(totals) << "bug 8.101: " << totals.error().message,
                          "doctor blames what is sound");
}

TEST(Trial, EveryDatabaseShouldLeaveADiskThatStaysFull) {
  for (const std::uint64_t seed : {705451, 705582}) {
    const Result<Totals> totals = RunTrial(seed, Trace::kOff);
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(totals) << "bug 8.102: " << totals.error().message,
                            "a lasting fault");
  }
}

}  // namespace
}  // namespace neap::torture
