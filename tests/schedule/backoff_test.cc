#include "schedule/backoff.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "schedule/measures.h"

namespace neap::schedule {
namespace {

TEST(Backoff, IsCappedAndNeverCarriesAnEarlyJobPastItsDeadline) {
  Backoff backoff = Backoff::Periodic({}, 1, 1000s);
  Duration longest{};
  for (Duration left = 900s; left > -1000s;) {
    const Duration wait = backoff.Next(left);
    ASSERT_GE(wait, 1s);
    ASSERT_LE(wait, std::max<Duration>(left / 2, 30s));
    longest = std::max(longest, wait);
    left -= wait;
  }
  EXPECT_GT(longest, 30s);
}

TEST(Backoff, HurriesOnlyAsAJobNearsThePromisedLateness) {
  Backoff backoff = Backoff::Periodic({}, 1, 1000s);
  const auto longest = [&](Duration late) {
    Duration most{};
    for (int retry = 0; retry < 100; ++retry) most = std::max(most, backoff.Next(-late));
    return most;
  };
  EXPECT_GT(longest(300s), 9s);
  EXPECT_LE(longest(40s), 2s);
}

TEST(Backoff, ClonesThatAreRefusedTogetherDoNotReturnTogether) {
  std::vector<double> retries(50);
  for (std::uint64_t copy = 0; copy < 10'000; ++copy) {
    Backoff backoff = Backoff::Periodic({7, copy}, 0, 1000s);
    for (Duration time{}; time < 100s; time += backoff.Next()) {
      if (time >= 50s) ++retries[(time - 50s) / 1s];
    }
  }
  EXPECT_LT(PeakOverAverage(retries), 1.25);
}

}  // namespace
}  // namespace neap::schedule
