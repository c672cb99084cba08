// Clients that give up on a command and close their connections.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <list>

#include "tests/host/tenant.h"

namespace neap::host {
namespace {

class DepartedClients : public ::testing::Test {
 protected:
  // Each command goes on a connection of its own, after `upset`. They close 2 s later.
  void Abandon(std::size_t host, const std::vector<std::vector<std::string>>& commands,
               const std::function<void()>& upset) {
    std::list<Tenant> clients;
    while (clients.size() < commands.size()) clients.emplace_back(cluster_, laptop_, host);
    upset();
    auto client = clients.begin();
    for (const auto& command : commands) client++->Send(command);
    world_.RunFor(2s);
  }

  // What a key holds, if a write of it that waited for the clocks was given up and then passed.
  std::string AfterPassing(std::size_t host, int commands_behind) {
    Tenant later(cluster_, laptop_, 0);
    {
      Tenant client(cluster_, laptop_, host);
      EXPECT_EQ(client.Do({"SET", "k", "first"}), "OK");
      for (const std::size_t backup : {1, 2}) cluster_.machine(backup).runtime().Pause();
      client.Send({"SET", "k", "old", "EX", "1000"});
      world_.RunFor(50ms);
      for (int i = 0; i < commands_behind; ++i) client.Send({"GET", std::string(1000, 'k')});
      world_.RunFor(500ms);
    }
    later.Send({"SET", "k", "newer"});
    world_.RunFor(150ms);
    for (const std::size_t backup : {1, 2}) cluster_.machine(backup).runtime().Resume();
    EXPECT_EQ(later.Receive(), "OK");
    world_.RunFor(5s);
    return later.Do({"GET", "k"});
  }

  void Pause(std::initializer_list<std::size_t> hosts) {
    for (const std::size_t host : hosts) cluster_.machine(host).runtime().Pause();
  }
  void Resume(std::initializer_list<std::size_t> hosts) {
    for (const std::size_t host : hosts) cluster_.machine(host).runtime().Resume();
  }

  // Just after a client has closed. The paused hosts resume once the newer write has been sent.
  void ExpectNewerWriteStands(Tenant& later, std::initializer_list<std::size_t> paused) {
    later.Send({"SET", "k", "newer"});
    world_.RunFor(100ms);
    Resume(paused);
    EXPECT_EQ(later.Receive(), "OK");
    world_.RunFor(5s);
    EXPECT_EQ(later.Do({"GET", "k"}).substr(0, 8), "newer");
  }

  Task<> Repeat(std::size_t host, std::vector<std::string> command) {
    redis::Client client(laptop_.runtime(), laptop_.network(), fmt::format("host-{}:1", host));
    const auto logged_in = co_await client.LogIn("acme", "secret", 15s);
    EXPECT_TRUE(logged_in);
    while (true) {
      client.Send(std::vector<std::string_view>(command.begin(), command.end()));
      const Result<redis::Reply> reply = co_await client.Receive(15s);
      EXPECT_TRUE(reply && reply->kind != redis::Reply::Kind::kError);
      co_await io::Sleep(laptop_.runtime(), world_.random().Between(1ms, 50ms));
    }
  }

  // The mean time of a write at the primary, while eight clients of a slow host repeat `command`.
  Duration WriteBesideFarClients(const std::vector<std::string>& command) {
    Tenant near(cluster_, laptop_, 0);
    std::vector<std::string> push{"RPUSH", "jobs"};
    push.resize(2000, "job");
    EXPECT_FALSE(near.Do(push).starts_with('-'));
    cluster_.machine(3).network().conditions().latency = {300ms, 300ms};
    Scope far;
    for (int i = 0; i < 8; ++i, world_.RunFor(130ms)) far.Spawn(Repeat(3, command));
    world_.RunFor(6s);
    constexpr int kWrites = 50;
    Duration took{};
    for (int i = 0; i < kWrites; ++i, world_.RunFor(50ms)) {
      const Duration began = world_.elapsed();
      EXPECT_EQ(near.Do({"SET", "mine", "1"}), "OK");
      took += world_.elapsed() - began;
    }
    return took / kWrites;
  }

  Cluster cluster_{4};
  sim::World& world_ = cluster_.world();
  sim::Machine& laptop_ = world_.AddMachine("laptop");
};

TEST_F(DepartedClients, AThawedHostRunsNoneOfTheirWrites) {
  for (const std::size_t frozen : {0, 3}) {
    SCOPED_TRACE(frozen);
    cluster_.Do(1, {"DEL", "balance", "lock", "jobs", "plain"});
    Abandon(frozen,
            {{"SET", "balance", "old", "XX"},
             {"SET", "plain", "old"},
             {"DEL", "lock"},
             {"LPOP", "jobs"},
             {"BRPOP", "jobs", "1"},
             {"EVAL", "return redis.call('RPOP', 'jobs')", "0"}},
            [&] { cluster_.machine(frozen).runtime().Pause(); });
    world_.RunFor(3s);
    ASSERT_EQ(cluster_.Do(1, {"MSET", "balance", "new", "lock", "new", "plain", "new"}), "OK");
    ASSERT_EQ(cluster_.Do(1, {"RPUSH", "jobs", "1", "2", "3"}), "3");
    cluster_.machine(frozen).runtime().Resume();
    world_.RunFor(5s);
    Tenant reader(cluster_, laptop_, 1);
    EXPECT_EQ(reader.Do({"MGET", "balance", "lock", "plain"}), "[new new new]");
    EXPECT_EQ(reader.Do({"LLEN", "jobs"}), "3");
  }
}

TEST_F(DepartedClients, NorDoesOneWhoseClocksStoodStill) {
  for (const bool wall_too : {false, true}) {
    for (const std::size_t frozen : {0, 3}) {
      sim::Runtime& runtime = cluster_.machine(frozen).runtime();
      Abandon(frozen, {{"DEL", "lock"}}, [&] { runtime.PauseWithClocks(wall_too); });
      world_.RunFor(3s);
      ASSERT_EQ(cluster_.Do(1, {"SET", "lock", "new"}), "OK");
      runtime.Resume();
      world_.RunFor(5s);
      runtime.SetClockError(0s);
      world_.RunFor(5s);
      EXPECT_EQ(cluster_.Do(1, {"GET", "lock"}), "new") << frozen << wall_too;
    }
  }
}

// Its end is queued behind the rest of its pipeline, and so can't be seen.
TEST_F(DepartedClients, AWriteThatOutlastsAStalledLinkIsNotSentAgainForOneThatMayHaveGone) {
  {
    Tenant client(cluster_, laptop_, 3);
    ASSERT_EQ(client.Do({"SET", "k", "first"}), "OK");
    cluster_.machine(3).network().Cut(cluster_.machine(0).network());
    client.Send({"SET", "k", "old"});
    for (int i = 0; i < 4000; ++i) client.Send({"SET", "filler", std::string(1000, 'v')});
    world_.RunFor(1s);
  }
  ASSERT_EQ(cluster_.Do(0, {"SET", "k", "new"}), "OK");
  world_.RunFor(1s);
  cluster_.machine(3).network().HealAll();
  world_.RunFor(5s);
  EXPECT_EQ(cluster_.Do(0, {"GET", "k"}), "new");
}

TEST_F(DepartedClients, AHostThatWasCutOffDoesNotSendTheirWritesOn) {
  cluster_.CutOff(3);
  cluster_.machine(3).consensus().conditions().reachable = true;
  Abandon(3, {{"SET", "k", "old"}}, [&] { world_.RunFor(3s); });
  ASSERT_EQ(cluster_.Do(1, {"SET", "k", "new"}), "OK");
  for (std::size_t host = 0; host < 4; ++host) cluster_.machine(host).network().HealAll();
  world_.RunFor(5s);
  EXPECT_EQ(cluster_.Do(1, {"GET", "k"}), "new");
}

TEST_F(DepartedClients, APrimaryThatLackedItsFollowersPopsNothingForThem) {
  ASSERT_EQ(cluster_.Do(0, {"RPUSH", "jobs", "1", "2"}), "2");
  world_.consensus().SetDown(true);
  for (const std::size_t host : {0, 3}) {
    Abandon(host, {{"LPOP", "jobs"}}, [&] {
      for (const std::size_t follower : {1, 2}) cluster_.machine(follower).runtime().Pause();
      world_.RunFor(5s);
    });
    world_.RunFor(50ms);  // A close that is still on its way can't be known.
    for (const std::size_t follower : {1, 2}) cluster_.machine(follower).runtime().Resume();
    world_.RunFor(5s);
    EXPECT_EQ(cluster_.Do(0, {"LLEN", "jobs"}), "2") << host;
  }
}

TEST_F(DepartedClients, WhatTheySentBehindASlowCommitIsNotRun) {
  for (const std::size_t host : {0, 3}) {
    ASSERT_TRUE(cluster_.Settle());
    Tenant later(cluster_, laptop_, 0);
    {
      Tenant client(cluster_, laptop_, host);
      cluster_.machine(1).runtime().Pause();
      client.Send({"SET", "first", "v"});
      world_.RunFor(100ms);
      client.Send({"SET", "k", "abandoned"});
      world_.RunFor(300ms);
    }
    EXPECT_EQ(later.Do({"SET", "k", "confirmed"}), "OK");
    cluster_.machine(1).runtime().Resume();
    world_.RunFor(5s);
    EXPECT_EQ(later.Do({"GET", "k"}), "confirmed") << host;
  }
}

TEST_F(DepartedClients, AWriteThatWaitedForTheClocksUndoesNoNewerOne) {
  for (const std::size_t host : {0, 3}) {
    Tenant later(cluster_, laptop_, 0);
    Tenant patient(cluster_, laptop_, host);
    {
      Tenant client(cluster_, laptop_, host);
      ASSERT_EQ(client.Do({"SET", "k", "first"}), "OK");
      for (const std::size_t backup : {1, 2}) cluster_.machine(backup).runtime().Pause();
      client.Send({"SET", "k", "old", "EX", "1000"});
      patient.Send({"SET", "other", "v", "EX", "1000"});
      world_.RunFor(550ms);
    }
    later.Send({"SET", "k", "newer"});
    world_.RunFor(150ms);
    for (const std::size_t backup : {1, 2}) cluster_.machine(backup).runtime().Resume();
    EXPECT_EQ(later.Receive(), "OK");
    EXPECT_EQ(patient.Receive(), "OK");
    world_.RunFor(5s);
    EXPECT_EQ(later.Do({"GET", "k"}), "newer") << host;
  }
}

TEST_F(DepartedClients, NorDoesOneWhoseCallBackIsAnsweredSlowly) {
  Tenant later(cluster_, laptop_, 0);
  cluster_.machine(3).network().conditions().latency = {400ms, 400ms};
  {
    Tenant client(cluster_, laptop_, 3);
    ASSERT_EQ(client.Do({"SET", "k", "first"}), "OK");
    world_.RunFor(2s);
    client.Send({"SET", "k", "old"});
    world_.RunFor(600ms);
  }
  EXPECT_EQ(later.Do({"SET", "k", "newer"}), "OK");
  world_.RunFor(5s);
  EXPECT_EQ(later.Do({"GET", "k"}), "newer");
}

TEST_F(DepartedClients, NorDoesOneWhoseCloseIsBehindMuchInput) {
  ASSERT_EQ(AfterPassing(0, 0), "newer");
  EXPECT_EQ(AfterPassing(0, 4000), "newer");
  EXPECT_EQ(AfterPassing(3, 4000), "newer");
}

// Bug 24.2.
TEST_F(DepartedClients, NorDoesOneThatWaitedBehindBulkWrites) {
  for (std::size_t host = 0; host < 3; ++host) {
    Options options = cluster_.OptionsOf(host);
    options.memory_bytes = kGiB;
    cluster_.machine(host).Kill();
    cluster_.Start(host, options);
  }
  cluster_.Change([](catalog::Database& record) { record.settings.interval = 168h; });
  ASSERT_TRUE(cluster_.Settle());
  Tenant later(cluster_, laptop_, 0);
  std::list<Tenant> loaders;
  while (loaders.size() < 30) loaders.emplace_back(cluster_, laptop_, 0);
  {
    Tenant client(cluster_, laptop_, 0);
    Pause({1, 2});
    for (Tenant& loader : loaders) loader.Send({"SET", "bulk", std::string(kMiB, 'v')});
    world_.RunFor(100ms);
    client.Send({"SET", "k", std::string(5000, 'o')});
    world_.RunFor(550ms);
  }
  ExpectNewerWriteStands(later, {1, 2});
}

// Bug 24.3.
TEST_F(DepartedClients, NorDoesOneBehindASlowCommandThatNeedsNoPrimary) {
  Tenant later(cluster_, laptop_, 0);
  {
    Tenant client(cluster_, laptop_, 0);
    Pause({3});
    client.Send({"CLIENT", "LIST"});
    client.Send({"SET", "k", "old"});
    world_.RunFor(600ms);
  }
  ExpectNewerWriteStands(later, {3});
}

// Bug 24.4. No step takes long, and the client closes at each point of the last two.
TEST_F(DepartedClients, NorDoesOneAtTheEndOfASlowPipeline) {
  Tenant later(cluster_, laptop_, 0);
  cluster_.machine(3).network().conditions().latency = {100ms, 100ms};
  for (Duration patience = 550ms; patience < 1100ms; patience += 50ms) {
    SCOPED_TRACE(ToSeconds(patience));
    {
      Tenant client(cluster_, laptop_, 3);
      for (int block = 0; block < 4; ++block) {
        client.Send({"MULTI"});
        client.Send({"INCR", "n"});
        client.Send({"EXEC"});
      }
      client.Send({"SET", "k", "old"});
      world_.RunFor(patience);
    }
    ExpectNewerWriteStands(later, {});
  }
}

// Bug 26.71.
TEST_F(DepartedClients, NorDoesOneThatWasPassedBeforeItWasLate) {
  Tenant later(cluster_, laptop_, 0);
  for (const std::size_t host : {0, 3}) {
    SCOPED_TRACE(host);
    {
      Tenant client(cluster_, laptop_, host);
      Pause({1, 2});
      client.Send({"SET", "k", "old", "EX", "1000"});
      world_.RunFor(100ms);
    }
    later.Send({"SET", "k", "newer"});
    world_.RunFor(600ms);
    Resume({1, 2});
    EXPECT_EQ(later.Receive(), "OK");
    world_.RunFor(5s);
    EXPECT_EQ(later.Do({"GET", "k"}), "newer");
  }
}

TEST_F(DepartedClients, NorDoesOneThatLayUnreadThroughAShortStall) {
  Tenant later(cluster_, laptop_, 0);
  {
    Tenant client(cluster_, laptop_, 3);
    Pause({3});
    client.Send({"SET", "k", "old"});
    world_.RunFor(550ms);
  }
  ExpectNewerWriteStands(later, {3});
}

TEST_F(DepartedClients, NorDoesOneThatDoesNotNameTheKeyFirst) {
  Tenant later(cluster_, laptop_, 0);
  cluster_.machine(3).network().conditions().latency = {400ms, 400ms};
  const std::string set = "redis.call('SET', 'k', 'old')";
  for (const auto& write : {std::vector<std::string>{"FLUSHDB"},
                            {"DELRANGE", "a", "z"},
                            {"DEL", "other", "k"},
                            {"RENAME", "other", "k"},
                            {"SORT", "none", "STORE", "k"},
                            {"EVAL", set, "0"},
                            {"EVAL", set, "1", "k"}}) {
    SCOPED_TRACE(write[0]);
    ASSERT_EQ(later.Do({"SET", "other", "old"}), "OK");
    {
      Tenant client(cluster_, laptop_, 3);
      world_.RunFor(2s);
      client.Send(write);
      world_.RunFor(600ms);
    }
    ExpectNewerWriteStands(later, {});
  }
}

TEST_F(DepartedClients, NorDoesOneInABlockThatSharesItsPipelinesBatch) {
  Tenant later(cluster_, laptop_, 0);
  laptop_.network().conditions().split_chance = 0;
  cluster_.machine(3).network().conditions().latency = {400ms, 400ms};
  {
    Tenant client(cluster_, laptop_, 3);
    ASSERT_EQ(client.Do({"SET", "k", "first"}), "OK");
    world_.RunFor(2s);
    client.Send({"SET", "other", "old"});
    client.Send({"MULTI"});
    client.Send({"SET", "k", "old"});
    client.Send({"EXEC"});
    world_.RunFor(600ms);
  }
  ExpectNewerWriteStands(later, {});
}

// Bug 24.90. The key has a time to live, so each waits for the clocks.
TEST_F(DepartedClients, NoKindOfSlowPopTakesAnElement) {
  using Command = std::vector<std::string>;
  const Command push{"RPUSH", "k", "a"};
  const Command read{"XREADGROUP", "GROUP", "g", "c", "STREAMS", "k", ">"};
  const std::vector<std::pair<Command, Command>> cases{
      {push, {"BRPOP", "k", "0"}},
      {push, {"BLMOVE", "k", "taken", "LEFT", "LEFT", "0"}},
      {push, {"EVAL", "redis.call('RPOP', KEYS[1]) return 'a'", "1", "k"}},
      {{"ZADD", "k", "1", "a"}, {"BZPOPMIN", "k", "0"}},
      {{"SADD", "k", "a"}, {"SPOP", "k"}},
      {{"SET", "k", "a"}, {"GETDEL", "k"}},
      {{"XADD", "k", "1-1", "f", "a"}, read}};
  Tenant later(cluster_, laptop_, 0);
  for (const std::size_t host : {0, 3}) {
    for (const auto& [fill, pop] : cases) {
      SCOPED_TRACE(fmt::format("{} at host {}", pop[0], host));
      later.Do({"DEL", "k"});
      later.Do(fill);
      if (pop == read) later.Do({"XGROUP", "CREATE", "k", "g", "0"});
      ASSERT_EQ(later.Do({"EXPIRE", "k", "1000"}), "1");
      {
        Tenant client(cluster_, laptop_, host);
        Pause({1, 2});
        client.Send(pop);
        world_.RunFor(600ms);
      }
      world_.RunFor(100ms);
      Resume({1, 2});
      world_.RunFor(3s);
      EXPECT_THAT(later.Do(pop == read ? read : Command{"EXISTS", "k"}), testing::HasSubstr("1"));
    }
  }
}

TEST_F(DepartedClients, ASlowWriteDoesNotUndoADeleteByPattern) {
  Tenant later(cluster_, laptop_, 0);
  cluster_.machine(3).network().conditions().latency = {400ms, 400ms};
  {
    Tenant client(cluster_, laptop_, 3);
    ASSERT_EQ(client.Do({"SET", "other", "v"}), "OK");
    world_.RunFor(2s);
    client.Send({"SET", "k", "old"});
    world_.RunFor(600ms);
  }
  const std::string clear =
      "for _, k in ipairs(redis.call('KEYS', 'k*')) do redis.call('DEL', k) end";
  EXPECT_EQ(later.Do({"EVAL", clear, "0"}), "(nil)");
  world_.RunFor(5s);
  EXPECT_EQ(later.Do({"GET", "k"}), "(nil)");
}

TEST_F(DepartedClients, ThoseOfASlowHostThatShareAKeyHoldUpNobodyElse) {
  EXPECT_LT(WriteBesideFarClients({"LPOP", "jobs"}), 40ms);
  EXPECT_LT(WriteBesideFarClients({"INCR", "n"}), 40ms);
}

TEST_F(DepartedClients, NorIfAClientOfThePrimarySharesItToo) {
  Scope producer;
  producer.Spawn(Repeat(0, {"RPUSH", "jobs", "job"}));
  EXPECT_LT(WriteBesideFarClients({"LPOP", "jobs"}), 40ms);
}

TEST_F(DepartedClients, OneThatStaysIsServedOverASlowLinkThoughItsKeyIsBusy) {
  Tenant near(cluster_, laptop_, 0);
  cluster_.machine(3).network().conditions().latency = {200ms, 200ms};
  Tenant far(cluster_, laptop_, 3);
  for (const auto& write : {std::vector<std::string>{"INCR", "k"},
                            {"SET", "k", "1"},
                            {"SET", "k", "1", "EX", "100"},
                            {"EXPIRE", "k", "100"}}) {
    far.Send(write);
    for (int i = 0; i < 400; ++i, world_.RunFor(10ms)) {
      ASSERT_FALSE(near.Do({"INCR", "k"}).starts_with('-'));
    }
    const std::string reply = far.Receive();
    EXPECT_FALSE(reply.starts_with('-')) << write[0] << reply;
  }
}

TEST_F(DepartedClients, OneThatWasBlockedWithMuchUnreadInputTakesNoJob) {
  {
    Tenant worker(cluster_, laptop_, 0);
    worker.Send({"BLPOP", "jobs", "0"});
    world_.RunFor(500ms);
    worker.Send({"SET", "result", std::string(70'000, 'x')});
    world_.RunFor(500ms);
  }
  world_.RunFor(100ms);
  ASSERT_EQ(cluster_.Do(0, {"RPUSH", "jobs", "job"}), "1");
  world_.RunFor(3s);
  EXPECT_EQ(cluster_.Do(0, {"LLEN", "jobs"}), "1");
}

TEST_F(DepartedClients, AHealthyHostRunsWhatTheySentJustBeforeClosing) {
  cluster_.machine(3).runtime().Pause();
  world_.RunFor(3s);
  cluster_.machine(3).runtime().Resume();
  world_.RunFor(2s);
  {
    Tenant client(cluster_, laptop_, 3);
    client.Send({"INCR", "n"});
    world_.RunFor(1us);
  }
  world_.RunFor(1s);
  EXPECT_EQ(cluster_.Do(0, {"GET", "n"}), "1");
}

TEST_F(DepartedClients, OneThatStaysIsServedAfterTheThaw) {
  Tenant client(cluster_, laptop_, 0);
  for (const std::size_t host : {0, 1, 2}) cluster_.machine(host).runtime().Pause();
  client.Send({"INCR", "n"});
  world_.RunFor(4s);
  for (const std::size_t host : {0, 1, 2}) cluster_.machine(host).runtime().Resume();
  EXPECT_EQ(client.Receive(), "1");
}

}  // namespace
}  // namespace neap::host
