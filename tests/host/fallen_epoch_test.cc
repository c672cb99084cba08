// The catalog goes back to before a failover, and then takes more changes than it has lost.
#include <gtest/gtest.h>

#include "tests/host/cluster.h"

namespace neap::host {
namespace {

class FallenEpoch : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(cluster.Do(0, {"SET", "k", "old"}), "OK");
    earlier = cluster.Record();
    cluster.machine(0).Kill();
    world.RunFor(10s);
    ASSERT_EQ(cluster.Do(1, {"SET", "k", "new"}), "OK");
    world.RunFor(5s);
    epoch = cluster.Record().config.epoch;
    ASSERT_GT(epoch, earlier.config.epoch);
  }

  // As if the deposed primary had put another host in place of the two that have the write.
  void Fork() {
    cluster.Change([&](catalog::Database& record) {
      record.config = earlier.config;
      record.config.in_sync = record.wanted = {"host-0", "host-3"};
    });
  }

  void ExpectRefused() {
    world.RunFor(30s);
    for (const std::size_t host : {1, 2}) {
      EXPECT_TRUE(cluster.Report(host).wound_back);
      EXPECT_EQ(cluster.replica(host).record().config.epoch, epoch);
      EXPECT_TRUE(cluster.replica(host).store().member());
    }
  }

  Cluster cluster{4};
  sim::World& world = cluster.world();
  catalog::Database earlier;
  std::uint64_t epoch = 0;
};

TEST_F(FallenEpoch, HostsThatRunKeepTheirReplicas) {
  Fork();
  ExpectRefused();
}

TEST_F(FallenEpoch, HostsThatRestartKeepTheirReplicasAndServeOnceTheCatalogIsRight) {
  const catalog::Database right = cluster.Record();
  for (const std::size_t host : {1, 2}) cluster.machine(host).Kill();
  Fork();
  for (const std::size_t host : {1, 2}) cluster.Start(host);
  ExpectRefused();

  cluster.Change([&](catalog::Database& record) {
    record.config = right.config;
    record.wanted = right.wanted;
  });
  world.RunFor(15s);
  EXPECT_FALSE(cluster.Report(1).wound_back);
  EXPECT_EQ(cluster.Do(1, {"GET", "k"}), "new");
}

}  // namespace
}  // namespace neap::host
