#include "engine/verdict.h"

#include <gtest/gtest.h>

#include <vector>

namespace neap::engine {
namespace {

using enum Verdict::Step;

// Every run that has nothing left to wait for.
std::vector<RunFacts> ReadyRuns() {
  std::vector<RunFacts> runs;
  for (const Hold hold : {Hold::kNobody, Hold::kWriters, Hold::kEveryone}) {
    for (const Duration worked : {1ms, 100ms, 1500ms, 3000ms}) {
      for (const Duration waited : {0ms, 100ms, 3000ms}) {
        for (unsigned bits = 0; bits < 16; ++bits) {
          runs.push_back({.hold = hold,
                          .first = (bits & 1U) != 0,
                          .outdated = (bits & 2U) != 0,
                          .dated = (bits & 4U) != 0,
                          .passed = (bits & 12U) == 12,
                          .worked = worked,
                          .waited = waited});
        }
      }
    }
  }
  return runs;
}

TEST(Verdict, ARunIsLoggedOnlyIfItHasOneMoment) {
  for (const RunFacts& run : ReadyRuns()) {
    if (Decide(run).step != kLog) continue;
    EXPECT_TRUE(!run.outdated || run.hold >= Hold::kWriters);
    EXPECT_TRUE(!run.passed || run.hold == Hold::kEveryone);
  }
}

TEST(Verdict, EachRunAfterTheSecondHoldsOffMoreThanTheLast) {
  for (const RunFacts& run : ReadyRuns()) {
    const Verdict verdict = Decide(run);
    EXPECT_TRUE(verdict.step != kRunAgain || run.first || verdict.hold > run.hold);
  }
}

TEST(Verdict, OnlyADatedWriteHoldsOffReadersOrIsRefused) {
  for (const RunFacts& run : ReadyRuns()) {
    const Verdict verdict = Decide(run);
    EXPECT_TRUE(run.dated || (verdict.step != kRefuse && verdict.hold != Hold::kEveryone));
  }
}

}  // namespace
}  // namespace neap::engine
