// A host's only disk sticks for good, and no operator comes.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

TEST(StuckDisk, APrimaryIsLeftThoughNobodyWrites) {
  Cluster cluster;
  cluster.Fill(0, 2000, "kept");
  cluster.world().RunFor(Cluster::kInterval / 2);
  cluster.Change([](auto& record) { record.settings.interval = 1h; });
  cluster.world().RunFor(Cluster::kInterval);
  cluster.machine(0).disk().conditions().cache_hit_chance = 0;
  cluster.machine(0).disk().Stall(1h);
  cluster.world().RunFor(6s);
  EXPECT_THAT(cluster.InSync(), Not(Contains("host-0")));
  cluster.ExpectFilled(1, 2000, "kept");
}

TEST(StuckDisk, AFollowerKeepsNoDeletedValueOnTheOthers) {
  Cluster cluster;
  ASSERT_EQ(cluster.Do(0, {"SET", "k", "top-secret"}), "OK");
  cluster.world().RunFor(Cluster::kInterval / 2);
  ASSERT_EQ(cluster.Do(0, {"DEL", "k"}), "1");
  cluster.machine(2).disk().Stall(1h);
  cluster.world().RunFor(Cluster::kPurgeBound + 5s);
  for (const std::size_t host : {0, 1}) {
    EXPECT_THAT(cluster.machine(host).disk().Search("top-secret"), IsEmpty());
  }
}

TEST(StuckDisk, ASpareHostTakesOverItsCopy) {
  Cluster cluster(4);
  cluster.machine(2).disk().Stall(1h);
  cluster.Fill(0, 10, "kept");
  cluster.world().RunFor(1min);
  EXPECT_THAT(cluster.InSync(), ElementsAre("host-0", "host-1", "host-3"));
}

}  // namespace
}  // namespace neap::host
