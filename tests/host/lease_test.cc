// The parts of a lease, each at the one moment when it matters. Random faults seldom get there.
#include <gtest/gtest.h>

#include "redis/client.h"
#include "replication/timing.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

constexpr Duration kLimit = 15s;

// Silence is counted in ticks of its own loop, so it wakes with links that look alive.
TEST(Lease, APrimaryThatWakesDoesNotAnswerAReadThatWasWaiting) {
  Cluster cluster;
  sim::World& world = cluster.world();
  ASSERT_EQ(cluster.Do(0, {"SET", "k", "first"}), "OK");
  sim::Machine& outside = world.AddMachine("reader");
  redis::Client reader(outside.runtime(), outside.network(), "host-0:1");
  ASSERT_TRUE(world.Run(reader.LogIn("acme", "secret", kLimit)));

  cluster.machine(0).runtime().Pause();
  cluster.CutOff(0);
  while (cluster.Do(1, {"SET", "k", "second"}) != "OK") {
  }
  reader.Send({"GET", "k"});
  world.RunFor(10ms);
  cluster.machine(0).runtime().Resume();
  EXPECT_NE(world.Run(reader.Receive(kLimit)).value().text, "first");
}

// The followers see their connections close, and elect one of themselves at once. The old primary
// sees nothing, and has up to a whole lease left.
TEST(Lease, ANewPrimaryWaitsOutTheOldOnes) {
  for (Duration offset{}; offset < replication::kLease; offset += 50ms) {
    Cluster cluster;
    ASSERT_EQ(cluster.Do(0, {"SET", "k", "first"}), "OK");
    cluster.world().RunFor(offset);
    cluster.CutOff(0);
    cluster.machine(0).network().OrphanConnections(1);
    while (cluster.Do(1, {"SET", "k", "second"}) != "OK") {
    }
    EXPECT_NE(cluster.Do(0, {"GET", "k"}), "first") << ToSeconds(offset);
  }
}

// Whether host 0 could answer a read by lease while another has begun to serve.
bool Overlap(Cluster& cluster, Duration length) {
  const auto serves = [&](std::size_t host) {
    if (!cluster.machine(host).running()) return false;
    const replication::Replica* const replica = cluster.replicas(host).Find(Cluster::kDb);
    return replica != nullptr && replica->primary() != nullptr && replica->primary()->engine();
  };
  const auto both = [&] {
    return serves(0) && cluster.replica(0).primary()->leased() && (serves(1) || serves(2));
  };
  const bool overlap = cluster.world().RunUntil(both, length);
  EXPECT_TRUE(serves(1) || serves(2));
  return overlap;
}

// As when a firewall starts to reject its traffic: to its followers it has hung up and refuses
// calls, just as if it had died. But it lives on, and hears nothing of that.
void FeignDeath(Cluster& cluster) {
  cluster.machine(0).consensus().conditions().reachable = false;
  cluster.machine(0).network().conditions().refusing = true;
  cluster.machine(0).network().OrphanConnections(1);
}

// Only then do reads keep a short lease renewed.
void ReadByLease(Cluster& cluster) {
  Options options = cluster.OptionsOf(0);
  options.reads_by_lease = true;
  cluster.world().Run(cluster.host(0).HandOver());
  cluster.machine(0).Kill();
  cluster.Start(0, options);
  ASSERT_TRUE(cluster.Settle());
  ASSERT_EQ(cluster.Record().config.primary, "host-0");
}

void ReadFor(Cluster& cluster, Duration length) {
  for (const Duration end = cluster.world().elapsed() + length; cluster.world().elapsed() < end;) {
    ASSERT_EQ(cluster.Do(0, {"GET", "k"}), "(nil)");
    cluster.world().RunFor(7ms);
  }
}

TEST(Lease, AResetStartsAnElectionButEndsNoLease) {
  for (Duration offset{}; offset < replication::kShortLease; offset += 15ms) {
    Cluster cluster;
    ReadFor(cluster, 1s + offset);
    FeignDeath(cluster);
    EXPECT_FALSE(Overlap(cluster, 300ms)) << ToSeconds(offset);
  }
}

TEST(Lease, AGrantAllowsForClocksThatRunApart) {
  for (Duration offset{}; offset < replication::kShortLease; offset += 15ms) {
    Cluster cluster;
    cluster.machine(0).runtime().SetDrift(-0.1);
    ReadFor(cluster, 1s + offset);
    FeignDeath(cluster);
    EXPECT_FALSE(Overlap(cluster, 300ms)) << ToSeconds(offset);
  }
}

// A slow link asks for long leases, and for shorter ones again as it recovers.
TEST(Lease, ALongOneIsHonouredThoughShortOnesFollow) {
  for (Duration offset{}; offset < replication::kLease; offset += 50ms) {
    Cluster cluster;
    for (const std::size_t host : {0, 1, 2}) {
      cluster.machine(host).network().conditions().latency = {100ms, 100ms};
    }
    ReadFor(cluster, 5s);
    for (const std::size_t host : {0, 1, 2}) cluster.machine(host).network().conditions() = {};
    ReadFor(cluster, offset);
    FeignDeath(cluster);
    EXPECT_FALSE(Overlap(cluster, 2s)) << ToSeconds(offset);
  }
}

// It counts from the asking, since the answer may have been long on its way.
TEST(Lease, ALateAnswerLengthensNone) {
  for (Duration offset{}; offset < 400ms; offset += 25ms) {
    Cluster cluster;
    ReadByLease(cluster);
    ReadFor(cluster, 1s);
    for (const std::size_t host : {1, 2}) {
      cluster.machine(host).network().conditions().latency = {150ms, 150ms};
    }
    cluster.world().RunFor(offset);
    for (const std::size_t host : {1, 2}) cluster.machine(host).network().conditions() = {};
    FeignDeath(cluster);
    EXPECT_FALSE(Overlap(cluster, 2s)) << ToSeconds(offset);
  }
}

TEST(Lease, AReadOverASlowLinkOrAnIdleOneIsStillAnswered) {
  Cluster cluster;
  for (const Duration latency : {0ms, 100ms, 450ms}) {
    for (const std::size_t host : {1, 2}) {
      cluster.machine(host).network().conditions().latency = {latency, latency};
    }
    for (int read = 0; read < 10; ++read) {
      cluster.world().RunFor(replication::kBusyFor + 130ms);
      const Duration asked = cluster.world().elapsed();
      EXPECT_EQ(cluster.Do(0, {"GET", "k"}), "(nil)");
      EXPECT_LT(cluster.world().elapsed() - asked, latency + 10ms);
    }
  }
}

// The longest that a tenant, who writes through another host, goes without a write that succeeds.
Duration LongestPause(Cluster& cluster, Duration offset, const std::function<void()>& fault) {
  sim::World& world = cluster.world();
  world.timeline().After(1s + offset, fault);
  Duration longest{};
  for (Duration last = world.elapsed(), end = last + 4s; last < end;) {
    if (cluster.Do(3, {"SET", "k", "v"}) != "OK") continue;
    longest = std::max(longest, world.elapsed() - last);
    last = world.elapsed();
  }
  return longest;
}

class Pauses : public testing::TestWithParam<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(OfEachReplica, Pauses, testing::Values(0, 1, 2));

TEST_P(Pauses, AreShortAfterAKill) {
  for (Duration offset{}; offset < 300ms; offset += 23ms) {
    Cluster cluster(4);
    EXPECT_LT(LongestPause(cluster, offset, [&] { cluster.machine(GetParam()).Kill(); }), 300ms);
  }
}

TEST_P(Pauses, AreLongerAfterAFreezeOrACut) {
  for (Duration offset{}; offset < 300ms; offset += 67ms) {
    Cluster frozen(4);
    EXPECT_LT(LongestPause(frozen, offset, [&] { frozen.machine(GetParam()).runtime().Pause(); }),
              1500ms);
    Cluster cut(4);
    EXPECT_LT(LongestPause(cut, offset, [&] { cut.CutOff(GetParam()); }), 1500ms);
  }
}

TEST_P(Pauses, ResetsAloneDeposeAndEvictNobody) {
  for (Duration offset{}; offset < 300ms; offset += 23ms) {
    Cluster cluster(4);
    const catalog::Database before = cluster.Record();
    const auto reset = [&] { cluster.machine(GetParam()).network().ResetConnections(); };
    EXPECT_LT(LongestPause(cluster, offset, reset), 300ms);
    EXPECT_EQ(cluster.Record().config, before.config);
  }
}

}  // namespace
}  // namespace neap::host
