// Rewrites keep their deadlines on hosts that have much else to do.
#include <gmock/gmock.h>

#include "tests/host/cluster.h"

namespace neap::host {
namespace {

TEST(Crowded, WritesAllOverManySlicesMakeNoRewriteLate) {
  constexpr Duration kN = 8s;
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
  ASSERT_GT(manifest().families[0].slices.size(), 300);

  for (std::size_t host = 0; host < 3; ++host)
    cluster.machine(host).disk().conditions().latency = {4ms, 8ms};
  for (const Instant end = world.WallTime() + 4 * kN; world.WallTime() < end;) {
    std::vector<std::string> words = {"MSET"};
    for (int key = 0; key < 30; ++key) {
      words.push_back(fmt::format("key-{}", world.random().Below(kKeys)));
      words.push_back(fmt::format("{:0200}", world.random().Next()));
    }
    ASSERT_EQ(cluster.Do(0, words), "OK");
    world.RunFor(50ms);
    ASSERT_LT(world.WallTime() - *engine::PurgedThrough(manifest()), kN + schedule::Allowance(kN));
  }
}

}  // namespace
}  // namespace neap::host
