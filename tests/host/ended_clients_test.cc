// Clients whose end does not show whether they have gone, and those that their host closes.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <deque>

#include "host/write_history.h"
#include "redis/limits.h"
#include "tests/host/tenant.h"

namespace neap::host {
namespace {

constexpr std::size_t kPrimary = 0;
constexpr std::size_t kOutsider = 3;

class EndedClients : public testing::Test {
 protected:
  void SetLatency(std::size_t host, Duration latency) {
    cluster_.machine(host).network().conditions().latency = {latency, latency};
  }

  // As `nc -N` does. It takes 3 s, and its last key is "last".
  void StartLoad(std::size_t host) {
    cluster_.Change([](catalog::Database& record) { record.settings.max_operations_per_s = 1000; });
    world_.RunFor(3s);
    ASSERT_EQ(other_.Do({"FLUSHDB"}), "OK");
    laptop_.network().conditions().closed = sim::Network::Closed::kTakes;
    Tenant loader(cluster_, laptop_, host);
    world_.RunFor(1s);
    for (int i = 0; i < kLoaded; ++i) {
      loader.Send({"SET", fmt::format("key:{}", i), "v"});
      if (i % 100 == 0) loader.Send({"INCR", "hundreds"});
    }
    // Bug 31.171. These reply with no number, and yet take nothing.
    loader.Send({"EVAL", "redis.call('HSET', 'key:hash', 'f', 'v')", "1", "key:hash"});
    loader.Send({"HEXPIRE", "key:hash", "1000", "FIELDS", "1", "f"});
    loader.Send({"SET", "last", "loaded"});
    world_.RunFor(1us);
  }

  static constexpr int kLoaded = 4000;

  Cluster cluster_{4};
  sim::World& world_ = cluster_.world();
  sim::Machine& laptop_ = world_.AddMachine("laptop");
  Tenant other_{cluster_, laptop_, kPrimary};
};

TEST_F(EndedClients, ALoadRunsToItsEndBesideAWriterOfOtherKeys) {
  for (const std::size_t host : {kPrimary, kOutsider}) {
    StartLoad(host);
    world_.RunFor(2s);
    std::vector<std::string> many{"DEL"};  // Bug 31.172.
    while (many.size() <= 5000) many.push_back(fmt::format("none:{}", many.size()));
    ASSERT_EQ(other_.Do(many), "0");
    for (int i = 0; i < 100; ++i, world_.RunFor(50ms)) other_.Do({"SET", "mine", "v"});
    EXPECT_EQ(other_.Do({"DBSIZE"}), std::to_string(kLoaded + 4)) << host;
  }
}

// Bug 31.174.
TEST_F(EndedClients, SoItDoesBeforeAnUpgradeIsFinished) {
  for (std::size_t host = 0; host < 4; ++host)
    cluster_.machine(host).runtime().set_format(Format::kV6);
  StartLoad(kOutsider);
  world_.RunFor(7s);
  EXPECT_EQ(other_.Do({"GET", "last"}), "loaded");
}

TEST_F(EndedClients, ButUndoesNoOthersWriteEvenOneThatChangedNothing) {
  using Command = std::vector<std::string>;
  const std::string clear = "if redis.call('GET', 'last') then redis.call('DEL', 'last') end";
  for (const std::size_t host : {kPrimary, kOutsider}) {
    for (const Command& newer : {Command{"SET", "last", "newer"},
                                 {"DEL", "last"},
                                 {"FLUSHDB"},
                                 {"EVAL", clear, "1", "unused"}}) {
      StartLoad(host);
      world_.RunFor(600ms);
      ASSERT_FALSE(other_.Do(newer).starts_with('-'));
      world_.RunFor(6s);
      EXPECT_NE(other_.Do({"GET", "last"}), "loaded") << newer[0] << " at host " << host;
    }
  }
}

TEST_F(EndedClients, NorOneThatAnEarlierPrimaryTook) {
  StartLoad(kOutsider);
  world_.RunFor(600ms);
  ASSERT_EQ(other_.Do({"SET", "last", "newer"}), "OK");
  cluster_.machine(kPrimary).Kill();
  world_.RunFor(15s);
  EXPECT_EQ(cluster_.Do(1, {"GET", "last"}), "newer");
}

// Bug 31.175. It is answered once the clocks bear its time out, with no further run.
TEST_F(EndedClients, NorOneThatChangedNothingAndUsedTheTime) {
  laptop_.network().conditions().closed = sim::Network::Closed::kTakes;
  sim::Runtime& host = cluster_.machine(kOutsider).runtime();
  {
    Tenant client(cluster_, laptop_, kOutsider);
    ASSERT_EQ(client.Do({"SET", "other", "v"}), "OK");
    host.Pause();
    client.Send({"SELECT", "0"});
    client.Send({"SET", "k", "old"});
    world_.RunFor(600ms);
  }
  ASSERT_EQ(other_.Do({"MULTI"}), "OK");
  ASSERT_EQ(other_.Do({"DEL", "k"}), "QUEUED");
  ASSERT_EQ(other_.Do({"TIME"}), "QUEUED");
  ASSERT_THAT(other_.Do({"EXEC"}), testing::StartsWith("[0 "));
  host.Resume();
  world_.RunFor(5s);
  EXPECT_EQ(other_.Do({"GET", "k"}), "(nil)");
}

// Bug 31.176.
TEST_F(EndedClients, TakeNothingByAReadAndATrim) {
  ASSERT_EQ(other_.Do({"RPUSH", "jobs", "a", "b"}), "2");
  for (const auto closed : {sim::Network::Closed::kResets, sim::Network::Closed::kTakes}) {
    laptop_.network().conditions().closed = closed;
    {
      Tenant client(cluster_, laptop_, kOutsider);
      ASSERT_EQ(client.Do({"SET", "other", "v"}), "OK");
      cluster_.machine(kOutsider).runtime().Pause();
      client.Send({"SELECT", "0"});
      client.Send({"MULTI"});
      client.Send({"LRANGE", "jobs", "0", "0"});
      client.Send({"LTRIM", "jobs", "1", "-1"});
      client.Send({"EXEC"});
      world_.RunFor(600ms);
    }
    cluster_.machine(kOutsider).runtime().Resume();
    world_.RunFor(5s);
    EXPECT_EQ(other_.Do({"LLEN", "jobs"}), "2");
  }
}

// Bug 31.177.
TEST_F(EndedClients, ALongPipelineOfScriptsIsNotRefusedThoughAnUndeclaredKeyIsBusy) {
  constexpr int kScripts = 5000;
  SetLatency(kOutsider, 40ms);
  Tenant loader(cluster_, laptop_, kOutsider);
  ASSERT_EQ(loader.Do({"SET", "n", "0"}), "OK");
  for (int i = 0; i < kScripts; ++i)
    loader.Send({"EVAL", "redis.call('INCR', 'n') return 1", "1", std::string(900, 'k')});
  for (int i = 0; i < 600; ++i, world_.RunFor(7ms))
    ASSERT_FALSE(other_.Do({"INCR", "n"}).starts_with('-'));
  int refused = 0;
  for (int i = 0; i < kScripts; ++i) refused += loader.Receive() == "1" ? 0 : 1;
  EXPECT_EQ(refused, 0);
}

TEST_F(EndedClients, ALoadDoesNotYetOutlastItsPrimary) {
  StartLoad(kOutsider);
  world_.RunFor(600ms);
  cluster_.machine(kPrimary).Kill();
  world_.RunFor(15s);
  const std::string last = cluster_.Do(1, {"GET", "last"});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(last, "loaded") << "bug 31.173", "bug 31.173");
}

// Bug 31.170.
TEST(WriteHistory, OnlyOthersWritesOfTheSameDatabaseAreInDoubtOnceForgotten) {
  WriteHistory history;
  const auto at = [](int second) { return Uptime{} + std::chrono::seconds(second); };
  const redis::UsedKeys keys{.written = {.hashes = {7}}};
  history.Add({DbId{1}, 11, 1, at(1), at(1)}, keys);
  history.Add({DbId{1}, 10, 2, at(3), at(2)}, keys);
  for (std::size_t i = 0; i < WriteHistory::kMostBytes / 32; ++i)
    history.Add({DbId{2}, 20, 3 + i, at(4), at(4)}, keys);
  EXPECT_EQ(history.OpenAt(DbId{1}, 10), at(2));
  EXPECT_FALSE(history.WrittenSince(at(2), DbId{1}, 10, 0, keys.written));
  EXPECT_TRUE(history.WrittenSince(at(1), DbId{1}, 10, 0, keys.written));
  EXPECT_TRUE(history.WrittenSince(at(2), DbId{1}, 11, 0, keys.written));
}

// Bug 30.124. The host is behind in reading, and the client closes at each point around a reply.
TEST_F(EndedClients, ACloseJustAfterAReplyIsAClose) {
  SetLatency(kOutsider, 40ms);
  laptop_.network().conditions().closed = sim::Network::Closed::kTakes;
  for (Duration more{}; more < 150ms; more += 10ms) {
    {
      Tenant client(cluster_, laptop_, kOutsider);
      ASSERT_EQ(client.Do({"SET", "k", "first"}), "OK");
      cluster_.machine(2).runtime().Pause();
      client.Send({"CLIENT", "LIST"});
      for (std::size_t i = 0; i < redis::kTurnCommands; ++i) client.Send({"GET", "k"});
      client.Send({"SET", "k", "old"});
      world_.RunFor(20ms);
      for (int i = 0; i < 170; ++i) client.Send({"GET", std::string(1000, 'k')});
      world_.RunFor(600ms);
      cluster_.machine(2).runtime().Resume();
      world_.RunFor(more);
    }
    world_.RunFor(1ms);
    ASSERT_EQ(other_.Do({"SET", "k", "newer"}), "OK");
    world_.RunFor(5s);
    EXPECT_EQ(other_.Do({"GET", "k"}), "newer") << more / 1ms;
  }
}

TEST_F(EndedClients, OneThatStaysHasItsScriptRunOnceThoughAnUndeclaredKeyIsBusy) {
  SetLatency(kOutsider, 300ms);
  Tenant far(cluster_, laptop_, kOutsider);
  world_.RunFor(2s);
  far.Send({"EVAL", "redis.call('INCR', 'n') return 'done'", "1", "other"});
  int added = 1;
  for (const Duration began = world_.elapsed(); world_.elapsed() < began + 3s; ++added) {
    ASSERT_FALSE(other_.Do({"INCR", "n"}).starts_with('-'));
    world_.RunFor(10ms);
  }
  EXPECT_EQ(far.Receive(100ms), "done");
  EXPECT_EQ(other_.Do({"GET", "n"}), std::to_string(added));
}

// Bug 30.20. At a busy queue their tries stay at the primary.
TEST_F(EndedClients, WorkersThatTheirHostHasClosedTakeNoLaterJob) {
  for (std::size_t host = 0; host < 4; ++host) SetLatency(host, 1ms);
  for (int round = 0; round < 5; ++round) {
    const std::string queue = fmt::format("jobs:{}", round);
    std::deque<Tenant> producers;
    while (producers.size() < 8) producers.emplace_back(cluster_, laptop_, kPrimary);
    std::deque<Tenant> workers;
    while (workers.size() < 60)
      workers.emplace_back(cluster_, laptop_, kOutsider).Send({"BLPOP", queue, "0"});
    world_.RunFor(150ms);
    for (int i = 0; i < 40; ++i) producers[i % producers.size()].Send({"RPUSH", queue, "job"});
    for (int i = 0; i < 40; ++i) producers[i % producers.size()].Receive();
    world_.RunFor(5ms);
    ASSERT_EQ(other_.Do({"CLIENT", "KILL", "TYPE", "normal"}), "68");
    world_.RunFor(5ms);
    other_.Do({"RPUSH", queue, "a", "b", "c"});
    world_.RunFor(200ms);
    EXPECT_THAT(other_.Do({"LRANGE", queue, "0", "-1"}), testing::EndsWith("a b c]")) << round;
  }
}

}  // namespace
}  // namespace neap::host
