// The places of blocked clients: none is lost while its client waits, and none is left afterwards.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <list>

#include "collections/tree.h"
#include "tests/host/every_clock.h"
#include "tests/host/tenant.h"

namespace neap::host {
namespace {

using Command = std::vector<std::string>;
using ::testing::HasSubstr;

class Precedence : public ::testing::Test {
 protected:
  Tenant& Connect(std::size_t host) { return clients_.emplace_back(cluster_, laptop_, host); }
  Tenant& Block(const Command& command) {
    Tenant& waiter = Connect(3);
    waiter.Send(command);
    world_.RunFor(20ms);
    return waiter;
  }
  // Returns how long it took.
  Duration Pipeline(const std::vector<Command>& commands) {
    const Duration began = world_.elapsed();
    for (const Command& command : commands) client_.Send(command);
    for (std::size_t i = 0; i < commands.size(); ++i) client_.Receive();
    return world_.elapsed() - began;
  }
  // Of a new group, at the end of the stream "s".
  std::vector<Tenant*> BlockConsumers(int count) {
    EXPECT_EQ(client_.Do({"XGROUP", "CREATE", "s", "g", "$", "MKSTREAM"}), "OK");
    std::vector<Tenant*> consumers(count);
    for (Tenant*& consumer : consumers) {
      consumer = &Block(
          {"XREADGROUP", "GROUP", "g", "c", "COUNT", "1", "BLOCK", "1500", "STREAMS", "s", ">"});
    }
    return consumers;
  }
  static void ExpectAllServed(const std::vector<Tenant*>& consumers) {
    for (Tenant* consumer : consumers) EXPECT_THAT(consumer->Receive(), HasSubstr("[[s"));
  }
  // A read is outdated, and holds writers off from 200 to 400 ms from now while it is run again.
  Task<> ReadSlowly() {
    const auto body = [this](engine::Transaction& transaction) -> Task<Result<>> {
      NEAP_CO_TRY(co_await transaction.Get(0, "hot"));
      co_await io::Sleep(cluster_.machine(0).runtime(), 200ms);
      co_return {};
    };
    EXPECT_TRUE(co_await cluster_.replica(0).primary()->Serve({}, body));
  }

  Cluster cluster_{4};
  sim::World& world_ = cluster_.world();
  sim::Machine& laptop_ = world_.AddMachine("laptop");
  std::list<Tenant> clients_;
  Tenant& client_ = Connect(0);
  Scope reading_;
};

TEST_F(Precedence, ABlockInAPushsPipelineDoesNotTakeWhatAWaiterIsOwed) {
  laptop_.network().conditions().split_chance = 0;
  Tenant& waiter = Block({"BLPOP", "k", "1"});
  Pipeline({{"RPUSH", "k", "a"}, {"MULTI"}, {"LPOP", "k"}, {"EXEC"}});
  EXPECT_EQ(waiter.Receive(), "[k a]");
}

TEST_F(Precedence, NorDoesASearchThatStoresItsPlacesThere) {
  laptop_.network().conditions().split_chance = 0;
  ASSERT_EQ(client_.Do({"GEOADD", "places", "0", "0", "place"}), "1");
  Tenant& waiter = Block({"BZPOPMIN", "k", "1"});
  Pipeline({{"ZADD", "k", "1", "a"}, {"GEORADIUS", "places", "0", "0", "1", "km", "STORE", "k"}});
  EXPECT_EQ(waiter.Receive(), "[k a 1]");
}

// Once it is trimmed to one page, an XADD leaves its head as it was.
TEST_F(Precedence, ConsumersOfALargeStreamEachGetAnEntryBeforeItIsTrimmed) {
  std::vector<Command> adds;
  for (int i = 1; i <= 300; ++i) {
    adds.push_back({"XADD", "s", fmt::format("0-{}", i), "f", std::string(30, 'v')});
  }
  Pipeline(adds);
  const std::vector<Tenant*> consumers = BlockConsumers(5);
  EXPECT_LT(Pipeline(std::vector<Command>(5, {"XADD", "s", "MAXLEN", "1", "*", "f", "v"})), 300ms);
  ExpectAllServed(consumers);
}

TEST_F(Precedence, SoDoTheyIfSeveralProducersTrim) {
  const std::vector<Tenant*> consumers = BlockConsumers(4);
  for (Tenant* producer : {&Connect(0), &Connect(0), &Connect(0), &Connect(0)}) {
    producer->Send({"XADD", "s", "MAXLEN", "1", "*", "f", "v"});
  }
  ExpectAllServed(consumers);
}

TEST_F(Precedence, OrIfTheyTrimByAge) {
  const std::vector<Tenant*> consumers = BlockConsumers(4);
  for (Tenant* producer : {&Connect(0), &Connect(0), &Connect(0), &Connect(0)}) {
    producer->Send({"XTRIM", "s", "MINID", "9999999999999"});
    producer->Send({"XADD", "s", "*", "f", "v"});
  }
  ExpectAllServed(consumers);
}

TEST_F(Precedence, ItHoldsWhileAnotherTransactionHoldsWritersOff) {
  Tenant& waiter = Block({"BLPOP", "l", "1.5"});
  Tenant& pusher = Connect(0);
  reading_.Spawn(ReadSlowly());
  world_.RunFor(10ms);
  ASSERT_EQ(client_.Do({"SET", "hot", "v"}), "OK");
  world_.RunFor(250ms);
  pusher.Send({"RPUSH", "l", "a"});
  world_.RunFor(10ms);
  Pipeline({{"MULTI"}, {"DEL", "l"}, {"SET", "k", "v"}, {"EXEC"}});
  EXPECT_EQ(waiter.Receive(), "[l a]");
}

TEST_F(Precedence, EvenForAClientThatBlocksMeanwhile) {
  reading_.Spawn(ReadSlowly());
  world_.RunFor(10ms);
  ASSERT_EQ(client_.Do({"SET", "hot", "v"}), "OK");
  world_.RunFor(250ms);
  Tenant& waiter = Block({"BLPOP", "l", "1.5"});
  Pipeline({{"RPUSH", "l", "a"}, {"DEL", "l"}});
  EXPECT_EQ(waiter.Receive(), "[l a]");
}

TEST_F(Precedence, AGroupsConsumersAreServedInOrderWhateverTheirHosts) {
  ASSERT_EQ(client_.Do({"XGROUP", "CREATE", "s", "g", "$", "MKSTREAM"}), "OK");
  const std::vector<Tenant*> consumers{&Connect(3), &Connect(0), &Connect(1)};
  const auto read = [this](Tenant* consumer) {
    consumer->Send({"XREADGROUP", "GROUP", "g", "c", "BLOCK", "0", "STREAMS", "s", ">"});
    world_.RunFor(20ms);
  };
  std::ranges::for_each(consumers, read);
  for (std::size_t job = 1; job < 10; ++job) {
    Tenant* const first = consumers[(job - 1) % consumers.size()];
    const std::string id = client_.Do({"XADD", "s", "*", "f", "v"});
    ASSERT_THAT(first->Receive(100ms), HasSubstr(id)) << job;
    read(first);
  }
}

TEST_F(Precedence, OneWhoseHostIsFrozenDoesNotKeepAJobFromTheNext) {
  BlockConsumers(1);
  Tenant& next = Connect(0);
  next.Send({"XREADGROUP", "GROUP", "g", "d", "BLOCK", "0", "STREAMS", "s", ">"});
  world_.RunFor(20ms);
  cluster_.machine(3).runtime().Pause();
  const std::string id = client_.Do({"XADD", "s", "*", "f", "v"});
  EXPECT_THAT(next.Receive(50ms), HasSubstr(id));
}

TEST_F(Precedence, APlaceOutlastsATryWhoseReplyNeededMoreRoom) {
  Tenant& reader = Block({"XREAD", "BLOCK", "1000", "STREAMS", "s", "$"});
  cluster_.machine(3).network().conditions().latency = {20ms, 20ms};
  Pipeline({{"XADD", "s", "1-1", "f", std::string(200 * kKiB, 'v')}, {"DEL", "s"}});
  EXPECT_TRUE(reader.Receive().starts_with("[[s [[1-1"));
}

TEST_F(Precedence, APlacePassesOnFromATakerThatTookFromAnotherKey) {
  Tenant& first = Block({"BLPOP", "b", "a", "1"});
  Tenant& second = Block({"BLPOP", "a", "1"});
  Pipeline({{"MULTI"}, {"RPUSH", "a", "y"}, {"RPUSH", "b", "x"}, {"EXEC"}, {"DEL", "a"}});
  EXPECT_THAT(first.Receive() + second.Receive(), HasSubstr("[a y]"));
}

TEST_F(Precedence, HoweverManyOfThemThereAre) {
  Block({"BLPOP", "high", "low", "3"});
  Block({"BLPOP", "high", "low", "3"});
  Block({"BLPOP", "high", "low", "3"});
  Block({"BLPOP", "low", "3"});
  Pipeline({{"RPUSH", "low", "job"}, {"RPUSH", "high", "a", "b", "c"}});
  world_.RunFor(100ms);
  EXPECT_EQ(client_.Do({"LPOP", "low"}), "(nil)");
}

TEST_F(Precedence, ItHoldsWhicheverHostHasHeardOfARiseInFormat) {
  for (const Format primarys : {kOldestLiveFormat, kNewestFormat}) {
    for (const Format clients : {kOldestLiveFormat, kNewestFormat}) {
      cluster_.machine(0).runtime().set_format(primarys);
      cluster_.machine(3).runtime().set_format(clients);
      EXPECT_EQ(Block({"BLMOVE", "l", "m", "LEFT", "LEFT", "0.1"}).Receive(), "(nil)");
      for (Tenant* waiter : {&Block({"BLPOP", "l", "0"}), &Block({"BLPOP", "l", "0"})}) {
        EXPECT_LT(Pipeline({{"RPUSH", "l", "a"}, {"DEL", "l"}}), 100ms);
        EXPECT_EQ(waiter->Receive(1s), "[l a]");
        world_.RunFor(50ms);
      }
    }
  }
}

// The second in line stands by for the first job, finds nothing, and may be out of time by then.
TEST_F(Precedence, AWaitLeavesNoPlaceWhereverAPushFallsInItsEnd) {
  cluster_.machine(3).network().conditions().latency = {2ms, 2ms};
  Tenant& first = Connect(3);
  Tenant& second = Connect(3);
  for (Duration pause = 60ms; pause < 110ms; pause += 2ms) {
    for (Duration between = 10ms; between < 40ms; between += 2ms) {
      first.Send({"BLPOP", "l", "1"});
      world_.RunFor(5ms);
      second.Send({"BLPOP", "l", "0.1"});
      world_.RunFor(pause);
      Pipeline({{"RPUSH", "l", "a"}});
      world_.RunFor(between);
      ASSERT_LT(Pipeline({{"RPUSH", "l", "b"}, {"DEL", "l"}}), 100ms)
          << ToSeconds(pause) << " " << ToSeconds(between);
      first.Receive();
      second.Receive();
    }
  }
}

TEST_F(Precedence, NorDoesAClientThatHangsUp) {
  Block({"BLPOP", "l", "0"});
  Block({"XREAD", "BLOCK", "0", "STREAMS", "s", "$"});
  clients_.pop_back();
  clients_.pop_back();
  world_.RunFor(10ms);
  EXPECT_LT(Pipeline({{"RPUSH", "l", "a"}, {"XADD", "s", "*", "f", "v"}, {"DEL", "l", "s"}}),
            100ms);
}

TEST_F(Precedence, RemovalsOfOtherKeysDoNotWaitForAStreamsReader) {
  cluster_.Change([](catalog::Database& record) {
    record.settings.families.push_back(fmt::format("added-{}", ++record.settings.added_families));
  });
  world_.RunFor(2s);
  Block({"XREAD", "BLOCK", "0", "STREAMS", "s", "$"});
  cluster_.machine(3).runtime().Pause();
  Command unlink(500, "other");
  unlink.front() = "UNLINK";
  EXPECT_LT(Pipeline({{"XADD", "s", "*", "f", "v"}, unlink}), 100ms);
  ASSERT_EQ(client_.Do({"SELECT", "1"}), "OK");
  EXPECT_LT(Pipeline({{"FLUSHDB"}}), 100ms);
  EXPECT_GT(Pipeline({{"SELECT", "0"}, {"FLUSHDB"}}), 200ms);
}

TEST_F(Precedence, ThePlaceOfAClientWhoseHostIsFrozenLapses) {
  Block({"XREAD", "BLOCK", "0", "STREAMS", "s", "t", "$", "$"});
  cluster_.machine(3).runtime().Pause();
  const std::vector<Command> churn{
      {"XADD", "s", "*", "f", "v"}, {"DEL", "s"}, {"XADD", "t", "*", "f", "v"}, {"DEL", "t"}};
  for (const Command& command : churn) EXPECT_LT(Pipeline({command}), 600ms);
  world_.RunFor(200ms);
  EXPECT_LT(Pipeline(churn), 100ms);
}

// A script that pushes is outdated, and its second run holds writers off for as long as its first.
TEST_F(Precedence, AWriteThatWaitsForItsTurnGivesWayForWhatIsPushedMeanwhile) {
  const auto push_slowly = [this](Duration run) -> Task<> {
    const auto body = [&](engine::Transaction& transaction) -> Task<Result<>> {
      NEAP_CO_TRY(co_await transaction.Get(0, "hot"));
      co_await io::Sleep(cluster_.machine(0).runtime(), run);
      collections::Tree list(transaction, {0, "l"}, collections::Type::kList);
      NEAP_CO_TRY(co_await list.Insert(0, {.value = "a"}));
      co_return co_await list.Save();
    };
    EXPECT_TRUE(co_await cluster_.replica(0).primary()->Serve({.writes = true}, body));
  };
  for (const Duration run : {200ms, 800ms}) {
    for (const Command& removal :
         {Command{"FLUSHDB"}, {"DELRANGE", "k", "m"}, {"SET", "l", "v"}, {"DEL", "hot", "l"}}) {
      Pipeline({{"DEL", "l"}});
      Tenant& waiter = Block({"BLPOP", "l", "3"});
      reading_.Spawn(push_slowly(run));
      world_.RunFor(10ms);
      ASSERT_EQ(client_.Do({"SET", "hot", "v"}), "OK");
      world_.RunFor(run + 50ms);
      Pipeline({removal});
      EXPECT_EQ(waiter.Receive(), "[l a]") << removal[0] << " " << ToSeconds(run);
    }
  }
}

TEST_F(Precedence, APlaceThatLapsesPassesOn) {
  Block({"BLPOP", "l", "0"});
  Block({"BLPOP", "l", "0"});
  Tenant& third = Connect(0);
  third.Send({"BLPOP", "l", "3"});
  world_.RunFor(20ms);
  cluster_.machine(3).runtime().Pause();
  ASSERT_EQ(client_.Do({"RPUSH", "l", "a"}), "1");
  world_.RunFor(600ms);
  EXPECT_EQ(client_.Do({"LPOP", "l"}), "(nil)");
  EXPECT_EQ(third.Receive(), "[l a]");
}

TEST_F(Precedence, AListThatExpiresAtOnceStillServesItsWaiter) {
  Tenant& waiter = Block({"BLPOP", "l", "1"});
  cluster_.machine(3).network().conditions().latency = {2ms, 2ms};
  Pipeline({{"MULTI"}, {"RPUSH", "l", "a"}, {"PEXPIRE", "l", "1"}, {"EXEC"}});
  EXPECT_EQ(waiter.Receive(), "[l a]");
}

TEST_F(Precedence, AFlushWaitsForAllOfAChainOfMoves) {
  cluster_.machine(3).network().conditions().latency = {2ms, 2ms};
  for (int stage = 0; stage < 6; ++stage) {
    Block({"BLMOVE", std::to_string(stage), std::to_string(stage + 1), "LEFT", "RIGHT", "1"});
  }
  Tenant& last = Block({"BLPOP", "6", "1"});
  Pipeline({{"RPUSH", "0", "job"}, {"FLUSHDB"}});
  EXPECT_EQ(last.Receive(), "[6 job]");
}

TEST_F(Precedence, ASecondPushWaitsUntilTheFirstHasBeenTaken) {
  const std::vector waiters{&Block({"BZPOPMIN", "z", "1"}), &Block({"BZPOPMIN", "z", "1"})};
  Pipeline({{"ZADD", "z", "0", "marker"}, {"ZADD", "z", "0", "marker"}});
  for (Tenant* waiter : waiters) EXPECT_EQ(waiter->Receive(), "[z marker 0]");
}

TEST_F(Precedence, AClientIsServedFromTheKeyThatWasPushedToFirst) {
  Tenant& waiter = Block({"BLPOP", "second", "first", "1"});
  Pipeline({{"MULTI"}, {"RPUSH", "first", "a"}, {"RPUSH", "second", "b"}, {"EXEC"}});
  EXPECT_EQ(waiter.Receive(), "[first a]");
}

TEST_F(Precedence, ACommandGivesWayAtKeysAmongItsOptions) {
  Block({"BZPOPMIN", "z", "1"});
  Pipeline({{"ZADD", "z", "1", "a"}, {"ZUNIONSTORE", "copy", "1", "z"}});
  EXPECT_EQ(client_.Do({"EXISTS", "copy"}), "0");
}

TEST_F(Precedence, WorkersThatBlockAgainDoNotCutAPipelineToItsEnd) {
  cluster_.machine(3).network().conditions().latency = {2ms, 2ms};
  const std::vector workers{&Connect(0), &Connect(0)};
  for (Tenant* worker : workers) {
    for (int job = 0; job < 100; ++job) worker->Send({"BRPOP", "l", "0"});
  }
  Tenant& producer = Connect(3);
  const Duration began = world_.elapsed();
  for (int job = 0; job < 100; ++job) producer.Send({"LPUSH", "l", "job"});
  for (int job = 0; job < 100; ++job) producer.Receive();
  EXPECT_LT(world_.elapsed() - began, 100ms);
}

TEST_F(Precedence, AConsumerIsToldThatItsGroupHasGone) {
  Tenant& consumer = *BlockConsumers(1).front();
  Pipeline({{"XGROUP", "DESTROY", "s", "g"}, {"XGROUP", "CREATE", "s", "g", "$"}});
  EXPECT_EQ(consumer.Receive(),
            "-NOGROUP the consumer group this client was blocked on no longer exists");
}

// Bug 24.20.
TEST_F(Precedence, AConsumerOfAStreamThatARangeDeleteRemovesTakesNothingOfTheNext) {
  for (const Command& removal : {Command{"FLUSHDB"}, {"FLUSHALL"}, {"DELRANGE", "r", "t"}}) {
    Tenant& consumer = *BlockConsumers(1).front();
    Pipeline(
        {removal, {"XGROUP", "CREATE", "s", "g", "$", "MKSTREAM"}, {"XADD", "s", "*", "f", "v"}});
    EXPECT_EQ(consumer.Receive(50ms), "-UNBLOCKED the stream key no longer exists") << removal[0];
    Pipeline({{"DEL", "s"}});
  }
}

TEST_F(Precedence, ARangeDeleteDoesNotWaitForTheConsumersOfOtherStreams) {
  BlockConsumers(1);
  cluster_.machine(3).runtime().Pause();
  EXPECT_LT(Pipeline({{"DELRANGE", "a", "s"}, {"DELRANGE", "t", "z"}, {"XLEN", "s"}}), 100ms);
}

// Bug 24.20.
TEST_F(Precedence, AReaderThatHasWaitedAndGaveNoCountGetsAThousandEntries) {
  ASSERT_EQ(client_.Do({"XGROUP", "CREATE", "s", "g", "$", "MKSTREAM"}), "OK");
  const Command read{"XREAD", "BLOCK", "0", "STREAMS", "s", "0"};
  const std::vector readers{
      &Block(read), &Block({"XREADGROUP", "GROUP", "g", "c", "BLOCK", "0", "STREAMS", "s", ">"})};
  client_.Do({"EVAL", "for i = 1, 1500 do redis.call('XADD', 's', '*', 'f', 'v') end", "0"});
  for (Tenant* reader : readers) EXPECT_EQ(std::ranges::count(reader->Receive(), 'v'), 1000);
  EXPECT_EQ(std::ranges::count(client_.Do(read), 'v'), 1500);
}

TEST_F(Precedence, OnlyNamesCountTowardsTheLimitOnAwaitedBytes) {
  Command wait{"BLPOP"};
  for (int key = 0; key < 8192; ++key) wait.push_back(fmt::format("{:016}", key));
  wait.emplace_back("0.1");
  EXPECT_EQ(Block(wait).Receive(), "(nil)");
  wait[1] += "x";
  EXPECT_THAT(Block(wait).Receive(), HasSubstr("too many keys to wait for"));
}

class ExpiredPush : public Precedence {
 protected:
  // The waiters' host sees nothing of it until it has expired.
  void Push(const Command& push) {
    cluster_.machine(3).runtime().Pause();
    Pipeline({{"MULTI"}, push, {"PEXPIRE", "k", "1"}, {"EXEC"}});
    world_.RunFor(20ms);
    EXPECT_EQ(client_.Do({"KEYS", "*"}), "[]");
  }
  void Resume() { cluster_.machine(3).runtime().Resume(); }
  void Flush() {
    const auto flush = [](engine::Engine& engine) { return engine.Flush(); };
    ASSERT_TRUE(world_.Run(cluster_.replica(0).primary()->Use(flush)));
  }
};

// Bug 31.3.
TEST_F(ExpiredPush, AReaderWhoseEntryARewriteHasRemovedIsToldToTryAgain) {
  Tenant& reader = Block({"XREAD", "BLOCK", "3000", "STREAMS", "k", "$"});
  Push({"XADD", "k", "*", "f", std::string(5000, 'v')});
  cluster_.Change(
      [this](catalog::Database& record) { record.settings.purge_before = world_.WallTime(); });
  world_.RunFor(300ms);
  Resume();
  EXPECT_THAT(reader.Receive(), testing::StartsWith("-TRYAGAIN"));
}

TEST_F(ExpiredPush, EachElementGoesToOneWaiterThoughAFlushHasDroppedIt) {
  cluster_.Change([](catalog::Database& record) {
    record.settings.retention = {engine::Retention{.default_ttl = 1h}};
  });
  world_.RunFor(1s);
  const std::vector waiters{&Block({"BLPOP", "k", "1"}), &Block({"BLPOP", "k", "1"}),
                            &Block({"BLPOP", "k", "1"})};
  Push({"RPUSH", "k", "a", "b"});
  Flush();
  Resume();
  const std::array replies{waiters[0]->Receive(), waiters[1]->Receive(), waiters[2]->Receive()};
  EXPECT_THAT(replies, testing::UnorderedElementsAre("[k a]", "[k b]", "(nil)"));
  EXPECT_EQ(client_.Do({"KEYS", "*"}), "[]");
}

TEST_F(ExpiredPush, OneThatWasLoggedAsAPatchIsGivenWhole) {
  const std::string job(100, 'j');
  Tenant& waiter = Block({"BRPOP", "k", "1"});
  cluster_.machine(3).runtime().Pause();
  Pipeline(
      {{"MULTI"}, {"RPUSH", "k", job}, {"PEXPIRE", "k", "1"}, {"RPUSH", "k", "last"}, {"EXEC"}});
  world_.RunFor(20ms);
  Flush();
  Resume();
  EXPECT_EQ(waiter.Receive(), "[k last]");
}

TEST_F(ExpiredPush, WhatIsLeftIsForNoLaterClient) {
  Tenant& waiter = Block({"BZPOPMIN", "k", "1"});
  Push({"ZADD", "k", "1", "a", "2", "b"});
  Tenant& later = Connect(0);
  later.Send({"BZPOPMIN", "k", "1"});
  Resume();
  EXPECT_EQ(waiter.Receive(), "[k a 1]");
  EXPECT_EQ(later.Receive(), "(nil)");
}

TEST_F(ExpiredPush, ALaterPushStartsANewList) {
  Tenant& waiter = Block({"BLPOP", "k", "1"});
  Push({"RPUSH", "k", "a"});
  EXPECT_EQ(client_.Do({"RPUSH", "k", "b", "c"}), "2");
  Resume();
  EXPECT_EQ(waiter.Receive(), "[k b]");
  EXPECT_EQ(client_.Do({"PTTL", "k"}), "-1");
}

TEST_F(ExpiredPush, ButWaitsUntilTheExpiredOneHasBeenSeen) {
  struct Case {
    Command wait, first, second;
  };
  for (const auto& [wait, first, second] : std::vector<Case>{
           {{"BLPOP", "k", "1"}, {"RPUSH", "k", "first"}, {"RPUSH", "k", "second"}},
           {{"BZPOPMIN", "k", "1"}, {"ZADD", "k", "1", "first"}, {"ZADD", "k", "1", "second"}},
           {{"XREAD", "BLOCK", "1000", "STREAMS", "k", "$"},
            {"XADD", "k", "*", "is", "first"},
            {"XADD", "k", "*", "is", "second"}}}) {
    Tenant& waiter = Block(wait);
    Push(first);
    client_.Send(second);
    world_.RunFor(20ms);
    Resume();
    EXPECT_THAT(waiter.Receive(), HasSubstr("first")) << wait[0];
    client_.Receive();
    EXPECT_EQ(client_.Do({"PTTL", "k"}), "-1") << wait[0];
    client_.Do({"DEL", "k"});
  }
}

TEST_F(ExpiredPush, SoDoesABlockedMoveToIt) {
  Tenant& mover = Connect(0);
  mover.Send({"BRPOPLPUSH", "source", "k", "1"});
  Tenant& waiter = Block({"BLPOP", "k", "1"});
  Push({"RPUSH", "k", "first"});
  EXPECT_EQ(client_.Do({"RPUSH", "source", "second"}), "1");
  world_.RunFor(20ms);
  Resume();
  EXPECT_EQ(waiter.Receive(), "[k first]");
  EXPECT_EQ(mover.Receive(), "second");
  EXPECT_EQ(client_.Do({"LRANGE", "k", "0", "-1"}), "[second]");
}

TEST_F(ExpiredPush, OneOfAnotherTypeIsAsGoodAsNone) {
  Tenant& waiter = Block({"BLPOP", "k", "l", "1"});
  Push({"SADD", "k", "a"});
  EXPECT_EQ(client_.Do({"RPUSH", "l", "b", "c"}), "2");
  Resume();
  EXPECT_EQ(waiter.Receive(), "[l b]");
  EXPECT_EQ(client_.Do({"LRANGE", "l", "0", "-1"}), "[c]");
}

TEST_F(ExpiredPush, ItServesAWaiterWhosePlaceHasLapsed) {
  Tenant& waiter = Block({"XREAD", "BLOCK", "1500", "STREAMS", "k", "$"});
  Push({"XADD", "k", "1-1", "f", "v"});
  world_.RunFor(800ms);
  Resume();
  EXPECT_EQ(waiter.Receive(), "[[k [[1-1 [f v]]]]]");
}

TEST_F(ExpiredPush, IfAFlushHasDroppedItTooTheWaiterIsToldSo) {
  const std::vector waiters{&Block({"BLPOP", "k", "1.5"}), &Block({"BLPOP", "k", "0.5"})};
  Tenant& bystander = Block({"BLPOP", "other", "1.5"});
  Push({"RPUSH", "k", "a", "b"});
  world_.RunFor(800ms);
  Flush();
  Resume();
  for (Tenant* waiter : waiters) EXPECT_THAT(waiter->Receive(), HasSubstr("may have been pushed"));
  EXPECT_EQ(bystander.Receive(), "(nil)");
}

TEST_F(ExpiredPush, AndSoItIsAfterAFailover) {
  Tenant& waiter = Block({"BLPOP", "k", "8"});
  Tenant& bystander = Block({"BLPOP", "other", "8"});
  Tenant& later = Connect(1);
  cluster_.machine(0).network().Cut(cluster_.machine(3).network());
  Push({"RPUSH", "k", "a"});
  later.Send({"BLPOP", "k", "8"});
  Flush();
  world_.RunFor(800ms);  // The later one gives way first.
  cluster_.machine(0).Kill();
  world_.RunFor(3s);
  Resume();
  EXPECT_THAT(waiter.Receive(), HasSubstr("may have been pushed"));
  EXPECT_EQ(bystander.Receive(), "(nil)");
  EXPECT_EQ(later.Receive(), "(nil)");
}

TEST_F(ExpiredPush, ButNotIfItHasLookedSinceOrTheLifeIsNotOver) {
  for (const auto& [life, pause] : {std::pair<std::string, Duration>{"1", 3s}, {"45", 0s}}) {
    Tenant& first = Block({"BLPOP", "k", "0"});
    Tenant& idle = Block({"BLPOP", "k", "6"});
    Pipeline({{"MULTI"}, {"RPUSH", "k", "a"}, {"EXPIRE", "k", life}, {"EXEC"}});
    ASSERT_EQ(first.Receive(), "[k a]");
    world_.RunFor(pause);
    cluster_.machine(3).runtime().Pause();
    world_.RunFor(2800ms);
    Resume();
    EXPECT_EQ(idle.Receive(), "(nil)") << life;
  }
}

TEST_F(ExpiredPush, OrIfItsHostWasAwayForAllOfALongerLife) {
  Tenant& waiter = Block({"BLPOP", "k", "135"});
  cluster_.machine(3).runtime().Pause();
  Pipeline({{"MULTI"}, {"RPUSH", "k", "a"}, {"EXPIRE", "k", "90"}, {"EXEC"}});
  world_.RunFor(90s + 2 * Cluster::kInterval);
  Resume();
  EXPECT_THAT(waiter.Receive(), HasSubstr("may have been pushed"));
}

TEST_F(ExpiredPush, EvenIfThatHostsClocksStoodStill) {
  Tenant& waiter = Block({"BLPOP", "k", "30"});
  cluster_.machine(3).runtime().PauseWithClocks(/*wall_too=*/true);
  world_.RunFor(15s);  // The primary has hung up by then, and so sends no word of the push.
  Pipeline({{"MULTI"}, {"RPUSH", "k", "a"}, {"EXPIRE", "k", "90"}, {"EXEC"}});
  world_.RunFor(90s + 2 * Cluster::kInterval);
  Resume();
  world_.RunFor(30s);
  EXPECT_THAT(waiter.Receive(), HasSubstr("may have been pushed"));
}

TEST_F(ExpiredPush, OneThatCannotBeServedGetsAnError) {
  Command many{"RPUSH", "k"};
  many.resize(1000, std::string(100, 'v'));
  for (const auto& [wait, push] :
       {std::pair<Command, Command>{{"BLMOVE", "k", "to", "LEFT", "LEFT", "1"},
                                    {"RPUSH", "k", "a"}},
        {{"BLPOP", "k", "1"}, many}}) {
    Tenant& waiter = Block(wait);
    Push(push);
    Resume();
    EXPECT_THAT(waiter.Receive(), HasSubstr("-TRYAGAIN what was pushed expired")) << wait[0];
    EXPECT_EQ(client_.Do({"KEYS", "*"}), "[]");
  }
}

TEST_F(Precedence, AConsumerHearsAtOnceThatItsStreamHasGone) {
  for (const Command& removal : {Command{"DEL", "s"}, {"RENAME", "s", "t"}, {"SET", "s", "v"}}) {
    Tenant& consumer = *BlockConsumers(1).front();
    Tenant& reader = Block({"XREAD", "BLOCK", "500", "STREAMS", "s", "$"});
    Pipeline({removal});
    EXPECT_EQ(consumer.Receive(50ms), "-UNBLOCKED the stream key no longer exists") << removal[0];
    EXPECT_EQ(reader.Receive(), "(nil)");
  }
}

TEST_F(Precedence, OneThatBlockedWhileTheOnlyClockWasFastKeepsItsPlace) {
  SetEveryClocksError(cluster_, 4, 10min);
  Tenant& first = Block({"BLPOP", "q", "0"});
  SetEveryClocksError(cluster_, 4, 0s);
  world_.RunFor(10s);
  Block({"BLPOP", "q", "0"});
  ASSERT_EQ(client_.Do({"RPUSH", "q", "a", "b"}), "2");
  EXPECT_EQ(first.Receive(), "[q a]");
}

TEST_F(ExpiredPush, OneThatStandsBehindSuchAClientGetsWhatOutlivesItsOwnStart) {
  cluster_.Change([](catalog::Database& record) { record.settings.interval = 168h; });
  ASSERT_TRUE(cluster_.Settle());
  SetEveryClocksError(cluster_, 4, 10min);
  Tenant& first = Block({"BLPOP", "k", "0"});
  Block({"BLPOP", "other", "0"});
  SetEveryClocksError(cluster_, 4, 0s);
  world_.RunFor(10s);
  Push({"RPUSH", "k", "a", "b"});
  Resume();
  EXPECT_EQ(first.Receive(), "[k a]");
  Tenant& later = Block({"BLPOP", "k", "5"});
  world_.RunFor(3s);
  Push({"RPUSH", "k", "c"});
  world_.RunFor(800ms);
  Resume();
  EXPECT_EQ(later.Receive(), "[k c]");
}

TEST_F(Precedence, OneThatBlockedWhileTheOnlyClockWasFastGetsAPushThatExpires) {
  SetEveryClocksError(cluster_, 4, 10min);
  Tenant& waiter = Block({"BLPOP", "q", "0"});
  SetEveryClocksError(cluster_, 4, 0s);
  world_.RunFor(10s);
  cluster_.machine(3).network().conditions().latency = {20ms, 20ms};
  ASSERT_EQ(client_.Do({"EVAL",
                        "redis.call('RPUSH', 'q', 'x') return redis.call('PEXPIRE', 'q', 1)", "0"}),
            "1");
  EXPECT_EQ(waiter.Receive(), "[q x]");
}

}  // namespace
}  // namespace neap::host
