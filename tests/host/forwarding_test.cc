// Commands that come through a host with no replica.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "catalog/password.h"
#include "redis/client.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using ::testing::HasSubstr;

class Forwarding : public ::testing::Test {
 protected:
  static constexpr std::size_t kForwarder = 6;

  void SetUp() override {
    ASSERT_TRUE(world_.Run(connection_.LogIn("acme", "secret", 5s)));
    ASSERT_EQ(Do({"SET", "k", "first"}), "OK");
  }

  // On a connection that stays open.
  std::string Do(std::initializer_list<std::string_view> command) {
    return world_.Run(connection_.Call(command, 15s)).value().text;
  }
  Result<> LogIn(const std::string& password) {
    redis::Client client(tenant_.runtime(), tenant_.network(), "host-6:1");
    return world_.Run(client.LogIn("acme", password, 15s));
  }
  void DropAndMakeAgain() {
    catalog::Database again = cluster_.Record();
    catalog::Catalog catalog(tenant_.runtime(), tenant_.consensus());
    cluster_.Change([](catalog::Database& record) { record.dropped = true; });
    again = {.id = DbId{2},
             .name = again.name,
             .created = world_.WallTime(),
             .settings = again.settings,
             .passwords = {catalog::HashPassword("another", 1, world_.random())},
             .wanted = {"host-3", "host-4", "host-5"}};
    ASSERT_TRUE(world_.Run(catalog.Create(std::move(again))));
    world_.RunFor(5s);
    world_.consensus().SetDown(true);
  }

  Cluster cluster_{7};
  sim::World& world_ = cluster_.world();
  sim::Machine& tenant_ = world_.AddMachine("tenant");
  redis::Client connection_{tenant_.runtime(), tenant_.network(), "host-6:1"};
};

class Fencing : public Forwarding, public testing::WithParamInterface<Format> {
 protected:
  Fencing() {
    for (std::size_t host = 0; host <= kForwarder; ++host) {
      cluster_.machine(host).runtime().set_format(GetParam());
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Formats, Fencing, testing::Values(kOldestLiveFormat, kNewestFormat));

TEST_P(Fencing, AWriteThatWasGivenUpOnDoesNotUndoTheNext) {
  sim::Machine& primary = cluster_.machine(0);
  world_.consensus().SetDown(true);
  cluster_.machine(kForwarder).network().Cut(primary.network());
  primary.runtime().Pause();
  ASSERT_THAT(Do({"SET", "k", "1"}), HasSubstr("outcome unknown"));
  primary.runtime().Resume();
  ASSERT_EQ(cluster_.Do(0, {"SET", "k", "2"}), "OK");
  cluster_.machine(kForwarder).network().HealAll();
  world_.RunFor(1s);
  EXPECT_EQ(Do({"GET", "k"}), "2");
}

// The write, or the answer to the call about it, is held up until after the next. By the primary's
// clock it is in time.
TEST_P(Fencing, NorDoesOneWhosePrimarysClocksStoodStill) {
  sim::Machine& primary = cluster_.machine(0);
  sim::Network& forwarder = cluster_.machine(kForwarder).network();
  redis::Client direct(tenant_.runtime(), tenant_.network(), "host-0:1");
  ASSERT_TRUE(world_.Run(direct.LogIn("acme", "secret", 5s)));
  world_.consensus().SetDown(true);
  forwarder.conditions().latency = {2ms, 2ms};
  for (Duration offset{}; offset < 8ms; offset += 250us) {
    ASSERT_EQ(Do({"SET", "k", "first"}), "OK");
    connection_.Send({"SET", "k", "late"});
    world_.RunFor(offset);
    primary.runtime().PauseWithClocks(/*wall_too=*/true);
    for (const std::size_t follower : {1, 2})
      cluster_.machine(follower).network().Cut(primary.network());
    forwarder.Cut(primary.network());
    const std::string told = world_.Run(connection_.Receive(15s)).value().text;
    ASSERT_THAT(told, testing::AnyOf("OK", HasSubstr("outcome unknown")));
    direct.Send({"MSET", "k", "next", "witness", std::to_string(offset.count())});
    world_.RunFor(5ms);
    primary.runtime().Resume();
    world_.RunFor(5ms);
    forwarder.HealAll();
    world_.RunFor(50ms);
    world_.Heal();
    primary.runtime().SetClockError(0s);
    ASSERT_TRUE(world_.Run(direct.Receive(15s)));
    world_.RunFor(3s);
    if (Do({"GET", "witness"}) != std::to_string(offset.count())) continue;
    EXPECT_EQ(Do({"GET", "k"}), "next") << ToSeconds(offset);
  }
}

// The forwarder hears of the reset at once. The primary does not, and still has the write.
TEST_P(Fencing, NorIsOneDoneLaterWhoseConnectionWasReset) {
  sim::Machine& follower = cluster_.machine(1);
  world_.consensus().SetDown(true);
  for (Duration held = 10ms; held < 500ms; held += 35ms) {
    ASSERT_EQ(Do({"SET", "k", "first"}), "OK");
    follower.network().ResetConnections();
    follower.runtime().Pause();
    world_.RunFor(5ms);
    connection_.Send({"SET", "k", "late"});
    world_.RunFor(held);
    cluster_.machine(0).network().OrphanConnectionsWith(cluster_.machine(kForwarder).network());
    ASSERT_THAT(world_.Run(connection_.Receive(15s)).value().text, HasSubstr("outcome unknown"));
    follower.runtime().Resume();
    world_.RunFor(2s);
    EXPECT_EQ(Do({"GET", "k"}), "first") << ToSeconds(held);
  }
}

TEST_P(Fencing, AWriteThatWaitsAtThePrimaryIsStillDone) {
  world_.consensus().SetDown(true);
  cluster_.machine(1).Kill();
  world_.RunFor(500ms);
  world_.timeline().After(2s, [this] { world_.consensus().SetDown(false); });
  EXPECT_EQ(Do({"SET", "k", "second"}), "OK");
}

TEST_F(Forwarding, WithoutTheCatalogADatabaseThatMovedIsFound) {
  cluster_.Change(
      [](catalog::Database& record) { record.wanted = {"host-3", "host-4", "host-5"}; });
  ASSERT_TRUE(cluster_.Settle());
  world_.RunFor(5s);
  world_.consensus().SetDown(true);
  EXPECT_EQ(Do({"GET", "k"}), "first");
}

TEST_F(Forwarding, WithoutTheCatalogANameThatWasUsedAgainIsFound) {
  DropAndMakeAgain();
  EXPECT_THAT(Do({"GET", "k"}), HasSubstr("dropped"));
  EXPECT_TRUE(LogIn("another"));
  EXPECT_EQ(LogIn("secret").error().kind, ErrorKind::kInvalid);
}

TEST_F(Forwarding, AHostThatMissedTheDropDoesNotMakeThePasswordWrong) {
  cluster_.machine(2).Kill();
  world_.RunFor(5s);
  DropAndMakeAgain();
  cluster_.Start(2);
  EXPECT_TRUE(LogIn("another"));
}

}  // namespace
}  // namespace neap::host
