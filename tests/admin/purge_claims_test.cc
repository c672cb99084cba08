// What `db purge` sets going, and what it and `purged_through` may claim.
#include <gmock/gmock.h>

#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::string_view kSecret = "a secret that must go";
constexpr Duration kWeek = std::chrono::days(7);

class PurgeClaims : public testing::Test {
 protected:
  PurgeClaims() {
    SetInterval(kWeek);
    rig.Change([](catalog::Database& record) { record.pinned = true; });
    rig.world().RunFor(1s);
  }

  void SetInterval(Duration interval) {
    rig.Change([=](catalog::Database& record) { record.settings.interval = interval; });
  }
  void Plant() { ASSERT_EQ(rig.Do(0, {"SET", "k", std::string(kSecret)}), "OK"); }
  void Delete() {
    ASSERT_EQ(rig.Do(0, {"DEL", "k"}), "1");
    rig.world().RunFor(100ms);
  }
  Purge PurgeAndWait() { return rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/true)); }
  std::size_t ABackup() { return rig.Record().wanted.back().back() - '0'; }

  Rig rig;
};

TEST_F(PurgeClaims, TheClusterCarriesOutARequestThatNobodyWatches) {
  Plant();
  Delete();
  const Purge purge = rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/false));
  rig.desk().Kill();
  rig.world().RunFor(5s);
  EXPECT_THAT(rig.Search(kSecret), IsEmpty());
  rig.Reconnect();
  EXPECT_GE(rig.Show("acme").PurgedThrough(), purge.requested);
}

TEST_F(PurgeClaims, AHostThatMissedARequestCarriesItOutWhenItReturns) {
  Plant();
  Delete();
  const std::size_t backup = ABackup();
  rig.machine(backup).LosePower();
  EXPECT_FALSE(rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/false)).done());
  rig.world().RunFor(20s);
  rig.Start(backup);
  rig.world().RunFor(10s);
  EXPECT_THAT(rig.Search(kSecret), IsEmpty());
}

TEST_F(PurgeClaims, ARequestThatWasHeldUpDoesNotUndoALaterOne) {
  const Instant later = rig.world().WallTime() + 500ms;
  rig.Change([&](catalog::Database& record) { record.settings.purge_before = later; });
  ASSERT_LT(rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/false)).requested, later);
  EXPECT_EQ(rig.Record().settings.purge_before, later);
}

TEST_F(PurgeClaims, AFollowerThatGoesBackIsNotCoveredByTheOldClaimAndScoursItself) {
  Plant();
  const std::size_t backup = ABackup();
  const sim::Disk::Image snapshot = rig.machine(backup).disk().TakeImage();
  const Instant deleted = rig.world().WallTime();
  Delete();
  PurgeAndWait();

  rig.machine(backup).LosePower();
  rig.machine(backup).disk().Restore(snapshot);
  rig.Start(backup);
  for (int looks = 0; looks < 300; ++looks) {
    rig.world().RunFor(10ms);
    const DatabaseView view = rig.Show("acme");
    if (view.PurgedThrough() > deleted) {
      ASSERT_THAT(rig.Search(kSecret), IsEmpty());
    }
  }
  EXPECT_EQ(rig.Show("acme").LiveCopies(), 3);
  EXPECT_THAT(rig.Search(kSecret), IsEmpty());
}

TEST_F(PurgeClaims, ItWaitsForAHostThatHasAnEarlierDatabaseOfTheName) {
  Plant();
  const std::size_t backup = ABackup();
  rig.machine(backup).LosePower();
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  std::vector<Created> created;
  rig.Must(CreateDatabases(rig.admin(), {.names = {"acme"}}, created));

  const Purge asked = rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/false));
  EXPECT_FALSE(asked.done());
  EXPECT_THAT(asked.elsewhere.namesake_hosts, ElementsAre(rig.machine(backup).name()));
  const Result<Purge> waited = rig.world().Run(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  ASSERT_FALSE(waited);
  EXPECT_THAT(waited.error().message, HasSubstr(rig.machine(backup).name()));

  rig.Start(backup);
  EXPECT_TRUE(PurgeAndWait().elsewhere.empty());
  EXPECT_THAT(rig.Search(kSecret), IsEmpty());
}

TEST_F(PurgeClaims, ADroppedDatabaseIsNotPurgedByAnOperatorsSlowClock) {
  Plant();
  const std::size_t backup = ABackup();
  rig.machine(backup).LosePower();
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  rig.desk().runtime().SetClockError(-kWeek);
  EXPECT_FALSE(rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/false)).done());
  const Result<Purge> waited = rig.world().Run(PurgeDatabase(rig.admin(), "acme", /*wait=*/true));
  ASSERT_FALSE(waited);
  EXPECT_THAT(waited.error().message, HasSubstr(rig.machine(backup).name()));

  rig.Start(backup);
  EXPECT_TRUE(PurgeAndWait().done());
  EXPECT_THAT(rig.Search(kSecret), IsEmpty());
}

TEST_F(PurgeClaims, NorUntilAHostThatHasNoDataHasErasedItsRecordToo) {
  const std::size_t backup = ABackup();
  rig.machine(backup).consensus().conditions().latency = {400ms, 400ms};
  rig.Change([](catalog::Database& record) { record.dropped = true; });
  EXPECT_THAT(PurgeAndWait().view.record.holders, IsEmpty());
  EXPECT_TRUE(rig.replicas(backup).Find(Rig::kDb) == nullptr || rig.replica(backup).erased());
}

TEST_F(PurgeClaims, CopiesAreNamedUntilTheyAreDropped) {
  Plant();
  const DbId clone = rig.Must(CloneDatabase(rig.admin(), "acme", "clone")).record.id;
  std::vector<Created> created;
  rig.Must(CreateDatabases(rig.admin(), {.names = {"child"}, .from = "acme"}, created));
  rig.Must(CloneDatabase(rig.admin(), "child", "grandchild"));
  Delete();
  EXPECT_THAT(PurgeAndWait().elsewhere.copies,
              testing::UnorderedElementsAre("clone", "child", "grandchild"));
  rig.Must(DropDatabase(rig.admin(), clone));
  EXPECT_THAT(PurgeAndWait().elsewhere.copies,
              testing::UnorderedElementsAre("child", "grandchild"));
}

TEST_F(PurgeClaims, AHostThatWasRemovedWhileDownIsNamedUntilItHasErasedItsReplica) {
  Plant();
  const std::size_t backup = ABackup();
  const NodeName name = rig.machine(backup).name();
  rig.machine(backup).LosePower();
  rig.Must(RemoveNode(rig.admin(), name));
  Delete();
  EXPECT_THAT(PurgeAndWait().elsewhere.removed_hosts, ElementsAre(name));

  rig.Start(backup);
  rig.world().RunFor(20s);
  EXPECT_TRUE(PurgeAndWait().elsewhere.empty());
  EXPECT_THAT(rig.Search(kSecret), IsEmpty());
}

TEST_F(PurgeClaims, AHostThatIsListedAgainJustAfterItHasLeftLeavesAgain) {
  rig.Change([](catalog::Database& record) { record.wanted.back() = "host-4"; });
  ASSERT_TRUE(rig.world().RunUntil([&] { return rig.replica(2).gone(); }));
  rig.Change([](catalog::Database& record) { record.holders.push_back({"host-2"}); });
  rig.world().RunFor(5s);
  EXPECT_FALSE(Holds(rig.Record(), "host-2"));
}

TEST_F(PurgeClaims, ARemovedHostIsNoLongerNamedOnceAnOperatorSaysThatItWasWiped) {
  const NodeName name = rig.machine(ABackup()).name();
  rig.machine(ABackup()).LosePower();
  rig.Must(RemoveNode(rig.admin(), name));
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  EXPECT_EQ(rig.world().Run(SurveyFleet(rig.admin())).databases.size(), 1);
  rig.Must(RemoveNode(rig.admin(), name, Wiped::kYes));
  EXPECT_THAT(rig.world().Run(SurveyFleet(rig.admin())).databases, IsEmpty());
}

TEST_F(PurgeClaims, AHostThatIsUndrainedDuringItsRemovalStays) {
  EXPECT_FALSE(rig.world().Run(rig.admin().catalog().Unregister("host-4", true)));
  rig.world().RunFor(1s);
  EXPECT_TRUE(rig.admin().FindHost("host-4"));
}

TEST_F(PurgeClaims, ADropEndsThoughTheFolderOfFilesVanishesUnderIt) {
  rig.Fill(0, 20, "value");
  PurgeAndWait();
  const std::size_t backup = ABackup();
  rig.machine(backup).disk().RemoveAll("files");
  EXPECT_THAT(rig.Must(DropDatabase(rig.admin(), Rig::kDb)).record.holders, IsEmpty());
}

// As when `db create` chose its hosts before the removal, and stored them after it.
TEST_F(PurgeClaims, AHostThatBecomesAHolderAfterItsRemovalIsStruckOffWithNoOperator) {
  rig.machine(4).Kill();
  rig.Must(RemoveNode(rig.admin(), "host-4"));
  rig.Change([](catalog::Database& record) { record.wanted.back() = "host-4"; });
  rig.world().RunFor(30s);
  EXPECT_FALSE(Holds(rig.Record(), "host-4"));
  EXPECT_TRUE(PurgeAndWait().done());
}

TEST_F(PurgeClaims, ADeathMakesNothingLateBeforeItsTime) {
  SetInterval(Rig::kInterval);
  rig.Fill(0, 10, "value");
  rig.world().RunFor(20 * Rig::kInterval);
  rig.machine(0).Kill();
  const Duration died = rig.world().elapsed();
  while (rig.world().elapsed() - died < 2 * Rig::kInterval) {
    rig.world().RunFor(500ms);
    ASSERT_LE(rig.Show("acme").Overdue(), rig.world().elapsed() - died + 1s);
  }
  EXPECT_GT(rig.Show("acme").Overdue(), 0s);
}

TEST_F(PurgeClaims, AnIdleTenantInAnOutageHasARecentFigureAndIsNotCalledLate) {
  SetInterval(Rig::kInterval);
  rig.world().RunFor(20 * Rig::kInterval);
  for (std::size_t host = 0; host < Rig::kHosts; ++host) rig.machine(host).LosePower();
  EXPECT_GT(rig.Show("acme").Account().Reached(), rig.world().WallTime() - 2 * Rig::kInterval);
  rig.world().RunFor(2 * Rig::kInterval);
  EXPECT_EQ(rig.Show("acme").Overdue(), 0s);
  EXPECT_TRUE(rig.Show("acme").Account().InDoubt());
  EXPECT_FALSE(rig.Show("acme").Measured());
}

TEST_F(PurgeClaims, ACreationFromAFastClockClaimsNothingOfTheFuture) {
  rig.desk().runtime().SetClockError(3s);
  std::vector<Created> created;
  rig.Must(CreateDatabases(rig.admin(), {.names = {"new"}}, created));
  const DatabaseView view = rig.Show("new");
  EXPECT_LE(view.PurgedThrough(), rig.world().WallTime());
  for (const catalog::Holder& holder : view.record.holders) {
    EXPECT_LE(holder.purged_through, rig.world().WallTime());
  }
}

TEST_F(PurgeClaims, APrimaryWithAFastClockClaimsNothingOfTheFuture) {
  rig.machine(0).runtime().SetClockError(3s);
  rig.world().RunFor(10s);
  rig.Fill(0, 10, "value");
  rig.world().RunFor(1s);
  EXPECT_LE(PurgeAndWait().view.replicas.at("host-0").purged_through, rig.world().WallTime());
  const auto& slice = rig.replica(0).store().history();
  rig.Do(0, {"SET", "k", "v"});
  EXPECT_LE(slice.time(), rig.world().WallTime());
}

TEST_F(PurgeClaims, APrimaryWhoseDiskIsStalledIsNotCalledServing) {
  for (const std::size_t host : {0, 1, 2}) rig.machine(host).disk().Stall(1h);  // None takes over.
  ASSERT_NE(rig.Do(0, {"SET", "k", "v"}), "OK");
  EXPECT_THAT(rig.Show("acme").WhyNotServing(), HasSubstr("disk is stalled"));
}

TEST_F(PurgeClaims, ARequestIsCarriedOutWhileTheTenantKeepsWriting) {
  rig.Change([](catalog::Database& record) { record.settings.slice_bytes = kGiB; });
  for (int key = 0; key < 100; ++key) {
    ASSERT_EQ(rig.Do(0, {"SET", std::to_string(key), std::string(100 * kKiB, 'v')}), "OK");
  }
  PurgeAndWait();
  Scope writer;
  writer.Spawn([](Rig& busy) -> Task<> {
    while (true) co_await busy.Send(0, {"INCR", "n"});
  }(rig));
  rig.world().RunFor(2s);
  const Duration asked = rig.world().elapsed();
  PurgeAndWait();
  EXPECT_LT(ToSeconds(rig.world().elapsed() - asked), 15);
}

TEST_F(PurgeClaims, ABorrowerThatDiedUnderALongIntervalDoesNotHoldUpAShortOne) {
  Plant();
  rig.Must(rig.admin().Call("host-0", host::Export{Rig::kDb}));
  rig.desk().LosePower();
  Delete();
  SetInterval(4s);
  rig.world().RunFor(12s);
  EXPECT_THAT(rig.Search(kSecret), IsEmpty());
}

// Whatever was set going under a long interval must keep to a short one that follows.
TEST(ShortenedInterval, EveryDeletionMeetsTheNewDeadline) {
  constexpr Duration kShort = 4s;
  constexpr Duration kBound = kShort + kShort * 6 / 10 + 5s;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    Rig rig(seed);
    Random& random = rig.world().random();
    const auto set_interval = [&](Duration interval) {
      rig.Change([=](catalog::Database& record) { record.settings.interval = interval; });
    };
    rig.Change([](catalog::Database& record) { record.settings.slice_bytes = 256 * kKiB; });
    for (int round = 0; round < 3; ++round) {
      set_interval(kWeek);
      const std::string secret = fmt::format("secret-{}", round);
      // The backups fetch a merge's output even if a rewrite has overtaken it meanwhile.
      const bool slow_pool = random.Chance(0.5);
      if (slow_pool) rig.worker().runtime().Pause();
      for (std::uint64_t flushes = random.Below(9); flushes > 0; --flushes) {
        rig.Fill(0, Rig::kKeys, secret);
        rig.Must(rig.admin().Call(rig.Record().config.primary, host::Scour{Rig::kDb}, 1min));
      }
      rig.Fill(0, random.Below(Rig::kKeys), secret);
      rig.Fill(0, Rig::kKeys, "plain");
      if (random.Chance(0.5)) rig.Must(PurgeDatabase(rig.admin(), "acme", /*wait=*/false));
      rig.world().RunFor(10ms);
      if (slow_pool) rig.worker().runtime().Resume();
      rig.world().RunFor(random.Between(0s, 1s));
      for (std::uint64_t flips = random.Below(3); flips > 0; --flips) {
        set_interval(kShort);
        rig.world().RunFor(random.Between(0s, 1s));
        set_interval(kWeek);
        rig.world().RunFor(random.Between(0s, 1s));
      }
      set_interval(kShort);
      rig.world().RunFor(kBound);
      ASSERT_THAT(rig.Search(secret), IsEmpty()) << "seed " << seed << ", round " << round;
    }
  }
}

}  // namespace
}  // namespace neap::admin
