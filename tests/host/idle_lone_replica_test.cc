// An only replica needs the catalog for each request, and says so though none has come.
#include <gmock/gmock.h>

#include "tests/host/cluster.h"

namespace neap::host {
namespace {

TEST(AnIdleLoneReplica, IsNotCalledServingWhileTheCatalogIsDown) {
  Cluster cluster;
  cluster.Change([](catalog::Database& record) { record.wanted = {"host-0"}; });
  ASSERT_TRUE(cluster.Settle());
  cluster.world().RunFor(30s);
  cluster.world().consensus().SetDown(true);
  cluster.world().RunFor(10s);
  EXPECT_THAT(cluster.replica(0).Obstacle(), testing::HasSubstr("is waiting for the catalog"));
  cluster.world().consensus().SetDown(false);
  cluster.world().RunFor(10s);
  EXPECT_EQ(cluster.replica(0).Obstacle(), "");
}

}  // namespace
}  // namespace neap::host
