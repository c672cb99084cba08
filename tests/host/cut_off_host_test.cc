// What a host tells its clients while it reaches no other node.
#include <gmock/gmock.h>

#include "tests/host/tenant.h"

namespace neap::host {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

// Host 0 leads, 1 and 2 back it, and 3 only forwards.
class CutOffHost : public testing::TestWithParam<std::size_t> {
 protected:
  Cluster cluster{4};
  sim::World& world = cluster.world();
  sim::Machine& laptop = world.AddMachine("laptop");
  Tenant client{cluster, laptop, GetParam()};
};

INSTANTIATE_TEST_SUITE_P(Roles, CutOffHost, testing::Values(0, 1, 3));

TEST_P(CutOffHost, SendsSentinelClientsOnToAnother) {
  ASSERT_THAT(client.Do({"SENTINEL", "MASTERS"}), HasSubstr("flags master"));
  cluster.CutOff(GetParam());
  world.RunFor(3s);

  client.Send({"SENTINEL", "GET-MASTER-ADDR-BY-NAME", "acme"});
  EXPECT_THAT(client.Receive(2s), StartsWith("-TRYAGAIN"));
  client.Send({"SENTINEL", "MASTER", "acme"});
  EXPECT_THAT(client.Receive(2s), StartsWith("-TRYAGAIN"));
  client.Send({"SENTINEL", "MASTERS"});
  EXPECT_THAT(client.Receive(2s), testing::AllOf(StartsWith("["), Not(HasSubstr("flags master"))));

  EXPECT_EQ(Tenant(cluster, laptop, 2).Do({"SENTINEL", "GET-MASTER-ADDR-BY-NAME", "acme"}),
            fmt::format("[{} 1]", cluster.Record().config.primary));
}

TEST_P(CutOffHost, DoesNotTellABlockedClientThatNothingCame) {
  client.Send({"BLPOP", "jobs", "10"});
  world.RunFor(200ms);
  cluster.CutOff(GetParam());
  world.RunFor(3s);
  ASSERT_EQ(cluster.Do(2, {"RPUSH", "jobs", "job"}), "1");
  EXPECT_THAT(client.Receive(), StartsWith("-TRYAGAIN"));
}

}  // namespace
}  // namespace neap::host
