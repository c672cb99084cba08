#include "redis/pending_batch.h"

#include <gtest/gtest.h>

namespace neap::redis {
namespace {

// Bug 16.103: a later MULTI block was sent with only its first command.
TEST(PendingBatch, IsSealedWholeAfterStepsThatWentAloneWereRefused) {
  constexpr std::array<std::string_view, 2> kStep{"INCR", "k"};
  for (const bool confined : {false, true}) {
    PendingBatch batch;
    batch.Add(Access::kGrow, 0, kStep);
    confined ? batch.Confine(1) : batch.Isolate();
    std::string out;
    batch.Refuse(Access::kRead, "ERR outcome unknown", out);
    for (int i = 0; i < 3; ++i) batch.Add(Access::kGrow, 0, kStep);
    EXPECT_EQ(batch.Seal({}).operations, 3) << confined;
  }
}

}  // namespace
}  // namespace neap::redis
