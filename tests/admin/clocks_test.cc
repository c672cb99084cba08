// One machine's wrong clock has one vote, whatever runs on that machine.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "admin/backup_folder.h"
#include "admin/clocks.h"
#include "admin/settings.h"
#include "admin/survey.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::UnorderedElementsAre;

class OneWrongClock : public ::testing::Test {
 protected:
  // Gives a host an address on host 0's machine.
  void PutBesideThePrimary(std::size_t host) {
    rig.machine(host).Kill();
    host::Options options = rig.OptionsOf(host);
    options.self.peer = fmt::format("host-0:{}", 10 + host);
    rig.Start(host, options);
    beside_.push_back(&rig.machine(host));
    rig.world().RunFor(20s);
  }
  // Starts it again on host 0's machine. Otherwise a host takes each start for a reboot.
  void RestartInTheSameBoot(std::size_t host) {
    rig.machine(host).Kill();
    host::Options options = rig.OptionsOf(host);
    if (host > 0) options.self.peer = fmt::format("host-0:{}", 10 + host);
    options.process = {.kernel = boot_, .token = rig.world().random().Next()};
    options.runs = [](std::uint64_t) { return false; };
    rig.Start(host, options);
  }
  // With no host spare, or the controller would move it.
  void PutABackupBesideThePrimary() {
    for (const std::size_t host : {3, 4}) rig.machine(host).Kill();
    PutBesideThePrimary(1);
    ASSERT_THAT(rig.InSync(), UnorderedElementsAre("host-0", "host-1", "host-2"));
  }
  void SetError(Duration error) {
    for (sim::Machine* machine : beside_) machine->runtime().SetClockError(error);
  }
  void ExpectAKeyToOutlastAFastClock() {
    ASSERT_EQ(rig.Do(0, {"SET", "k", "v", "EX", "3600"}), "OK");
    rig.world().RunFor(5s);
    SetError(24h);
    rig.world().RunFor(10s);
    EXPECT_EQ(rig.Do(0, {"GET", "k"}), "v");
    SetError(0s);
    rig.world().RunFor(10s);
    EXPECT_EQ(rig.Do(0, {"GET", "k"}), "v");
  }
  // So that only an erasure rewrites anything.
  void Rest() {
    rig.Change([](catalog::Database& record) { record.settings.interval = 168h; });
    rig.Fill(0, 20, "value");
    rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  }
  void DeleteASecret() {
    ASSERT_EQ(rig.Do(0, {"SET", "secret", "a-doomed-value"}), "OK");
    ASSERT_EQ(rig.Do(0, {"DEL", "secret"}), "1");
  }
  // Sends it until the database no longer refuses it.
  std::string DoSoon(const std::vector<std::string>& command) {
    for (int i = 0; i < 50; ++i, rig.world().RunFor(200ms)) {
      if (std::string reply = rig.Do(0, command); reply.find("TRYAGAIN") == std::string::npos)
        return reply;
    }
    return "refused for 10 s";
  }
  std::string MillisecondsIn(Duration time) {
    return std::to_string((rig.world().WallTime() + time).time_since_epoch() / 1ms);
  }
  void ExpectExactLives() {
    ASSERT_EQ(DoSoon({"SET", "lock", "v", "EX", "1"}), "OK");
    const std::string end = MillisecondsIn(3s);
    ASSERT_EQ(rig.Do(0, {"SET", "session", "v", "PXAT", end}), "OK");
    EXPECT_EQ(rig.Do(0, {"PEXPIRETIME", "session"}), end);
    EXPECT_NEAR(std::stod(rig.Do(0, {"XADD", "stream", "*", "f", "v"})),
                std::stod(MillisecondsIn(0s)), 200);
    ASSERT_EQ(rig.Do(0, {"DEL", "stream"}), "1");
    const std::string time = rig.Do(0, {"EVAL", "return redis.call('TIME')[1]", "0"});
    EXPECT_NEAR(std::stod(time), ToUnixSeconds(rig.world().WallTime()), 1.2);
    for (const auto& [wait, left] :
         {std::pair(700ms, "2"), {500ms, "1"}, {1500ms, "1"}, {500ms, "0"}}) {
      rig.world().RunFor(wait);
      EXPECT_EQ(rig.Do(0, {"EXISTS", "lock", "session"}), left);
    }
  }
  // The clock is ten minutes fast for a moment, in which one key expires.
  void HaveAFastMoment() {
    lasting_end_ = MillisecondsIn(15min);
    ASSERT_EQ(rig.Do(0, {"SET", "lasting", "v", "PXAT", lasting_end_}), "OK");
    ASSERT_EQ(rig.Do(0, {"SET", "brief", "v", "EX", "300"}), "OK");
    rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
    SetError(10min);
    rig.world().RunFor(5s);
    ASSERT_EQ(rig.Do(0, {"GET", "brief"}), "(nil)");
    SetError(0s);
  }
  void ExpectOldKeysAsTheyWere() {
    EXPECT_EQ(rig.Do(0, {"GET", "brief"}), "(nil)");
    EXPECT_EQ(rig.Do(0, {"PEXPIRETIME", "lasting"}), lasting_end_);
    EXPECT_NEAR(std::stod(rig.Do(0, {"PTTL", "lasting"})),
                std::stod(lasting_end_) - std::stod(MillisecondsIn(0s)), 200);
  }
  void KeepOneReplica() {
    rig.Change([](catalog::Database& record) { record.wanted = {"host-0"}; });
    ASSERT_TRUE(rig.Settle());
    rig.world().RunFor(30s);
  }
  // One replica, and no host on another machine to outvote its clock.
  void KeepTheOnlyClock() {
    const std::vector<sim::Machine*> sharing = beside_;
    for (std::size_t host = 1; host < Rig::kHosts; ++host) PutBesideThePrimary(host);
    beside_ = sharing;
    KeepOneReplica();
  }
  void ExpectIdle() {
    rig.world().RunFor(20s);
    const LogIndex before = rig.replica(0).store().history().last().index;
    rig.world().RunFor(10s);
    EXPECT_LE(rig.replica(0).store().history().last().index, before + 1);
  }

  Rig rig;
  std::uint64_t boot_ = 1;
  std::string lasting_end_;
  std::vector<sim::Machine*> beside_{&rig.machine(0), &rig.desk()};
};

TEST_F(OneWrongClock, IsNotSecondedByANeighbourOnItsMachine) {
  PutBesideThePrimary(3);
  const auto link = rig.replicas(0).context().links.To("host-3");
  rig.machine(2).Kill();
  ExpectAKeyToOutlastAFastClock();
}

TEST_F(OneWrongClock, NorByABackupOnItsMachine) {
  PutABackupBesideThePrimary();
  ExpectAKeyToOutlastAFastClock();
}

TEST_F(OneWrongClock, NorWhenOnlyItsMachineIsLeft) {
  PutABackupBesideThePrimary();
  ASSERT_EQ(rig.Do(0, {"SET", "other", "v"}), "OK");
  rig.machine(2).Kill();
  rig.world().RunFor(10s);
  ASSERT_EQ(rig.Do(0, {"SET", "brief", "v", "EX", "100"}), "OK");
  rig.world().RunFor(99s + 800ms);
  EXPECT_EQ(rig.Do(0, {"GET", "brief"}), "v");
  rig.world().RunFor(400ms);
  EXPECT_EQ(rig.Do(0, {"GET", "brief"}), "(nil)");
  ExpectAKeyToOutlastAFastClock();
}

TEST_F(OneWrongClock, NorByAPrimaryThatTookOverAfterItHadStepped) {
  PutABackupBesideThePrimary();
  rig.Change([](catalog::Database& record) { record.wanted = {"host-2", "host-0", "host-1"}; });
  ASSERT_TRUE(rig.Settle());
  ASSERT_EQ(rig.Do(0, {"SET", "k", "v", "EX", "3600"}), "OK");
  SetError(24h);
  rig.world().RunFor(10s);
  rig.machine(2).Kill();
  rig.world().RunFor(10s);
  EXPECT_THAT(rig.Do(0, {"GET", "k"}), testing::AnyOf("v", HasSubstr("TRYAGAIN")));
  SetError(0s);
  rig.world().RunFor(10s);
  EXPECT_EQ(rig.Do(0, {"GET", "k"}), "v");
}

TEST_F(OneWrongClock, ThatHasGoneLeavesNoMoreDoubtThanItsError) {
  rig.machine(2).runtime().SetClockError(1s);
  PutABackupBesideThePrimary();
  rig.machine(0).Kill();
  rig.Start(0);
  rig.world().RunFor(2min);
  rig.machine(2).Kill();
  rig.world().RunFor(10min);
  ASSERT_EQ(rig.Do(0, {"SET", "k", "v", "EX", "10"}), "OK");
  rig.world().RunFor(13s);
  EXPECT_EQ(rig.Do(0, {"GET", "k"}), "(nil)");
}

TEST_F(OneWrongClock, ThatIsSlowAndTheOperatorsTooSparesNoDeletion) {
  Rest();
  rig.world().RunFor(2h);
  DeleteASecret();
  rig.machine(2).Kill();
  SetError(-1h);
  rig.world().RunFor(5s);
  EXPECT_FALSE(rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/false)).done());
  rig.Start(2);
  rig.world().RunFor(30s);
  EXPECT_THAT(rig.Search("a-doomed-value"), IsEmpty());
}

TEST_F(OneWrongClock, ThatIsFastAndTheOperatorsTooKeepsNoSliceDue) {
  Rest();
  SetError(24h);
  rig.world().RunFor(5s);
  rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/false));
  SetError(0s);
  ExpectIdle();
}

TEST_F(OneWrongClock, NorDoesTheOperatorsWhileTheDatabasesHostsAreDown) {
  Rest();
  for (const std::size_t host : {0, 1, 2}) rig.machine(host).Kill();
  rig.desk().runtime().SetClockError(24h);
  std::ignore = rig.world().Run(PurgeDatabase(rig.admin(), "acme", /*wait=*/false));
  EXPECT_LE(rig.Record().settings.purge_before, rig.world().WallTime());
  for (const std::size_t host : {3, 4}) rig.machine(host).Kill();
  const auto purge = rig.world().Run(PurgeDatabase(rig.admin(), "acme", /*wait=*/false));
  ASSERT_FALSE(purge);
  EXPECT_THAT(purge.error().message, HasSubstr("cannot tell the time"));
}

// A purge before format 3, or with no primary, goes by this time.
TEST_F(OneWrongClock, NorDoesTheOperatorsIfItIsPutRightWhileTheHostsAreAskedTheTime) {
  rig.desk().runtime().SetClockError(24h);
  rig.machine(2).runtime().Pause();
  rig.desk().Spawn([](sim::Machine& desk) -> Task<> {
    co_await io::Sleep(desk.runtime(), 100ms);
    desk.runtime().SetClockError(0s);
  }(rig.desk()));
  const Instant told = rig.Must(CommonTime(rig.admin(), rig.admin().Names(catalog::Role::kHost)));
  EXPECT_LT(abs(told - rig.world().WallTime()), 100ms);
}

TEST_F(OneWrongClock, DoesNotDateANewDatabase) {
  SetError(24h);
  std::vector<Created> created;
  rig.Must(CreateDatabases(rig.admin(), {.names = {"new"}}, created));
  EXPECT_LE(rig.Show("new").record.created, rig.world().WallTime());
}

TEST_F(OneWrongClock, ThatDatedOneHidesNoLateness) {
  rig.Change([&](catalog::Database& record) { record.created += 24h; });
  rig.Fill(0, 20, "value");
  rig.worker().Kill();
  rig.world().RunFor(3 * Rig::kInterval);
  EXPECT_GT(rig.Show("acme").Overdue(), 0s);
}

TEST_F(OneWrongClock, ThatIsTheOperatorsTooCallsNothingLate) {
  Rest();
  SetError(400h);
  rig.world().RunFor(5s);
  EXPECT_EQ(rig.Show("acme").Overdue(), 0s);
}

TEST_F(OneWrongClock, NeitherBeginsNorEndsAnOverlap) {
  for (const std::size_t host : {3, 4}) PutBesideThePrimary(host);
  SetError(1h);
  const DatabaseChange change{.password = MakePassword("new", rig.world().random()).value().hash,
                              .overlap = 30s};
  rig.Must(ChangeDatabase(rig.admin(), "acme", change));
  rig.world().RunFor(20s);
  for (const std::size_t host : {0, 2}) EXPECT_EQ(rig.Do(host, {"SET", "k", "v"}), "OK");
  rig.world().RunFor(15s);
  for (const std::size_t host : {0, 2}) EXPECT_NE(rig.Do(host, {"SET", "k", "v"}), "OK");
}

// It is within the tolerance, and so counts as right.
TEST_F(OneWrongClock, NorDoesAPrimaryThatIsSlightlyAheadSpareTheLatestDeletion) {
  Rest();
  rig.machine(0).runtime().SetClockError(80ms);
  rig.world().RunFor(5s);
  ASSERT_EQ(rig.Do(0, {"SET", "a-doomed-name", "v"}), "OK");
  rig.world().RunFor(1s);
  rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  ASSERT_EQ(rig.Do(0, {"DEL", "a-doomed-name"}), "1");
  rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  EXPECT_THAT(rig.Search("a-doomed-name"), IsEmpty());
}

TEST_F(OneWrongClock, ThatWasALoneReplicasBeforeItsFirstFlushStopsNoPeriodicPurge) {
  KeepTheOnlyClock();
  SetError(1h);
  ASSERT_EQ(rig.Do(0, {"SET", "k", "v"}), "OK");
  SetError(0s);
  rig.Must(rig.admin().Call("host-0", host::Scour{Rig::kDb}, 1min));
  const std::uint64_t before = rig.Report(0).engines.rewrite_output_bytes;
  rig.world().RunFor(Rig::kPurgeBound + 5s);
  EXPECT_GT(rig.Report(0).engines.rewrite_output_bytes, before);
}

TEST_F(OneWrongClock, IsNoReasonToRefuseAPurgeOfALoneReplicaThatIsAway) {
  rig.Change([](catalog::Database& record) { record.wanted = {"host-0"}; });
  ASSERT_TRUE(rig.Settle());
  rig.world().RunFor(30s);
  Rest();
  DeleteASecret();
  rig.machine(0).Kill();
  EXPECT_FALSE(rig.world().Run(PurgeDatabase(rig.admin(), "acme", /*wait=*/false)));
  rig.Start(0);
  rig.world().RunFor(20s);
  EXPECT_THAT(rig.Search("a-doomed-value"), IsEmpty());
}

TEST_F(OneWrongClock, ThatIsALoneReplicasForAMomentDoesNothingToAnIdleDatabase) {
  KeepTheOnlyClock();
  Rest();
  ASSERT_EQ(rig.Do(0, {"SET", "k", "v", "EX", "3600"}), "OK");
  rig.world().RunFor(5s);
  const Instant purged = rig.Show("acme").PurgedThrough();
  SetError(24h);
  rig.world().RunFor(1s);
  SetError(0s);
  rig.world().RunFor(3s);
  EXPECT_EQ(rig.Do(0, {"GET", "k"}), "v");
  EXPECT_GE(rig.Show("acme").PurgedThrough(), purged);
}

TEST_F(OneWrongClock, ThatAllHostsShareLeavesNoFalseClaim) {
  for (std::size_t host = 1; host < Rig::kHosts; ++host) PutBesideThePrimary(host);
  Rest();
  SetError(5min);
  rig.world().RunFor(10s);
  ASSERT_EQ(rig.Do(0, {"SET", "secret", "a-doomed-value"}), "OK");
  rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  ASSERT_EQ(rig.Do(0, {"DEL", "secret"}), "1");
  const Instant deleted = rig.world().WallTime();
  rig.world().RunFor(6min);
  SetError(0s);
  rig.world().RunFor(10s);
  ASSERT_THAT(rig.Search("a-doomed-value"), testing::Not(IsEmpty()));
  const Instant claimed = rig.Show("acme").PurgedThrough();
  EXPECT_LE(claimed, deleted);
  EXPECT_GT(claimed, deleted - 10s);
  rig.world().RunFor(1min);
  EXPECT_EQ(rig.Show("acme").PurgedThrough(), claimed);
}

class SharedClock : public OneWrongClock {
 protected:
  SharedClock() {
    for (std::size_t host = 1; host < Rig::kHosts; ++host) PutBesideThePrimary(host);
    Rest();
    SetError(5min);
    rig.world().RunFor(10s);
    EXPECT_EQ(rig.Do(0, {"SET", "secret", "a-doomed-value"}), "OK");
    rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
    EXPECT_EQ(rig.Do(0, {"DEL", "secret"}), "1");
    deleted_ = rig.world().WallTime();
  }

  Instant deleted_;
};

TEST_F(SharedClock, ThatIsSetBackInTwoStepsLeavesNoFalseClaim) {
  for (const Duration error : {3min, 0min}) {
    SetError(error);
    rig.world().RunFor(10s);
    ASSERT_EQ(rig.Do(0, {"EXISTS", "secret"}), "0");
  }
  rig.world().RunFor(6min);
  ASSERT_THAT(rig.Search("a-doomed-value"), testing::Not(IsEmpty()));
  const Instant claimed = rig.Show("acme").PurgedThrough();
  EXPECT_LE(claimed, deleted_);
  EXPECT_GT(claimed, deleted_ - 30s);
}

// The clock has been set right, the primary has seen that, and then it has died.
class SharedClockInAFailover : public SharedClock {
 protected:
  SharedClockInAFailover() {
    SetError(0s);
    rig.world().RunFor(5s);
    rig.Show("acme");
    rig.world().RunFor(1s);
    rig.machine(0).Kill();
  }
};

TEST_F(SharedClockInAFailover, SparesNoDeletionFromAPurge) {
  rig.desk().runtime().After(2s, [this] { rig.Start(0); });
  const Purge purge = rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  EXPECT_THAT(rig.Search("a-doomed-value"), IsEmpty());
  EXPECT_LE(purge.requested, rig.world().WallTime());
  ExpectIdle();
}

TEST_F(SharedClockInAFailover, NorFromOneThatNobodyWatches) {
  EXPECT_FALSE(rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/false)).done());
  rig.Start(0);
  rig.world().RunFor(30s);
  EXPECT_THAT(rig.Search("a-doomed-value"), IsEmpty());
}

TEST_F(SharedClockInAFailover, CallsNoRequestDoneBeforeThereIsAPrimary) {
  for (const std::size_t host : {1, 2})
    rig.machine(host).consensus().conditions().reachable = false;
  rig.Start(0);
  rig.machine(0).consensus().conditions().reachable = false;
  std::ignore = rig.world().Run(PurgeDatabase(rig.admin(), "acme", /*wait=*/false));
  rig.world().RunFor(6min);
  const DatabaseView view = rig.Show("acme");
  ASSERT_THAT(rig.Search("a-doomed-value"), testing::Not(IsEmpty()));
  EXPECT_THAT(view.Account().Behind(view.record.settings.purge_before), testing::Not(IsEmpty()));

  for (const std::size_t host : {0, 1, 2})
    rig.machine(host).consensus().conditions().reachable = true;
  rig.world().RunFor(1min);
  EXPECT_THAT(rig.Search("a-doomed-value"), IsEmpty());
  const DatabaseView after = rig.Show("acme");
  EXPECT_THAT(after.Account().Behind(after.record.settings.purge_before), IsEmpty());
}

// A step is doubted for two seconds.
TEST_F(SharedClock, ClaimsNothingFalseJustAfterItsStep) {
  rig.world().RunFor(6min);
  SetError(0s);
  rig.world().RunFor(500ms);
  EXPECT_LE(rig.Show("acme").PurgedThrough(), deleted_);
}

// Five hosts are on one machine, whose clock is right to begin with.
class OneMachine : public OneWrongClock {
 protected:
  OneMachine() {
    for (std::size_t host = 1; host < Rig::kHosts; ++host) PutBesideThePrimary(host);
    ShareTheBootClock();
    RestartAll();
    Rest();
  }
  // Each simulated machine has its own, so the others' drift until they read as host 0's.
  void ShareTheBootClock() {
    constexpr Duration kLength = 1000s;
    for (std::size_t host = 0; host < Rig::kHosts; ++host) {
      rig.machine(host).Kill();
      const Duration behind = rig.machine(0).runtime().Now() - rig.machine(host).runtime().Now();
      rig.machine(host).runtime().SetDrift(ToSeconds(behind) / ToSeconds(kLength));
    }
    rig.world().RunFor(kLength);
    for (std::size_t host = 0; host < Rig::kHosts; ++host) rig.machine(host).runtime().SetDrift(0);
  }
  void KillAll() {
    for (std::size_t host = 0; host < Rig::kHosts; ++host) rig.machine(host).Kill();
  }
  void Reboot() {
    for (std::size_t host = 0; host < Rig::kHosts; ++host) rig.machine(host).LosePower();
    ++boot_;
    ShareTheBootClock();
    RestartAll();
  }
  void RestartAll() {
    for (std::size_t host = 0; host < Rig::kHosts; ++host) RestartInTheSameBoot(host);
    rig.world().RunFor(1min);
  }
  // The database is then idle for longer than the error.
  void DeleteAfterARewrite(Duration error) {
    SetError(error);
    rig.world().RunFor(10s);
    ASSERT_EQ(rig.Do(0, {"SET", "secret", "a-doomed-value"}), "OK");
    rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
    ASSERT_EQ(rig.Do(0, {"DEL", "secret"}), "1");
    deleted_ = rig.world().WallTime();
    rig.world().RunFor(error + 10s);
  }
  void ExpectNoFalseClaimFor(Duration length, const std::string& name = "acme") {
    for (const Instant end = rig.world().WallTime() + length; rig.world().WallTime() < end;) {
      ASSERT_LE(rig.Show(name).PurgedThrough(), deleted_);
      rig.world().RunFor(200ms);
    }
    ASSERT_THAT(rig.Search("a-doomed-value"), testing::Not(IsEmpty()));
  }
  void ExpectAPurgeToEndTheDoubt(const std::string& name = "acme") {
    rig.Must(PurgeDatabase(rig.admin(), name, /*wait=*/true));
    EXPECT_GT(rig.Show(name).PurgedThrough(), deleted_);
  }
  void RecordFigure() {
    const DatabaseView view = rig.Show("acme");
    rig.world().Run(RecordPurgedThrough(rig.admin(), view));
  }
  void RestoreAsBack() { rig.Must(Restore(rig.admin(), "back", rig.desk().disk(), {})); }

  Instant deleted_;
};

TEST_F(OneMachine, LosesNoStepInAHandover) {
  DeleteAfterARewrite(5s);
  SetError(0s);
  rig.Change([](catalog::Database& record) { record.wanted = {"host-1", "host-0", "host-2"}; });
  ExpectNoFalseClaimFor(30s);
  EXPECT_EQ(rig.Record().config.primary, "host-1");
  ExpectAPurgeToEndTheDoubt();
}

TEST_F(OneMachine, NorInOneToAHostThatHasJustJoined) {
  DeleteAfterARewrite(5s);
  SetError(0s);
  rig.Change([](catalog::Database& record) { record.wanted = {"host-3", "host-1", "host-2"}; });
  rig.world().RunFor(30s);
  EXPECT_EQ(rig.Record().config.primary, "host-3");
  ExpectNoFalseClaimFor(1s);
}

TEST_F(OneMachine, NorInAFailover) {
  DeleteAfterARewrite(5s);
  rig.machine(0).Kill();
  SetError(0s);
  rig.world().RunFor(30s);
  RestartInTheSameBoot(0);
  ExpectNoFalseClaimFor(30s);
  ExpectAPurgeToEndTheDoubt();
}

TEST_F(OneMachine, NorWhileEveryHostIsStopped) {
  DeleteAfterARewrite(5s);
  for (std::size_t host = 0; host < Rig::kHosts; ++host) rig.machine(host).Kill();
  SetError(0s);
  rig.world().RunFor(10min);
  RestartAll();
  ExpectNoFalseClaimFor(5s);
  ExpectAPurgeToEndTheDoubt();
  RestartAll();
  EXPECT_GT(rig.Show("acme").PurgedThrough(), deleted_);
}

TEST_F(OneMachine, SeesAStepWhileItIsIdle) {
  DeleteAfterARewrite(5s);
  SetError(0s);
  rig.world().RunFor(5s);
  // Or else the next primary would measure it, by the mark.
  EXPECT_GT(rig.replica(0).store().history().manifest().schedule.setback.error, 4s);
  KillAll();
  rig.world().RunFor(1min);
  RestartAll();
  ExpectNoFalseClaimFor(1s);
  EXPECT_GT(rig.Show("acme").PurgedThrough(), deleted_ - 10s);
}

TEST_F(OneMachine, SeesAStepOfUnderASecond) {
  DeleteAfterARewrite(700ms);
  ASSERT_EQ(rig.Do(0, {"SET", "k", "v"}), "OK");
  SetError(0s);
  ExpectNoFalseClaimFor(30s);
  EXPECT_GT(rig.Show("acme").PurgedThrough(), deleted_ - 10s);
  ExpectIdle();
  ExpectAPurgeToEndTheDoubt();
}

TEST_F(OneMachine, TakesNoClaimBackForRestartsOrForOneHostsClock) {
  DeleteAfterARewrite(0s);
  const Instant claimed = rig.Show("acme").PurgedThrough();
  for (const Duration error : {1h, -1h}) {
    for (const std::size_t host : {0, 1}) {
      rig.machine(host).runtime().SetClockError(error);
      for (int i = 0; i < 80; ++i) {
        if (i == 40) RestartInTheSameBoot(host);
        rig.world().RunFor(300ms);
        if (i % 5 == 0) rig.Do(2, {"SET", "k", "v"});
        ASSERT_GE(rig.Show("acme").PurgedThrough(), claimed);
      }
      rig.machine(host).runtime().SetClockError(0s);
      RestartAll();
      ASSERT_GE(rig.Show("acme").PurgedThrough(), claimed);
    }
  }
}

TEST_F(OneMachine, RestoresNoFalseClaim) {
  DeleteAfterARewrite(5s);
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  SetError(0s);
  rig.world().RunFor(1min);
  RestoreAsBack();
  ExpectNoFalseClaimFor(5s, "back");
  ExpectAPurgeToEndTheDoubt("back");
}

// Its backup is byte for byte one that a fast clock could have made a little earlier.
TEST_F(OneMachine, RestoresNoClaimAfterAReboot) {
  DeleteAfterARewrite(0s);
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  Reboot();
  RestoreAsBack();
  EXPECT_EQ(rig.Show("back").PurgedThrough(), purge::kUnknown);
}

TEST_F(OneMachine, ClaimsNothingFalseWhileItsHostsStayDownOrAfterAReboot) {
  DeleteAfterARewrite(15s);
  RecordFigure();
  KillAll();
  SetError(0s);
  rig.world().RunFor(1min);
  EXPECT_LE(rig.Show("acme").PurgedThrough(), deleted_);
  Reboot();
  ExpectNoFalseClaimFor(1s);
  ExpectAPurgeToEndTheDoubt();
}

TEST_F(OneMachine, NorIfItsHostsAreKilledJustAfterTheirFirstRewriteByAFastClock) {
  ASSERT_EQ(rig.Do(0, {"SET", "secret", "a-doomed-value"}), "OK");
  SetError(5s);
  rig.world().RunFor(3s);
  rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  ASSERT_EQ(rig.Do(0, {"DEL", "secret"}), "1");
  deleted_ = rig.world().WallTime();
  KillAll();
  SetError(0s);
  rig.world().RunFor(1min);
  RestartAll();
  ExpectNoFalseClaimFor(1s);
}

TEST_F(OneMachine, KeepsExpiriesExactOnceAFastClockIsRight) {
  HaveAFastMoment();
  ExpectExactLives();
  ExpectOldKeysAsTheyWere();
  RestartAll();
  ExpectExactLives();
  ExpectOldKeysAsTheyWere();
  ExpectIdle();
}

// Its backups have in memory what a primary keeps once it has been deposed and its edit cut off.
TEST_F(OneMachine, RevivesNoKeyByAnOffsetThatWasNeverLogged) {
  HaveAFastMoment();
  std::size_t primary = 0;
  for (std::size_t host = 0; host < Rig::kHosts; ++host) {
    replication::Replica* const replica = rig.replicas(host).Find(Rig::kDb);
    if (replica == nullptr) continue;
    if (replica->primary() != nullptr) primary = host;
    replica->store().NoteSetback({replica->store().history().time(), 10min, 10min});
  }
  rig.machine(primary).Kill();
  rig.world().consensus().SetDown(true);  // Until the hosts have ceased to doubt the step.
  rig.world().RunFor(5s);
  rig.world().consensus().SetDown(false);
  rig.world().RunFor(10s);
  RestartInTheSameBoot(primary);
  rig.world().RunFor(10s);
  ExpectOldKeysAsTheyWere();
  ExpectExactLives();
}

class AFastClockThatStandsStillUntilItIsRight : public OneMachine {
 protected:
  bool ClaimIsTrue() {
    rig.world().RunFor(10s);
    EXPECT_EQ(rig.Do(0, {"SET", "secret", "a-doomed-value"}), "OK");
    rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
    EXPECT_EQ(rig.Do(0, {"DEL", "secret"}), "1");
    deleted_ = rig.world().WallTime();
    for (std::size_t host = 0; host < Rig::kHosts; ++host) {
      rig.machine(host).runtime().PauseWithClocks(/*wall_too=*/true);
    }
    rig.world().RunFor(15s);
    for (std::size_t host = 0; host < Rig::kHosts; ++host) rig.machine(host).runtime().Resume();
    SetError(0s);
    rig.world().RunFor(30s);
    EXPECT_THAT(rig.Search("a-doomed-value"), testing::Not(IsEmpty()));
    return rig.Show("acme").PurgedThrough() <= deleted_;
  }
};

TEST_F(AFastClockThatStandsStillUntilItIsRight, LeavesNoFalseClaim) {
  SetError(15s);
  EXPECT_TRUE(ClaimIsTrue());
  EXPECT_GT(rig.Show("acme").PurgedThrough(), deleted_ - 10s);
}

TEST_F(AFastClockThatStandsStillUntilItIsRight, NorOnceEveryHostHasRestarted) {
  SetError(15s);
  ASSERT_TRUE(ClaimIsTrue());
  const Instant shown = rig.Show("acme").PurgedThrough();
  RestartAll();
  EXPECT_EQ(rig.Show("acme").PurgedThrough(), shown);
}

TEST_F(AFastClockThatStandsStillUntilItIsRight, NorIfItHadOnceBeenSetBack) {
  KillAll();
  SetError(15s);
  RestartAll();
  SetError(0s);
  rig.world().RunFor(1min);
  SetError(15s);
  EXPECT_TRUE(ClaimIsTrue());
}

TEST_F(AFastClockThatStandsStillUntilItIsRight, LowersNoClaimOfTheNextBoot) {
  SetError(15s);
  ASSERT_TRUE(ClaimIsTrue());
  Reboot();
  DeleteAfterARewrite(0s);
  EXPECT_GT(rig.Show("acme").PurgedThrough(), deleted_ - 10s);
}

TEST_F(AFastClockThatStandsStillUntilItIsRight, ShouldLeaveNoneIfNoHostSawItStep) {
  KillAll();
  SetError(15s);
  Reboot();
  const bool sound = ClaimIsTrue();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(sound) << "bug 12.64", "bug 12.64");
}

TEST_F(OneMachine, NeitherTakesAClaimBackNorIsLateForAStepForward) {
  DeleteAfterARewrite(0s);
  const Instant shown = rig.Show("acme").PurgedThrough();
  SetError(400h);
  EXPECT_GE(rig.Show("acme").PurgedThrough(), shown);
  rig.world().RunFor(10s);
  rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  EXPECT_GT(rig.Show("acme").PurgedThrough(), deleted_);
  EXPECT_LE(rig.Show("acme").PurgedThrough(), rig.world().WallTime());
  EXPECT_EQ(rig.Show("acme").Overdue(), 0s);
  EXPECT_FALSE(rig.Show("acme").Account().InDoubt());
}

TEST_F(OneMachine, TakesNoClaimBackForASecondStepForward) {
  SetError(500ms);
  rig.world().RunFor(20s);
  DeleteAfterARewrite(500ms);
  const Instant shown = rig.Show("acme").PurgedThrough();
  SetError(1min);
  rig.world().RunFor(5s);
  EXPECT_EQ(rig.Show("acme").PurgedThrough(), shown);
}

TEST_F(OneMachine, ShouldClaimAPurgeOnceASlowClockIsPutRight) {
  SetError(-1h);
  rig.world().RunFor(5s);
  DeleteAfterARewrite(0s);
  const Instant shown = rig.Show("acme").PurgedThrough();
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(shown, deleted_ - 1min) << "bug 22.190", "bug 22.190");
}

TEST_F(OneWrongClock, OfALoneReplicaLeavesNoFalseClaimIfItStandsStillUntilItIsRight) {
  KeepOneReplica();
  Rest();
  SetError(15s);
  RestartInTheSameBoot(0);
  rig.world().RunFor(10s);
  ASSERT_EQ(rig.Do(0, {"SET", "secret", "a-doomed-value"}), "OK");
  rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  ASSERT_EQ(rig.Do(0, {"DEL", "secret"}), "1");
  const Instant deleted = rig.world().WallTime();
  rig.machine(0).runtime().PauseWithClocks(/*wall_too=*/true);
  rig.world().RunFor(15s);
  rig.machine(0).runtime().Resume();
  SetError(0s);
  rig.world().RunFor(30s);
  ASSERT_THAT(rig.Search("a-doomed-value"), testing::Not(IsEmpty()));
  EXPECT_LE(rig.Show("acme").PurgedThrough(), deleted);
}

TEST_F(OneMachine, ButRestoresOneThatItCanCheck) {
  DeleteAfterARewrite(0s);
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  rig.world().RunFor(1min);
  RestoreAsBack();
  EXPECT_GT(rig.Show("back").PurgedThrough(), deleted_ - 10s);
}

// The database has one replica, whose clock was once five minutes fast.
class TheOnlyClock : public OneWrongClock {
 protected:
  void SetUp() override {
    PurgeByAFastClock();
    SetError(0s);
    rig.world().RunFor(5s);
    DeleteASecret();
    deleted_ = rig.world().WallTime();
  }
  void PurgeByAFastClock() {
    KeepTheOnlyClock();
    Rest();
    SetError(5min);
    ASSERT_EQ(rig.Do(0, {"SET", "k", "v"}), "OK");
    rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  }
  bool Sound() {
    return rig.Show("acme").PurgedThrough() <= deleted_ || rig.Search("a-doomed-value").empty();
  }

  Instant deleted_;
};

TEST_F(TheOnlyClock, SparesNoDeletionFromAPurge) {
  const Instant began = rig.world().WallTime();
  const Purge purge = rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  EXPECT_THAT(rig.Search("a-doomed-value"), IsEmpty());
  EXPECT_LE(purge.requested, began + 100ms);
  ExpectIdle();
}

TEST_F(TheOnlyClock, NorFromOneThatIsAskedForWhileItsHostRestarts) {
  rig.machine(0).Kill();
  rig.desk().runtime().After(1s, [this] { rig.Start(0); });
  rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  EXPECT_THAT(rig.Search("a-doomed-value"), IsEmpty());
}

TEST_F(TheOnlyClock, NorFromOneThatIsOnlyRecordedWhileItsHostIsAway) {
  rig.machine(0).Kill();
  std::ignore = rig.world().Run(PurgeDatabase(rig.admin(), "acme", /*wait=*/false));
  rig.Start(0);
  rig.world().RunFor(20s);
  EXPECT_THAT(rig.Search("a-doomed-value"), IsEmpty());
  ExpectIdle();
}

TEST_F(TheOnlyClock, KeepsNoSliceDueAfterPurgesOfNothingAndARestart) {
  ASSERT_EQ(rig.Do(0, {"FLUSHDB"}), "OK");
  for (int i = 0; i < 4; ++i) rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  rig.machine(0).Kill();
  rig.Start(0);
  rig.world().RunFor(5s);
  rig.Fill(0, 20, "value");
  ExpectIdle();
}

TEST_F(TheOnlyClock, ClaimsNothingWhileItIsFastIfTheOperatorsIsNot) {
  rig.machine(0).runtime().SetClockError(5min);
  rig.world().RunFor(10s);
  EXPECT_LE(rig.Show("acme").PurgedThrough(), deleted_);
}

// Format 3 has no room for an offset, so the database's time waits.
class TheOnlyClockAtFormat3 : public TheOnlyClock {
 protected:
  TheOnlyClockAtFormat3() {
    for (std::size_t host = 0; host < Rig::kHosts; ++host) {
      rig.machine(host).runtime().set_format(Format::kV3);
    }
  }
};

TEST_F(TheOnlyClockAtFormat3, RefusesALifeThatItCouldNotKeep) {
  EXPECT_THAT(rig.Do(0, {"SET", "k", "v", "EX", "1"}), HasSubstr("TRYAGAIN cannot set an expiry"));
  EXPECT_THAT(rig.Do(0, {"PEXPIREAT", "k", MillisecondsIn(1min)}), HasSubstr("TRYAGAIN"));
  ASSERT_EQ(rig.Do(0, {"SET", "k", "v", "EX", "600"}), "OK");
  EXPECT_EQ(rig.Do(0, {"TTL", "k"}), "600");
}

// Nor for a mark of the clock, so not even a start in the same boot can check it.
TEST_F(OneWrongClock, ThatWasSetBackDuringARestartAtFormat3LeavesTheFigureUnknown) {
  RestartInTheSameBoot(0);
  ASSERT_TRUE(rig.Settle());
  for (std::size_t host = 0; host < Rig::kHosts; ++host) {
    rig.machine(host).runtime().set_format(Format::kV3);
  }
  KeepTheOnlyClock();
  SetError(1min);
  Rest();
  DeleteASecret();
  ASSERT_EQ(rig.replica(0).store().history().manifest().clock, clock::Record{});
  rig.machine(0).Kill();
  SetError(0s);
  rig.world().RunFor(2min);
  RestartInTheSameBoot(0);
  rig.world().RunFor(10s);
  EXPECT_EQ(rig.Show("acme").PurgedThrough(), purge::kUnknown);
}

TEST_F(TheOnlyClock, HasATimeThatRunsOnSoThatAPurgeEndsTheDoubt) {
  const Purge purge = rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  EXPECT_GE(purge.view.PurgedThrough(), deleted_);
  EXPECT_LE(purge.view.PurgedThrough(), purge.requested + 1s);
  rig.Change([](catalog::Database& record) { record.settings.interval = Rig::kInterval; });
  DeleteASecret();
  deleted_ = rig.world().WallTime();
  rig.world().RunFor(Rig::kPurgeBound + Rig::kInterval);
  EXPECT_THAT(rig.Search("a-doomed-value"), IsEmpty());
  const DatabaseView view = rig.Show("acme");
  EXPECT_GT(view.PurgedThrough(), deleted_);
  EXPECT_FALSE(view.Ailing());
  EXPECT_LE(view.engine()->families[0].next_rewrite, view.asked + Rig::kInterval);
}

TEST_F(TheOnlyClockAtFormat3, ClaimsNothingUntilTheClocksCatchUp) {
  rig.world().RunFor(10s);
  const DatabaseView view = rig.Show("acme");
  EXPECT_LE(view.PurgedThrough(), deleted_);
  EXPECT_TRUE(view.Account().InDoubt());
  EXPECT_THAT(view.WhyOverdue(), HasSubstr("ahead of every clock"));
}

TEST_F(TheOnlyClock, ClaimsNothingFalseAfterwards) {
  rig.world().RunFor(6min);
  EXPECT_TRUE(Sound());
  EXPECT_GT(rig.Show("acme").PurgedThrough(), deleted_ - 10s);
  EXPECT_FALSE(rig.Show("acme").Account().InDoubt());
  rig.machine(0).Kill();
  EXPECT_TRUE(Sound());
  rig.Start(0);
  rig.world().RunFor(10s);
  EXPECT_TRUE(Sound());

  const Purge purge = rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  EXPECT_GE(rig.Show("acme").PurgedThrough(), purge.requested);
}

TEST_F(TheOnlyClock, NorDoesItsFigureInTheCatalog) {
  rig.machine(0).Kill();
  rig.world().RunFor(6min);
  EXPECT_TRUE(Sound());
}

TEST_F(TheOnlyClock, NorDoesItsClone) {
  rig.world().RunFor(6min);
  rig.Must(CloneDatabase(rig.admin(), "acme", "copy"));
  EXPECT_LE(rig.Show("copy").PurgedThrough(), deleted_);
}

TEST_F(TheOnlyClock, NorAfterASecondStep) {
  SetError(-1min);
  rig.world().RunFor(8min);
  EXPECT_LE(rig.Show("acme").PurgedThrough(), deleted_ - 1min);
}

TEST_F(TheOnlyClock, HoldsUpNoPurgeThatEndsAfterItHasCaughtUp) {
  rig.worker().runtime().Pause();
  const Instant target = rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/false)).target;
  rig.world().RunFor(6min);
  rig.worker().runtime().Resume();
  rig.world().RunFor(2min);
  EXPECT_THAT(rig.Show("acme").Account().Behind(target), IsEmpty());
  EXPECT_THAT(rig.Search("a-doomed-value"), IsEmpty());
}

// Its host is stopped while the clock is set back. The secret was deleted after the last rewrite.
class TheOnlyClockUnseen : public TheOnlyClock {
 protected:
  void SetUp() override {
    PurgeByAFastClock();
    DeleteASecret();
    deleted_ = rig.world().WallTime();
    rig.machine(0).Kill();
    SetError(0s);
  }
};

TEST_F(TheOnlyClockUnseen, LeavesTheFigureUnknownUntilTheNextRewrite) {
  rig.world().RunFor(3min);
  rig.Start(0);
  rig.world().RunFor(3min);
  const DatabaseView view = rig.Show("acme");
  EXPECT_EQ(view.PurgedThrough(), purge::kUnknown);
  EXPECT_THAT(view.WhyOverdue(), HasSubstr("set back"));
  rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  EXPECT_GT(rig.Show("acme").PurgedThrough(), deleted_);
  EXPECT_FALSE(rig.Show("acme").Account().InDoubt());
}

// Its host takes the start for a reboot. Its disk and its clock are then just what a right clock
// and a shorter stop would have left.
TEST_F(TheOnlyClockUnseen, ClaimsNothingFalseIfTheStopOutlastsTheError) {
  rig.world().RunFor(6min);
  rig.Start(0);
  rig.world().RunFor(10s);
  EXPECT_TRUE(Sound());
}

// The catalog's figure went by the fast clock, and nobody who knows of the step answers.
TEST_F(TheOnlyClockUnseen, ClaimsNothingFalseWhileItsHostIsDown) {
  rig.world().RunFor(6min);
  EXPECT_TRUE(Sound());
}

// An idle database's time follows the clock only once it is used.
TEST_F(OneWrongClock, IsNotForgottenByAHostThatIsKilledJustAfterItsFirstRewriteByIt) {
  KeepTheOnlyClock();
  RestartInTheSameBoot(0);
  rig.world().RunFor(30s);
  Rest();
  ASSERT_EQ(rig.Do(0, {"SET", "secret", "a-doomed-value"}), "OK");
  rig.world().RunFor(10s);
  SetError(5min);
  rig.world().RunFor(5s);
  rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  ASSERT_EQ(rig.Do(0, {"DEL", "secret"}), "1");
  const Instant deleted = rig.world().WallTime();
  rig.machine(0).Kill();
  SetError(0s);
  rig.world().RunFor(6min);
  RestartInTheSameBoot(0);
  rig.world().RunFor(10s);
  ASSERT_THAT(rig.Search("a-doomed-value"), testing::Not(IsEmpty()));
  EXPECT_LE(rig.Show("acme").PurgedThrough(), deleted);
}

// That request went by a fast clock, which the database's time never followed.
TEST_F(OneWrongClock, AnEarlierRequestThatIsAheadHoldsUpNoPurgeInAFailover) {
  Rest();
  rig.Change([&](catalog::Database& record) {
    record.settings.purge_before = rig.world().WallTime() + 1h;
  });
  ASSERT_EQ(rig.Do(0, {"SET", "secret", "a-doomed-value"}), "OK");
  ASSERT_EQ(rig.Do(0, {"DEL", "secret"}), "1");
  rig.machine(0).Kill();
  rig.desk().runtime().After(2s, [this] { rig.Start(0); });
  const Duration began = rig.world().elapsed();
  rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  EXPECT_LT(rig.world().elapsed() - began, 1min);
  EXPECT_THAT(rig.Search("a-doomed-value"), IsEmpty());
}

class TheOnlyClockStillFast : public TheOnlyClock {
 protected:
  void SetUp() override { PurgeByAFastClock(); }
};

TEST_F(TheOnlyClockStillFast, ClaimsNothingFalseAfterAQuietSpellAndAQuickRestart) {
  DeleteASecret();
  deleted_ = rig.world().WallTime();
  rig.world().RunFor(6min);
  rig.machine(0).Kill();
  SetError(0s);
  rig.Start(0);
  rig.world().RunFor(10s);
  EXPECT_TRUE(Sound());
}

TEST_F(TheOnlyClockStillFast, NorAfterAnOrderlyRebootThatTakesNearlyAsLongAsTheError) {
  DeleteASecret();
  deleted_ = rig.world().WallTime();
  rig.world().RunFor(6min + 30s);
  rig.world().Run(rig.host(0).NoteOrderlyStop());
  rig.machine(0).LosePower();
  SetError(0s);
  rig.world().RunFor(4min + 58s);
  rig.Start(0);
  rig.world().RunFor(10s);
  EXPECT_TRUE(Sound());
}

TEST_F(TheOnlyClockStillFast, NorDoesARestoreOfItsBackup) {
  DeleteASecret();
  deleted_ = rig.world().WallTime();
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  SetError(0s);
  rig.world().RunFor(6min);
  rig.Must(Restore(rig.admin(), "back", rig.desk().disk(), {}));
  EXPECT_LE(rig.Show("back").PurgedThrough(), deleted_);
}

TEST_F(TheOnlyClockStillFast, NorIfItIsSlewedBack) {
  DeleteASecret();
  deleted_ = rig.world().WallTime();
  // The time since boot is slewed with it.
  rig.machine(0).runtime().SetDrift(-0.05);
  for (Duration error = 5min; error > 5min - 10s; error -= 10ms) {
    SetError(error);
    rig.world().RunFor(200ms);
  }
  rig.machine(0).runtime().SetDrift(0);
  SetError(0s);
  rig.world().RunFor(6min);
  EXPECT_LE(rig.Show("acme").PurgedThrough(), deleted_ + 300ms);
}

TEST_F(OneWrongClock, ThatWasALoneReplicasKeepsExpiriesExactOnceItIsRight) {
  KeepTheOnlyClock();
  Rest();
  HaveAFastMoment();
  ExpectExactLives();
  ExpectOldKeysAsTheyWere();

  ASSERT_EQ(rig.Do(0, {"SET", "k", "v", "EX", "100"}), "OK");
  const Instant backed_up = rig.world().WallTime();
  EXPECT_LT(abs(rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk())).moment - backed_up), 5s);
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  rig.Must(Restore(rig.admin(), "acme", rig.desk().disk(), "secret"));
  EXPECT_EQ(rig.Do(0, {"GET", "k"}), "v");
  ExpectExactLives();
  ExpectOldKeysAsTheyWere();
}

TEST_F(OneWrongClock, RevivesNoKeyWhileThereIsNoWorkerToRemoveIt) {
  KeepTheOnlyClock();
  Rest();
  HaveAFastMoment();
  rig.worker().runtime().Pause();
  for (int i = 0; i < 2; ++i) {
    rig.world().RunFor(5s);
    EXPECT_THAT(rig.Do(0, {"SET", "lock", "v", "EX", "1"}), HasSubstr("TRYAGAIN"));
    ExpectOldKeysAsTheyWere();
    rig.machine(0).Kill();
    rig.Start(0);
  }
  rig.worker().runtime().Resume();
  rig.world().RunFor(20s);
  ExpectExactLives();
  ExpectOldKeysAsTheyWere();
}

TEST_F(OneWrongClock, MayHaveMadeABackupFromBeforeFormat3) {
  Rest();
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  BackupFolder folder(rig.desk().disk());
  BackupIndex index = rig.Must(folder.ReadIndex()).value();
  index.format = Format::kV2;
  rig.Must(folder.Commit(index));
  rig.Must(Restore(rig.admin(), "back", rig.desk().disk(), {}));
  EXPECT_EQ(rig.Show("back").PurgedThrough(), purge::kUnknown);
}

// The only clock steps at random, among restarts, reboots and purges. Odd seeds have one replica.
class AWanderingClock : public OneMachine, public ::testing::WithParamInterface<std::uint64_t> {
 protected:
  void Write(int round) {
    const std::string secret = fmt::format("doomed-{}-value", round);
    if (rig.Do(0, {"SET", "secret", secret}) != "OK") return;
    if (random_.Chance(0.5)) rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
    if (rig.Do(0, {"DEL", "secret"}) == "1") secrets_[secret] = rig.world().WallTime();
    const std::string key = fmt::format("key-{}", round);
    const std::string life = std::to_string(1 + random_.Below(60));
    if (rig.Do(0, {"SET", key, "v", "EX", life}) == "OK") expired_[key] = false;
  }
  void Upset(Duration error) {
    const bool stop = random_.Chance(0.4);
    if (stop) KillAll();
    SetError(error);
    rig.world().RunFor(random_.Between(3s, 20s));
    if (!stop) return;
    boot_ += random_.Below(2);
    for (std::size_t host = 0; host < Rig::kHosts; ++host) RestartInTheSameBoot(host);
    rig.world().RunFor(15s);
  }
  void ExpectNoKeyBack() {
    for (auto& [key, expired] : expired_) {
      const std::string reply = rig.Do(0, {"EXISTS", key});
      EXPECT_FALSE(expired && reply == "1") << key;
      expired = expired || reply == "0";
    }
  }

  Random random_{GetParam()};
  std::map<std::string, Instant> secrets_;
  std::map<std::string, bool> expired_;
};

TEST_P(AWanderingClock, LeavesNoWrongAnswerOnceItIsRight) {
  if (GetParam() % 2 == 1) KeepOneReplica();
  const std::string end = MillisecondsIn(48h);
  ASSERT_EQ(rig.Do(0, {"SET", "lasting", "v", "PXAT", end}), "OK");
  constexpr std::array<Duration, 7> kErrors = {700ms, 3s, 15s, 5min, 24h, -3s, -1h};
  for (int round = 0; round < 12; round += 2) {
    Upset(kErrors[random_.Below(kErrors.size())]);
    Write(round);
    ExpectNoKeyBack();
    Upset(0s);
    if (random_.Chance(0.5)) Write(round + 1);
    ExpectNoKeyBack();
    const Instant claimed = rig.Show("acme").PurgedThrough();
    for (const auto& [secret, deleted] : secrets_) {
      if (claimed > deleted + 200ms) EXPECT_THAT(rig.Search(secret), IsEmpty()) << secret;
    }
    EXPECT_EQ(rig.Do(0, {"PEXPIRETIME", "lasting"}), end);
  }
  rig.world().RunFor(10s);
  ExpectExactLives();
}

INSTANTIATE_TEST_SUITE_P(Seeds, AWanderingClock, ::testing::Range<std::uint64_t>(0, 8));

TEST_F(OneWrongClock, IsNotSuspectedInALoneReplicasBackupIfOtherMachinesAgreed) {
  rig.Change([](catalog::Database& record) { record.wanted = {"host-0"}; });
  ASSERT_TRUE(rig.Settle());
  rig.world().RunFor(30s);
  const Instant began = rig.world().WallTime();
  Rest();
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  rig.Must(Restore(rig.admin(), "back", rig.desk().disk(), {}));
  EXPECT_GT(rig.Show("back").PurgedThrough(), began);
}

}  // namespace
}  // namespace neap::admin
