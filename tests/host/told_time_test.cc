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

// Its clients overlap, so no wait before a reply would do.
TEST_P(ToldTime, NorDoesTheTimeThatAScriptStores) {
  const std::string script =
      "local t = redis.call('TIME') local now = t[1] * 1000 + math.floor(t[2] / 1000) "
      "if now < tonumber(redis.call('GETSET', 'last', now) or 0) then redis.call('INCR', 'falls') "
      "end "
      "return 1";
  const auto run = [&]() -> Task<> {
    std::vector<std::string> command{"EVAL", script, "0"};
    EXPECT_EQ(co_await cluster.Send(0, std::move(command)), "1");
  };
  Scope clients;
  for (const Duration delay : {0ms, 100ms, 0ms, 40ms, 0ms}) {
    for (const std::size_t host : {1, 2}) SetDelay(host, delay);
    for (int i = 0; i < 50; ++i, world.RunFor(20ms)) clients.Spawn(run());
  }
  ASSERT_TRUE(world.RunUntil([&] { return clients.empty(); }));
  EXPECT_EQ(client.Do({"GET", "falls"}), "(nil)");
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
