// What holds when all of a database's replicas share one machine's clock, and that is wrong.
#include "tests/admin/wrong_clock.h"

namespace neap::admin {
namespace {

using ::testing::IsEmpty;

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

// Its followers have in memory what a primary keeps once it has been deposed and its edit cut off.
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

// Its disk and its clocks are then just what a right clock and no pause would have left. So this
// is a limit of the promise: see journal/bugs/12.64-a-fast-clock-that-stood-still.md.
TEST_F(OneMachine, ClaimsByItsOwnClockIfThatWasFastAndStoodStillUntilItWasRight) {
  SetError(15s);
  rig.world().RunFor(10s);
  ASSERT_EQ(rig.Do(0, {"SET", "secret", "a-doomed-value"}), "OK");
  rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  ASSERT_EQ(rig.Do(0, {"DEL", "secret"}), "1");
  deleted_ = rig.world().WallTime();
  for (std::size_t host = 0; host < Rig::kHosts; ++host) {
    rig.machine(host).runtime().PauseWithClocks(/*wall_too=*/true);
  }
  rig.world().RunFor(15s);
  for (std::size_t host = 0; host < Rig::kHosts; ++host) rig.machine(host).runtime().Resume();
  SetError(0s);
  rig.world().RunFor(30s);
  ASSERT_THAT(rig.Search("a-doomed-value"), testing::Not(IsEmpty()));
  const Instant claimed = rig.Show("acme").PurgedThrough();
  EXPECT_GT(claimed, deleted_);
  EXPECT_LE(claimed, deleted_ + 15s);  // What that clock read at the delete.
  rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  EXPECT_THAT(rig.Search("a-doomed-value"), IsEmpty());
}

TEST_F(OneMachine, ButRestoresOneThatItCanCheck) {
  DeleteAfterARewrite(0s);
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  rig.world().RunFor(1min);
  RestoreAsBack();
  EXPECT_GT(rig.Show("back").PurgedThrough(), deleted_ - 10s);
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

}  // namespace
}  // namespace neap::admin
