// A copy of a host's folder, started under its name on another machine.
#include <gmock/gmock.h>

#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using testing::AnyOf;
using testing::HasSubstr;
using testing::StartsWith;

constexpr std::size_t kTwin = 3;

class TwinTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  TwinTest() {
    cluster.machine(kTwin).Kill();
    EXPECT_EQ(cluster.Do(0, {"SET", "key", "old"}), "OK");
  }

  void StartTwinOf(std::size_t host) {
    cluster.machine(kTwin).disk().Restore(cluster.machine(host).disk().TakeImage());
    Options options = cluster.OptionsOf(kTwin);
    options.self.name = cluster.machine(host).name();
    cluster.Start(kTwin, options);
  }

  // The host is slow to hear of the twin, as it would be if its watch had been broken meanwhile.
  void Wake(std::size_t host) {
    cluster.machine(host).consensus().conditions().watch_lag = {3s, 6s};
    cluster.machine(host).runtime().Resume();
  }

  void ExpectOnlyTheNewValue(std::size_t host) {
    for (int read = 0; read < 100 && cluster.machine(host).running(); ++read) {
      ASSERT_NE(cluster.Do(host, {"GET", "key"}), "old");
      world.RunFor(100ms);
    }
  }

  Cluster cluster{4, GetParam()};
  sim::World& world = cluster.world();
};

TEST_P(TwinTest, IsRefusedWhileTheHostAnswers) {
  StartTwinOf(0);
  world.RunFor(5s);
  EXPECT_THAT(cluster.exit(kTwin), StartsWith("host-0 is already running, at host-0:2"));
  EXPECT_EQ(cluster.Record().config.epoch, 1);
  EXPECT_EQ(cluster.Do(0, {"GET", "key"}), "old");
}

TEST_P(TwinTest, AWriteThatItLedOutlivesItAndTheFrozenPrimary) {
  cluster.machine(0).runtime().Pause();
  StartTwinOf(0);
  ASSERT_TRUE(cluster.Settle());
  ASSERT_EQ(cluster.Do(kTwin, {"SET", "key", "new"}), "OK");
  cluster.machine(kTwin).Kill();
  Wake(0);
  ExpectOnlyTheNewValue(0);
  EXPECT_THAT(cluster.exit(0), HasSubstr("has been started again, at host-3:2"));
  EXPECT_EQ(cluster.Do(1, {"GET", "key"}), "new");

  cluster.machine(0).consensus().conditions() = {};
  cluster.Start(0);
  ASSERT_TRUE(cluster.Settle());
  EXPECT_EQ(cluster.Do(0, {"GET", "key"}), "new");
}

TEST_P(TwinTest, AWriteThatItBackedIsNotMissedByTheFrozenFollower) {
  cluster.machine(1).runtime().Pause();
  StartTwinOf(1);
  world.RunFor(15s);
  ASSERT_TRUE(cluster.Settle());
  ASSERT_EQ(cluster.Do(0, {"SET", "key", "new"}), "OK");
  cluster.machine(0).Kill();
  cluster.machine(kTwin).Kill();
  Wake(1);
  ExpectOnlyTheNewValue(1);
  cluster.Start(0);
  world.RunFor(20s);
  EXPECT_EQ(cluster.Do(2, {"GET", "key"}), "new");
}

TEST_P(TwinTest, APrimaryThatIsCutOffFromItReadsNothingStale) {
  // The host hears its followers late, and so keeps their leases for as long as it can.
  sim::World::Cut(cluster.machine(0), cluster.machine(kTwin));
  cluster.machine(0).consensus().conditions().reachable = false;
  StartTwinOf(0);
  ASSERT_TRUE(world.RunUntil([&] { return cluster.replica(1).record().config.epoch > 1; }));
  for (const std::size_t host : {1, 2}) {
    cluster.machine(host).network().Cut(cluster.machine(0).network());
  }
  const std::string set = cluster.Do(kTwin, {"SET", "key", "new"});
  ASSERT_THAT(set, AnyOf("OK", HasSubstr("TRYAGAIN")));
  if (set == "OK") ExpectOnlyTheNewValue(0);
}

TEST_P(TwinTest, NoHandoverGoesToAHostThatCannotShowItIsTheLatest) {
  cluster.machine(1).consensus().conditions().reachable = false;
  cluster.Change([](catalog::Database& record) { std::swap(record.wanted[0], record.wanted[1]); });
  world.RunFor(30s);
  EXPECT_EQ(cluster.Record().config.epoch, 1);
  world.Heal();
  EXPECT_TRUE(cluster.Settle());
}

INSTANTIATE_TEST_SUITE_P(Seeds, TwinTest, testing::Range<std::uint64_t>(1, 6));

}  // namespace
}  // namespace neap::host
