// What `purged_through` says of a backup that dies, and of one whose disk goes back in time.
#include <gmock/gmock.h>

#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

using testing::IsEmpty;
using testing::Not;

class OldDiskClaims : public testing::TestWithParam<std::uint64_t> {
 protected:
  // Host 2 has told everyone that it has purged the secret. `old` is its disk from before.
  OldDiskClaims() {
    rig.Change([](catalog::Database& record) { record.settings.interval = 1h; });
    rig.Fill(0, Rig::kKeys, "secret");
    Purge();
    old = disk.TakeImage();
    rig.Fill(0, Rig::kKeys, "second");
    deleted = world.WallTime();
    Purge();
    rig.Fill(0, 10, "third");
    Purge();
  }

  void Purge() {
    world.RunFor(1s);
    rig.Must(PurgeDatabase(rig.admin(), "acme", true));
  }
  Instant Claimed() { return rig.Show("acme").Account().Through(); }
  void StartOnTheOldDisk() {
    rig.machine(2).LosePower();
    disk.Restore(old);
    rig.Start(2);
  }
  // It keeps the old files, since it can neither fetch nor remove any.
  void KillOnceReady() {
    disk.conditions().name_error_chance = disk.conditions().write_error_chance = 1;
    disk.conditions().failing_paths = "files/";
    ASSERT_TRUE(world.RunUntil([&] { return rig.replicas(2).Accounted(); }));
    rig.machine(2).Kill();
    ASSERT_THAT(disk.Search("secret-"), Not(IsEmpty()));
  }
  void ExpectNoFalseClaimFor(Duration length) {
    for (const Duration end = world.elapsed() + length; world.elapsed() < end; world.RunFor(50ms)) {
      const Instant claimed = Claimed();
      ASSERT_TRUE(claimed < deleted || disk.Search("secret-").empty());
    }
  }

  Rig rig{GetParam()};
  sim::World& world = rig.world();
  sim::Disk& disk = rig.machine(2).disk();
  sim::Disk::Image old;
  Instant deleted;
};

TEST_P(OldDiskClaims, ItIsAllowedForWhileItCatchesUp) {
  disk.conditions().latency = {30ms, 30ms};
  StartOnTheOldDisk();
  ASSERT_TRUE(world.RunUntil([&] { return rig.replicas(2).listed(); }, 30s));
  ExpectNoFalseClaimFor(30s);
  Purge();
  EXPECT_GT(Claimed(), deleted);
}

TEST_P(OldDiskClaims, AndOnceItsHostIsAwayAgain) {
  StartOnTheOldDisk();
  ASSERT_TRUE(world.RunUntil([&] { return rig.replicas(2).listed(); }));
  disk.conditions().name_error_chance = disk.conditions().write_error_chance = 1;
  disk.conditions().failing_paths = "files";
  ExpectNoFalseClaimFor(8s);
  rig.machine(2).Kill();
  ASSERT_THAT(disk.Search("secret-"), Not(IsEmpty()));
  ExpectNoFalseClaimFor(1min);
}

TEST_P(OldDiskClaims, AndFromTheMomentThatItsHostIsReady) {
  rig.machine(2).consensus().conditions().latency = {100ms, 100ms};
  StartOnTheOldDisk();
  KillOnceReady();
  ExpectNoFalseClaimFor(15s);
}

TEST_P(OldDiskClaims, AndIfItHasOnlyFilesThatNoLogNames) {
  rig.machine(2).LosePower();
  world.RunFor(5s);
  disk.Restore(old);
  for (const char* part : {"log", "checkpoints"}) disk.RemoveAll(part);
  rig.Start(2);
  KillOnceReady();
  ExpectNoFalseClaimFor(15s);
}

// The primary evicts it knowing only what its earlier start had said.
TEST_P(OldDiskClaims, AndIfItDiesAgainBeforeItsPrimaryHasNoticedTheStart) {
  StartOnTheOldDisk();
  KillOnceReady();
  ExpectNoFalseClaimFor(15s);
}

// Five seconds after the first death, the controller notes what it had seen before that.
TEST_P(OldDiskClaims, AndIfTheControllerMissesTheStart) {
  world.RunFor(15s);
  rig.machine(2).LosePower();
  world.RunFor(2s);
  StartOnTheOldDisk();
  KillOnceReady();
  EXPECT_LT(Claimed(), deleted);
  world.RunFor(15s);
  ASSERT_THAT(disk.Search("secret-"), Not(IsEmpty()));
  EXPECT_LT(Claimed(), deleted);
}

// The controller uses the hosts' reports once the slowest has come, and by then host 2's is stale.
// The start must fall within such a round, so it is tried at many moments.
TEST_P(OldDiskClaims, AndIfItsLastReportIsUsedLate) {
  const NodeName controller = rig.replicas(0).context().directory.controller();
  ASSERT_TRUE(world.Run(rig.admin().catalog().ReplaceController(controller, "host-1")));
  rig.Change([](catalog::Database& record) { record.settings.interval = 20s; });
  rig.machine(4).network().conditions().latency = {900ms, 900ms};
  Instant noted{};
  for (int tries = 0; tries < 60 && noted < deleted; ++tries) {
    world.RunFor(30s + (tries * 300ms));
    StartOnTheOldDisk();
    KillOnceReady();
    world.RunFor(4s);  // Too soon for the note that follows a death.
    const std::vector<catalog::Holder> holders = rig.Record().holders;
    const auto holder = std::ranges::find(holders, "host-2", &catalog::Holder::host);
    ASSERT_NE(holder, holders.end());
    noted = holder->purged_through;
    disk.conditions().name_error_chance = disk.conditions().write_error_chance = 0;
    rig.Start(2);
    ASSERT_TRUE(rig.Settle());
  }
  EXPECT_LT(noted, deleted);
}

TEST_P(OldDiskClaims, ABackupThatOnlyDiesOrRestartsTakesNoClaimBack) {
  const Instant claimed = Claimed();
  rig.machine(2).LosePower();
  world.RunFor(15s);
  EXPECT_GE(Claimed(), claimed);
  rig.Start(2);
  ASSERT_TRUE(rig.Settle());
  rig.machine(2).Kill();
  world.RunFor(15s);
  EXPECT_GE(Claimed(), claimed);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OldDiskClaims, testing::Range<std::uint64_t>(1, 4));

}  // namespace
}  // namespace neap::admin
