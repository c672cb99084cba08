// Collections on a whole cluster: what is purged, and what a blocked client gets.
#include <gmock/gmock.h>

#include "redis/client.h"
#include "redis/pubsub/board.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using Words = std::vector<std::string>;
using testing::IsEmpty;

// The command that adds, and what it needs before each member.
const std::array<Words, 4> kAdders{{{"HSET", "a field"}, {"SADD"}, {"RPUSH"}, {"ZADD", "1"}}};

void Fill(Cluster& cluster, const Words& adder, const std::string& key, std::string_view marker,
          int members) {
  Words command{adder[0], key};
  for (int member = 0; member < members; ++member) {
    const std::string name = fmt::format("{}{}", cluster.world().random().Next(), marker);
    if (adder.size() > 1) command.push_back(adder[0] == "HSET" ? name : adder[1]);
    command.push_back(name);
  }
  ASSERT_EQ(cluster.Do(0, command), std::to_string(members));
}

class Ending : public testing::TestWithParam<Words> {};

TEST_P(Ending, LeavesNoMemberAndNoNameAfterOneInterval) {
  Cluster cluster;
  cluster.Change([](catalog::Database& record) { record.settings.slice_bytes = 8 * kKiB; });
  for (const Words& adder : kAdders) {
    for (const int members : {3, 600}) {
      Fill(cluster, adder, "secret-name", "secret-member", members);
      cluster.world().RunFor(cluster.world().random().Between(0s, Cluster::kInterval));
      ASSERT_THAT(cluster.Search("secret-member"), testing::Not(IsEmpty()));
      ASSERT_THAT(cluster.Do(1, GetParam()), testing::AnyOf("1", "OK"));
      // Its name is deleted at the same moment, however the collection ended.
      if (GetParam()[0] == "SET") cluster.Do(1, {"DEL", "secret-name"});
      cluster.world().RunFor(Cluster::kPurgeBound);
      EXPECT_THAT(cluster.Search("secret-member"), IsEmpty()) << adder[0] << members;
      // A slice whose keys have all expired asks for its rewrite only once half of the allowed
      // lateness has passed, since it may need none. See Agenda::Trigger.
      if (GetParam()[0] == "PEXPIRE" && !cluster.Search("secret-name").empty()) {
        const Duration last_resort =
            Cluster::kInterval + (schedule::Allowance(Cluster::kInterval) / 2);
        cluster.world().RunFor(last_resort + 100ms - Cluster::kPurgeBound);
      }
      EXPECT_THAT(cluster.Search("secret-name"), IsEmpty()) << adder[0] << members;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Collections, Ending,
                         testing::Values(Words{"DEL", "secret-name"},
                                         Words{"SET", "secret-name", "a string"},
                                         Words{"PEXPIRE", "secret-name", "1"},
                                         Words{"DELRANGE", "s", "t"}, Words{"FLUSHDB"}),
                         [](const auto& test) { return test.param[0]; });

TEST(Collections, ARenamedOneKeepsItsMembersAndLosesItsOldName) {
  Cluster cluster;
  Fill(cluster, kAdders[3], "secret-name", "member", 600);
  cluster.world().RunFor(Cluster::kInterval);
  ASSERT_EQ(cluster.Do(1, {"RENAME", "secret-name", "new"}), "OK");
  ASSERT_EQ(cluster.Do(1, {"COPY", "new", "copy"}), "1");
  cluster.world().RunFor(Cluster::kPurgeBound);
  EXPECT_THAT(cluster.Search("secret-name"), IsEmpty());
  EXPECT_EQ(cluster.Do(1, {"ZINTERCARD", "2", "new", "copy"}), "600");
}

TEST(Scripts, OutlastAFailoverAndArePurgedWhenFlushed) {
  Cluster cluster;
  const std::string sha = cluster.Do(0, {"SCRIPT", "LOAD", "return #'secret-text'"});
  cluster.machine(0).LosePower();
  cluster.world().RunFor(5s);
  EXPECT_EQ(cluster.Do(1, {"EVALSHA", sha, "0"}), "11");
  cluster.Start(0);
  ASSERT_TRUE(cluster.Settle());
  ASSERT_EQ(cluster.Do(1, {"SCRIPT", "FLUSH"}), "OK");
  cluster.world().RunFor(Cluster::kPurgeBound);
  EXPECT_THAT(cluster.Search("secret-text"), IsEmpty());
}

TEST(Channels, ASubscriberMissesNothingInAFailoverAndNothingStays) {
  Cluster cluster;
  sim::Machine& laptop = cluster.world().AddMachine("laptop");
  auto subscriber = std::make_unique<redis::Client>(laptop.runtime(), laptop.network(),
                                                    cluster.OptionsOf(1).self.client);
  ASSERT_TRUE(cluster.world().Run(subscriber->LogIn("acme", "secret", 1s)));
  ASSERT_TRUE(cluster.world().Run(subscriber->Call({"SUBSCRIBE", "secret-channel"}, 1s)));
  ASSERT_EQ(cluster.Do(0, {"PUBLISH", "secret-channel", "secret-1"}), "1");
  cluster.machine(0).LosePower();
  cluster.world().RunFor(2 * redis::pubsub::kRegistrationLife);
  ASSERT_EQ(cluster.Do(2, {"PUBLISH", "secret-channel", "secret-2"}), "1");
  for (const char* text : {"secret-1", "secret-2"}) {
    EXPECT_EQ(cluster.world().Run(subscriber->Receive(50ms)).value().items.at(2).text, text);
  }
  subscriber.reset();
  cluster.Start(0);
  ASSERT_TRUE(cluster.Settle());
  EXPECT_EQ(cluster.Do(2, {"PUBLISH", "secret-channel", "secret-3"}), "0");
  cluster.world().RunFor(redis::pubsub::kMessageLife + Cluster::kPurgeBound);
  EXPECT_THAT(cluster.Search("secret-"), IsEmpty());
}

class Blocked : public testing::Test {
 protected:
  // Its reply goes to the end of `replies_`.
  void Begin(std::size_t host, Words command) {
    scope_.Spawn(Keep(cluster_.Send(host, std::move(command)), replies_));
    cluster_.world().RunFor(50ms);
  }
  static Task<> Keep(Task<std::string> reply, Words& replies) {
    replies.push_back(co_await std::move(reply));
  }

  Cluster cluster_;
  Words replies_;
  Scope scope_;
};

TEST_F(Blocked, ClientsAreServedAtOnceAndInTurn) {
  for (const std::size_t host : {1, 0, 2})
    Begin(host, {"BRPOPLPUSH", "jobs", std::to_string(host), "0"});
  cluster_.world().RunFor(3s);
  for (const char* host : {"1", "0", "2"}) {
    ASSERT_EQ(cluster_.Do(0, {"LPUSH", "jobs", host}), "1");
    cluster_.world().RunFor(30ms);
    EXPECT_EQ(cluster_.Do(0, {"LINDEX", host, "0"}), host);
  }
  EXPECT_EQ(replies_, (Words{"1", "0", "2"}));
}

TEST_F(Blocked, AClientWaitsThroughAFailover) {
  Begin(1, {"BRPOPLPUSH", "jobs", "taken", "0"});
  cluster_.machine(0).LosePower();
  cluster_.world().RunFor(5s);
  ASSERT_THAT(replies_, IsEmpty());
  ASSERT_EQ(cluster_.Do(2, {"LPUSH", "jobs", "job"}), "1");
  cluster_.world().RunFor(50ms);
  EXPECT_EQ(replies_, Words{"job"});
}

TEST_F(Blocked, EveryReaderOfAStreamGetsWhatComesAfterItBegan) {
  cluster_.Do(0, {"XADD", "log", "1", "f", "v"});
  for (const std::size_t host : {0, 1, 2})
    Begin(host, {"XREAD", "BLOCK", "0", "STREAMS", "log", "$"});
  cluster_.world().RunFor(3s);
  ASSERT_THAT(replies_, IsEmpty());
  cluster_.Do(0, {"XADD", "log", "2", "f", "v"});
  cluster_.world().RunFor(30ms);
  EXPECT_EQ(replies_, Words(3));
}

TEST_F(Blocked, AClientThatHasGoneTakesNothing) {
  Begin(1, {"BRPOPLPUSH", "jobs", "taken", "0"});
  scope_.Cancel();
  cluster_.world().RunFor(50ms);
  Begin(2, {"BRPOPLPUSH", "jobs", "taken", "0"});
  ASSERT_EQ(cluster_.Do(0, {"LPUSH", "jobs", "a", "b"}), "2");
  cluster_.world().RunFor(100ms);
  EXPECT_EQ(replies_, Words{"a"});
  cluster_.world().RunFor(5s);
  EXPECT_EQ(cluster_.Do(0, {"LLEN", "jobs"}), "1");
}

}  // namespace
}  // namespace neap::host
