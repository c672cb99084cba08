// Clients that were blocked at the last primary are served before later commands at the next.
#include <gtest/gtest.h>

#include "tests/host/tenant.h"

namespace neap::host {
namespace {

TEST(ReturningWaiters, NoCommandPassesThemAtANewPrimary) {
  using Command = std::vector<std::string>;
  for (const Command& next : {Command{"DEL", "q"}, Command{"LPOP", "q"}, Command{"FLUSHDB"}}) {
    Cluster cluster(4);
    sim::World& world = cluster.world();
    sim::Machine& laptop = world.AddMachine("laptop");
    Tenant waiter(cluster, laptop, 3);
    Tenant pusher(cluster, laptop, 1);
    waiter.Send({"BLPOP", "q", "5"});
    world.RunFor(100ms);
    cluster.machine(3).network().conditions().latency = {10ms, 10ms};
    cluster.machine(0).Kill();
    world.RunFor(5ms);
    pusher.Send({"RPUSH", "q", "job"});
    pusher.Send(next);
    ASSERT_EQ(pusher.Receive(), "1");
    EXPECT_EQ(waiter.Receive(), "[q job]") << next.front();
  }
}

}  // namespace
}  // namespace neap::host
