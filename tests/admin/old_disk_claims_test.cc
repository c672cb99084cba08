// What `purged_through` and `last_proved` say of a follower that dies, and of one whose disk goes
// back in time.
#include <gmock/gmock.h>

#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

using testing::IsEmpty;
using testing::Not;

class OldDiskClaims : public testing::TestWithParam<std::uint64_t> {
 protected:
  // Host 2 has told everyone that it has purged the secret. `old` is its disk from before.
  explicit OldDiskClaims(std::vector<std::size_t> its_disks = {0}) : disks(std::move(its_disks)) {
    if (disks.size() > 1) {
      rig.machine(2).Kill();
      rig.Start(2, rig.OptionsOf(2), disks);
      world.RunFor(15s);
    }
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
  Instant Claimed() { return rig.Show("acme").PurgedThrough(); }
  Instant LastProved() { return rig.LastProved("acme"); }
  void StartOnTheOldDisk() {
    rig.machine(2).LosePower();
    disk.Restore(old);
    rig.Start(2, rig.OptionsOf(2), disks);
  }
  // It keeps the old files, since it can neither fetch nor remove any.
  void KillOnceReady() {
    disk.conditions().name_error_chance = disk.conditions().write_error_chance = 1;
    disk.conditions().failing_paths = "files/";
    ASSERT_TRUE(world.RunUntil([&] { return rig.replicas(2).Accounted(); }));
    rig.machine(2).Kill();
    ASSERT_THAT(disk.Search("secret-"), Not(IsEmpty()));
  }
  // The catalog has yet to hear of it.
  DatabaseView SeeAPurgeThatTheOldDiskLacks() {
    rig.Fill(0, Rig::kKeys, "latest-secret");
    Purge();
    old = disk.TakeImage();
    rig.Fill(0, Rig::kKeys, "fourth");
    deleted = world.WallTime();
    world.RunFor(1s);
    rig.Change([&](catalog::Database& record) { record.settings.purge_before = deleted + 1ms; });
    world.RunFor(5s);
    DatabaseView seen = rig.Must(SurveyDatabase(rig.admin(), "acme"));
    EXPECT_GT(seen.Account().Through(), deleted);
    return seen;
  }
  void ExpectNoFalseClaimFor(Duration length) {
    for (const Duration end = world.elapsed() + length; world.elapsed() < end; world.RunFor(50ms)) {
      const Instant claimed = Claimed();
      ASSERT_TRUE(claimed < deleted || disk.Search("secret-").empty());
    }
  }

  const std::vector<std::size_t> disks;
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

// Bug 30.125.
TEST_P(OldDiskClaims, NorIsItOnTimeThenIfItsDeadlineHasPassed) {
  rig.Change([](catalog::Database& record) { record.settings.interval = 30s; });
  world.RunFor(1min);
  Claimed();
  rig.machine(2).LosePower();
  disk.conditions().name_error_chance = disk.conditions().write_error_chance = 1;
  disk.conditions().failing_paths = "files/";
  StartOnTheOldDisk();
  world.RunFor(2s);
  rig.machine(2).Kill();
  ASSERT_THAT(disk.Search("secret-"), Not(IsEmpty()));
  for (int i = 0; i < 15; ++i, world.RunFor(1s)) {
    const purge::Account account = rig.Show("acme").Account();
    ASSERT_TRUE(account.InDoubt() || account.Overdue() > 0s) << i;
  }
}

TEST_P(OldDiskClaims, AndFromTheMomentThatItsHostIsReady) {
  rig.machine(2).consensus().conditions().latency = {100ms, 100ms};
  StartOnTheOldDisk();
  KillOnceReady();
  ExpectNoFalseClaimFor(15s);
}

TEST_P(OldDiskClaims, AndWhileItRunsWithoutTheCatalog) {
  rig.machine(2).consensus().conditions().reachable = false;
  StartOnTheOldDisk();
  ASSERT_TRUE(world.RunUntil([&] { return rig.replicas(2).all_opened(); }));
  world.RunFor(1s);
  ASSERT_THAT(disk.Search("secret-"), Not(IsEmpty()));
  ExpectNoFalseClaimFor(15s);
}

// Nobody else can tell that from a host that has stayed down.
TEST_P(OldDiskClaims, IfItsHostStartsAndDiesUnheardItIsNamedAndNoPurgeEnds) {
  rig.CutOff(2);
  StartOnTheOldDisk();
  world.Run(rig.host(2).Started());
  rig.machine(2).Kill();
  ASSERT_THAT(disk.Search("secret-"), Not(IsEmpty()));
  EXPECT_THAT(rig.Show("acme").away, testing::ElementsAre("host-2"));
  EXPECT_EQ(Claimed(), purge::kUnknown);
  rig.Reconnect({.patience = 10s});
  EXPECT_FALSE(world.Run(PurgeDatabase(rig.admin(), "acme", true)));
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
  for (int tries = 0; tries < 60; ++tries) {
    world.RunFor(30s + (tries * 300ms));
    const Instant went_back = world.WallTime();
    StartOnTheOldDisk();
    KillOnceReady();
    world.RunFor(4s);  // Too soon for the note that follows a death.
    ASSERT_EQ(Claimed(), purge::kUnknown);
    const std::optional<catalog::PurgeProof> last = rig.Show("acme").Account().LastProved();
    ASSERT_TRUE(last);
    ASSERT_TRUE(last->at <= went_back || last->purged_through < deleted);
    disk.conditions().name_error_chance = disk.conditions().write_error_chance = 0;
    rig.Start(2);
    ASSERT_TRUE(rig.Settle());
  }
}

// The others and the operator can't reach the catalog, so they never hear of its start.
TEST_P(OldDiskClaims, AndIfOnlyItsOwnHostCanReachTheCatalog) {
  for (const std::size_t host : {0, 1, 3, 4})
    rig.machine(host).consensus().conditions().reachable = false;
  rig.desk().consensus().conditions().reachable = false;
  for (const std::size_t host : {0, 1}) rig.machine(host).runtime().Pause();
  StartOnTheOldDisk();
  KillOnceReady();
  for (const std::size_t host : {0, 1}) rig.machine(host).runtime().Resume();
  EXPECT_EQ(Claimed(), purge::kUnknown);
}

// Nobody is left to evict it, so the record shows no sign of the start.
TEST_P(OldDiskClaims, AndIfACommandStallsBeforeItNotesWhatItSaw) {
  const DatabaseView seen = SeeAPurgeThatTheOldDiskLacks();
  for (const std::size_t host : {0, 1, 2}) rig.machine(host).LosePower();
  world.RunFor(10s);
  StartOnTheOldDisk();
  KillOnceReady();
  EXPECT_LT(world.Run(Prove(rig.admin(), seen)).PurgedThrough(), deleted);
  EXPECT_LT(Claimed(), deleted);
  EXPECT_LT(LastProved(), deleted);
}

TEST_P(OldDiskClaims, AndIfAllOfThatTakesOnlyAMoment) {
  const DatabaseView seen = SeeAPurgeThatTheOldDiskLacks();
  for (const std::size_t host : {0, 1, 2}) rig.machine(host).LosePower();
  StartOnTheOldDisk();
  KillOnceReady();
  ASSERT_LT(world.WallTime(), seen.asked + 4s);
  EXPECT_LT(world.Run(Prove(rig.admin(), seen)).PurgedThrough(), deleted);
  EXPECT_LT(Claimed(), deleted);
  EXPECT_LT(LastProved(), deleted);
}

TEST_P(OldDiskClaims, ButAHostThatOnlyRestartsMeanwhileKeepsNoFigureFromBeingNoted) {
  const DatabaseView seen = SeeAPurgeThatTheOldDiskLacks();
  rig.machine(2).Kill();
  rig.Start(2);
  world.RunFor(15s);
  world.Run(Prove(rig.admin(), seen));
  for (const std::size_t host : {0, 1, 2}) rig.machine(host).LosePower();
  EXPECT_GE(LastProved(), seen.Account().Through());
}

TEST_P(OldDiskClaims, AHostThatWasRemovedCountsAgainFromTheMomentThatItIsReady) {
  for (const Wiped wiped : {Wiped::kNo, Wiped::kYes}) {
    rig.machine(2).LosePower();
    rig.Must(RemoveNode(rig.admin(), "host-2", wiped));
    Purge();
    StartOnTheOldDisk();
    disk.conditions().name_error_chance = 1;
    disk.conditions().failing_paths = "files/";
    const auto& directory = rig.replicas(2).context().directory;
    ASSERT_TRUE(world.RunUntil(
        [&] { return rig.replicas(2).Accounted() && directory.Find("host-2") != nullptr; }));
    ASSERT_THAT(disk.Search("secret-"), Not(IsEmpty()));
    EXPECT_LT(Claimed(), deleted);

    disk.conditions().name_error_chance = 0;
    world.RunFor(1min);
    EXPECT_THAT(disk.Search("secret-"), IsEmpty());
    EXPECT_GT(Claimed(), deleted);
  }
}

TEST_P(OldDiskClaims, AFollowerThatOnlyDiesOrRestartsTakesNoClaimBack) {
  const Instant claimed = Claimed();
  ASSERT_GT(claimed, deleted);
  rig.machine(2).LosePower();
  world.RunFor(15s);
  EXPECT_EQ(Claimed(), purge::kUnknown);
  EXPECT_GE(LastProved(), claimed);
  rig.Start(2);
  ASSERT_TRUE(rig.Settle());
  EXPECT_GE(Claimed(), claimed);
  rig.machine(2).Kill();
  world.RunFor(15s);
  EXPECT_EQ(Claimed(), purge::kUnknown);
  EXPECT_GE(LastProved(), claimed);
}

// Bug 4.10.
TEST_P(OldDiskClaims, NoFigureFallsThoughTheCatalogIsDownForAPurge) {
  const Instant proved = LastProved();
  rig.Fill(0, Rig::kKeys, "fourth");
  world.RunFor(1s);
  const Instant asked = world.WallTime();
  rig.Change([&](catalog::Database& record) { record.settings.purge_before = asked; });
  world.RunFor(5s);
  rig.desk().consensus().conditions().reachable = false;
  EXPECT_GE(Claimed(), asked);
  EXPECT_EQ(LastProved(), proved);
  rig.machine(2).Kill();
  for (const bool reachable : {false, true}) {
    rig.desk().consensus().conditions().reachable = reachable;
    EXPECT_EQ(Claimed(), purge::kUnknown);
    EXPECT_EQ(LastProved(), proved);
  }
}

// Host 2 has a second folder, so it runs on when the database's has failed.
class OldFolderClaims : public OldDiskClaims {
 protected:
  OldFolderClaims() : OldDiskClaims({0, 1}) {}

  void AwaitReady() {
    ASSERT_TRUE(world.RunUntil([&] { return rig.replicas(2).Accounted(); }, 2min));
    ASSERT_THAT(disk.Search("secret-"), Not(IsEmpty()));
  }
  void ExpectNoFalseClaimWhetherItRunsOrNot() {
    ExpectNoFalseClaimFor(10s);
    rig.machine(2).Kill();
    ExpectNoFalseClaimFor(15s);
  }
};

TEST_P(OldFolderClaims, OneThatCannotBeReadIsUnknownUntilItCanBe) {
  disk.conditions().read_error_chance = 1;
  StartOnTheOldDisk();
  AwaitReady();
  EXPECT_EQ(Claimed(), purge::kUnknown);
  ExpectNoFalseClaimWhetherItRunsOrNot();

  disk.conditions().read_error_chance = 0;
  rig.Start(2, rig.OptionsOf(2), disks);
  ASSERT_TRUE(rig.Settle());
  Purge();
  EXPECT_THAT(disk.Search("secret-"), IsEmpty());
  rig.machine(2).Kill();
  EXPECT_GT(LastProved(), deleted);
}

TEST_P(OldFolderClaims, AndFromTheMomentThatItsHostIsReady) {
  rig.machine(2).consensus().conditions().latency = {100ms, 100ms};
  disk.conditions().read_error_chance = 1;
  StartOnTheOldDisk();
  AwaitReady();
  rig.machine(2).Kill();
  ExpectNoFalseClaimFor(15s);
}

TEST_P(OldFolderClaims, SoIsOneThatFailsJustAfterItWasRead) {
  rig.machine(2).consensus().conditions().latency = {100ms, 100ms};
  StartOnTheOldDisk();
  ASSERT_TRUE(world.RunUntil([&] { return rig.replicas(2).all_opened(); }));
  rig.replicas(2).GiveUp(rig.replica(2).context(), {ErrorKind::kSystem, "it has failed"});
  AwaitReady();
  EXPECT_EQ(Claimed(), purge::kUnknown);
  ExpectNoFalseClaimWhetherItRunsOrNot();
}

TEST_P(OldFolderClaims, NorIsTooMuchClaimedOfOneThatSticks) {
  auto& catalog = rig.machine(2).consensus().conditions();
  catalog.latency = {100ms, 100ms};
  StartOnTheOldDisk();
  ASSERT_TRUE(world.RunUntil([&] { return rig.replicas(2).listed(); }));
  disk.Stall(1h);
  catalog.reachable = false;
  ASSERT_TRUE(world.RunUntil([&] { return rig.replica(2).context().stalled(); }, 1min));
  catalog.reachable = true;
  AwaitReady();
  rig.machine(2).Kill();
  ExpectNoFalseClaimFor(15s);
}

// Nothing tells it from a disk that has merely died.
TEST_P(OldFolderClaims, OneThatCannotBeReadIsNamedForAReplicaThatHadLeftIt) {
  rig.Change([](catalog::Database& record) { record.wanted.back() = "host-4"; });
  ASSERT_TRUE(world.RunUntil([&] { return !Holds(rig.Record(), "host-2"); }, 1min));
  disk.conditions().read_error_chance = 1;
  StartOnTheOldDisk();
  AwaitReady();
  EXPECT_THAT(
      rig.Must(PurgeDatabase(rig.admin(), "acme", true)).elsewhere.Clauses(),
      testing::ElementsAre("host-2 may once have held it, and has yet to read a data folder"));

  disk.conditions().read_error_chance = 0;
  rig.machine(2).Kill();
  rig.Start(2, rig.OptionsOf(2), disks);
  world.RunFor(1min);
  EXPECT_THAT(disk.Search("secret-"), IsEmpty());
}

TEST_P(OldFolderClaims, OneThatFailsInUseTakesNoClaimBack) {
  const Instant claimed = Claimed();
  ASSERT_GT(claimed, deleted);
  disk.conditions().write_error_chance = disk.conditions().sync_error_chance = 1;
  rig.Fill(0, 10, "fourth");
  ASSERT_TRUE(world.RunUntil([&] { return rig.replica(2).context().failure.has_value(); }, 1min));
  rig.Change([](catalog::Database& record) { record.pinned = !record.pinned; });
  world.RunFor(15s);
  EXPECT_EQ(Claimed(), purge::kUnknown);
  EXPECT_GE(LastProved(), claimed);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OldDiskClaims, testing::Range<std::uint64_t>(1, 4));
INSTANTIATE_TEST_SUITE_P(Seeds, OldFolderClaims, testing::Range<std::uint64_t>(1, 4));

}  // namespace
}  // namespace neap::admin
