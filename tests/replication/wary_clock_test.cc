#include "replication/wary_clock.h"

#include <gtest/gtest.h>

#include "sim/world.h"

namespace neap::replication {
namespace {

TEST(WaryClock, BelievesAStepBackAtOnceAndAStepForwardOnceItHasLasted) {
  sim::World world;
  sim::Runtime& runtime = world.AddMachine("a").runtime();
  WaryClock clock(runtime);
  const auto reported = [&](Duration error, Duration after) {
    world.RunFor(after);
    runtime.SetClockError(error);
    return clock.Read() - world.WallTime();
  };
  EXPECT_EQ(reported(1h, 0s), 0s);
  EXPECT_EQ(reported(1h, 1s), 0s);
  EXPECT_EQ(reported(24h, 1s), 0s);
  EXPECT_EQ(reported(24h, 2s), 24h);
  EXPECT_EQ(reported(-1h, 0s), -1h);
}

}  // namespace
}  // namespace neap::replication
