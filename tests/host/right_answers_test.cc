// Answers that depend on more than one command, client or clock.
#include <gmock/gmock.h>

#include <list>

#include "tests/host/tenant.h"

namespace neap::host {
namespace {

using ::testing::HasSubstr;
using ::testing::StartsWith;

class RightAnswers : public ::testing::Test {
 protected:
  using Command = std::vector<std::string>;

  Tenant& Connect(std::size_t host) { return clients_.emplace_back(cluster_, laptop_, host); }
  // The replies, joined by commas.
  static std::string Pipeline(Tenant& client, const std::vector<Command>& commands) {
    for (const Command& command : commands) client.Send(command);
    std::vector<std::string> replies;
    while (replies.size() < commands.size()) replies.push_back(client.Receive());
    return fmt::to_string(fmt::join(replies, ", "));
  }
  Tenant& Block(const Command& command) {
    Tenant& waiter = Connect(3);
    waiter.Send(command);
    world_.RunFor(100ms);
    return waiter;
  }
  // In seconds, how far the number at the start of the text is ahead of the true time.
  std::int64_t Error(const std::string& text, std::int64_t per_second = 1) {
    return (std::stoll(text) / per_second) - (world_.WallTime().time_since_epoch() / 1s);
  }

  Cluster cluster_{4};
  sim::World& world_ = cluster_.world();
  sim::Machine& laptop_ = world_.AddMachine("laptop");
  std::list<Tenant> clients_;
  Tenant& client_ = Connect(0);
};

TEST_F(RightAnswers, TimeIsTheDatabasesAndNotAHostsWrongClock) {
  cluster_.machine(3).runtime().SetClockError(-1h);
  for (const Format format : {Format::kV2, kNewestFormat}) {
    cluster_.machine(3).runtime().set_format(format);
    EXPECT_LE(std::abs(Error(Connect(3).Do({"TIME"}).substr(1))), 1);
  }
}

TEST_F(RightAnswers, WhileTwoClocksDifferNeitherTimeNorANewEntryIsBehind) {
  ASSERT_EQ(client_.Do({"SET", "before", "v"}), "OK");
  for (const std::size_t host : {0, 1, 2, 3}) cluster_.machine(host).Kill();
  world_.RunFor(40s);
  cluster_.machine(1).runtime().SetClockError(-40s);
  for (const std::size_t host : {0, 1}) cluster_.Start(host);
  world_.RunFor(10s);
  Tenant& client = Connect(0);
  EXPECT_LE(std::abs(Error(client.Do({"TIME"}).substr(1))), 1);
  EXPECT_LE(std::abs(Error(client.Do({"EVAL_RO", "return redis.call('time')[1]", "0"}))), 1);
  EXPECT_LE(std::abs(Error(client.Do({"XADD", "log", "*", "f", "v"}), 1000)), 1);
}

TEST_F(RightAnswers, BlockedClientsGetAPushBeforeAnyLaterCommand) {
  Tenant& first = Block({"BLPOP", "signal", "3"});
  Tenant& second = Block({"BLPOP", "signal", "3"});
  EXPECT_EQ(Pipeline(client_, {{"RPUSH", "signal", "a", "b", "c"}, {"LPOP", "signal"}}), "3, c");
  EXPECT_EQ(first.Receive(), "[signal a]");
  EXPECT_EQ(second.Receive(), "[signal b]");

  Tenant& third = Block({"BZPOPMIN", "ranks", "3"});
  EXPECT_EQ(client_.Do({"ZADD", "ranks", "1", "m"}), "1");
  EXPECT_EQ(client_.Do({"DEL", "ranks"}), "0");
  EXPECT_EQ(third.Receive(), "[ranks m 1]");
}

TEST_F(RightAnswers, ABlockedClientThatHasGoneHoldsNobodyUpForLong) {
  Block({"BLPOP", "signal", "0"});
  clients_.pop_back();
  world_.RunFor(10ms);
  ASSERT_EQ(client_.Do({"RPUSH", "signal", "a"}), "1");
  client_.Send({"LPOP", "signal"});
  EXPECT_EQ(client_.Receive(600ms), "a");
}

TEST_F(RightAnswers, ABlockedClientWaitsOnPastAnotherType) {
  Tenant& popper = Block({"BLPOP", "other", "signal", "3"});
  Tenant& reader = Block({"XREAD", "BLOCK", "1000", "STREAMS", "other", "$"});
  ASSERT_EQ(client_.Do({"SET", "other", "1"}), "OK");
  EXPECT_EQ(reader.Receive(), "(nil)");
  ASSERT_EQ(client_.Do({"RPUSH", "signal", "go"}), "1");
  EXPECT_EQ(popper.Receive(), "[signal go]");
  EXPECT_THAT(popper.Do({"BLPOP", "other", "signal", "3"}), StartsWith("-WRONGTYPE"));
}

TEST_F(RightAnswers, IdleBlockedClientsUseUpNoOperations) {
  cluster_.Change([](catalog::Database& record) { record.settings.max_operations_per_s = 10; });
  std::vector<Tenant*> waiters;
  for (int i = 0; i < 60; ++i, world_.RunFor(100ms)) waiters.push_back(&Block({"BLPOP", "q", "0"}));
  world_.RunFor(10s);
  Command push{"RPUSH", "q"};
  push.resize(2 + waiters.size(), "job");
  ASSERT_EQ(client_.Do(push), "60");
  for (Tenant* waiter : waiters) ASSERT_EQ(waiter->Receive(), "[q job]");
}

TEST_F(RightAnswers, ACommandThatCannotBeServedIsRefusedAloneInItsPipeline) {
  ASSERT_EQ(client_.Do({"SET", "before", "v"}), "OK");
  for (const std::size_t host : {0, 1, 2, 3}) cluster_.machine(host).Kill();
  world_.RunFor(5min);
  cluster_.machine(1).runtime().SetClockError(-5min);
  for (const std::size_t host : {0, 1}) cluster_.Start(host);
  world_.RunFor(10s);
  for (const std::size_t host : {0, 1}) {
    EXPECT_THAT(Pipeline(Connect(host), {{"INCR", fmt::format("a{}", host)},
                                         {"SET", "k", "v", "EX", "20"},
                                         {"INCR", fmt::format("a{}", host)}}),
                ::testing::MatchesRegex("1, -TRYAGAIN cannot set a time to live.*, 2"));
  }
}

TEST_F(RightAnswers, ABlockIsUndoneWholeIfALimitStopsOneOfItsWrites) {
  const std::string greedy =
      "redis.call('SET', 'b', 1) local t = {} for i = 1, 1e9 do t[i] = i end";
  const std::string loud =
      "local s = string.rep('x', 2^20) local t = {} for i = 1, 70 do t[i] = s end "
      "redis.call('SET', 'b', 1) return t";
  for (const std::string& script : {greedy, loud}) {
    EXPECT_THAT(Pipeline(client_, {{"MULTI"}, {"SET", "a", "1"}, {"EVAL", script, "0"}, {"EXEC"}}),
                HasSubstr("-ERR transaction changed nothing"));
    EXPECT_EQ(client_.Do({"EXISTS", "a", "b"}), "0");
  }
}

TEST_F(RightAnswers, OrIfALimitThatRedisLacksRefusesOne) {
  const std::string member(100 * kKiB, 'm');
  const auto commits = [&](const Command& command) {
    Pipeline(client_, {{"MULTI"}, {"SET", "a", "1"}, command, {"EXEC"}});
    return client_.Do({"DEL", "a"}) == "1";
  };
  EXPECT_FALSE(commits({"SADD", "k", member}));
  EXPECT_FALSE(commits({"PUBLISH", member, "hello"}));
  EXPECT_FALSE(commits({"XGROUP", "CREATE", "k", member, "0", "MKSTREAM"}));
  EXPECT_FALSE(commits({"EVAL", "redis.call('SADD', 'k', ARGV[1])", "0", member}));

  EXPECT_TRUE(commits({"LPUSH", "a", "another type"}));
  EXPECT_TRUE(commits({"SETRANGE", "k", "100000000", "x"}));
  EXPECT_TRUE(commits({"EVAL", "redis.pcall('SADD', 'k', ARGV[1])", "0", member}));
  EXPECT_TRUE(commits({"EVAL", "return redis.error_reply('ERR over the limit')", "0"}));
}

}  // namespace
}  // namespace neap::host
