// A whole cluster is on one machine, whose clock is set or stands still.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "admin/backup_folder.h"
#include "admin/clocks.h"
#include "admin/settings.h"
#include "admin/survey.h"
#include "tests/admin/one_wrong_clock.h"

namespace neap::admin {
namespace {

using ::testing::IsEmpty;

class SharedClock : public OneWrongClock {
 protected:
  SharedClock() {
    PutAllOnOneMachine();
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
  EXPECT_LE(rig.MostClaimed("acme"), deleted_);
}

// Five hosts are on one machine, whose clock is right to begin with.
class OneMachine : public OneWrongClock {
 protected:
  OneMachine() {
    KeepTheOnlyClock();
    Rest();
  }
  void Reboot() {
    for (std::size_t host = 0; host < Rig::kHosts; ++host) rig.machine(host).LosePower();
    ++boot_;
    ShareTheBootClock();
    RestartAll();
  }
  void RestartAll() {
    StartAll();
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
      ASSERT_LE(rig.MostClaimed(name), deleted_);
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
    rig.world().Run(Prove(rig.admin(), view));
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
  EXPECT_LE(rig.MostClaimed("acme"), deleted_);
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

TEST_F(OneMachine, RefusesFewCommandsWhenItsClockIsSetBack) {
  for (const Duration step : {-30s, -3600s}) {
    SetError(rig.machine(0).runtime().WallTime() - rig.world().WallTime() + step);
    const Duration began = rig.world().elapsed();
    Duration last_refused{};
    for (int i = 0; rig.world().elapsed() < began + 40s; ++i, rig.world().RunFor(50ms)) {
      ASSERT_EQ(rig.Do(0, {"SET", "plain", "v"}), "OK");
      if (rig.Do(0, {"SET", fmt::format("lock-{}", i), "v", "EX", "2"}) != "OK") {
        last_refused = rig.world().elapsed() - began;
      }
    }
    EXPECT_LT(last_refused / 1ms, 4000);
  }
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
    return rig.MostClaimed("acme") <= deleted_;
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

TEST_F(AFastClockThatStandsStillUntilItIsRight, NorIfItSteppedWhileEveryHostWasStopped) {
  KillAll();
  SetError(15s);
  RestartAll();
  EXPECT_TRUE(ClaimIsTrue());
}

TEST_F(AFastClockThatStandsStillUntilItIsRight, NorIfItHadBeenSetBackBeforeThatStop) {
  KillAll();
  SetError(15s);
  Reboot();
  SetError(0s);
  rig.world().RunFor(1min);
  KillAll();
  SetError(15s);
  RestartAll();
  EXPECT_TRUE(ClaimIsTrue());
}

TEST_F(AFastClockThatStandsStillUntilItIsRight, LowersNoClaimOfTheNextBoot) {
  SetError(15s);
  ASSERT_TRUE(ClaimIsTrue());
  Reboot();
  DeleteAfterARewrite(0s);
  EXPECT_GT(rig.Show("acme").PurgedThrough(), deleted_ - 10s);
}

TEST_F(AFastClockThatStandsStillUntilItIsRight, ShouldLeaveNoneIfItWasFastFromTheBoot) {
  KillAll();
  SetError(15s);
  Reboot();
  const bool sound = ClaimIsTrue();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(sound) << "bug 12.64", "bug 12.64");
}

TEST_F(AFastClockThatStandsStillUntilItIsRight, ButLeavesNoneOnceThereIsASecondMachine) {
  KillAll();
  SetError(15s);
  Reboot();
  std::ignore = ClaimIsTrue();
  RecordFigure();
  EXPECT_TRUE(rig.Show("acme").on_one_machine);
  rig.machine(4).Kill();
  rig.Start(4);
  rig.world().RunFor(5s);
  EXPECT_FALSE(rig.Show("acme").on_one_machine);
  EXPECT_EQ(rig.Show("acme").PurgedThrough(), purge::kUnknown);
  EXPECT_LE(MostClaimed(), deleted_);
  ExpectExactLives();
  ExpectAPurgeToEndTheDoubt();
}

TEST_F(OneMachine, NeitherTakesAClaimBackNorIsLateForAStepForward) {
  DeleteAfterARewrite(0s);
  const Instant shown = rig.Show("acme").PurgedThrough();
  SetError(400h);
  EXPECT_GE(rig.Show("acme").PurgedThrough(), shown);
  rig.world().RunFor(10s);
  rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  EXPECT_GT(rig.Show("acme").PurgedThrough(), deleted_);
  EXPECT_LE(rig.MostClaimed("acme"), rig.world().WallTime());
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

TEST_F(OneMachine, NorForOneWhileEveryHostIsStopped) {
  DeleteAfterARewrite(0s);
  const Instant shown = rig.Show("acme").PurgedThrough();
  KillAll();
  SetError(1h);
  RestartAll();
  EXPECT_EQ(rig.Show("acme").PurgedThrough(), shown);
}

TEST_F(OneMachine, NorWhenItMovesToAHostThatWasStoppedLongBefore) {
  rig.Change([](catalog::Database& record) { record.wanted = {"host-0", "host-1", "host-2"}; });
  ASSERT_TRUE(rig.world().RunUntil([&] { return !Holds(rig.Record(), "host-4"); }, 1min));
  rig.machine(4).Kill();
  DeleteAfterARewrite(0s);
  const Instant shown = rig.Show("acme").Account().Through();  // Host 4 once held it.
  SetError(1h);
  RestartInTheSameBoot(4);
  rig.Change([](catalog::Database& record) { record.wanted = {"host-0", "host-1", "host-4"}; });
  ASSERT_TRUE(rig.Settle());
  rig.world().RunFor(1min);
  EXPECT_EQ(rig.Show("acme").PurgedThrough(), shown);
}

// No program can pass both this and NorIfItHadOnceBeenSetBack, if that clock was fast from the
// boot.
TEST_F(OneMachine, ShouldClaimAPurgeOnceASlowClockIsPutRight) {
  SetError(-1h);
  rig.world().RunFor(5s);
  DeleteAfterARewrite(0s);
  const Instant shown = rig.Show("acme").PurgedThrough();
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(shown, deleted_ - 1min) << "bug 22.190", "bug 22.190");
}

TEST_F(OneMachine, ButRestoresOneThatItCanCheck) {
  DeleteAfterARewrite(0s);
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  rig.world().RunFor(1min);
  RestoreAsBack();
  EXPECT_GT(rig.Show("back").PurgedThrough(), deleted_ - 10s);
}

// The only clock steps at random, among restarts, reboots and purges. Odd seeds have two replicas.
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
    StartAll();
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
  if (GetParam() % 2 == 1) {
    rig.Change([](catalog::Database& record) { record.wanted = {"host-0", "host-1"}; });
    ASSERT_TRUE(rig.Settle());
    rig.world().RunFor(30s);
  }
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

}  // namespace
}  // namespace neap::admin
