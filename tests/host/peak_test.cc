// Faults that meet a fleet as it usually is: with unflushed writes, zones and neighbours.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "catalog/sidelines.h"
#include "replication/fitness.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using testing::HasSubstr;

void Restart(Cluster& cluster, std::size_t host, const std::function<void(Options&)>& change) {
  cluster.machine(host).Kill();
  Options options = cluster.OptionsOf(host);
  change(options);
  cluster.Start(host, options);
}

void AddNeighbour(Cluster& cluster, std::vector<NodeName> hosts) {
  catalog::Catalog catalog(cluster.worker().runtime(), cluster.worker().consensus());
  const catalog::Database model = cluster.Record();
  catalog::Database record{.id = DbId{2},
                           .name = "neighbour",
                           .settings = model.settings,
                           .passwords = model.passwords,
                           .wanted = std::move(hosts)};
  record.pinned = true;
  ASSERT_TRUE(cluster.world().Run(catalog.Create(record)));
  cluster.world().RunFor(3s);
}

// Nothing is flushed for its age or its size.
class Unflushed : public testing::Test {
 protected:
  static constexpr std::size_t kKeys = 200;

  explicit Unflushed(std::uint64_t disk_bytes = kGiB) {
    cluster.Change([](catalog::Database& record) {
      record.settings.interval = 168h;
      record.settings.slice_bytes = kGiB;
    });
    for (std::size_t host = 0; host < 3; ++host) {
      cluster.machine(host).disk().conditions().capacity_bytes = disk_bytes;
      Restart(cluster, host, [](Options& options) { options.memory_bytes = 64 * kMiB; });
    }
    EXPECT_TRUE(cluster.Settle());
  }

  static std::string Value(std::size_t key) { return fmt::format("{:08000}", key); }
  std::string Set(std::size_t key) {
    return cluster.Do(2, {"SET", std::to_string(key), Value(key)});
  }
  void Fill() {
    for (std::size_t key = 0; key < kKeys; ++key) ASSERT_EQ(Set(key), "OK");
    ASSERT_GT(LogBytes(1), kMiB);
  }
  void ExpectFilled(std::size_t first) {
    for (std::size_t key = first; key < kKeys; ++key) {
      ASSERT_EQ(cluster.Do(2, {"GET", std::to_string(key)}), Value(key));
    }
  }
  std::size_t LogBytes(std::size_t host) {
    return cluster.replica(host).store().history().memory_bytes();
  }

  Cluster cluster;
  sim::World& world = cluster.world();
};

TEST_F(Unflushed, AReplayOffTheLoopKeepsTheOrderOfWrites) {
  ASSERT_EQ(cluster.Do(2, {"SET", "cleared", "v"}), "OK");
  ASSERT_EQ(cluster.Do(2, {"SET", "7", "overwritten"}), "OK");
  Fill();
  ASSERT_EQ(cluster.Do(2, {"DEL", "0", "cleared"}), "2");
  cluster.machine(0).Kill();
  world.RunFor(1s);
  EXPECT_GT(LogBytes(1), kMiB);
  ExpectFilled(1);
  EXPECT_EQ(cluster.Do(2, {"DBSIZE"}), std::to_string(kKeys - 1));
}

TEST_F(Unflushed, AnOrderlyStopWaitsForAFlushThatTakesSeconds) {
  Fill();
  for (std::size_t host = 0; host < 3; ++host) {
    cluster.machine(host).disk().conditions().sync_latency = {700ms, 700ms};
  }
  world.Run(cluster.host(0).HandOver());
  EXPECT_EQ(cluster.Record().config.primary, "host-1");
  EXPECT_LT(LogBytes(1), 8 * kKiB);
  cluster.machine(0).Kill();
  world.RunFor(5s);
  ExpectFilled(0);
}

class BesideAFlood : public Unflushed {
 protected:
  BesideAFlood() : Unflushed(8 * kMiB) {}

  // Returns how many were taken before the refusals had lasted for 10 s.
  std::size_t FillUp() {
    std::size_t keys = 0;
    for (int refusals = 0; refusals < 100; ++refusals, world.RunFor(100ms)) {
      for (; Set(keys) == "OK"; world.RunFor(50ms)) {
        ++keys;
        refusals = 0;
      }
    }
    EXPECT_THAT(Set(keys), HasSubstr("short of disk space"));
    return keys;
  }
};

TEST_F(BesideAFlood, ASmallNeighbourStillGrowsButCannotUseUpTheReserve) {
  AddNeighbour(cluster, {"host-1", "host-2", "host-0"});
  FillUp();
  cluster.Use("neighbour");
  for (int key = 0; key < 100; ++key) {
    ASSERT_EQ(cluster.Do(0, {"SET", fmt::format("new-{}", key), "v"}), "OK");
  }
  EXPECT_LT(FillUp() * Value(0).size(), kMiB / 2);
  cluster.Use("acme");
  EXPECT_THAT(cluster.Do(0, {"SET", "new", "v"}), HasSubstr("short of disk space"));
  EXPECT_EQ(cluster.Do(0, {"FLUSHALL"}), "OK");
  world.RunFor(30s);
  EXPECT_EQ(Set(0), "OK");
}

// As when the large tenant's last writes have made its slice, and so the reserve, much larger.
TEST_F(BesideAFlood, ASmallNeighbourHasRoomOfItsOwnOnADiskThatIsSpent) {
  AddNeighbour(cluster, {"host-1", "host-2", "host-0"});
  FillUp();
  for (std::size_t host = 0; host < 3; ++host) {
    cluster.machine(host).disk().conditions().capacity_bytes -= kMiB;
  }
  world.RunFor(5s);
  ASSERT_TRUE(cluster.replicas(1).context().condition.disk_spent);
  cluster.Use("neighbour");
  for (int key = 0; key < 100; ++key) {
    ASSERT_EQ(cluster.Do(0, {"SET", fmt::format("new-{}", key), "v"}), "OK");
  }
  EXPECT_LT(FillUp() * Value(0).size(), kMiB / 8);
}

TEST_F(BesideAFlood, ALargerNeighbourIsNotRefusedEither) {
  AddNeighbour(cluster, {"host-1", "host-2", "host-0"});
  cluster.Use("neighbour");
  for (std::size_t key = 0; key < kKeys; ++key, world.RunFor(50ms)) ASSERT_EQ(Set(key), "OK");
  cluster.Use("acme");
  FillUp();
  cluster.Use("neighbour");
  EXPECT_EQ(cluster.Do(0, {"SET", "new", "v"}), "OK");
}

// With these seeds a job is given up after its output has reached the followers. They would keep
// that for most of an hour, in the room that the next rewrite needs.
TEST(FilledInAFlood, TheOutputOfAJobThatWasGivenUpHoldsUpNoPurge) {
  for (const std::uint64_t seed : {18, 58}) {
    Cluster cluster(3, seed);
    sim::World& world = cluster.world();
    cluster.Change([](catalog::Database& record) {
      record.settings.interval = 168h;
      record.settings.slice_bytes = 1400 * kKiB;
    });
    for (std::size_t host = 0; host < 3; ++host) {
      cluster.machine(host).disk().conditions().capacity_bytes =
          (8 * kMiB) + world.random().Below(300 * kKiB);
      Restart(cluster, host, [](Options& options) { options.memory_bytes = kMiB; });
    }
    ASSERT_TRUE(cluster.Settle());
    for (int refusals = 0; refusals < 100; world.RunFor(20ms)) {
      const std::string key = std::to_string(world.random().Next());
      if (cluster.Do(0, {"SET", key, std::string(8000, 'v')}) == "OK") continue;
      ++refusals;
      world.RunFor(200ms);
    }
    const Instant asked = world.WallTime();
    cluster.Change([&](catalog::Database& record) { record.settings.purge_before = asked; });
    world.RunFor(5min);
    for (std::size_t host = 0; host < 3; ++host) {
      EXPECT_GE(cluster.replica(host).store().PurgedThrough(), asked) << seed;
    }
  }
}

TEST(SlowZone, AllOfItsHostsStepAside) {
  Cluster cluster(6);
  sim::World& world = cluster.world();
  cluster.Change([](catalog::Database& record) { record.pinned = true; });
  for (std::size_t host = 0; host < 6; ++host) {
    Restart(cluster, host, [&](Options& options) { options.self.zone = std::to_string(host % 3); });
  }
  ASSERT_TRUE(cluster.Settle());
  AddNeighbour(cluster, {"host-3", "host-4", "host-5"});
  const auto slowest_write = [&](Duration duration) {
    Duration slowest{};
    for (const Duration end = world.elapsed() + duration; world.elapsed() < end;
         world.RunFor(20ms)) {
      for (const char* database : {"acme", "neighbour"}) {
        cluster.Use(database);
        const Duration sent = world.elapsed();
        EXPECT_EQ(cluster.Do(1, {"SET", "k", "v"}), "OK");
        slowest = std::max(slowest, world.elapsed() - sent);
      }
    }
    return slowest;
  };
  const Duration usual = slowest_write(10s);
  for (const std::size_t host : {0, 3}) {
    cluster.machine(host).disk().conditions().sync_latency = {200ms, 200ms};
  }
  EXPECT_GT(slowest_write(10s), 200ms);
  EXPECT_LT(slowest_write(10s), 2 * usual);
}

TEST(SlowZone, OnlyOneZoneSharesAPlaceAndOnlyIfItIsAMinority) {
  const auto needed = catalog::Sidelines::PlacesNeeded;
  catalog::Sidelines::Zones zones{{"a1", "a"}, {"a2", "a"}, {"b1", "b"}, {"b2", "b"}};
  EXPECT_EQ(needed({"a1", "a2"}, zones), 2);
  zones.insert({{"x", ""}, {"y", ""}});
  EXPECT_EQ(needed({"a1", "a2"}, zones), 1);
  EXPECT_EQ(needed({"a1", "a2", "b1", "b2"}, zones), 3);
  EXPECT_EQ(needed({"x", "y", "removed"}, zones), 3);
}

TEST(Fitness, EachSensorTakesAwayOnlyWhatItShould) {
  using enum replication::MayLead;
  using replication::Fitness;
  using replication::Judge;
  EXPECT_EQ(Judge({}), Fitness{});
  EXPECT_EQ(Judge({.disk_low = true}), Fitness{.may_take_replicas = false});
  EXPECT_EQ(Judge({.unproven = true}), Fitness{kAsLastResort});
  EXPECT_EQ(Judge({.stranded = true}), Fitness{kAsLastResort});
  EXPECT_EQ(Judge({.leaving = true, .stranded = true}), (Fitness{kNo, false}));
  EXPECT_EQ(Judge({.slow = true}), (Fitness{kNo, false, false, true}));
  EXPECT_EQ(Judge({.failing = true}), Judge({.slow = true}));
}

}  // namespace
}  // namespace neap::host
