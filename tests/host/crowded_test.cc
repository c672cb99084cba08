// Rewrites keep their deadlines on hosts that have much else to do.
#include <gmock/gmock.h>

#include "tests/host/cluster.h"
#include "tests/host/shortest_interval.h"

namespace neap::host {
namespace {

constexpr Duration kN = 8s;

using Upset = void (*)(Cluster&);

void RestartThePrimary(Cluster& cluster) {
  cluster.machine(0).Kill();
  cluster.Start(0);
}

void HandOver(Cluster& cluster) {
  cluster.Change([](catalog::Database& record) { std::swap(record.wanted[0], record.wanted[1]); });
}

// For an outage of 2 s.
const Duration kAllowanceAfterARestart = schedule::Allowance(kN) + Scale(2s, 2.5);

// Thirty keys are written after each `gap`, on disks that take `latency` to twice that.
// `upset` happens at each of `moments`, in intervals. A write that is held back is sent again, and
// `most_held` is how often that may happen before the first of them.
Duration LatenessUnderScatteredWrites(Duration gap, Duration latency, int intervals,
                                      Upset upset = nullptr, Duration interval = kN,
                                      const std::vector<double>& moments = {2}, int most_held = 0) {
  constexpr std::size_t kKeys = 8000;
  Cluster cluster;
  sim::World& world = cluster.world();
  cluster.Change([&](catalog::Database& record) { record.settings.slice_bytes = 4 * kKiB; });
  cluster.Fill(0, kKeys, "kept");
  cluster.Change([&](catalog::Database& record) { record.settings.interval = interval; });
  world.RunFor(3 * interval);
  const auto manifest = [&]() -> const engine::Manifest& {
    return cluster.replica(2).store().history().manifest();
  };
  EXPECT_GT(manifest().families[0].slices.size(), 300);

  for (std::size_t host = 0; host < 3; ++host)
    cluster.machine(host).disk().conditions().latency = {latency, 2 * latency};
  Duration worst{};
  const Instant began = world.WallTime();
  std::size_t upsets = 0;
  int held = 0;
  // A host that has just started makes no claim, and then its last one counts.
  std::array<Instant, 3> claims{};
  while (world.WallTime() < began + intervals * interval) {
    if (upset != nullptr && upsets < moments.size() &&
        world.WallTime() > began + Scale(interval, moments[upsets])) {
      ++upsets;
      upset(cluster);
      EXPECT_TRUE(cluster.Settle());
    }
    std::vector<std::string> words = {"MSET"};
    for (int key = 0; key < 30; ++key) {
      words.push_back(fmt::format("key-{}", world.random().Below(kKeys)));
      words.push_back(fmt::format("{:0200}", world.random().Next()));
    }
    const bool was_upset = upsets > 0;
    std::string reply = cluster.Do(0, words);
    while (!was_upset && reply.starts_with("-TRYAGAIN writes are held back") && held++ < most_held)
      reply = cluster.Do(0, words);
    EXPECT_TRUE(reply == "OK" || (was_upset && reply.starts_with("-TRYAGAIN"))) << reply;
    world.RunFor(gap);
    worst = std::max(worst, world.WallTime() - *engine::PurgedThrough(manifest()) - interval);
    // This also counts old files that have yet to be removed.
    for (std::size_t host = 0; host < 3; ++host) {
      const Instant claim = *cluster.replica(host).store().PurgedThrough();
      if (!was_upset || claim != Instant{}) claims.at(host) = claim;
      worst = std::max(worst, world.WallTime() - claims.at(host) - interval);
    }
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

TEST(Crowded, NorOnSlowerDisks) {
  EXPECT_LT(LatenessUnderScatteredWrites(50ms, 12ms, 4), schedule::Allowance(kN));
}

TEST(Crowded, NorOnFarSlowerDisks) {
  EXPECT_LT(LatenessUnderScatteredWrites(2s, 24ms, 4), schedule::Allowance(kN));
}

// At 8 s these bear only an idle database.
TEST(Crowded, NorOnTheSlowestDisksAtTheShortestIntervalThatIsPromised) {
  EXPECT_LT(LatenessUnderScatteredWrites(2s, 50ms, 2, nullptr, kShortestPromisedInterval),
            schedule::Allowance(kShortestPromisedInterval));
}

TEST(Crowded, ARestartOfThePrimaryOnSlowerDisksCostsOnlyItsOutage) {
  EXPECT_LT(LatenessUnderScatteredWrites(50ms, 12ms, 5, RestartThePrimary),
            kAllowanceAfterARestart);
}

// Each of their keys is a search of its own, among files that the new primary has yet to open.
TEST(Crowded, AndSoItDoesUnderFewerWrites) {
  EXPECT_LT(LatenessUnderScatteredWrites(2s, 18ms, 5, RestartThePrimary), kAllowanceAfterARestart);
}

TEST(Crowded, AHandoverOnSlowerDisksMakesNoRewriteLate) {
  EXPECT_LT(LatenessUnderScatteredWrites(50ms, 12ms, 5, HandOver), schedule::Allowance(kN));
}

// At 8 s these disks only just keep up. In a long interval the writes fill the memtable, which is
// tiny, and a few of their thousands wait too long for its flush.
TEST(Crowded, NorDoRestartsOnFarSlowerOnesAtTheShortestIntervalThatIsPromised) {
  constexpr int kMostHeld = 20;
  const std::vector<double> moments = {0.75, 0.875, 1, 1.125, 1.25, 1.375, 1.5, 1.625};
  EXPECT_LT(LatenessUnderScatteredWrites(50ms, 24ms, 2, RestartThePrimary,
                                         kShortestPromisedInterval, moments, kMostHeld),
            schedule::Allowance(kShortestPromisedInterval));
}

// How long 600 slices take to catch up after an outage of two intervals, on disks that take 30 to
// 60 ms. The primary comes back with none of their files open.
Duration TimeToCatchUp(Duration interval, bool written) {
  constexpr std::size_t kKeys = 1200;
  Cluster cluster;
  sim::World& world = cluster.world();
  const auto write = [&](std::size_t keys, std::size_t bytes, auto next_key) {
    std::vector<std::string> words = {"MSET"};
    while (words.size() <= 2 * keys) {
      words.push_back(fmt::format("key-{:04}", next_key()));
      words.emplace_back(bytes, 'v');
    }
    EXPECT_EQ(cluster.Do(0, words), "OK");
  };
  cluster.Change([&](catalog::Database& record) {
    record.settings.slice_bytes = kKiB;
    record.settings.interval = interval;
  });
  for (std::size_t key = 0; key < kKeys;) write(100, 900, [&] { return key++; });
  world.RunFor(interval);
  EXPECT_GE(cluster.replica(0).store().history().manifest().families[0].slices.size(), 500);

  for (std::size_t host = 0; host < 3; ++host) cluster.machine(host).Kill();
  world.RunFor(2 * interval);
  const Instant started = world.WallTime();
  for (std::size_t host = 0; host < 3; ++host) {
    cluster.machine(host).disk().conditions().latency = {30ms, 60ms};
    cluster.Start(host);
  }
  EXPECT_TRUE(cluster.Settle());
  const Instant returned = world.WallTime();
  for (std::size_t host = 0; host < 3; ++host) {
    while (cluster.replica(host).store().PurgedThrough().value_or(Instant{}) < started &&
           world.WallTime() < returned + interval) {
      if (written) write(20, 100, [&] { return world.random().Below(kKeys); });
      world.RunFor(100ms);
    }
  }
  return world.WallTime() - returned;
}

TEST(Crowded, ManySlicesCatchUpInTimeOnSlowDisks) {
  EXPECT_LT(TimeToCatchUp(40s, false), Scale(40s, 0.6) + 5s);
}

TEST(Crowded, AndWhileTheyAreWrittenAllOver) {
  EXPECT_LT(TimeToCatchUp(40s, true), Scale(40s, 0.6) + 5s);
}

// On the hosts that are well, while the third takes `sync` to make anything durable.
Duration LatenessBesideASlowFollower(Duration sync) {
  Cluster cluster(4);
  sim::World& world = cluster.world();
  cluster.Fill(0, 200, "kept");
  Duration worst{};
  for (int second = 0; second < 120; ++second) {
    if (second == 60) cluster.machine(2).disk().conditions().sync_latency = {sync, sync};
    for (const Instant end = world.WallTime() + 1s; world.WallTime() < end; world.RunFor(100ms))
      std::ignore = cluster.Do(0, {"SET", fmt::format("key-{}", world.random().Below(200)), "new"});
    if (const std::optional<Instant> purged = cluster.replica(0).store().PurgedThrough())
      worst = std::max(worst, world.WallTime() - *purged - Cluster::kInterval);
  }
  return worst;
}

TEST(SlowFollower, MakesNoRewriteLate) {
  EXPECT_LT(LatenessBesideASlowFollower(900ms), schedule::Allowance(Cluster::kInterval));
}

// Bug 32.140. Each rewrite here starts in time, and takes a little longer than its 80 ms.
TEST(Crowded, RewritesThatAreOnlyJustLateDoNotTakeTheDiskFromTenants) {
  Cluster cluster;
  sim::World& world = cluster.world();
  cluster.Fill(0, 100, "kept");
  world.RunFor(3 * Cluster::kInterval);
  cluster.machine(0).disk().conditions().sync_latency = {45ms, 45ms};
  const Instant began = world.WallTime();
  while (world.WallTime() < began + 3 * Cluster::kInterval) {
    ASSERT_EQ(cluster.Do(0, {"SET", "key-0", fmt::format("{}", world.random().Next())}), "OK");
    world.RunFor(100ms);
    for (std::size_t host = 0; host < 3; ++host)
      ASSERT_TRUE(cluster.replica(host).context().files.errands().pace().spares_disk()) << host;
  }
  EXPECT_GT(*engine::PurgedThrough(cluster.replica(2).store().history().manifest()),
            world.WallTime() - Cluster::kPurgeBound);
}

}  // namespace
}  // namespace neap::host
