// One machine's wrong clock has one vote, whatever runs on that machine.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "admin/backup_folder.h"
#include "admin/clocks.h"
#include "admin/settings.h"
#include "admin/survey.h"
#include "tests/admin/one_wrong_clock.h"

namespace neap::admin {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;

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
  ASSERT_EQ(rig.Do(0, {"SET", "brief", "v", "EX", "100"}), "OK");
  ASSERT_EQ(rig.Do(0, {"SET", "k", "v", "EX", "3600"}), "OK");
  rig.machine(2).Kill();
  rig.world().RunFor(99s + 800ms);
  EXPECT_THAT(rig.Do(0, {"GET", "brief"}), HasSubstr("TRYAGAIN"));
  rig.world().RunFor(400ms);
  EXPECT_EQ(rig.Do(0, {"GET", "brief"}), "(nil)");
  for (const Duration error : {24h, 0h}) {
    SetError(error);
    rig.world().RunFor(10s);
    EXPECT_THAT(rig.Do(0, {"GET", "k"}), HasSubstr("TRYAGAIN"));
  }
  rig.Start(2);
  EXPECT_EQ(DoSoon({"GET", "k"}), "v");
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
  rig.Start(2);
  rig.world().RunFor(10s);
  EXPECT_EQ(rig.Do(0, {"GET", "k"}), "v");
}

TEST_F(OneWrongClock, ThatHasGoneLeavesNoMoreDoubtThanItsError) {
  rig.machine(2).runtime().SetClockError(1s);
  PutABackupBesideThePrimary();
  rig.machine(0).Kill();
  rig.Start(0);
  rig.world().RunFor(2min);
  ASSERT_EQ(rig.Do(0, {"SET", "k", "v", "EX", "610"}), "OK");
  rig.machine(2).Kill();
  rig.world().RunFor(613s);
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

// Bug 29.2. While only two clocks are heard and they differ, the database's time lags.
TEST_F(OneWrongClock, NorDoesItSpareAKeyThatHasJustExpired) {
  Rest();
  for (const std::size_t host : {0, 3, 4}) rig.machine(host).Kill();
  rig.world().consensus().SetOwnClock(false);
  rig.MoveWorker("host-0:9");
  SetError(-900ms);
  rig.Start(0);
  rig.world().RunFor(30s);
  const Instant ends = rig.world().WallTime() + 3s;
  ASSERT_EQ(rig.Do(0, {"SET", "secret", "a-doomed-value", "EX", "3"}), "OK");
  for (const std::size_t host : {1, 2}) rig.machine(host).Kill();
  rig.Start(1);
  rig.world().RunFor(ends + 300ms - rig.world().WallTime());

  Promise<Result<Purge>> purged;
  Scope purging;
  purging.Spawn([](Rig& rig, Promise<Result<Purge>> purged) -> Task<> {
    purged.Set(co_await PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  }(rig, purged));
  rig.world().RunFor(100ms);
  rig.Start(2);
  const Purge purge = rig.world().Run(purged.Get()).value();
  ASSERT_TRUE(purge.done());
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

TEST_F(OneWrongClock, ThatWasTheOnlyOneBeforeTheFirstFlushStopsNoPeriodicPurge) {
  KeepTheOnlyClock();
  SetError(1h);
  rig.world().RunFor(3s);  // Until the step is believed.
  ASSERT_EQ(rig.Do(0, {"SET", "k", "v"}), "OK");
  SetError(0s);
  rig.Must(rig.admin().Call("host-0", host::Scour{Rig::kDb}, 1min));
  const std::uint64_t before = rig.Report(0).engines.rewrite_output_bytes;
  rig.world().RunFor(Rig::kPurgeBound + 5s);
  EXPECT_GT(rig.Report(0).engines.rewrite_output_bytes, before);
}

TEST_F(OneWrongClock, IsNoReasonToRefuseAPurgeOfADatabaseThatIsAway) {
  Rest();
  DeleteASecret();
  for (const std::size_t host : {0, 1, 2}) rig.machine(host).Kill();
  EXPECT_FALSE(rig.world().Run(PurgeDatabase(rig.admin(), "acme", /*wait=*/false)));
  for (const std::size_t host : {0, 1, 2}) rig.Start(host);
  rig.world().RunFor(20s);
  EXPECT_THAT(rig.Search("a-doomed-value"), IsEmpty());
}

TEST_F(OneWrongClock, ThatIsTheOnlyOneAndWrongForAMomentDoesNothingToAnIdleDatabase) {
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
  PutAllOnOneMachine();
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

// It is that of hosts 0 and 1. Host 2 is on another machine.
class AFastClockOfSeveral : public OneWrongClock {
 protected:
  AFastClockOfSeveral() {
    PutABackupBesideThePrimary();
    Rest();
  }
  void Restart() {
    for (const std::size_t host : {0, 1}) RestartInTheSameBoot(host);
    rig.world().RunFor(20s);
  }
  void ExpectNoFalseClaimAfterAStandstill(bool alone) {
    ASSERT_EQ(rig.Do(0, {"SET", "secret", "a-doomed-value"}), "OK");
    Purge();
    ASSERT_EQ(rig.Do(0, {"DEL", "secret"}), "1");
    const Instant deleted = rig.world().WallTime();
    for (const std::size_t host : {0, 1})
      rig.machine(host).runtime().PauseWithClocks(/*wall_too=*/true);
    rig.world().RunFor(15s);
    for (const std::size_t host : {0, 1}) rig.machine(host).runtime().Resume();
    SetError(0s);
    rig.world().RunFor(30s);
    EXPECT_LE(MostClaimed(), deleted);
    if (alone) rig.Start(2);
    rig.world().RunFor(30s);
    ASSERT_THAT(rig.Search("a-doomed-value"), testing::Not(IsEmpty()));
    EXPECT_LE(MostClaimed(), deleted);
    const Instant asked = rig.world().WallTime();
    rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
    EXPECT_GE(rig.Show("acme").PurgedThrough(), asked - 100ms);
  }

 private:
  void Purge() {
    const auto before = engine::PurgedThrough(rig.replica(0).store().history().manifest());
    std::ignore = rig.world().Run(PurgeDatabase(rig.admin(), "acme", /*wait=*/false));
    rig.world().RunFor(3s);
    ASSERT_GT(engine::PurgedThrough(rig.replica(0).store().history().manifest()), before);
  }
};

TEST_F(AFastClockOfSeveral, LeavesNoFalseClaimIfItStandsStillUntilItIsRight) {
  SetError(15s);
  Restart();
  ExpectNoFalseClaimAfterAStandstill(/*alone=*/false);
}

TEST_F(AFastClockOfSeveral, NorIfNoOtherMachineIsHeardUntilThen) {
  rig.machine(2).Kill();
  Restart();
  SetError(15s);
  rig.world().RunFor(10s);
  ExpectNoFalseClaimAfterAStandstill(/*alone=*/true);
}

TEST_F(AFastClockOfSeveral, NorIfItSteppedWhileItsHostsWereStopped) {
  KillAll();
  SetError(15s);
  Restart();
  ExpectNoFalseClaimAfterAStandstill(/*alone=*/true);
}

TEST_F(OneWrongClock, LeavesNoHalfWrittenListOfItsSteps) {
  const std::string part = "neap-clock-leaps.part";
  sim::Disk& disk = rig.machine(0).disk();
  rig.machine(0).Kill();
  sim::Disk::Image image = disk.TakeImage();
  image.files[part] = "cut off";
  disk.Restore(image);
  rig.Start(0);
  rig.world().RunFor(10s);
  EXPECT_FALSE(disk.TakeImage().files.contains(part));
}

// An idle database's time follows the clock only once it is used.
TEST_F(OneWrongClock, IsNotForgottenByAHostThatIsKilledJustAfterItsFirstRewriteByIt) {
  KeepTheOnlyClock();
  Rest();
  ASSERT_EQ(rig.Do(0, {"SET", "secret", "a-doomed-value"}), "OK");
  rig.world().RunFor(10s);
  SetError(5min);
  rig.world().RunFor(5s);
  rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  ASSERT_EQ(rig.Do(0, {"DEL", "secret"}), "1");
  const Instant deleted = rig.world().WallTime();
  KillAll();
  SetError(0s);
  rig.world().RunFor(6min);
  StartAll();
  rig.world().RunFor(10s);
  ASSERT_THAT(rig.Search("a-doomed-value"), testing::Not(IsEmpty()));
  EXPECT_LE(rig.MostClaimed("acme"), deleted);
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

TEST_F(OneWrongClock, ThatWasTheOnlyOneKeepsExpiriesExactOnceItIsRight) {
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
    StartAllAfterAReboot();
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
  index.partitions.front().format = Format::kV2;
  rig.Must(folder.Commit(index));
  rig.Must(Restore(rig.admin(), "back", rig.desk().disk(), {}));
  EXPECT_EQ(rig.Show("back").PurgedThrough(), purge::kUnknown);
}

TEST_F(OneWrongClock, IsNotSuspectedInABackupFromSeveralMachines) {
  const Instant began = rig.world().WallTime();
  Rest();
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  rig.Must(Restore(rig.admin(), "back", rig.desk().disk(), {}));
  EXPECT_GT(rig.Show("back").PurgedThrough(), began);
}

}  // namespace
}  // namespace neap::admin
