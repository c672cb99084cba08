// One host can't call some other nodes, which can call it.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr std::size_t kKeys = 200;

class OneWay : public testing::Test {
 protected:
  OneWay() {
    cluster.Fill(0, kKeys, "secret");
    world.RunFor(Cluster::kInterval);
  }

  void Bar(std::size_t host, sim::Machine& from) {
    cluster.machine(host).network().Bar(from.network());
    cluster.machine(host).network().ResetConnections();
    world.RunFor(2s);
  }
  void ExpectPurgesOnTime() {
    cluster.Fill(0, kKeys, "later");
    world.RunFor(Cluster::kPurgeBound + 5s);
    EXPECT_THAT(cluster.Search("secret-"), IsEmpty());
    cluster.ExpectFilled(0, kKeys, "later");
  }

  Cluster cluster{4};
  sim::World& world = cluster.world();
};

TEST_F(OneWay, ABackupThatCannotDialItsPrimaryHoldsUpNoPurge) {
  Bar(1, cluster.machine(0));
  ExpectPurgesOnTime();
  EXPECT_THAT(cluster.InSync(), SizeIs(3));
}

TEST_F(OneWay, NorDoBoth) {
  for (const std::size_t host : {1, 2}) Bar(host, cluster.machine(0));
  ExpectPurgesOnTime();
  EXPECT_THAT(cluster.InSync(), SizeIs(3));
}

TEST_F(OneWay, NorIfItsDialsAreRefused) {
  cluster.machine(1).network().conditions().refusing = true;
  cluster.worker().LosePower();
  world.RunFor(5min);  // With no files to fetch, all but the link fall idle.
  cluster.StartWorker();
  world.RunFor(2 * Cluster::kInterval);
  ExpectPurgesOnTime();
}

TEST_F(OneWay, APrimaryThatCannotReachThePoolHandsOverUntilItCan) {
  Bar(0, cluster.worker());
  world.RunFor(Cluster::kInterval + 15s);
  const catalog::Config config = cluster.Record().config;
  EXPECT_EQ(config.primary, "host-1");
  ExpectPurgesOnTime();
  EXPECT_EQ(cluster.Record().config, config);

  world.Heal();
  world.RunFor(10s);
  EXPECT_EQ(cluster.Record().config.primary, "host-0");
}

TEST(OneWayBeforeFormat3, APrimaryThatCannotReachThePoolShouldHandOver) {
  Cluster cluster(4);
  for (sim::Machine& machine : cluster.world().machines())
    machine.runtime().set_format(Format::kV2);
  cluster.Fill(0, kKeys, "secret");
  cluster.machine(0).network().Bar(cluster.worker().network());
  cluster.world().RunFor(3 * Cluster::kInterval);
  const NodeName primary = cluster.Record().config.primary;
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(primary, "host-0") << "bug 9.305", "bug 9.305");
}

TEST_F(OneWay, AndSoDoesItsHeir) {
  for (const std::size_t host : {0, 1}) Bar(host, cluster.worker());
  world.RunFor(Cluster::kInterval + 30s);
  EXPECT_EQ(cluster.Record().config.primary, "host-2");
  ExpectPurgesOnTime();
}

TEST_F(OneWay, ButNobodyHandsOverForAPoolThatIsGone) {
  const catalog::Config config = cluster.Record().config;
  cluster.worker().LosePower();
  world.RunFor(3 * Cluster::kInterval);
  cluster.StartWorker();
  world.RunFor(Cluster::kInterval);
  EXPECT_EQ(cluster.Record().config, config);
}

}  // namespace
}  // namespace neap::host
