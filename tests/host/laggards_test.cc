// When unread messages fill a tenant's share, those who are furthest behind are disconnected.
#include <gtest/gtest.h>

#include <list>

#include "tests/host/tenant.h"

namespace neap::host {
namespace {

TEST(Laggards, MakeRoomForASubscriberThatKeepsUp) {
  Cluster cluster(4);
  Options options = cluster.OptionsOf(3);
  options.request_bytes = 32 * kMiB;
  cluster.machine(3).Kill();
  cluster.Start(3, options);
  cluster.world().RunFor(5s);
  sim::Machine& frozen = cluster.world().AddMachine("frozen");
  Tenant quiet(cluster, cluster.world().AddMachine("laptop"), 3);
  ASSERT_EQ(quiet.Do({"SUBSCRIBE", "quiet"}), "[subscribe quiet 1]");
  std::list<Tenant> laggards;
  while (laggards.size() < 8) {
    ASSERT_EQ(laggards.emplace_back(cluster, frozen, 3).Do({"SUBSCRIBE", "busy"}),
              "[subscribe busy 1]");
  }
  frozen.runtime().Pause();

  const std::string text(50 * kKiB, 'q');
  for (int number = 0; number < 150; ++number) {
    for (int i = 0; i < 3; ++i) cluster.Do(0, {"PUBLISH", "busy", std::string(10 * kKiB, 'b')});
    ASSERT_EQ(cluster.Do(0, {"PUBLISH", "quiet", text}), "1");
    ASSERT_TRUE(quiet.Receive() == "[message quiet " + text + "]") << "message " << number;
  }
  cluster.world().RunFor(1s);
  EXPECT_NE(cluster.Do(0, {"PUBLISH", "busy", ""}), "8") << "the share was never full";
}

}  // namespace
}  // namespace neap::host
