#include "replication/wary_clock.h"

#include <gtest/gtest.h>

#include "sim/world.h"

namespace neap::replication {
namespace {

TEST(WaryClock, GivesBothReadingsUntilAStepHasLasted) {
  sim::World world;
  sim::Runtime& runtime = world.AddMachine("a").runtime();
  WaryClock clock(runtime);
  const auto reported = [&](Duration error, Duration after) {
    world.RunFor(after);
    runtime.SetClockError(error);
    const Reading reading = clock.Read();
    return std::pair(reading.earliest - world.WallTime(), reading.latest - world.WallTime());
  };
  using Errors = std::pair<Duration, Duration>;
  EXPECT_EQ(reported(1h, 0s), Errors(0s, 1h));
  EXPECT_EQ(reported(1h, 1s), Errors(0s, 1h));
  EXPECT_EQ(reported(24h, 1s), Errors(0s, 24h));
  EXPECT_EQ(reported(24h, 2s), Errors(24h, 24h));
  EXPECT_EQ(reported(-1h, 0s), Errors(-1h, 24h));
}

}  // namespace
}  // namespace neap::replication
