// Rewrites keep their deadlines on hosts that have much else to do.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/host/cluster.h"

namespace neap::host {
namespace {

constexpr Duration kN = 8s;

// Thirty keys are written after each `gap`, on disks that take `latency` to twice that.
Duration LatenessUnderScatteredWrites(Duration gap, Duration latency, int intervals) {
  constexpr std::size_t kKeys = 8000;
  Cluster cluster;
  sim::World& world = cluster.world();
  cluster.Change([&](catalog::Database& record) { record.settings.slice_bytes = 4 * kKiB; });
  cluster.Fill(0, kKeys, "kept");
  cluster.Change([&](catalog::Database& record) { record.settings.interval = kN; });
  world.RunFor(3 * kN);
  const auto manifest = [&]() -> const engine::Manifest& {
    return cluster.replica(2).store().history().manifest();
  };
  EXPECT_GT(manifest().families[0].slices.size(), 300);

  for (std::size_t host = 0; host < 3; ++host)
    cluster.machine(host).disk().conditions().latency = {latency, 2 * latency};
  Duration worst{};
  for (const Instant end = world.WallTime() + intervals * kN; world.WallTime() < end;) {
    std::vector<std::string> words = {"MSET"};
    for (int key = 0; key < 30; ++key) {
      words.push_back(fmt::format("key-{}", world.random().Below(kKeys)));
      words.push_back(fmt::format("{:0200}", world.random().Next()));
    }
    EXPECT_EQ(cluster.Do(0, words), "OK");
    world.RunFor(gap);
    worst = std::max(worst, world.WallTime() - *engine::PurgedThrough(manifest()) - kN);
  }
  return worst;
}

TEST(Crowded, WritesAllOverManySlicesMakeNoRewriteLate) {
  EXPECT_LT(LatenessUnderScatteredWrites(50ms, 4ms, 4), schedule::Allowance(kN));
}

// Their rewrites reach the pool together, and it refuses most of them.
TEST(Crowded, NorDoFewerOfThem) {
  EXPECT_LT(LatenessUnderScatteredWrites(500ms, 4ms, 8), schedule::Allowance(kN));
}

TEST(Crowded, Bug6_12IsOpenOnFarSlowerDisks) {
  const Duration late = LatenessUnderScatteredWrites(2s, 24ms, 4);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(late, schedule::Allowance(kN)), "late");
}

}  // namespace
}  // namespace neap::host
