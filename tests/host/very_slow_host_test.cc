// One host takes seconds, or its link narrows, or it hears nothing, while a tenant keeps writing.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "catalog/sidelines.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr std::size_t kVia = 1;

// With an even seed the primary is slow, and otherwise a backup.
struct Story {
  explicit Story(std::uint64_t seed) : host(seed % 2 * 2), cluster(4, seed) {
    cluster.Change([](catalog::Database& record) {
      record.settings.interval = 168h;
      record.settings.slice_bytes = kGiB;
    });
  }

  Task<> KeepWriting(std::size_t bytes, Duration pause) {
    const std::vector<std::string> command{"SET", "k", std::string(bytes, 'v')};
    while (true) {
      const Duration sent = world.elapsed();
      std::string reply = co_await cluster.Send(via, command);
      if (sent >= watched_from) {
        if (reply != "OK") errors.push_back(std::move(reply));
        slowest = std::max(slowest, world.elapsed() - sent);
      }
      co_await io::Sleep(cluster.worker().runtime(), pause);
    }
  }

  // Up to 600 KiB a second.
  void WriteHard(std::size_t bytes = 10 * kKiB) {
    for (std::size_t each = 0; each < 4; ++each) {
      Options options = cluster.OptionsOf(each);
      options.memory_bytes = kGiB;
      cluster.machine(each).Kill();
      cluster.Start(each, std::move(options));
    }
    ASSERT_TRUE(cluster.Settle());
    world.RunFor(3s);
    for (int writer = 0; writer < 6; ++writer) writers.Spawn(KeepWriting(bytes, 100ms));
  }

  void WriteLightly(Duration pause = 20ms) {
    writers.Spawn(KeepWriting(1, pause));
    world.RunFor(std::max<Duration>(8s, 10 * pause));
  }

  // Of the writes that are sent in that time, none of which may fail.
  Duration SlowestOver(Duration duration) {
    watched_from = world.elapsed();
    errors.clear();
    slowest = {};
    world.RunFor(duration);
    EXPECT_THAT(errors, IsEmpty());
    EXPECT_GT(slowest, 0s);
    return slowest;
  }

  // As a queue grows, so that the links are never silent.
  void RaiseTripsTo(Duration trip) {
    for (Duration now{}; now < trip; world.RunFor(700ms)) {
      now = std::min<Duration>(now + 500ms, trip);
      network.latency = {now, now};
    }
  }

  void ExpectWritesGoOnWithoutIt(Duration after, const std::string& cause) {
    world.RunFor(after);
    EXPECT_LT(SlowestOver(30s), 40ms);
    EXPECT_THAT(cluster.InSync(), Not(Contains(cluster.machine(host).name())));
    EXPECT_THAT(cluster.Report(host).slowness, HasSubstr(cause));

    network = {};
    cluster.machine(host).disk().conditions() = {};
    EXPECT_TRUE(cluster.Settle());
    EXPECT_EQ(cluster.Report(host).slowness, "");
  }

  void TakeTheOnlyPlace() {
    catalog::Sidelines other(cluster.worker().runtime(), cluster.worker().consensus(), "host-3");
    ASSERT_EQ(world.Run(other.Take(1)), true);
  }

  const std::size_t host;
  Cluster cluster;
  sim::World& world = cluster.world();
  sim::Network::Conditions& network = cluster.machine(host).network().conditions();
  std::size_t via = kVia;
  Duration watched_from{};
  std::vector<std::string> errors;
  Duration slowest{};
  Scope writers;
};

class VerySlowHost : public testing::TestWithParam<std::uint64_t>, protected Story {
 protected:
  VerySlowHost() : Story(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, VerySlowHost, testing::Range<std::uint64_t>(1, 5));

TEST_P(VerySlowHost, WhoseRoundTripsPassASecond) {
  WriteLightly();
  RaiseTripsTo(1400ms);
  ExpectWritesGoOnWithoutIt(6s, "network");
}

TEST_P(VerySlowHost, WhoseRoundTripsPassFourSeconds) {
  WriteLightly();
  RaiseTripsTo(4400ms);
  ExpectWritesGoOnWithoutIt(6s, "network");
}

TEST_P(VerySlowHost, NeedsNoPlaceOnTheSidelines) {
  WriteLightly();
  TakeTheOnlyPlace();
  RaiseTripsTo(1400ms);
  ExpectWritesGoOnWithoutIt(6s, "network");
}

TEST_P(VerySlowHost, ThatStepsAsideWhileItIsJoining) {
  WriteLightly();
  network.latency = {600ms, 600ms};
  cluster.machine(host).runtime().Pause();
  world.RunFor(world.random().Between(1500ms, 2000ms));
  cluster.machine(host).runtime().Resume();
  ExpectWritesGoOnWithoutIt(8s, "network");
}

TEST_P(VerySlowHost, WhoseLinkNarrows) {
  WriteHard();
  world.RunFor(8s);
  network.narrow_bytes_per_s = 120 * kKiB;
  ExpectWritesGoOnWithoutIt(6s, "network");
}

TEST_P(VerySlowHost, WhoseLinkNarrowedWhileItWasIdle) {
  network.narrow_bytes_per_s = 120 * kKiB;
  WriteHard();
  ExpectWritesGoOnWithoutIt(7s, "network");
}

// The first at which a primary whose link narrowed while it was idle stays, with writes of this
// size.
std::optional<std::uint64_t> SeedAtWhichItStays(std::size_t bytes) {
  for (std::uint64_t seed = 2; seed <= 400; seed += 2) {
    Story story(seed);
    story.network.narrow_bytes_per_s = 12.0 * static_cast<double>(bytes);
    story.WriteHard(bytes);
    for (Duration waited{}; story.cluster.Report(0).slowness.empty(); waited += 100ms) {
      if (waited >= 30s) return seed;
      story.world.RunFor(100ms);
    }
  }
  return std::nullopt;
}

// At about one seed in a hundred, most of the queue is in the forwarder's link.
TEST(NarrowedIdleLink, ItsPrimaryStepsAsideAtEverySeed) {
  EXPECT_EQ(SeedAtWhichItStays(10 * kKiB), std::nullopt);
}

TEST(NarrowedIdleLink, ItShouldAlsoIfTheLinkIsSoNarrowThatNoTripIsQuick) {
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(SeedAtWhichItStays(kKiB)) << "bug 32.60", "bug 32.60");
}

TEST_P(VerySlowHost, StaysIfEveryLinkIsAsNarrow) {
  for (std::size_t each = 0; each < 4; ++each) {
    cluster.machine(each).network().conditions().narrow_bytes_per_s = (host == 0 ? 120 : 36) * kKiB;
  }
  via = 0;
  WriteHard();
  const catalog::Config config = cluster.Record().config;
  SlowestOver(60s);
  EXPECT_EQ(cluster.Record().config, config);
}

TEST_P(VerySlowHost, IsNotDeposedForAQueueWhoseWritesCommitInTime) {
  via = 0;
  WriteHard();
  world.RunFor(8s);
  cluster.machine(0).network().conditions().narrow_bytes_per_s = (host == 0 ? 36 : 24) * kKiB;
  ASSERT_TRUE(world.RunUntil(
      [this] { return cluster.Report(0).replication.handovers > 0 || !errors.empty(); }));
  world.RunFor(200ms);
  EXPECT_THAT(errors, IsEmpty());
  EXPECT_NE(cluster.Record().config.primary, "host-0");
}

TEST_P(VerySlowHost, IsNotWaitedForWhileItIsFarBehind) {
  WriteHard();
  cluster.machine(host).runtime().Pause();
  world.RunFor(2s);
  TakeTheOnlyPlace();
  network.narrow_bytes_per_s = 400 * kKiB;
  cluster.machine(host).runtime().Resume();
  ExpectWritesGoOnWithoutIt(0s, "network");
}

TEST_P(VerySlowHost, IsEvictedThoughItTakesThatForItsUsualSpeed) {
  cluster.machine(2).disk().conditions().sync_latency = {2s, 2s};
  WriteLightly();
  EXPECT_LT(SlowestOver(30s), 40ms);
  cluster.machine(2).disk().conditions() = {};
  EXPECT_TRUE(cluster.Settle());
}

TEST_P(VerySlowHost, IsWaitedForIfItIsTheOnlyOtherCopy) {
  WriteLightly();
  cluster.machine(2).disk().conditions().sync_latency = {1200ms, 1200ms};
  world.RunFor(10s);
  ASSERT_THAT(cluster.InSync(), Not(Contains("host-2")));
  cluster.machine(0).Kill();
  world.RunFor(20s);
  EXPECT_GT(SlowestOver(10s), 1s);
}

TEST_P(VerySlowHost, WhoseDiskTakesSeconds) {
  WriteLightly();
  cluster.machine(host).disk().conditions().sync_latency = {2500ms, 2500ms};
  ExpectWritesGoOnWithoutIt(7s, "disk");
}

TEST_P(VerySlowHost, WhoseDiskHasFewWritesToShowIt) {
  WriteLightly(8s);
  cluster.machine(host).disk().conditions().sync_latency = {500ms, 500ms};
  ASSERT_TRUE(world.RunUntil([this] { return slowest >= 500ms; }));
  ExpectWritesGoOnWithoutIt(0s, "disk");
}

TEST_P(VerySlowHost, LeavesNoProbeBehindThoughItsRemovalFails) {
  WriteLightly(8s);
  sim::Disk& disk = cluster.machine(host).disk();
  disk.conditions().sync_latency = {500ms, 500ms};
  disk.conditions().name_error_chance = 1;
  disk.conditions().failing_paths = "files/probe-";
  const auto has_probe = Contains(HasSubstr("probe-"));
  ASSERT_TRUE(world.RunUntil([&] { return testing::Value(disk.Paths(), has_probe); }));
  world.RunFor(3s);
  disk.conditions() = {};
  world.RunFor(20s);
  EXPECT_THAT(disk.Paths(), Not(has_probe));
}

TEST_P(VerySlowHost, ThatHearsNothingOrIsNotHeard) {
  WriteLightly();
  for (int spell = 0; spell < 8; ++spell) {
    world.RunFor(world.random().Between(2s, 3s));
    for (std::size_t other = 0; other < 4; ++other) {
      const auto [from, to] = spell % 2 == 0 ? std::pair(other, host) : std::pair(host, other);
      if (from == to) continue;
      world.timeline().After(100ms, [this, from, to] {
        cluster.machine(from).network().Cut(cluster.machine(to).network());
      });
    }
    EXPECT_LT(SlowestOver(4s), 1500ms) << "spell " << spell;
    world.Heal();
    // Its ticks then fall elsewhere between those of its peers.
    cluster.machine(host).Kill();
    cluster.Start(host);
    ASSERT_TRUE(cluster.Settle());
  }
}

TEST(SlowZone, AllOfItsHostsStepAside) {
  Cluster cluster(6);
  sim::World& world = cluster.world();
  cluster.Change([](catalog::Database& record) { record.pinned = true; });
  for (std::size_t host = 0; host < 6; ++host) {
    Options options = cluster.OptionsOf(host);
    options.self.zone = std::to_string(host % 3);
    cluster.machine(host).Kill();
    cluster.Start(host, std::move(options));
  }
  ASSERT_TRUE(cluster.Settle());
  catalog::Catalog catalog(cluster.worker().runtime(), cluster.worker().consensus());
  const catalog::Database model = cluster.Record();
  ASSERT_TRUE(world.Run(catalog.Create({.id = DbId{2},
                                        .name = "neighbour",
                                        .settings = model.settings,
                                        .passwords = model.passwords,
                                        .wanted = {"host-3", "host-4", "host-5"},
                                        .pinned = true})));
  world.RunFor(3s);
  const auto slowest_write = [&](Duration duration) {
    Duration slowest{};
    for (const Duration end = world.elapsed() + duration; world.elapsed() < end;
         world.RunFor(20ms)) {
      for (const char* database : {"acme", "neighbour"}) {
        cluster.Use(database);
        const Duration sent = world.elapsed();
        EXPECT_EQ(cluster.Do(kVia, {"SET", "k", "v"}), "OK");
        slowest = std::max(slowest, world.elapsed() - sent);
      }
    }
    return slowest;
  };
  const Duration usual = slowest_write(10s);
  for (const std::size_t host : {2, 5}) {
    cluster.machine(host).disk().conditions().sync_latency = {300ms, 300ms};
  }
  slowest_write(6s);
  EXPECT_LT(slowest_write(10s), 2 * usual);
}

}  // namespace
}  // namespace neap::host
