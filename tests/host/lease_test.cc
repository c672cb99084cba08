// The two halves of a lease, each at the one moment when it matters. Random faults seldom get
// there.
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

// The backups see their connections close, and elect one of themselves at once. The old primary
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

}  // namespace
}  // namespace neap::host
