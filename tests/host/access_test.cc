// Access that must end: an old password's, whatever the clocks say, and a dropped database's.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "catalog/password.h"
#include "redis/client.h"
#include "redis/limits.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using testing::HasSubstr;

// Host 0 leads, 1 and 2 back it, and 3 only forwards.
class AccessTest : public testing::Test {
 protected:
  static constexpr std::size_t kHosts = 4;

  redis::Client& Dial(std::size_t host) {
    return clients_.emplace_back(laptop_.runtime(), laptop_.network(),
                                 cluster_.machine(host).name() + ":1");
  }
  bool LogsIn(redis::Client& client, const std::string& password) {
    return world_.Run(client.LogIn("acme", password, 5s)).has_value();
  }
  redis::Client& Connect(std::size_t host, const std::string& password = "secret") {
    redis::Client& client = Dial(host);
    EXPECT_TRUE(LogsIn(client, password)) << host;
    return client;
  }
  std::string Do(redis::Client& client, std::initializer_list<std::string_view> command) {
    const auto reply = world_.Run(client.Call(command, 15s));
    return reply ? reply->text : "closed";
  }
  void ChangePassword(Duration overlap) {
    const catalog::PasswordHash next = catalog::HashPassword("new", 1, world_.random());
    cluster_.Change([&](catalog::Database& record) {
      catalog::ChangePassword(record.passwords, next, world_.WallTime(), overlap);
    });
  }
  void DropAndMakeAgain() {
    const catalog::Database old = cluster_.Record();
    cluster_.Change([](catalog::Database& record) { record.dropped = true; });
    catalog::Catalog catalog(laptop_.runtime(), laptop_.consensus());
    ASSERT_TRUE(world_.Run(
        catalog.Create({.id = DbId{2},
                        .name = old.name,
                        .created = world_.WallTime(),
                        .settings = old.settings,
                        .passwords = {catalog::HashPassword("another", 1, world_.random())},
                        .wanted = {"host-1", "host-2", "host-3"}})));
    world_.RunFor(5s);
  }

  Cluster cluster_{kHosts};
  sim::World& world_ = cluster_.world();
  sim::Machine& laptop_ = world_.AddMachine("laptop");
  std::deque<redis::Client> clients_;
};

class WrongClock : public AccessTest,
                   public testing::WithParamInterface<std::tuple<std::size_t, int>> {};

INSTANTIATE_TEST_SUITE_P(EachHost, WrongClock,
                         testing::Combine(testing::Values(0, 1, 3), testing::Values(-1, 1)));

TEST_P(WrongClock, NeitherLengthensNorShortensAnOverlap) {
  const auto [host, hours] = GetParam();
  cluster_.machine(host).runtime().SetClockError(hours * 1h);
  world_.RunFor(10s);
  redis::Client& client = Connect(host);
  ChangePassword(30s);
  world_.RunFor(25s);
  EXPECT_EQ(Do(client, {"SET", "k", "v"}), "OK");
  EXPECT_TRUE(LogsIn(Dial(host), "secret"));
  world_.RunFor(5s + redis::kRevocationTime);
  EXPECT_TRUE(client.closed());
  EXPECT_FALSE(LogsIn(Dial(host), "secret"));
}

TEST_F(AccessTest, AnOldPasswordEndsAtAHostThatWasItsPrimaryAndHasNoReplicaLeft) {
  const redis::Client& client = Connect(0);
  cluster_.Change(
      [](catalog::Database& record) { record.wanted = {"host-1", "host-2", "host-3"}; });
  ASSERT_TRUE(cluster_.Settle());
  world_.RunFor(10s);
  ChangePassword(0s);
  world_.RunFor(redis::kRevocationTime);
  EXPECT_TRUE(client.closed());
}

TEST_F(AccessTest, ADroppedTenantLearnsNothingOfItsNamesake) {
  redis::Client& old = Connect(3);
  DropAndMakeAgain();
  Connect(3, "another");
  Connect(3, "another");
  EXPECT_EQ(Do(old, {"INFO", "clients"}), "ERR the database was dropped");
  EXPECT_EQ(Do(old, {"CLIENT", "LIST"}), "ERR the database was dropped");
  EXPECT_THAT(Do(old, {"SENTINEL", "GET-MASTER-ADDR-BY-NAME", "acme"}), HasSubstr("dropped"));
}

TEST_F(AccessTest, ADroppedTenantIsDisconnectedInTheEnd) {
  for (std::size_t host = 0; host < kHosts; ++host) Connect(host);
  DropAndMakeAgain();
  redis::Client& fresh = Connect(3, "another");
  world_.RunFor(redis::kLoginTime + redis::kRevocationTime);
  for (std::size_t host = 0; host < kHosts; ++host) EXPECT_TRUE(clients_[host].closed()) << host;
  EXPECT_EQ(Do(fresh, {"SET", "k", "v"}), "OK");
}

TEST_F(AccessTest, AScriptIsNotSentOnFromAPrimaryThatStoppedWithIt) {
  redis::Client& script = Connect(3);
  redis::Client& read = Connect(3);
  ASSERT_EQ(Do(read, {"SET", "k", "v"}), "OK");
  cluster_.machine(0).runtime().Pause();
  script.Send({"EVAL_RO", "return 'ran'", "0"});
  EXPECT_EQ(Do(read, {"GET", "k"}), "v");
  EXPECT_THAT(world_.Run(script.Receive(15s)).value().text, testing::StartsWith("TRYAGAIN"));
  EXPECT_EQ(Do(script, {"EVAL_RO", "return 'ran'", "0"}), "ran");
}

TEST_F(AccessTest, SortRefusesToStoreUnderALongKey) {
  std::vector<std::string> push{"RPUSH", "list"};
  for (int i = 0; i < 2000; ++i) push.push_back(std::to_string(i));
  ASSERT_EQ(cluster_.Do(0, push), "2000");
  EXPECT_THAT(cluster_.Do(0, {"SORT", "list", "STORE", std::string(16 * kMiB, 'k')}),
              HasSubstr("key is too long"));
}

}  // namespace
}  // namespace neap::host
