#include "clock/own_clock.h"

#include <gtest/gtest.h>

namespace neap::clock {
namespace {

TEST(OwnClock, GivesBothReadingsUntilAStepHasLasted) {
  Uptime now(1h);
  const auto truth = [&] { return Instant(1000h) + now.time_since_epoch(); };
  OwnClock clock(now, truth());
  const auto reported = [&](Duration error, Duration after) {
    now += after;
    const Reading reading = clock.Read(now, truth() + error);
    return std::pair(reading.earliest - truth(), reading.latest - truth());
  };
  using Errors = std::pair<Duration, Duration>;
  EXPECT_EQ(reported(1h, 0s), Errors(0s, 1h));
  EXPECT_EQ(reported(1h, 1s), Errors(0s, 1h));
  EXPECT_EQ(reported(24h, 1s), Errors(0s, 24h));
  EXPECT_EQ(reported(24h, 2s), Errors(24h, 24h));
  EXPECT_EQ(reported(-1h, 0s), Errors(-1h, 24h));
}

}  // namespace
}  // namespace neap::clock
