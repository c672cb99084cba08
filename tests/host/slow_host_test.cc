// One host limps, or all do, while a tenant keeps writing.
#include <gmock/gmock.h>

#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

class SlowHostTest : public testing::Test {
 protected:
  // The slowest of the writes that it sends, one after another.
  Duration WriteFor(Duration duration, std::size_t via = 1) {
    Duration slowest{};
    for (const Duration end = world.elapsed() + duration; world.elapsed() < end;) {
      const Duration sent = world.elapsed();
      EXPECT_EQ(cluster.Do(via, {"SET", "k", "v"}), "OK");
      slowest = std::max(slowest, world.elapsed() - sent);
      world.RunFor(20ms);
      for (std::size_t host = 0; host < 4; ++host) {
        any_stepped_aside |= cluster.replicas(host).context().condition.slow;
      }
    }
    return slowest;
  }

  void SlowDisk(std::size_t host, Duration sync = 300ms) {
    cluster.machine(host).disk().conditions().sync_latency = {sync, sync};
  }
  void SlowNetwork(std::size_t host) {
    cluster.machine(host).network().conditions().latency = {100ms, 100ms};
  }
  // It runs for a tenth of the time.
  void SlowProcessor(std::size_t host) {
    sim::Runtime& runtime = cluster.machine(host).runtime();
    for (Duration at{}; at < 15s; at += 100ms) {
      world.timeline().After(at, [&runtime] { runtime.Pause(); });
      world.timeline().After(at + 90ms, [&runtime] { runtime.Resume(); });
    }
  }

  void ExpectItStepsAside(std::size_t host, const std::string& cause, Duration usual) {
    WriteFor(5s);
    EXPECT_LT(WriteFor(5s), 2 * usual);
    EXPECT_THAT(cluster.InSync(), Not(Contains(cluster.machine(host).name())));
    EXPECT_THAT(cluster.Report(host).slowness, HasSubstr(cause));
  }

  bool any_stepped_aside = false;
  Cluster cluster{4};
  sim::World& world = cluster.world();
};

class OneSlowHostTest : public SlowHostTest, public testing::WithParamInterface<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(PrimaryAndBackup, OneSlowHostTest, testing::Values(0, 2));

TEST_P(OneSlowHostTest, ByItsDisk) {
  const Duration usual = WriteFor(10s);
  SlowDisk(GetParam());
  ExpectItStepsAside(GetParam(), "disk", usual);
}

TEST_P(OneSlowHostTest, ByItsNetwork) {
  const Duration usual = WriteFor(10s);
  SlowNetwork(GetParam());
  ExpectItStepsAside(GetParam(), "network", usual);
}

TEST_P(OneSlowHostTest, ByItsProcessor) {
  const Duration usual = WriteFor(10s);
  SlowProcessor(GetParam());
  ExpectItStepsAside(GetParam(), "processor", usual);
}

TEST_F(SlowHostTest, OneThatRecoversComesBack) {
  WriteFor(10s);
  SlowDisk(0);
  WriteFor(20s);
  cluster.machine(0).disk().conditions() = {};
  WriteFor(15s);
  EXPECT_TRUE(catalog::Settled(cluster.Record()));
  EXPECT_EQ(cluster.Record().config.primary, "host-0");
}

TEST_F(SlowHostTest, OneThatStaysSlowIsReplaced) {
  WriteFor(10s);
  SlowNetwork(2);
  WriteFor(11min);
  EXPECT_THAT(cluster.InSync(), testing::ElementsAre("host-0", "host-1", "host-3"));
}

TEST_F(SlowHostTest, NobodyIsEvictedIfAllAreSlowOrForAHiccup) {
  WriteFor(10s);
  cluster.machine(2).disk().Stall(2s);
  WriteFor(10s);
  for (std::size_t host = 0; host < 4; ++host) SlowDisk(host);
  WriteFor(30s);
  for (std::size_t host = 0; host < 4; ++host) SlowNetwork(host);
  WriteFor(30s);
  EXPECT_FALSE(any_stepped_aside);
  EXPECT_EQ(cluster.InSync().size(), 3);
}

TEST_F(SlowHostTest, NorIsOneThatWasAlwaysFarAway) {
  SlowNetwork(2);
  WriteFor(1min);
  EXPECT_FALSE(any_stepped_aside);
  EXPECT_EQ(cluster.InSync().size(), 3);
}

}  // namespace
}  // namespace neap::host
