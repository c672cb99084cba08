// The clock of a cluster on one machine is set back.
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

// The clock was once five minutes fast.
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
    rig.world().RunFor(3s);  // Until the step is believed.
    ASSERT_EQ(rig.Do(0, {"SET", "k", "v"}), "OK");
    rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  }
  bool Sound() { return MostClaimed() <= deleted_ || rig.Search("a-doomed-value").empty(); }

  Instant deleted_;
};

TEST_F(TheOnlyClock, SparesNoDeletionFromAPurge) {
  const Instant began = rig.world().WallTime();
  const Purge purge = rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  EXPECT_THAT(rig.Search("a-doomed-value"), IsEmpty());
  EXPECT_LE(purge.requested, began + 100ms);
  ExpectIdle();
}

TEST_F(TheOnlyClock, NorFromOneThatIsAskedForWhileItsHostsRestart) {
  KillAll();
  rig.desk().runtime().After(1s, [this] { StartAllAfterAReboot(); });
  rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  EXPECT_THAT(rig.Search("a-doomed-value"), IsEmpty());
}

TEST_F(TheOnlyClock, NorFromOneThatIsOnlyRecordedWhileItsHostsAreAway) {
  for (std::size_t host = 0; host < Rig::kHosts; ++host) {
    if (Holds(rig.Record(), rig.machine(host).name())) rig.machine(host).Kill();
  }
  std::ignore = rig.world().Run(PurgeDatabase(rig.admin(), "acme", /*wait=*/false));
  StartAllAfterAReboot();
  rig.world().RunFor(20s);
  EXPECT_THAT(rig.Search("a-doomed-value"), IsEmpty());
  ExpectIdle();
}

TEST_F(TheOnlyClock, KeepsNoSliceDueAfterPurgesOfNothingAndARestart) {
  ASSERT_EQ(rig.Do(0, {"FLUSHDB"}), "OK");
  for (int i = 0; i < 4; ++i) rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  KillAll();
  StartAllAfterAReboot();
  rig.world().RunFor(5s);
  rig.Fill(0, 20, "value");
  ExpectIdle();
}

TEST_F(TheOnlyClock, ClaimsNothingWhileItIsFastIfTheOperatorsIsNot) {
  SetError(5min);
  rig.desk().runtime().SetClockError(0s);
  rig.world().RunFor(10s);
  EXPECT_LE(rig.MostClaimed("acme"), deleted_);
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

TEST_F(TheOnlyClock, ClaimsNothingFalseAfterwards) {
  rig.world().RunFor(6min);
  EXPECT_TRUE(Sound());
  EXPECT_GT(rig.Show("acme").PurgedThrough(), deleted_ - 10s);
  EXPECT_FALSE(rig.Show("acme").Account().InDoubt());
  KillAll();
  EXPECT_TRUE(Sound());
  StartAllAfterAReboot();
  rig.world().RunFor(10s);
  EXPECT_TRUE(Sound());

  const Purge purge = rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  EXPECT_GE(rig.Show("acme").PurgedThrough(), purge.requested);
}

TEST_F(TheOnlyClock, NorDoesItsFigureInTheCatalog) {
  KillAll();
  rig.world().RunFor(6min);
  EXPECT_TRUE(Sound());
}

TEST_F(TheOnlyClock, NorDoesItsClone) {
  rig.world().RunFor(6min);
  rig.Must(CloneDatabase(rig.admin(), "acme", "copy"));
  EXPECT_LE(rig.MostClaimed("copy"), deleted_);
}

TEST_F(TheOnlyClock, NorAfterASecondStep) {
  SetError(-1min);
  rig.world().RunFor(8min);
  EXPECT_LE(rig.MostClaimed("acme"), deleted_ - 1min);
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

// Its hosts are stopped while the clock is set back. The secret was deleted after the last rewrite.
class TheOnlyClockUnseen : public TheOnlyClock {
 protected:
  void SetUp() override {
    PurgeByAFastClock();
    DeleteASecret();
    deleted_ = rig.world().WallTime();
    KillAll();
    SetError(0s);
  }
};

TEST_F(TheOnlyClockUnseen, LeavesTheFigureUnknownUntilTheNextRewrite) {
  rig.world().RunFor(3min);
  StartAllAfterAReboot();
  rig.world().RunFor(3min);
  const DatabaseView view = rig.Show("acme");
  EXPECT_EQ(view.PurgedThrough(), purge::kUnknown);
  EXPECT_THAT(view.WhyOverdue(), HasSubstr("set back"));
  rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  EXPECT_GT(rig.Show("acme").PurgedThrough(), deleted_);
  EXPECT_FALSE(rig.Show("acme").Account().InDoubt());
}

// The machine reboots. Its disks and its clock are then just what a right clock
// and a shorter stop would have left.
TEST_F(TheOnlyClockUnseen, ClaimsNothingFalseIfTheStopOutlastsTheError) {
  rig.world().RunFor(6min);
  StartAllAfterAReboot();
  rig.world().RunFor(10s);
  EXPECT_TRUE(Sound());
}

// The catalog's figure went by the fast clock, and nobody who knows of the step answers.
TEST_F(TheOnlyClockUnseen, ClaimsNothingFalseWhileItsHostsAreDown) {
  rig.world().RunFor(6min);
  EXPECT_TRUE(Sound());
}

class TheOnlyClockStillFast : public TheOnlyClock {
 protected:
  void SetUp() override { PurgeByAFastClock(); }
};

TEST_F(TheOnlyClockStillFast, ClaimsNothingFalseAfterAQuietSpellAndAQuickRestart) {
  DeleteASecret();
  deleted_ = rig.world().WallTime();
  rig.world().RunFor(6min);
  KillAll();
  SetError(0s);
  StartAllAfterAReboot();
  rig.world().RunFor(10s);
  EXPECT_TRUE(Sound());
}

TEST_F(TheOnlyClockStillFast, NorAfterAnOrderlyRebootThatTakesNearlyAsLongAsTheError) {
  DeleteASecret();
  deleted_ = rig.world().WallTime();
  rig.world().RunFor(6min + 30s);
  for (std::size_t host = 0; host < Rig::kHosts; ++host) {
    rig.world().Run(rig.host(host).NoteOrderlyStop());
    rig.machine(host).LosePower();
  }
  SetError(0s);
  rig.world().RunFor(4min + 58s);
  StartAllAfterAReboot();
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
  EXPECT_LE(rig.MostClaimed("back"), deleted_);
}

TEST_F(TheOnlyClockStillFast, NorIfItIsSlewedBack) {
  DeleteASecret();
  deleted_ = rig.world().WallTime();
  // The time since boot is slewed with it.
  for (sim::Machine* machine : beside_) machine->runtime().SetDrift(-0.05);
  for (Duration error = 5min; error > 5min - 10s; error -= 10ms) {
    SetError(error);
    rig.world().RunFor(200ms);
  }
  for (sim::Machine* machine : beside_) machine->runtime().SetDrift(0);
  SetError(0s);
  rig.world().RunFor(6min);
  EXPECT_LE(rig.MostClaimed("acme"), deleted_ + 300ms);
}

}  // namespace
}  // namespace neap::admin
