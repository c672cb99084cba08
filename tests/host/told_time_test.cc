// The time that clients are told, while every clock is right.
#include <gtest/gtest.h>

#include <sstream>

#include "tests/host/tenant.h"

namespace neap::host {
namespace {

class ToldTime : public testing::TestWithParam<std::uint64_t> {
 protected:
  void SetDelay(std::size_t host, Duration delay) {
    cluster.machine(host).network().conditions().latency = {delay, delay};
  }
  void AskFor(Duration length) {
    for (const Duration end = world.elapsed() + length; world.elapsed() < end; world.RunFor(1ms)) {
      const Instant asked = world.WallTime();
      std::int64_t seconds = 0;
      std::int64_t microseconds = 0;
      std::istringstream words(client.Do({"TIME"}).substr(1));
      ASSERT_TRUE(words >> seconds >> microseconds);
      const Instant told{(seconds * 1s) + (microseconds * 1us)};
      ASSERT_GE((told - std::exchange(last, told)) / 1us, 0);
      ASSERT_GE(told, asked - 200ms);
      ASSERT_LE(told, world.WallTime() + clock::kTolerance);
    }
  }

  Cluster cluster{3, GetParam()};
  sim::World& world = cluster.world();
  Tenant client{cluster, cluster.machine(0), 0};
  Instant last{};
};

TEST_P(ToldTime, NeverFallsAsALinksDelayVaries) {
  for (const Duration delay : {0ms, 100ms, 0ms, 70ms, 0ms, 40ms, 0ms}) {
    SetDelay(0, delay);
    AskFor(1500ms);
  }
}

TEST_P(ToldTime, NorInAHandoverBetweenRightClocksThatDiffer) {
  cluster.machine(1).runtime().SetClockError(45ms);
  cluster.machine(2).runtime().SetClockError(90ms);
  for (const int heir : {1, 2, 0, 2, 1, 0}) {
    AskFor(500ms);
    cluster.Change([&](catalog::Database& record) {
      std::swap(record.wanted[0], *std::ranges::find(record.wanted, fmt::format("host-{}", heir)));
      record.pinned = true;
    });
    AskFor(1s);
    ASSERT_EQ(cluster.Record().config.primary, fmt::format("host-{}", heir));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ToldTime, testing::Range<std::uint64_t>(1, 4));

}  // namespace
}  // namespace neap::host
