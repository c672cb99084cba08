#include "schedule/job_size.h"

#include <gtest/gtest.h>

#include "base/ids.h"

namespace neap::schedule {
namespace {

constexpr Duration kN = 20s;  // A job should take a second.
constexpr JobSize kUnmeasured{kGiB, kN};
constexpr JobSize kFast{kGiB, kN, 0, 100 * kMiB};

TEST(JobSize, WithNoCapASliceIsStillNoLargerThanDisksCanTakeInTime) {
  EXPECT_EQ(kUnmeasured.CutBytes(), 100 * kMiB);
  EXPECT_GT(kUnmeasured.HeadStart(kGiB), kN / 2);
  EXPECT_EQ((JobSize{kGiB, 20min}.CutBytes()), kGiB);
}

TEST(JobSize, OneSlowRewriteTells) {
  EXPECT_LT(kFast.Measure(100 * kMiB, {.worked = 50s}, 100 * kMiB), 4 * kMiB);
  EXPECT_LT(kFast.Measure(100 * kMiB, {.held = 50s}, 100 * kMiB), 4 * kMiB);
}

TEST(JobSize, AStallOfASmallJobTellsLittle) {
  EXPECT_GT(kFast.Measure(2 * kMiB, {.worked = 4s}, 100 * kMiB), 20 * kMiB);
  EXPECT_EQ(kUnmeasured.Measure(2 * kMiB, {.worked = 4s}, 100 * kMiB), 0);
}

TEST(JobSize, TinyJobsAndPacingAndTheCapTellNothing) {
  EXPECT_EQ(kFast.Measure(4 * kKiB, {.worked = 10s}, 4 * kKiB), 100 * kMiB);
  EXPECT_EQ(kFast.Measure(8 * kMiB, {.held = 1s}, 8 * kMiB), 100 * kMiB);
  EXPECT_EQ(kUnmeasured.Measure(8 * kMiB, {.worked = 10ms, .held = 1s}, 8 * kMiB), 100 * kMiB);
  const JobSize capped{kGiB, kN, kMiB, 100 * kMiB};
  EXPECT_EQ(capped.Measure(8 * kMiB, {.worked = 24s}, 8 * kMiB), 100 * kMiB);
}

TEST(JobSize, ACapThatWorkersCannotReachIsNotTrusted) {
  JobSize size{kGiB, kN, 80 * kMiB};
  size.measured_bytes_per_s = size.Measure(80 * kMiB, {.worked = 40s}, 80 * kMiB);
  EXPECT_LE(size.CutBytes(), 2 * kMiB);
}

}  // namespace
}  // namespace neap::schedule
