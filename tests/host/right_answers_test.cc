// Answers that depend on more than one command, client or clock.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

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

class AfterAFailedExec : public RightAnswers {
 protected:
  void SetUp() override {
    ASSERT_EQ(watcher_.Do({"WATCH", "k"}), "OK");
    ASSERT_EQ(client_.Do({"SET", "k", "newer"}), "OK");
    FailOnce();
    FailOnce();
  }
  void FailOnce() {
    for (const std::size_t host : {0, 1, 2}) cluster_.machine(host).Kill();
    world_.RunFor(3s);
    ASSERT_THAT(Pipeline(watcher_, block_), HasSubstr("-TRYAGAIN"));
    for (const std::size_t host : {0, 1, 2}) cluster_.Start(host);
    ASSERT_TRUE(cluster_.Settle());
  }

  Tenant& watcher_ = Connect(3);
  const std::vector<Command> block_{{"MULTI"}, {"SET", "k", "stale"}, {"SCAN", "0"}, {"EXEC"}};
};

TEST_F(AfterAFailedExec, TheSameBlockIsStillGuarded) {
  EXPECT_EQ(Pipeline(watcher_, block_), "OK, QUEUED, QUEUED, (nil)");
  EXPECT_EQ(watcher_.Do({"GET", "k"}), "newer");
  EXPECT_EQ(Pipeline(watcher_, block_), "OK, QUEUED, QUEUED, [OK [0 [k]]]");
}

TEST_F(AfterAFailedExec, EvenAfterATryThatWasRefusedAsItWasQueued) {
  ASSERT_THAT(Pipeline(watcher_, {{"MULTI"}, {"SET"}, {"EXEC"}}), HasSubstr("-EXECABORT"));
  EXPECT_EQ(Pipeline(watcher_, block_), "OK, QUEUED, QUEUED, (nil)");
}

TEST_F(AfterAFailedExec, AnotherBlockIsNot) {
  EXPECT_EQ(Pipeline(watcher_, {{"MULTI"}, {"SET", "k", "other"}, {"EXEC"}}), "OK, QUEUED, [OK]");
}

TEST_F(AfterAFailedExec, ANewWatchStartsAfresh) {
  ASSERT_EQ(watcher_.Do({"WATCH", "k"}), "OK");
  EXPECT_EQ(Pipeline(watcher_, block_), "OK, QUEUED, QUEUED, [OK [0 [k]]]");
}

TEST_F(RightAnswers, TimeIsTheDatabasesAndNotAHostsWrongClock) {
  cluster_.machine(3).runtime().SetClockError(-1h);
  EXPECT_LE(std::abs(Error(Connect(3).Do({"TIME"}).substr(1))), 1);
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

TEST_F(RightAnswers, EveryBlockedReaderGetsAnEntryBeforeItCanBeRemoved) {
  const std::vector<Command> removals{{"DEL", "s"},
                                      {"XDEL", "s", "1-1"},
                                      {"XTRIM", "s", "MAXLEN", "0"},
                                      {"XADD", "s", "NOMKSTREAM", "MAXLEN", "1", "2-1", "f", "w"},
                                      {"FLUSHDB"}};
  for (const Command& removal : removals) {
    Pipeline(client_, {{"DEL", "s"}, {"XGROUP", "CREATE", "s", "g", "$", "MKSTREAM"}});
    const std::vector<Tenant*> readers{
        &Block({"XREAD", "BLOCK", "1000", "STREAMS", "s", "$"}),
        &Block({"XREAD", "BLOCK", "1000", "STREAMS", "s", "$"}),
        &Block({"XREADGROUP", "GROUP", "g", "c", "BLOCK", "1000", "STREAMS", "s", ">"})};
    const Duration began = world_.elapsed();
    Pipeline(client_, {{"XADD", "s", "1-1", "f", "v"}, removal});
    EXPECT_LT(world_.elapsed() - began, 100ms);
    for (Tenant* reader : readers)
      EXPECT_EQ(reader->Receive(), "[[s [[1-1 [f v]]]]]") << removal[0];
  }
}

TEST_F(RightAnswers, ACommandGivesWayToBlockedClientsAtKeysThatItDoesNotName) {
  Command many_keys(300, "other");
  many_keys.front() = "DEL";
  many_keys.back() = "l";
  const std::vector<Command> removals{{"FLUSHDB"},
                                      {"FLUSHALL"},
                                      {"DELRANGE", "a", "z"},
                                      {"SORT", "none", "STORE", "l"},
                                      {"EVAL", "redis.call('DEL', 'l')", "0"},
                                      {"BLPOP", "l", "0.01"},
                                      many_keys};
  for (const Command& removal : removals) {
    Tenant& first = Block({"BLPOP", "l", "1"});
    Tenant& second = Block({"BLPOP", "l", "1"});
    const Duration began = world_.elapsed();
    Pipeline(client_, {{"RPUSH", "l", "a", "b"}, removal});
    EXPECT_LT(world_.elapsed() - began, 100ms);
    EXPECT_EQ(first.Receive(), "[l a]") << removal[0];
    EXPECT_EQ(second.Receive(), "[l b]") << removal[0];
  }
}

TEST_F(RightAnswers, AFastReaderDoesNotEndASlowOnesPrecedence) {
  Tenant& slow = Block({"XREAD", "BLOCK", "1000", "STREAMS", "s", "$"});
  cluster_.machine(3).network().conditions().latency = {30ms, 30ms};
  Pipeline(
      client_,
      {{"XADD", "s", "1-1", "f", "v"}, {"XREAD", "BLOCK", "1", "STREAMS", "s", "0"}, {"DEL", "s"}});
  EXPECT_EQ(slow.Receive(), "[[s [[1-1 [f v]]]]]");
}

TEST_F(RightAnswers, AReaderThatFoundNothingAndWaitsOnGetsTheNextEntry) {
  ASSERT_EQ(client_.Do({"XGROUP", "CREATE", "s", "g", "$", "MKSTREAM"}), "OK");
  std::vector<Tenant*> readers;
  std::vector<Command> adds;
  for (const std::string id : {"1-1", "2-1", "3-1"}) {
    readers.push_back(&Block(
        {"XREADGROUP", "GROUP", "g", id, "COUNT", "1", "BLOCK", "1000", "STREAMS", "s", ">"}));
    adds.push_back({"XADD", "s", "MAXLEN", "1", id, "f", "v"});
  }
  Pipeline(client_, adds);
  for (Tenant* reader : readers) EXPECT_THAT(reader->Receive(), StartsWith("[[s"));
}

TEST_F(RightAnswers, SoDoesOneThatWaitsAtTwoStreams) {
  for (const char* key : {"a", "b"}) {
    ASSERT_EQ(client_.Do({"XGROUP", "CREATE", key, "g", "$", "MKSTREAM"}), "OK");
  }
  std::vector<Tenant*> readers;
  std::vector<Command> adds;
  for (const std::string id : {"1-1", "2-1", "3-1"}) {
    readers.push_back(&Block({"XREADGROUP", "GROUP", "g", id, "COUNT", "1", "BLOCK", "1000",
                              "STREAMS", "a", "b", ">", ">"}));
    adds.push_back({"XADD", adds.empty() ? "a" : "b", "MAXLEN", "1", id, "f", "v"});
  }
  Pipeline(client_, adds);
  const auto served = std::ranges::count_if(
      readers, [](Tenant* reader) { return reader->Receive().starts_with("[["); });
  EXPECT_EQ(served, 3);
}

TEST_F(RightAnswers, AClientBetweenTwoVigilsGetsAPush) {
  cluster_.machine(3).network().conditions().latency = {5ms, 5ms};
  for (Duration waited = 1890ms; waited < 1950ms; waited += 2ms) {
    Tenant& waiter = Block({"BLPOP", "l", "5"});
    world_.RunFor(waited);
    EXPECT_EQ(Pipeline(client_, {{"RPUSH", "l", "a"}, {"DEL", "l"}}), "1, 0");
    ASSERT_EQ(waiter.Receive(), "[l a]") << ToSeconds(waited);
  }
}

TEST_F(RightAnswers, AClientWhoseWaitHasEndedHoldsNobodyUp) {
  Tenant& waiter = Block({"BLPOP", "l", "1"});
  waiter.Receive();
  const Duration began = world_.elapsed();
  EXPECT_EQ(Pipeline(client_, {{"RPUSH", "l", "a"}, {"DEL", "l"}}), "1, 1");
  EXPECT_LT(world_.elapsed() - began, 100ms);
}

TEST_F(RightAnswers, AReaderThatHasGoneDoesNotHoldUpAStreamWithRoom) {
  Block({"XREAD", "BLOCK", "0", "STREAMS", "s", "$"});
  clients_.pop_back();
  world_.RunFor(10ms);
  const Duration began = world_.elapsed();
  Pipeline(client_, std::vector<Command>(15, {"XADD", "s", "MAXLEN", "~", "100", "*", "f", "v"}));
  EXPECT_EQ(client_.Do({"XTRIM", "s", "MAXLEN", "50"}), "0");
  EXPECT_LT(world_.elapsed() - began, 100ms);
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

TEST_F(RightAnswers, NorDoThoseThatWaitOnManyKeys) {
  cluster_.Change([](catalog::Database& record) { record.settings.max_operations_per_s = 10; });
  Command pop{"BRPOP"};
  for (int i = 0; i < 40; ++i) pop.push_back(fmt::format("queue-{}", i));
  pop.emplace_back("0");
  for (int i = 0; i < 30; ++i, world_.RunFor(500ms)) Block(pop);
  world_.RunFor(10s);
  EXPECT_EQ(client_.Do({"GET", "k"}), "(nil)");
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

TEST_F(RightAnswers, SoIsOneThatCouldNeverFitInMemory) {
  Options options = cluster_.OptionsOf(0);
  options.request_bytes = 8 * kMiB;
  cluster_.machine(0).Kill();
  cluster_.Start(0, options);
  ASSERT_TRUE(cluster_.Settle());
  for (int i = 1; i <= 100; ++i) {
    ASSERT_EQ(cluster_.Do(0, {"RPUSH", "long", std::string(100'000, 'v')}), std::to_string(i));
  }
  EXPECT_THAT(
      Pipeline(Connect(0),
               {{"INCR", "a"}, {"SORT", "long", "ALPHA", "STORE", "sorted"}, {"INCR", "a"}}),
      ::testing::MatchesRegex("1, -ERR it needs more than this database's share.*, 2"));
}

// Bug 31.2.
TEST_F(RightAnswers, WritesBehindAnAuthThatCouldNotBeCheckedDoNotGoToTheOldFamily) {
  Tenant& client = Connect(3);
  ASSERT_EQ(client.Do({"GET", "k"}), "(nil)");
  world_.consensus().SetDown(true);
  for (const std::size_t host : {0, 1, 2}) cluster_.machine(host).runtime().Pause();
  world_.RunFor(10s);
  client.Send({"AUTH", "acme/cluster/1", "secret"});
  ASSERT_THAT(client.Receive(), StartsWith("-TRYAGAIN"));
  EXPECT_EQ(client.Do({"PING"}), "(closed)");
}

TEST_F(RightAnswers, WritesBehindAnAuthThatCouldNotBeCheckedDoNotGoToTheOldDatabase) {
  world_.consensus().SetDown(true);
  EXPECT_THAT(Pipeline(client_, {{"AUTH", "other", "secret"}, {"SET", "k", "other's"}}),
              StartsWith("-TRYAGAIN"));
  EXPECT_EQ(Connect(0).Do({"GET", "k"}), "(nil)");
}

TEST_F(RightAnswers, NorDoThoseBehindASelectOfUnknownOutcomeGoToTheOldFamily) {
  cluster_.Change([](catalog::Database& record) {
    record.settings.families.push_back(fmt::format("added-{}", ++record.settings.added_families));
  });
  world_.RunFor(2s);
  Tenant& client = Connect(3);
  ASSERT_EQ(Pipeline(client, {{"GET", "k"}, {"MULTI"}, {"SELECT", "1"}, {"SET", "a", "1"}}),
            "(nil), OK, QUEUED, QUEUED");
  // No other primary can say in time what became of it.
  world_.consensus().SetDown(true);
  world_.timeline().After(4s, [this] { world_.consensus().SetDown(false); });
  cluster_.machine(0).runtime().Pause();
  EXPECT_THAT(Pipeline(client, {{"EXEC"}, {"SET", "k", "second family's"}}),
              testing::AllOf(StartsWith("-ERR outcome unknown"), testing::EndsWith("(closed)")));
  EXPECT_EQ(Connect(1).Do({"GET", "k"}), "(nil)");
}

TEST_F(RightAnswers, NorThoseBehindASelectInABlockThatWasRefused) {
  cluster_.Change([](catalog::Database& record) {
    record.settings.families.push_back(fmt::format("added-{}", ++record.settings.added_families));
  });
  world_.RunFor(2s);
  const std::string greedy = "local t = {} for i = 1, 1e9 do t[i] = i end";
  EXPECT_THAT(Pipeline(client_, {{"MULTI"},
                                 {"SELECT", "1"},
                                 {"EVAL", greedy, "0"},
                                 {"EXEC"},
                                 {"SET", "k", "second family's"}}),
              HasSubstr("-ERR transaction changed nothing"));
  EXPECT_EQ(Connect(0).Do({"GET", "k"}), "(nil)");
}

TEST_F(RightAnswers, OrInOneThatFoundNoPrimary) {
  cluster_.Change([](catalog::Database& record) {
    record.settings.families.push_back(fmt::format("added-{}", ++record.settings.added_families));
  });
  world_.RunFor(2s);
  Tenant& client = Connect(3);
  ASSERT_EQ(Pipeline(client, {{"GET", "k"}, {"MULTI"}, {"SELECT", "1"}, {"SET", "a", "1"}}),
            "(nil), OK, QUEUED, QUEUED");
  for (const std::size_t host : {0, 1, 2}) cluster_.machine(host).Kill();
  world_.RunFor(2s);
  client.Send({"EXEC"});
  client.Send({"SET", "k", "second family's"});
  EXPECT_THAT(client.Receive(), StartsWith("-TRYAGAIN"));
  for (const std::size_t host : {0, 1, 2}) cluster_.Start(host);
  EXPECT_EQ(client.Receive(), "(closed)");
  world_.RunFor(10s);
  EXPECT_EQ(Connect(0).Do({"GET", "k"}), "(nil)");
}

TEST_F(RightAnswers, InfoCountsTheKeysWhileAFamilyIsBeingAdded) {
  ASSERT_EQ(client_.Do({"SET", "k", "v"}), "OK");
  catalog::Database record = cluster_.Record();
  record.settings.families.push_back(fmt::format("added-{}", ++record.settings.added_families));
  ++record.version;
  // Its primary has heard of the family, but can't yet begin the epoch that opens it.
  world_.consensus().SetDown(true);
  cluster_.replica(0).Learn(record);
  EXPECT_THAT(client_.Do({"INFO", "keyspace"}), HasSubstr("db0:keys=1"));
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
  EXPECT_FALSE(commits({"EVAL", "redis.pcall('SADD', 'k', ARGV[1])", "0", member}));
  EXPECT_FALSE(commits({"EVAL", "redis.call('KEYS', '*' .. string.rep('x', 300))", "0"}));
  EXPECT_FALSE(commits({"EVAL", "local t = {} for i = 1, 300 do t = {t} end return t", "0"}));

  EXPECT_TRUE(commits({"LPUSH", "a", "another type"}));
  EXPECT_TRUE(commits({"SETRANGE", "k", "100000000", "x"}));
  EXPECT_TRUE(commits({"XREADGROUP", "GROUP", "over the limit", "c", "STREAMS", "k", ">"}));
  EXPECT_TRUE(commits({"EVAL", "return redis.error_reply('ERR over the limit')", "0"}));
}

TEST_F(RightAnswers, AScriptThatPassesAnyLimitChangesNothing) {
  const auto keeps_its_write = [&](const std::string& step) {
    const std::string script =
        "local function x(n) return string.rep('x', n) end redis.call('SET', 'a', 1) " + step;
    EXPECT_THAT(client_.Do({"EVAL", script, "0"}), StartsWith("-")) << step;
    return client_.Do({"DEL", "a"}) == "1";
  };
  for (const char* step : {
           "redis.call('SADD', 's', x(65000))",
           "redis.pcall('SADD', 's', x(65000))",
           "pcall(redis.call, 'SET', x(70000), 1)",
           "redis.call('PUBLISH', x(1100), 'hi')",
           "redis.call('RPUSH', 'l', x(16000000))",
           "redis.call('SET', 'b', x(17000000))",
           "local s = x(14000000) redis.call('MSET', 'a', s, 'b', s, 'c', s, 'd', s, 'e', s)",
           "redis.call('SETRANGE', 'b', 100000000, 'x')",
           "redis.call('SETBIT', 'b', 1000000000, 1)",
           "redis.call('KEYS', '*' .. x(300))",
           "redis.call('KEYS', x(70000))",
           "redis.call('SCAN', 0, 'MATCH', '*' .. x(300))",
       }) {
    EXPECT_FALSE(keeps_its_write(step)) << step;
  }
  EXPECT_TRUE(keeps_its_write("redis.call('LPUSH', 'a', 'another type')"));
  EXPECT_TRUE(keeps_its_write("redis.call('SETBIT', 'b', -1, 1)"));
}

}  // namespace
}  // namespace neap::host
