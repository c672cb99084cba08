// The time that clients are told, while every clock is right.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <sstream>

#include "tests/host/tenant.h"

namespace neap::host {
namespace {

TEST(ToldTime, ShouldNeverFallAsALinksDelayVaries) {
  Cluster cluster;
  sim::World& world = cluster.world();
  Tenant client(cluster, cluster.machine(0), 0);
  std::vector<std::pair<std::int64_t, std::int64_t>> told;
  for (const Duration delay : {0ms, 100ms, 0ms, 70ms, 0ms, 40ms, 0ms}) {
    cluster.machine(0).network().conditions().latency = {delay, delay};
    for (const Duration end = world.elapsed() + 1500ms; world.elapsed() < end; world.RunFor(1ms)) {
      auto& [seconds, microseconds] = told.emplace_back();
      std::istringstream words(client.Do({"TIME"}).substr(1));
      ASSERT_TRUE(words >> seconds >> microseconds);
    }
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(std::ranges::is_sorted(told)) << "bug 22.180", "bug 22.180");
}

}  // namespace
}  // namespace neap::host
