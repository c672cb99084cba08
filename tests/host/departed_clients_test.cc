// Clients that give up on a command and close their connections.
#include <gtest/gtest-spi.h>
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

TEST_F(DepartedClients, APrimaryThatLackedItsBackupsPopsNothingForThem) {
  ASSERT_EQ(cluster_.Do(0, {"RPUSH", "jobs", "1", "2"}), "2");
  world_.consensus().SetDown(true);
  for (const std::size_t host : {0, 3}) {
    Abandon(host, {{"LPOP", "jobs"}}, [&] {
      for (const std::size_t backup : {1, 2}) cluster_.machine(backup).runtime().Pause();
      world_.RunFor(5s);
    });
    for (const std::size_t backup : {1, 2}) cluster_.machine(backup).runtime().Resume();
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
  const std::string value = AfterPassing(0, 4000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(value, "newer") << "bug 23.1", "bug 23.1");
}

TEST_F(DepartedClients, NorDoesOneThatIsForwardedBeforeFormat5) {
  for (std::size_t host = 0; host < 4; ++host)
    cluster_.machine(host).runtime().set_format(Format::kV4);
  ASSERT_EQ(AfterPassing(0, 0), "newer");
  const std::string value = AfterPassing(3, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(value, "newer") << "bug 23.1", "bug 23.1");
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
  const Duration took = WriteBesideFarClients({"LPOP", "jobs"});
  EXPECT_LT(took, 500ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(took, 40ms) << "bug 23.70", "bug 23.70");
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
