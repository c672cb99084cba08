// Expiries, and writes that are logged long after their transactions began.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "redis/pending_batch.h"
#include "tests/host/tenant.h"

namespace neap::host {
namespace {

using Command = std::vector<std::string>;

class LateWrites : public testing::Test {
 protected:
  // A slow read is outdated, and holds writers off for the next second while it is run again.
  void HoldWritersOff() {
    reading.Spawn(ReadSlowly());
    world.RunFor(100ms);
    ASSERT_EQ(client.Do({"SET", "hot", "v"}), "OK");
    world.RunFor(950ms);
  }
  Task<> ReadSlowly() {
    const auto body = [this](engine::Transaction& transaction) -> Task<Result<>> {
      NEAP_CO_TRY(co_await transaction.Get(0, "hot"));
      co_await io::Sleep(cluster.machine(0).runtime(), 1s);
      co_return {};
    };
    EXPECT_TRUE(co_await cluster.replica(0).primary()->Serve({}, body));
  }

  Task<> RenewSlowly() {
    const auto renew = [this](engine::Transaction& transaction) -> Task<Result<>> {
      NEAP_CO_LET(const auto session, co_await transaction.Get(0, "session"));
      renewal.emplace_back(session ? "found" : "missed");
      co_await io::Sleep(cluster.machine(0).runtime(), 100ms);
      if (session) transaction.Put(0, "session", "v", std::nullopt);
      co_return {};
    };
    EXPECT_TRUE(co_await cluster.replica(0).primary()->Serve({.writes = true}, renew));
    renewal.emplace_back("ended");
  }

  // In a transaction whose last step waits half a second, for a blocked client whose host is
  // frozen.
  std::string DoSlowly(std::vector<Command> commands) {
    Tenant waiter(cluster, laptop, 3);
    waiter.Send({"BLPOP", "signal", "0"});
    world.RunFor(100ms);
    cluster.machine(3).runtime().Pause();
    EXPECT_EQ(client.Do({"RPUSH", "signal", "a"}), "1");
    commands.insert(commands.begin(), {"MULTI"});
    commands.push_back({"DEL", "signal"});
    for (const Command& command : commands) client.Do(command);
    const Duration began = world.elapsed();
    std::string reply = client.Do({"EXEC"});
    EXPECT_GT(world.elapsed() - began, 400ms);
    return reply;
  }

  // Reads the key a moment from now.
  Task<> Pass(std::string key) {
    co_await io::Sleep(laptop.runtime(), 100ms);
    co_await cluster.Send(0, {"GET", key});
  }

  // The commands as one block, which then works for half a second.
  Task<> RunSlowly(std::vector<Command> commands) {
    redis::PendingBatch steps;
    for (const Command& command : commands) {
      steps.Add(redis::Access::kGrow, 0,
                std::vector<std::string_view>(command.begin(), command.end()));
    }
    const redis::Batch batch = steps.Seal({.room_bytes = kMiB, .block_steps = commands.size()});
    const auto body = [&](engine::Transaction& transaction) -> Task<Result<>> {
      ++slow_runs;
      std::string replies;
      NEAP_CO_TRY(co_await redis::Execute(batch, transaction, replies));
      co_await io::Sleep(cluster.machine(0).runtime(), 500ms);
      co_return {};
    };
    EXPECT_TRUE(co_await cluster.replica(0).primary()->Serve({.writes = true}, body));
  }

  void ExpectASecondLeft(const std::string& key) {
    EXPECT_NEAR(std::stod(client.Do({"PTTL", key})), 1000, 60) << key;
  }

  Cluster cluster{4};
  sim::World& world = cluster.world();
  sim::Machine& laptop = world.AddMachine("laptop");
  Tenant client{cluster, laptop, 0};
  int slow_runs = 0;
  std::vector<std::string> renewal;  // What each of its runs read, and then its end.
  Scope reading;
};

TEST_F(LateWrites, ALockLastsItsTimeThoughItWaitedForItsTurn) {
  HoldWritersOff();
  const Duration began = world.elapsed();
  ASSERT_EQ(client.Do({"SET", "lock", "me", "NX", "PX", "1000"}), "OK");
  ASSERT_GT(world.elapsed() - began, 800ms);
  ExpectASecondLeft("lock");
}

TEST_F(LateWrites, AScriptThatWaitedStoresTheTimeOfItsTurn) {
  HoldWritersOff();
  client.Do(
      {"EVAL",
       "local t = redis.call('TIME') "
       "redis.call('SET', 'lock', 'me', 'PXAT', t[1] * 1000 + math.floor(t[2] / 1000) + 1000)",
       "0"});
  ExpectASecondLeft("lock");
}

TEST_F(LateWrites, SoDoesOneThatTookAWhileAndWaitedForLonger) {
  HoldWritersOff();
  const auto body = [this](engine::Transaction& transaction) -> Task<Result<>> {
    transaction.Put(0, "lock", "me", floor<std::chrono::milliseconds>(transaction.now()) + 1060ms);
    co_await io::Sleep(cluster.machine(0).runtime(), 60ms);
    co_return {};
  };
  ASSERT_TRUE(world.Run(cluster.replica(0).primary()->Serve({.writes = true}, body)));
  ExpectASecondLeft("lock");
}

TEST_F(LateWrites, OneThatWorkedForLongerThanItWaitedShouldToo) {
  HoldWritersOff();
  const auto body = [this](engine::Transaction& transaction) -> Task<Result<>> {
    transaction.Put(0, "lock", "me", floor<std::chrono::milliseconds>(transaction.now()) + 1600ms);
    co_await io::Sleep(cluster.machine(0).runtime(), 600ms);
    co_return {};
  };
  ASSERT_TRUE(world.Run(cluster.replica(0).primary()->Serve({.writes = true}, body)));
  ExpectASecondLeft("lock");
}

TEST_F(LateWrites, ButManyOfThoseDoNotKeepEachOtherWaitingForGood) {
  const auto repeat = [this](std::string key) -> Task<> {
    const auto body = [&](engine::Transaction& transaction) -> Task<Result<>> {
      transaction.Put(0, key, "v", floor<std::chrono::milliseconds>(transaction.now()) + 1h);
      co_await io::Sleep(cluster.machine(0).runtime(), 50ms);
      co_return {};
    };
    for (;;) EXPECT_TRUE(co_await cluster.replica(0).primary()->Serve({.writes = true}, body));
  };
  Scope writing;
  for (int each = 0; each < 8; ++each) writing.Spawn(repeat(fmt::format("own-{}", each)));
  HoldWritersOff();
  world.RunFor(5s);
  const Duration began = world.elapsed();
  ASSERT_EQ(client.Do({"SET", "plain", "v"}), "OK");
  EXPECT_LT(world.elapsed() - began, 40ms);
}

TEST_F(LateWrites, ASlowTransactionsKeysLastTheirTime) {
  DoSlowly({{"SET", "set", "v", "PX", "1000"},
            {"HSET", "hash", "f", "v"},
            {"EXPIRE", "hash", "1"},
            {"SETEX", "old", "1", "v"},
            {"RENAME", "old", "renamed"}});
  for (const char* key : {"set", "hash", "renamed"}) ExpectASecondLeft(key);
}

TEST_F(LateWrites, OneThatOnlyGaveWayTellsATimeFromAfterItsWait) {
  DoSlowly({{"SET", "lock", "me", "PX", "1000"}, {"PEXPIRETIME", "lock"}});
  ExpectASecondLeft("lock");
}

TEST_F(LateWrites, OneThatIsSlowByItselfHasItsExpiriesPutOff) {
  const auto body = [this](engine::Transaction& transaction) -> Task<Result<>> {
    NEAP_CO_LET(const engine::Expiry start, transaction.MovableLifeStart());
    transaction.NoteExpiry(start + 1s, /*from_life_start=*/true);
    transaction.Put(0, "life", "v", start + 1s);
    transaction.Put(0, "deadline", "v", start + 1500ms);
    co_await io::Sleep(cluster.machine(0).runtime(), 500ms);
    co_return {};
  };
  ASSERT_TRUE(world.Run(cluster.replica(0).primary()->Serve({.writes = true}, body)));
  ExpectASecondLeft("life");
  ExpectASecondLeft("deadline");
}

// As in Redis, where nobody can read meanwhile.
TEST_F(LateWrites, OneThatAlsoTellsItsExpiryIsNotPassedByReaders) {
  engine::Expiry told;
  const auto body = [&](engine::Transaction& transaction) -> Task<Result<>> {
    NEAP_CO_LET(const engine::Expiry start, transaction.LifeStart());
    transaction.NoteExpiry(told = start + 1s, /*from_life_start=*/true);
    transaction.Put(0, "life", "v", told);
    transaction.NoteExpiry(told, /*from_life_start=*/false);
    co_await io::Sleep(cluster.machine(0).runtime(), 500ms);
    co_return {};
  };
  const auto write = [&]() -> Task<> {
    EXPECT_TRUE(co_await cluster.replica(0).primary()->Serve({.writes = true}, body));
  };
  Scope writing;
  writing.Spawn(write());
  Instant last_absent;
  for (Instant asked = world.WallTime(); client.Do({"GET", "life"}) != "v";
       asked = world.WallTime()) {
    ASSERT_TRUE(last_absent == Instant{} || asked < told);
    last_absent = asked;
    world.RunFor(5ms);
  }
  EXPECT_GT(told - last_absent, 950ms);
  EXPECT_EQ(client.Do({"PEXPIRETIME", "life"}), std::to_string(told.time_since_epoch().count()));
}

TEST_F(LateWrites, IfItIsTooSlowToRunTwiceItIsRefusedAfterOneRun) {
  int runs = 0;
  const auto body = [&](engine::Transaction& transaction) -> Task<Result<>> {
    ++runs;
    NEAP_CO_LET(const engine::Expiry start, transaction.LifeStart());
    transaction.NoteExpiry(start + 1h, /*from_life_start=*/true);
    transaction.Put(0, "life", "v", start + 1h);
    transaction.NoteExpiry(start + 1h, /*from_life_start=*/false);
    co_await io::Sleep(cluster.machine(0).runtime(), 3s);
    co_return {};
  };
  reading.Spawn(Pass("life"));
  EXPECT_FALSE(world.Run(cluster.replica(0).primary()->Serve({.writes = true}, body)));
  EXPECT_EQ(runs, 1);
  EXPECT_EQ(client.Do({"GET", "life"}), "(nil)");
}

TEST_F(LateWrites, ButIsTakenWhenItIsSentAgainAndIsThenNotPassedByReaders) {
  int runs = 0;
  const auto body = [&](engine::Transaction& transaction) -> Task<Result<>> {
    ++runs;
    NEAP_CO_LET(const engine::Expiry start, transaction.LifeStart());
    transaction.NoteExpiry(start + 1h, /*from_life_start=*/true);
    transaction.Put(0, "life", std::to_string(runs), start + 1h);
    transaction.NoteExpiry(start + 1h, /*from_life_start=*/false);
    co_await io::Sleep(cluster.machine(0).runtime(), 3s);
    co_return {};
  };
  const engine::Intent intent{.writes = true, .size_bytes = 12345};
  const auto write = [&]() -> Task<> {
    EXPECT_TRUE(co_await cluster.replica(0).primary()->Serve(intent, body));
  };
  reading.Spawn(Pass("life"));
  ASSERT_FALSE(world.Run(cluster.replica(0).primary()->Serve(intent, body)));
  ASSERT_EQ(client.Do({"SET", "other", "v"}), "OK");
  const auto of_its_size = [](engine::Transaction& transaction) -> Task<Result<>> {
    transaction.Put(0, "other", "w", std::nullopt);
    co_return {};
  };
  ASSERT_TRUE(world.Run(cluster.replica(0).primary()->Serve(intent, of_its_size)));
  for (const char* expected : {"2", "3"}) {
    Scope writing;
    writing.Spawn(write());
    world.RunFor(100ms);
    EXPECT_EQ(client.Do({"GET", "life"}), expected);
    world.RunFor(1s);
  }
}

const Command kTakeLock{
    "EVAL",
    "local t = redis.call('TIME') "
    "redis.call('SET', 'lock', 'me', 'PXAT', t[1] * 1000 + math.floor(t[2] / 1000) + 1000)",
    "0"};

TEST_F(LateWrites, NoReaderMissesALockThatASlowScriptDates) {
  for (const Command& read : {Command{"EXISTS", "lock"}, {"KEYS", "lock*"}, {"DBSIZE"}}) {
    const std::string absent = client.Do(read);
    Scope writing;
    writing.Spawn(RunSlowly({kTakeLock}));
    Instant last_absent;
    for (Instant asked = world.WallTime(); client.Do(read) == absent; asked = world.WallTime()) {
      last_absent = asked;
      world.RunFor(5ms);
    }
    const Instant ends(std::chrono::milliseconds(std::stoll(client.Do({"PEXPIRETIME", "lock"}))));
    EXPECT_GT(ends - last_absent, 950ms) << read[0];
    world.RunFor(2s);
  }
}

TEST_F(LateWrites, ASlowWritesTimeIsNotBeforeThatOfTheWriteThatItReplaces) {
  client.Do({"SCRIPT", "LOAD", kTakeLock[1]});  // Or storing it would outdate the slow one.
  Scope writing;
  writing.Spawn(RunSlowly({kTakeLock}));
  world.RunFor(400ms);
  client.Do(kTakeLock);
  const std::string replaced = client.Do({"PEXPIRETIME", "lock"});
  world.RunFor(700ms);
  EXPECT_GT(std::stoll(client.Do({"PEXPIRETIME", "lock"})), std::stoll(replaced));
}

TEST_F(LateWrites, ASlowWriteIsRunOnceUnlessItIsBothDatedAndPassed) {
  reading.Spawn(Pass("other"));
  world.Run(RunSlowly({kTakeLock}));
  EXPECT_EQ(slow_runs, 1);
  reading.Spawn(Pass("life"));
  world.Run(RunSlowly({{"EVAL", "redis.call('SET', 'life', 'v', 'PX', 1000)", "0"}}));
  EXPECT_EQ(slow_runs, 2);
  ExpectASecondLeft("life");
}

TEST_F(LateWrites, AScriptThatCopiesATimeToLiveMovesNeitherExpiry) {
  ASSERT_EQ(client.Do({"SET", "window", "0", "EX", "60"}), "OK");
  const std::string ends = client.Do({"PEXPIRETIME", "window"});
  world.Run(RunSlowly({{"EVAL",
                        "redis.call('INCR', 'window') redis.call('SET', 'flag', 1, 'PX', "
                        "redis.call('PTTL', 'window'))",
                        "0"}}));
  EXPECT_EQ(client.Do({"PEXPIRETIME", "window"}), ends);
  EXPECT_EQ(client.Do({"PEXPIRETIME", "flag"}), ends);
}

TEST_F(LateWrites, NorDoesALifeThatHappensToEndWithAnOlderOne) {
  ASSERT_EQ(client.Do({"SET", "window", "0", "EX", "60"}), "OK");
  const std::string ends = client.Do({"PEXPIRETIME", "window"});
  // One of these lives ends in the very same millisecond.
  std::vector<Command> commands{{"INCR", "window"}};
  for (int ms = 59'900; ms <= 60'000; ++ms) {
    commands.push_back({"SET", "flag", "1", "PX", std::to_string(ms)});
  }
  world.Run(RunSlowly(commands));
  EXPECT_EQ(client.Do({"PEXPIRETIME", "window"}), ends);
}

TEST_F(LateWrites, AnExpiryThatMayOnlyBeBroughtForwardIsNotPutOff) {
  ASSERT_EQ(client.Do({"SET", "k", "v", "PX", "10000"}), "OK");
  const std::string ends = client.Do({"PEXPIRETIME", "k"});
  world.Run(RunSlowly({{"PEXPIRE", "k", "9800", "LT"}}));
  EXPECT_LT(std::stoll(client.Do({"PEXPIRETIME", "k"})), std::stoll(ends));
}

TEST_F(LateWrites, KeysThatHaveTheirFamilysTimeLastItToo) {
  cluster.Change([](catalog::Database& record) {
    record.settings.retention = {engine::Retention{.default_ttl = 1s}};
  });
  world.RunFor(1s);
  DoSlowly({{"SET", "k", "v"}});
  ExpectASecondLeft("k");
}

TEST_F(LateWrites, AnExpiryThatAClientKnowsStaysAsItIs) {
  ASSERT_EQ(client.Do({"SET", "kept", "1", "EX", "100"}), "OK");
  const std::string kept = client.Do({"PEXPIRETIME", "kept"});
  const std::string replies = DoSlowly({{"INCR", "kept"},
                                        {"SET", "given", "v", "PXAT", "4000000000000"},
                                        {"SET", "told", "v", "EX", "50"},
                                        {"PEXPIRETIME", "told"},
                                        {"SET", "other", "v", "PX", "1000"}});
  EXPECT_EQ(client.Do({"PEXPIRETIME", "kept"}), kept);
  EXPECT_EQ(client.Do({"PEXPIRETIME", "given"}), "4000000000000");
  EXPECT_THAT(replies, testing::HasSubstr(client.Do({"PEXPIRETIME", "told"})));
  ExpectASecondLeft("other");
}

// The renewal begins before the expiry. The listing begins after it, and waits behind the renewal.
TEST_F(LateWrites, AListingDoesNotShowAKeyAsExpiredThatIsThenRenewed) {
  // A flush is logged too, so the renewal would be run again after one, and find the key expired.
  cluster.Change([](catalog::Database& record) { record.settings.interval = 24h; });
  world.RunFor(Cluster::kPurgeBound);
  const std::vector<Command> listings{{"RANGE", "s", "t"}, {"KEYS", "sess*"}, {"SCAN", "0"}};
  for (const Command& listing : listings) {
    renewal.clear();
    ASSERT_EQ(client.Do({"SET", "session", "v", "PX", "1300"}), "OK");
    const Duration expired = world.elapsed() + 1300ms;
    HoldWritersOff();
    reading.Spawn(RenewSlowly());
    world.RunFor(500ms);
    ASSERT_GT(world.elapsed(), expired);
    ASSERT_THAT(renewal, testing::ElementsAre("found"));
    EXPECT_THAT(client.Do(listing), testing::HasSubstr("session"));
    EXPECT_EQ(client.Do({"GET", "session"}), "v");
    ASSERT_THAT(renewal, testing::ElementsAre("found", "ended"));
  }
}

// At the quota a range delete is logged only if it covers a key, so it rests on a scan too.
TEST_F(LateWrites, NorDoesARangeDeleteMissIt) {
  cluster.Fill(0, 100, "ballast");
  world.RunFor(Cluster::kPurgeBound);
  ASSERT_EQ(client.Do({"SET", "session", "v", "PX", "1400"}), "OK");
  HoldWritersOff();
  cluster.Change([](catalog::Database& record) { record.settings.max_bytes = kKiB; });
  world.RunFor(50ms);
  reading.Spawn(RenewSlowly());
  world.RunFor(500ms);
  EXPECT_EQ(client.Do({"DELRANGE", "s", "t"}), "OK");
  EXPECT_EQ(client.Do({"GET", "session"}), "(nil)");
}

}  // namespace
}  // namespace neap::host
