#include "admin/live_import.h"

#include <gmock/gmock.h>

#include "admin/erasing.h"
#include "audit/source.h"
#include "catalog/layout.h"
#include "feed/api.h"
#include "insight/doctor.h"
#include "tests/admin/rig.h"

namespace neap::feed {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class LiveImport : public testing::Test, public admin::Rig {
 protected:
  LiveImport() {
    Use("new");
    source_.StartWriting();
    world().RunFor(3s);
  }

  Task<Result<admin::ServerImported>> Import(bool follow = true,
                                             std::optional<std::uint32_t> partitions = {}) {
    admin::ImportRequest request{.name = "new", .password = "secret", .settings = {.interval = 4s}};
    request.partitions = partitions;
    return ImportServer(admin(), std::move(request),
                        {.address = "old:1", .password = audit::Source::kPassword}, follow,
                        std::make_shared<transfer::MemoryScratch>());
  }
  catalog::Database Imported() { return Must(admin().Find("new")); }
  std::size_t Primary() { return Imported().config.primary.back() - '0'; }
  std::string Finish(bool as_it_is = false) {
    const auto done = world().Run(FinishImport(admin(), Imported(), as_it_is));
    return done ? "" : done.error().message;
  }

  void FinishAndCompare() {
    source_.StopWriting();
    ASSERT_EQ(Finish(), "");
    redis::Client client(old_.runtime(), old_.network(), "host-0:1");
    Must(client.LogIn("new", "secret", 10s));
    Must(source_.Compare(client));
    EXPECT_EQ(Do(1, {"SET", "own", "1"}), "OK");
  }

  void ExpectStopped(const char* why) {
    world().RunFor(3s);
    RestartEverything();
    EXPECT_THAT(Finish(), HasSubstr(why));
    const admin::Survey survey = world().Run(SurveyFleet(admin()));
    EXPECT_THAT(insight::Diagnose(survey, {}),
                testing::Contains(testing::Field(&insight::Finding::what, HasSubstr(why))));
    EXPECT_THAT(Do(0, {"SET", "own", "1"}), StartsWith("-READONLY"));
    EXPECT_EQ(Finish(/*as_it_is=*/true), "");
    EXPECT_EQ(Do(0, {"SET", "own", "1"}), "OK");
  }

  void CutOffSource() {
    for (std::size_t host = 0; host < kHosts; ++host) old_.network().Cut(machine(host).network());
  }

  sim::Machine& old_ = world().AddMachine("old");
  audit::Source source_{old_.runtime(), old_.network(), "old:1"};
};

TEST_F(LiveImport, AppliesEachCommandOnceThroughFailoversMovesAndRestarts) {
  Must(Import());
  for (std::size_t round = 0; round < kHosts; ++round) {
    const std::size_t primary = Primary();
    machine(primary).LosePower();
    world().RunFor(3s);
    Start(primary);
    source_.FailOver();
    Must(MoveDatabase(admin(), "new", machine(round).name()));
    world().RunFor(1s);
  }
  RestartEverything();
  FinishAndCompare();
  EXPECT_THAT(Imported().settings.families, testing::ElementsAre("default", "db1", "db2"));
}

TEST_F(LiveImport, OneMomentThatWasCutOffBeforeItsUploadCanBeTakenAgain) {
  world().RunFor(20s);  // Until the source has keys in all of its numbers.
  for (Duration life = 1ms; !world().Run(admin().Find("new")); life += life / 50) {
    desk().Spawn(
        [](auto task) -> Task<> { std::ignore = co_await task; }(Import(/*follow=*/false)));
    world().RunFor(life);
    desk().Kill();
    Reconnect();
    ASSERT_LT(life, 1min);
  }
  world().RunFor(3s);
  ASSERT_THAT(Imported().config.in_sync, testing::IsEmpty());
  source_.StopWriting();
  Must(Import(/*follow=*/false));
  FinishAndCompare();
  EXPECT_FALSE(world().Run(Import(/*follow=*/false)));
}

// Bug 25.35.
TEST_F(LiveImport, SoCanOneWithPartitionsThoughSomeHaveTheFirstSnapshot) {
  desk().Spawn(
      [](auto task) -> Task<> { std::ignore = co_await task; }(Import(/*follow=*/false, 8)));
  ASSERT_TRUE(world().RunUntil([this] {
    for (std::size_t host = 0; host < kHosts; ++host) {
      for (const auto& [id, replica] : replicas(host).all()) {
        if (replica->record().partition && !replica->record().config.in_sync.empty()) return true;
      }
    }
    return false;
  }));
  desk().Kill();
  Reconnect();
  world().RunFor(10s);
  ASSERT_FALSE(Imported().partitioning.value().created);
  source_.StopWriting();
  Must(Import(/*follow=*/false, 8));
  FinishAndCompare();
  EXPECT_FALSE(world().Run(Import(/*follow=*/false, 8)));
  EXPECT_EQ(Do(1, {"GET", "own"}), "1");
}

class ClaimOfADeletedEntry : public LiveImport {
 protected:
  // What the consumer that claimed it has pending afterwards.
  std::string PendingFrom(const char* version) {
    const auto claim = [this](const char* consumer) {
      source_.Send({"XCLAIM", "jobs", "group", consumer, "0", "1-0", "TIME", "5", "RETRYCOUNT", "1",
                    "FORCE", "JUSTID", "LASTID", "1-0"});
    };
    source_.SetVersion(version);
    Must(Import());
    source_.StopWriting();
    source_.Send({"XADD", "jobs", "1-0", "a", "b"});
    source_.Send({"XGROUP", "CREATE", "jobs", "group", "0"});
    claim("ann");
    source_.Send({"XDEL", "jobs", "1-0"});
    claim("bo");
    EXPECT_EQ(Finish(), "");
    return Do(0, {"XGROUP", "DELCONSUMER", "jobs", "group", "bo"});
  }
};

TEST_F(ClaimOfADeletedEntry, KeepsItPendingFromRedis6) { EXPECT_EQ(PendingFrom("6.2.6"), "1"); }

TEST_F(ClaimOfADeletedEntry, ForgetsItFromRedis7) { EXPECT_EQ(PendingFrom("7.0.15"), "0"); }

TEST_F(LiveImport, TenantsOnlyReadUntilItIsFinished) {
  Must(Import());
  for (std::size_t host = 0; host < kHosts; ++host) {
    EXPECT_THAT(Do(host, {"DEL", "one"}), StartsWith("-READONLY"));
    EXPECT_EQ(Do(host, {"EXISTS", "one"}), "1");
  }
  EXPECT_THAT(Finish(), HasSubstr("still being written"));
  FinishAndCompare();
  source_.Send({"DEL", "own"});
  world().RunFor(3s);
  EXPECT_EQ(Do(0, {"GET", "own"}), "1");
}

TEST_F(LiveImport, AKeyThatWasRenewedInTimeSurvivesHoweverLateThatIsHeard) {
  Must(Import());
  CutOffSource();
  world().RunFor(15s);
  EXPECT_EQ(Do(0, {"EXISTS", "list"}), "0");
  old_.network().HealAll();
  FinishAndCompare();
}

TEST_F(LiveImport, WhatHadExpiredIsPurgedOnceItIsFinished) {
  Must(Import());
  source_.Send({"SET", "forgotten", "a marker", "PXAT", "1"});
  FinishAndCompare();
  world().RunFor(5s);
  EXPECT_THAT(Search("a marker"), testing::IsEmpty());
}

TEST_F(LiveImport, APurgeSaysWhatItKeepsUntilItIsFinished) {
  Must(Import());
  source_.Send({"SET", "forgotten", "a marker", "PXAT", "1"});
  world().RunFor(1s);
  const admin::Purge during = Must(PurgeDatabase(admin(), "new", /*wait=*/true));
  ASSERT_THAT(Search("a marker"), testing::Not(testing::IsEmpty()));
  EXPECT_THAT(during.elsewhere.Clauses(), testing::ElementsAre(HasSubstr("expired")));

  FinishAndCompare();
  EXPECT_TRUE(Must(PurgeDatabase(admin(), "new", /*wait=*/true)).elsewhere.empty());
  EXPECT_THAT(Search("a marker"), testing::IsEmpty());
}

TEST_F(LiveImport, APurgeThatBeganBeforeItWasFinishedSaysSoToo) {
  Must(Import());
  const std::size_t follower = (Primary() + 1) % kHosts;
  machine(follower).LosePower();
  const Promise<Result<admin::Purge>> purged;
  Scope purging;
  purging.Spawn(Fulfil(PurgeDatabase(admin(), "new", /*wait=*/true), purged));
  world().RunFor(2s);
  ASSERT_EQ(Finish(/*as_it_is=*/true), "");
  Start(follower);
  EXPECT_THAT(Must(purged.Get()).elsewhere.Clauses(), testing::Contains(HasSubstr("expired")));
}

TEST_F(LiveImport, TakesWhatOnlyAReplicaIsSent) {
  Must(Import());
  source_.Send({"HSETEX", "hash", "KEEPTTL", "FIELDS", "1", "sum", "0.5"});
  source_.Send({"HSETEX", "hash", "FIELDS", "1", "f", "v", "PXAT", "7258118400000"});
  source_.Send({"XADD", "stream", "MAXLEN", "=", "1", "LIMIT", "9", "1-1", "limit", "7"});
  source_.Send({"COPY", "hash", "hash", "DB", "4"});
  source_.Send({"MOVE", "hash", "6"});
  source_.Send({"SELECT", "4"});
  source_.Send({"MOVE", "hash", "0"});
  source_.Send({"SELECT", "0"});
  source_.StopWriting();
  ASSERT_EQ(Finish(), "");
  EXPECT_EQ(Do(0, {"HGET", "hash", "sum"}), "0.5");
  EXPECT_EQ(Do(0, {"HGET", "hash", "f"}), "v");
  EXPECT_EQ(Do(0, {"XLEN", "stream"}), "1");
  EXPECT_EQ(Imported().settings.families.back(), "db6");
}

TEST_F(LiveImport, CanBeKilledAtAnyPointAndRunAgain) {
  for (Duration limit = 1ms;; limit += limit / 4) {
    if (world().Run(io::WithTimeout(desk().runtime(), limit, Import()))) break;
    ASSERT_LT(limit, 10s);
  }
  FinishAndCompare();
}

// Bug 30.40.
TEST_F(LiveImport, AFinishThatIsCutOffAtAnyPointLeavesNoWriteBehind) {
  Must(Import());
  source_.StopWriting();
  int written = 0;
  for (Duration life = 1s; Imported().live_import; life += 200us) {
    source_.Send({"SET", "written", std::to_string(++written)});
    world().RunFor(100ms);
    desk().Spawn([](auto task) -> Task<> {
      std::ignore = co_await task;
    }(FinishImport(admin(), Imported(), /*as_it_is=*/false)));
    world().RunFor(life);
    desk().Kill();
    Reconnect();
    world().RunFor(4s);
    ASSERT_LT(life, 2s);
  }
  EXPECT_EQ(Do(0, {"GET", "written"}), std::to_string(written));
}

TEST_F(LiveImport, AFinishCatchesUpPastTheSealOfAnEarlierOne) {
  Must(Import());
  Must(admin().Call(machine(Primary()).name(), Seal{.id = Imported().id}));
  world().RunFor(500ms);
  FinishAndCompare();
}

TEST_F(LiveImport, AnImportThatStoppedIsNotMadeWholeByAnEarlierSeal) {
  Must(Import());
  source_.Send({"LPUSH", "one", "x"});
  world().RunFor(2s);
  Must(admin().Call(machine(Primary()).name(), Seal{.id = Imported().id}));
  ExpectStopped("WRONGTYPE");
}

// Bug 30.102.
TEST_F(LiveImport, StopsAtAScriptThatIsPassedOnAsText) {
  source_.SetVersion("6.2.6");
  Must(Import());
  source_.Send({"SCRIPT", "LOAD", "return 1"});
  source_.Send({"EVAL", "redis.call('SET', KEYS[1], math.random(1000))", "1", "draw"});
  ExpectStopped("EVAL, in a form that may store another result");
  EXPECT_EQ(Do(0, {"EXISTS", "draw"}), "0");
}

// Bug 30.105.
TEST_F(LiveImport, AnOldSourcesTimesToLiveCountFromWhenItSetThem) {
  source_.SetVersion("6.2.6");
  source_.StopWriting();
  Must(Import());
  source_.Send({"SELECT", "0"});
  source_.Send({"SET", "dumped", "v"});
  world().RunFor(1s);
  const std::string payload = Do(0, {"DUMP", "dumped"});
  source_.HoldStream(true);
  source_.Send({"SET", "a", "v", "NX", "EX", "100"});
  source_.Send({"SET", "b", "v", "px", "100000"});
  source_.Send({"SETEX", "c", "100", "v"});
  source_.Send({"PSETEX", "d", "100000", "v"});
  source_.Send({"MSET", "e", "v", "f", "v"});
  source_.Send({"EXPIRE", "e", "100"});
  source_.Send({"PEXPIRE", "f", "100000"});
  source_.Send({"RESTORE", "g", "100000", payload});
  source_.Send({"SETEX", "brief", "5", "v"});
  const Duration ends = world().elapsed() + 100s;
  world().RunFor(10s);
  source_.HoldStream(false);
  ASSERT_EQ(Finish(), "");
  for (const char* key : {"a", "b", "c", "d", "e", "f", "g"}) {
    const Duration left = std::stol(Do(0, {"PTTL", key})) * 1ms;
    EXPECT_THAT(ToSeconds(left - (ends - world().elapsed())), testing::DoubleNear(0.1, 0.2)) << key;
    EXPECT_EQ(Do(0, {"GET", key}), "v");
  }
  EXPECT_EQ(Do(0, {"EXISTS", "brief"}), "0");
}

// Bug 31.140.
TEST_F(LiveImport, NorDoTheyEndEarlyBesideAClockThatIsBehind) {
  source_.SetVersion("6.2.6");
  source_.StopWriting();
  Must(Import());
  source_.Send({"SELECT", "0"});
  for (std::size_t host = 0; host < kHosts; ++host) machine(host).LosePower();
  world().RunFor(25s);
  const std::vector<NodeName> members = Imported().config.in_sync;
  machine(members[1].back() - '0').runtime().SetClockError(-25s);
  for (const std::size_t member : {0, 1}) Start(members[member].back() - '0');
  world().RunFor(10s);
  source_.Send({"SET", "k", "v", "EX", "60"});
  const Duration ends = world().elapsed() + 60s;
  world().RunFor(2s);
  for (std::size_t host = 0; host < kHosts; ++host) {
    if (machine(host).name() != members[0] && machine(host).name() != members[1]) Start(host);
  }
  world().RunFor(10s);
  ASSERT_EQ(Finish(), "");
  const Duration left = std::stol(Do(Primary(), {"PTTL", "k"})) * 1ms;
  EXPECT_GE(left, ends - world().elapsed() - 100ms);
}

// Bug 31.142.
TEST_F(LiveImport, AFinishThatFailsSaysSoIfItMayHaveEndedTheImport) {
  Must(Import());
  source_.StopWriting();
  Reconnect({.patience = 3s});
  const catalog::Database record = Imported();
  const Promise<Result<catalog::Database>> finished;
  Scope finishing;
  finishing.Spawn(Fulfil(FinishImport(admin(), record, /*as_it_is=*/false), finished));
  const std::size_t primary = record.config.primary.back() - '0';
  ASSERT_TRUE(world().RunUntil([&] {
    const auto stored = world().consensus().Get(catalog::layout::DatabaseKey(record.id));
    return !catalog::layout::FromValue<catalog::Database>("", stored.value())->live_import;
  }));
  world().consensus().SetDown(true);
  machine(primary).runtime().Pause();
  const Result<catalog::Database> done = world().Run(finished.Get());
  ASSERT_FALSE(done);
  EXPECT_THAT(done.error().message, HasSubstr("may have ended"));
}

// Bug 30.84.
TEST_F(LiveImport, StopsJustBeforeACommandThatCanNeverFit) {
  for (std::size_t host = 0; host < kHosts; ++host) {
    machine(host).Kill();
    host::Options options = OptionsOf(host);
    options.request_bytes = 8 * kMiB;
    Start(host, options);
  }
  source_.StopWriting();
  Must(Import());
  source_.HoldStream(true);
  source_.Send({"SELECT", "0"});
  source_.Send({"SET", "before", "1"});
  source_.Send({"SETRANGE", "large", "15000000", "x"});
  source_.Send({"SET", "after", "1"});
  source_.HoldStream(false);
  ExpectStopped("past a limit here");
  EXPECT_EQ(Do(0, {"EXISTS", "before"}), "1");
  EXPECT_EQ(Do(0, {"EXISTS", "large", "after"}), "0");
}

TEST_F(LiveImport, StopsBeforeABlockWithACommandThatNeapLacks) {
  Must(Import());
  source_.Send({"MULTI"});
  source_.Send({"SET", "half", "1"});
  source_.Send({"JSON.SET", "document", "$", "1"});
  source_.Send({"EXEC"});
  ExpectStopped("JSON.SET, which Neap lacks");
  EXPECT_EQ(Do(0, {"EXISTS", "half"}), "0");
}

TEST_F(LiveImport, StopsAtACommandThatFails) {
  Must(Import());
  source_.Send({"LPUSH", "one", "x"});
  ExpectStopped("LPUSH, which Neap refused: WRONGTYPE");
}

TEST_F(LiveImport, StopsAtASearchThatStoresWhicheverPlacesItFindsFirst) {
  Must(Import());
  source_.Send({"GEOSEARCHSTORE", "near", "places", "FROMLONLAT", "10", "10", "BYRADIUS", "50",
                "km", "COUNT", "20", "ANY"});
  ExpectStopped("GEOSEARCHSTORE, in a form that may store another result");
}

TEST_F(LiveImport, StopsAtASortThatMayBreakTiesInAnotherWay) {
  Must(Import());
  source_.Send({"SORT", "set", "BY", "weight:*", "ALPHA", "STORE", "sorted"});
  ExpectStopped("SORT, in a form that may store another result");
}

// Bug 27.127.
TEST_F(LiveImport, StopsAtARangeThatIsStoredFromANegativeOffset) {
  Must(Import());
  source_.Send({"ZRANGESTORE", "limit", "scores", "0", "9", "BYSCORE", "LIMIT", "0", "-1"});
  source_.Send({"SET", "between", "them"});
  world().RunFor(2s);
  EXPECT_FALSE(Imported().live_import->stopped);
  source_.Send({"ZRANGESTORE", "some", "scores", "0", "9", "BYSCORE", "LIMIT", "-2", "5"});
  ExpectStopped("ZRANGESTORE, in a form that may store another result");
}

TEST_F(LiveImport, StopsIfTheSourceRestarts) {
  Must(Import());
  source_.Restart();
  ExpectStopped("restarted");
}

TEST_F(LiveImport, StopsIfTheBacklogIsLost) {
  Must(Import());
  CutOffSource();
  source_.Disconnect();
  world().RunFor(15s);
  EXPECT_THAT(Imported().live_import->trouble, HasSubstr("old:1"));
  source_.ForgetBacklog();
  old_.network().HealAll();
  ExpectStopped("repl-backlog-size");
}

TEST_F(LiveImport, WithoutFollowItIsOneMomentThatTakesWrites) {
  source_.StopWriting();
  EXPECT_FALSE(Must(Import(/*follow=*/false)).record.live_import);
  FinishAndCompare();
}

}  // namespace
}  // namespace neap::feed
