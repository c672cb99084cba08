// Hosts that stay slow, or get too little of their machine's processor.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "replication/timing.h"
#include "tests/host/cluster.h"
#include "tests/host/shortest_interval.h"
#include "tests/host/tenant.h"

namespace neap::host {
namespace {

using testing::IsEmpty;
using testing::StartsWith;

// A tenant keeps writing through a host that does not lead.
class Strain {
 public:
  explicit Strain(Duration interval = Cluster::kInterval) : interval_(interval) {
    cluster.Change([&](catalog::Database& record) {
      record.settings.interval = interval;
      record.settings.slice_bytes = 4 * kKiB;
    });
    cluster.Fill(0, kKeys, "value");
    world.RunFor(2 * interval);
    tenant_.Spawn(KeepWriting());
    world.RunFor(10s);
  }

  // Writes a value, and deletes it once it is in files. Returns how long it then stays on a disk.
  Duration TimeToPurge() {
    const std::string value = fmt::format("doomed-at-{}", world.elapsed() / 1us);
    while (cluster.Do(0, {"SET", "doomed", value}) != "OK") world.RunFor(100ms);
    world.RunFor(5s);
    while (cluster.Do(0, {"DEL", "doomed"}) != "0") world.RunFor(100ms);
    const Duration deleted = world.elapsed();
    while (!cluster.Search(value).empty() && world.elapsed() - deleted < 2 * interval_ + 1min) {
      world.RunFor(interval_ / 100);
    }
    return world.elapsed() - deleted;
  }

  void Pause(std::initializer_list<std::size_t> hosts, Duration length) {
    for (const std::size_t host : hosts) cluster.machine(host).runtime().Pause();
    world.RunFor(length);
    for (const std::size_t host : hosts) cluster.machine(host).runtime().Resume();
  }

  Cluster cluster;
  sim::World& world = cluster.world();
  std::vector<std::string> errors;

 private:
  static constexpr std::size_t kKeys = 300;

  Task<> KeepWriting() {
    for (std::size_t write = 0;; ++write) {
      std::string reply = co_await cluster.Send(
          1, {"SET", fmt::format("key-{}", write * 37 % kKeys), fmt::format("{:0200}", write)});
      if (reply != "OK") errors.push_back(std::move(reply));
      co_await io::Sleep(cluster.worker().runtime(), 100ms);
    }
  }

  Duration interval_;
  Scope tenant_;
};

// With three hosts it can't be replaced, so it must purge its own copy too.
Duration LatenessBesideASlowDisk(Duration interval, int values) {
  Strain strain(interval);
  strain.cluster.machine(2).disk().conditions().sync_latency = {2s, 2s};
  Duration worst{};
  for (int i = 0; i < values; ++i) worst = std::max(worst, strain.TimeToPurge() - interval);
  return worst;
}

TEST(AHostThatStaysSlow, PurgesOnTimeAtTheShortestIntervalThatIsPromised) {
  EXPECT_LT(LatenessBesideASlowDisk(kShortestPromisedInterval, 1),
            schedule::Allowance(kShortestPromisedInterval));
}

TEST(AHostThatStaysSlow, ShouldAtAnIntervalOfSecondsToo) {
  const Duration late = LatenessBesideASlowDisk(8s, 8);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(late, schedule::Allowance(8s)) << "bug 11.12", "bug 11.12");
}

TEST(AHostThatStaysSlow, IsNotGivenItsDatabaseBackWhileItsPacketsAreHeldUp) {
  Strain strain(8s);
  strain.cluster.machine(0).network().conditions().latency = {1ms, 100ms, 0.03, 1500ms};
  strain.world.RunFor(1min);
  for (int second = 0; second < 60; ++second, strain.world.RunFor(1s)) {
    ASSERT_NE(strain.cluster.Record().config.primary, "host-0") << second;
  }
}

TEST(AStarvedMachine, DeposesNobodyIfAllOfItsHostsWaitTogether) {
  Strain strain;
  const catalog::Config config = strain.cluster.Record().config;
  for (int stall = 0; stall < 10; ++stall, strain.world.RunFor(430ms)) {
    strain.Pause({0, 1, 2}, 2 * replication::kSilence);
  }
  EXPECT_THAT(strain.errors, IsEmpty());
  EXPECT_EQ(strain.cluster.Record().config, config);
}

TEST(AStarvedMachine, NorIfTheyTakeShortTurns) {
  Strain strain;
  const catalog::Config config = strain.cluster.Record().config;
  for (std::size_t turn = 0; turn < 300; ++turn) strain.Pause({turn % 3, (turn + 1) % 3}, 150ms);
  EXPECT_EQ(strain.cluster.Record().config, config);
  EXPECT_THAT(strain.errors, testing::Each(StartsWith("-TRYAGAIN")));
}

TEST(AStarvedMachine, FailsNoForwardedWriteIfOnlyThePrimaryWaitsForLong) {
  Strain strain;
  strain.Pause({0}, 3 * replication::kSilence);
  strain.world.RunFor(10s);
  EXPECT_THAT(strain.errors, IsEmpty());
}

// Each host and the worker get a core for 2 ms in every 400.
TEST(AStarvedMachine, ShouldPurgeOnTimeAtAnIntervalOfSeconds) {
  Strain strain(8s);
  std::vector<sim::Machine*> machines{&strain.cluster.worker()};
  for (std::size_t host = 0; host < 3; ++host) machines.push_back(&strain.cluster.machine(host));
  for (sim::Machine* const machine : machines) {
    sim::Runtime& runtime = machine->runtime();
    for (Duration at = strain.world.random().Between(0ms, 400ms); at < 5min; at += 400ms) {
      strain.world.timeline().After(at, [&runtime] { runtime.Pause(); });
      strain.world.timeline().After(at + 398ms, [&runtime] { runtime.Resume(); });
    }
  }
  Duration late{};
  for (int value = 0; value < 12; ++value) late = std::max(late, strain.TimeToPurge() - 8s);
  RecordProperty("late_ms", std::to_string(late / 1ms));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(late, schedule::Allowance(8s)) << "bug 16.161", "bug 16.161");
}

// Its peers can't tell that from a freeze, and depose it.
TEST(AStarvedMachine, ShouldKnowTheOutcomeOfAWriteThatThePrimaryTookItself) {
  int unknown = 0;
  for (Duration offset{}; offset < 8ms; offset += 500us) {
    Cluster cluster;
    Tenant client(cluster, cluster.world().AddMachine("laptop"), 0);
    cluster.machine(0).network().conditions().latency = {1ms, 1ms};
    client.Send({"SET", "k", "v"});
    cluster.world().RunFor(offset);
    cluster.machine(0).runtime().Pause();
    cluster.world().RunFor(3 * replication::kSilence);
    cluster.machine(0).runtime().Resume();
    if (client.Receive().starts_with("-ERR outcome unknown")) ++unknown;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unknown, 0) << "bug 13.9", "bug 13.9");
}

// No move is needed. A write of many memtables waits for the flush of the last, and then for its
// own commit. One that waits longer still is refused.
TEST(AStarvedMachine, ShouldAnswerAScriptOfMegabytesWithinTwoSeconds) {
  Cluster cluster;
  sim::World& world = cluster.world();
  for (std::size_t host = 0; host < 3; ++host) {
    cluster.machine(host).disk().conditions().sync_latency = {900ms, 900ms};
  }
  Duration slowest{};
  for (int script = 0; script < 30; ++script, world.RunFor(script * 5ms)) {
    const Duration sent = world.elapsed();
    const std::string reply = cluster.Do(
        0, {"EVAL", "return redis.call('SET', KEYS[1], string.rep('v', 2000000))", "1", "k"});
    ASSERT_THAT(reply, testing::AnyOf("OK", StartsWith("-TRYAGAIN")));
    slowest = std::max(slowest, world.elapsed() - sent);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(slowest, 2s) << "bug 10.90", "bug 10.90");
}

}  // namespace
}  // namespace neap::host
