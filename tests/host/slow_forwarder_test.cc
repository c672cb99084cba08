// Forwarded writes that take long before they are logged.
#include <gmock/gmock.h>

#include <list>

#include "tests/host/tenant.h"

namespace neap::host {
namespace {

class SlowForwarder : public testing::Test {
 protected:
  static constexpr std::size_t kForwarder = 3;

  SlowForwarder() {
    forwarder_.conditions().latency = {200ms, 200ms};
    world_.RunFor(10s);
  }

  Cluster cluster_{4};
  sim::World& world_ = cluster_.world();
  sim::Network& forwarder_ = cluster_.machine(kForwarder).network();
  sim::Machine& laptop_ = world_.AddMachine("laptop");
  Tenant direct_{cluster_, laptop_, 0};
  Tenant slow_{cluster_, laptop_, kForwarder};
};

TEST_F(SlowForwarder, SlowsNoOtherClientEvenOfTheSameKey) {
  int done = 0;
  const auto write = [&]() -> Task<> {
    for (;; ++done) {
      const std::vector<std::string> command{"SET", "k", "theirs"};
      EXPECT_EQ(co_await cluster_.Send(kForwarder, command), "OK");
    }
  };
  Scope writers;
  for (int i = 0; i < 8; ++i, world_.RunFor(130ms)) writers.Spawn(write());
  Tenant near(cluster_, laptop_, 1);
  for (int i = 0; i < 100; ++i, world_.RunFor(70ms)) {
    const Instant began = world_.WallTime();
    ASSERT_EQ(direct_.Do({"SET", "k", "mine"}), "OK");
    ASSERT_EQ(near.Do({"SET", "k", "mine"}), "OK");
    ASSERT_EQ(direct_.Do({"EXISTS", "k"}), "1");
    ASSERT_LT(world_.WallTime() - began, 50ms);
  }
  EXPECT_GT(done, 40);
}

// The answer to the call back is held up until after the tenant's next write.
TEST_F(SlowForwarder, ItsWriteThatWasGivenUpDoesNotUndoTheNext) {
  sim::Machine& primary = cluster_.machine(0);
  world_.consensus().SetDown(true);
  for (Duration offset = 190ms; offset < 420ms; offset += 10ms) {
    for (int i = 0; i < 5; ++i) ASSERT_EQ(slow_.Do({"SET", "k", "first"}), "OK");
    slow_.Send({"SET", "k", "late"});
    world_.RunFor(offset);
    for (const std::size_t host : {0, 1, 2}) {
      cluster_.machine(host).runtime().PauseWithClocks(/*wall_too=*/host == 0 &&
                                                       offset % 20ms == 0ms);
    }
    forwarder_.conditions().latency = {6s, 6s};  // So its hanging up comes much later.
    world_.RunFor(500ms);
    forwarder_.conditions().latency = {200ms, 200ms};
    ASSERT_THAT(slow_.Receive(), testing::AnyOf("OK", testing::HasSubstr("outcome unknown")));
    forwarder_.Cut(primary.network());
    direct_.Send({"SET", "k", "next"});
    for (const std::size_t host : {0, 1, 2}) cluster_.machine(host).runtime().Resume();
    world_.RunFor(50ms);
    world_.Heal();
    world_.RunFor(50ms);
    primary.runtime().SetClockError(0s);
    ASSERT_EQ(direct_.Receive(), "OK");
    world_.RunFor(5s);
    EXPECT_EQ(direct_.Do({"GET", "k"}), "next") << ToSeconds(offset);
  }
}

class RationedForwards : public testing::TestWithParam<Format> {};

TEST_P(RationedForwards, AreAnsweredBeforeTheirPrimaryExits) {
  Cluster cluster;
  sim::World& world = cluster.world();
  for (const std::size_t host : {0, 1, 2}) cluster.machine(host).runtime().set_format(GetParam());
  cluster.Change([](catalog::Database& record) { record.settings.max_operations_per_s = 50; });
  sim::Machine& laptop = world.AddMachine("laptop");
  std::list<Tenant> clients;
  for (int i = 0; i < 49; ++i) clients.emplace_back(cluster, laptop, 2);
  world.RunFor(2s);
  for (Tenant& client : clients) client.Send({"EVAL", "return redis.call('SET', 'k', 1)", "0"});
  world.RunFor(2ms);
  world.Run(cluster.host(0).HandOver());
  world.RunFor(2ms);
  cluster.machine(0).Kill();
  for (Tenant& client : clients) EXPECT_EQ(client.Receive(), "OK");
}

INSTANTIATE_TEST_SUITE_P(Formats, RationedForwards,
                         testing::Values(kOldestLiveFormat, kNewestFormat));

}  // namespace
}  // namespace neap::host
