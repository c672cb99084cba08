#include "admin/recovery.h"
#include "admin/site_restore.h"
#include "admin/storing.h"
#include "tests/archive/rig.h"

namespace neap::archive {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr const char* kSecret = "a value that must be erased";

struct ArchivedSecret : testing::Test, Rig {
  ArchivedSecret() {
    NEAP_CHECK(TurnOn());
    Do(0, {"SET", "secret", kSecret});
    archived_at = FillAndArchive("first");
  }
  admin::Purge DeleteAndPurge() {
    Do(3, {"DEL", "secret"});
    return Must(admin::PurgeDatabase(admin(), "acme", true));
  }

  Instant archived_at;
};

TEST_F(ArchivedSecret, StaysForTheWindowAndLeavesByTheDeadline) {
  Do(0, {"DEL", "secret"});
  const Instant deleted = world().WallTime();
  while (world().WallTime() < deleted + kPurgeBound + kKeep + 2s) {
    const bool there = Archived(kSecret);
    ASSERT_TRUE(there || world().WallTime() > deleted + kKeep);
    const purge::Elsewhere elsewhere = Must(admin::LookElsewhere(admin(), Record()));
    ASSERT_TRUE(elsewhere.archived.at(0).through <= deleted || !Archived(kSecret));
    ASSERT_EQ(elsewhere.archived.at(0).late_by, 0s);
    world().RunFor(500ms);
  }
  EXPECT_FALSE(Archived(kSecret));
  EXPECT_GT(Must(admin::LookElsewhere(admin(), Record())).archived.at(0).through, deleted);
}

TEST_F(ArchivedSecret, LeavesUnpromptedByTheTimeThatAPurgeGives) {
  const Instant until = DeleteAndPurge().elsewhere.archived.at(0).until.value_or(Instant{});
  world().RunFor(kKeep - 2s);
  EXPECT_TRUE(Archived(kSecret));
  world().RunFor(until - world().WallTime());
  EXPECT_FALSE(Archived(kSecret));
  ExpectRestores(std::nullopt, "first");
}

TEST_F(ArchivedSecret, LeavesAtOnceOnRequest) {
  Must(admin::SetArchive(admin(), {.keep = 100h, .every = 1h}));
  const Duration began = world().elapsed();
  admin::Purge purge = DeleteAndPurge();
  Must(admin::PurgeArchive(admin(), purge));
  EXPECT_LT(world().elapsed() - began, 10s);
  EXPECT_FALSE(Archived(kSecret));
  EXPECT_THAT(purge.elsewhere.Clauses(), IsEmpty());
  EXPECT_THAT(WhyNotRestored(archived_at), HasSubstr("no snapshot"));
  ExpectRestores(std::nullopt, "first");
}

TEST_F(ArchivedSecret, ThatArrivesAgainAfterItsErasureIsSweptUnprompted) {
  Must(admin::SetArchive(admin(), {.keep = 100h, .every = 1h}));
  const auto sent = bucket.objects;
  world().RunFor(5min);
  admin::Purge purge = DeleteAndPurge();
  Must(admin::PurgeArchive(admin(), purge));
  world().RunFor(1min);
  bucket.objects.insert(sent.begin(), sent.end());
  ASSERT_TRUE(Archived(kSecret));
  world().RunFor(65s);
  EXPECT_FALSE(Archived(kSecret));
}

TEST_F(ArchivedSecret, OfADroppedDatabaseCanBeRestoredUntilItsWindowEnds) {
  Must(admin::DropDatabase(admin(), kDb));
  EXPECT_THAT(Unreached(), HasSubstr("the archive at s3://bucket has acme"));
  world().RunFor(kKeep - 5s);
  ExpectRestores(std::nullopt, "first");
  world().RunFor(7s);
  EXPECT_THAT(Objects(), IsEmpty());
  EXPECT_EQ(Unreached(), "");
}

TEST_F(ArchivedSecret, OfADatabaseThatWasDroppedWithNoDateLeavesToo) {
  Change([](catalog::Database& record) { record.dropped = true; });
  world().RunFor(kKeep - 1s);
  EXPECT_TRUE(Archived(kSecret));
  world().RunFor(8s);
  EXPECT_THAT(Objects(), IsEmpty());
}

TEST_F(ArchivedSecret, InTheArchiveOfADroppedCloneIsNamed) {
  const DbId clone = Must(admin::CloneDatabase(admin(), "acme", "staging")).record.id;
  world().RunFor(2 * kEvery);
  Must(admin::DropDatabase(admin(), clone));
  admin::Purge purge = DeleteAndPurge();
  Must(admin::PurgeArchive(admin(), purge));
  EXPECT_TRUE(Archived(kSecret));
  EXPECT_THAT(purge.elsewhere.Clauses(), testing::ElementsAre(HasSubstr("has staging")));
  Must(admin::EraseFromArchive(admin(), clone, Instant::max()));
  EXPECT_FALSE(Archived(kSecret));
}

TEST_F(ArchivedSecret, LeavesWhileItsDatabaseIsDownButTheNewestSnapshotStays) {
  DeleteAndPurge();
  world().RunFor(2 * kEvery);
  for (std::size_t host = 0; host < 3; ++host) machine(host).Kill();
  machine(2).disk().Restore({});  // A controller needs half of the hosts.
  Restart(2);
  world().RunFor(kKeep + 2s);
  EXPECT_FALSE(Archived(kSecret));
  world().RunFor(2 * kInterval);
  EXPECT_EQ(Objects("snapshot").size(), 1);
  EXPECT_TRUE(Archived("first"));
  EXPECT_EQ(Report(2).archive.late + Report(3).archive.late + Report(4).archive.late, 1);
}

TEST_F(ArchivedSecret, InAStoreThatIsDownCountsAsLateAndIsNotClaimed) {
  bucket.down = true;
  Do(0, {"DEL", "secret"});
  world().RunFor(kPurgeBound);
  EXPECT_THAT(Search(kSecret), IsEmpty());
  world().RunFor(kKeep + 10s);
  EXPECT_EQ(TotalLag().behind, 1);
  EXPECT_EQ(TotalLag().late, 1);
  EXPECT_THAT(Unreached(), HasSubstr("of acme is unknown"));
  bucket.down = false;
  world().RunFor(kKeep + 20s);
  EXPECT_FALSE(Archived(kSecret));
  EXPECT_EQ(TotalLag().behind + TotalLag().late, 0);
}

TEST_F(ArchivedSecret, InABucketThatHasBegunToKeepVersionsIsNotClaimed) {
  bucket.keeps_versions = true;
  Reconnect({.patience = 10s});
  admin::Purge purge = DeleteAndPurge();
  EXPECT_THAT(world().Run(admin::PurgeArchive(admin(), purge)).error().message,
              HasSubstr("has versioning"));
  Must(admin::DropDatabase(admin(), kDb));
  world().RunFor(2 * kKeep);
  EXPECT_THAT(Unreached(), HasSubstr("has versioning"));
}

TEST_F(ArchivedSecret, InAStoreThatLooksEmptyIsNotClaimed) {
  Must(admin::DropDatabase(admin(), kDb));
  bucket.objects.clear();
  EXPECT_THAT(Unreached(), HasSubstr("label is missing"));
}

TEST_F(ArchivedSecret, InAStoreThatLooksEmptyCountsAsGoneOnlyOnTheOperatorsWord) {
  Must(admin::DropDatabase(admin(), kDb));
  bucket.objects.clear();
  const auto again = TurnOn();
  ASSERT_FALSE(again);
  EXPECT_THAT(again.error().message, HasSubstr("--emptied"));
  EXPECT_THAT(Unreached(), HasSubstr("label is missing"));
  Must(admin::SetArchive(
      admin(), {.store = catalog::ArchiveStore{"s3://bucket"}, .key = kKey, .emptied = true}));
  EXPECT_EQ(Unreached(), "");
}

TEST_F(ArchivedSecret, IsNamedUntilAnArchiveThatIsOffHasErasedIt) {
  Must(admin::SetArchive(admin(), {.off = true}));
  EXPECT_THAT(DeleteAndPurge().elsewhere.Clauses(), testing::ElementsAre(HasSubstr("has acme")));
  world().RunFor(kKeep + 2s);
  EXPECT_THAT(Objects(), IsEmpty());
  EXPECT_EQ(Unreached(), "");
  EXPECT_THAT(TurnOn("s3://other")->former_archives, IsEmpty());
}

TEST_F(ArchivedSecret, InAnArchiveThatWasLeftIsNamedUntilThatIsTakenUpAgain) {
  ASSERT_TRUE(TurnOn("s3://other"));
  DeleteAndPurge();
  world().RunFor(2 * kKeep);
  EXPECT_TRUE(Archived(kSecret));
  EXPECT_THAT(Unreached(), HasSubstr("nothing has erased the archive at s3://bucket"));
  ASSERT_TRUE(TurnOn());
  world().RunFor(kKeep + 5s);
  EXPECT_FALSE(Archived(kSecret));
}

// One put of the secret got no answer, and will arrive in ten minutes.
struct LateUpload : testing::Test, Rig {
  LateUpload() {
    Do(0, {"SET", "secret", kSecret});
    bucket.delays = "/file-";
    bucket.delay = 10min;
    NEAP_CHECK(TurnOn());
    NEAP_CHECK(world().RunUntil([&] { return bucket.delays.empty(); }));
  }
  void Purge() {
    Do(3, {"DEL", "secret"});
    admin::Purge purge = Must(admin::PurgeDatabase(admin(), "acme", true));
    Must(admin::PurgeArchive(admin(), purge));
    EXPECT_THAT(purge.elsewhere.Clauses(), IsEmpty());
  }
  void ExpectStaysGone() {
    for (int second = 0; second < 610; ++second, world().RunFor(1s))
      ASSERT_FALSE(Archived(kSecret));
  }
};

TEST_F(LateUpload, IsStoppedThoughItsRetrySucceeded) {
  world().RunFor(15s);
  ASSERT_TRUE(Archived(kSecret));
  Purge();
  ExpectStaysGone();
}

TEST_F(LateUpload, IsStoppedThoughItsSenderHasRestarted) {
  machine(0).Kill();
  Restart(0);
  world().RunFor(10s);
  Purge();
  ExpectStaysGone();
}

TEST_F(LateUpload, IsStoppedByADrop) {
  Must(admin::DropDatabase(admin(), kDb));
  EXPECT_THAT(Unreached(), HasSubstr("the archive at s3://bucket has acme"));
  Must(admin::EraseFromArchive(admin(), kDb, Instant::max()));
  ExpectStaysGone();
  EXPECT_THAT(Objects(), IsEmpty());
}

TEST_F(ArchivedSecret, OfADatabaseThatARebuiltCatalogLacksIsNamedAndErased) {
  const std::string top = bucket.objects.begin()->first.substr(0, 16);
  const std::string stray = top + "/0000000000000063/file-1-1-1-1-1-0";
  bucket.objects[stray] = Encrypt(kKey, stray, "forgotten");
  Must(admin().catalog().MarkRebuilt(world().WallTime()));
  world().RunFor(kKeep - 5s);
  EXPECT_THAT(Unreached(), HasSubstr("a database that the catalog lacks"));
  world().RunFor(10s);
  EXPECT_FALSE(Archived("forgotten"));
  EXPECT_THAT(Unreached(), testing::Not(HasSubstr("the catalog lacks")));
  ExpectRestores(std::nullopt, "first");
}

struct ForgottenSecret : ArchivedSecret {
  void LoseTheCatalog() {
    world().consensus().Wipe();
    world().RunFor(5s);
    Reconnect();
  }
};

// Bug 27.120.
TEST_F(ForgottenSecret, OfADatabaseThatWasLostWithTheCatalogStaysAndCanBeRestored) {
  const std::uint64_t archive = admin().directory().settings().archive.value().id;
  const catalog::Database record = Must(admin::ChangeDatabase(admin(), "acme", {.replicas = 2}));
  Do(0, {"SET", "overwritten", "an old moment"});
  world().RunFor(2 * kEvery);
  Do(0, {"SET", "overwritten", "the newest"});
  Must(admin::PurgeDatabase(admin(), "acme", true));
  world().RunFor(2 * kEvery);
  for (const NodeName& host : record.wanted) machine(host.back() - '0').LosePower();
  LoseTheCatalog();
  Must(admin::RebuildCatalog(admin(), /*accept_loss=*/true));
  world().RunFor(5 * kKeep);
  EXPECT_FALSE(Archived("an old moment"));
  ASSERT_TRUE(Archived(kSecret));

  Reconnect();
  Must(admin::RestoreSite(admin(), StoresOf(desk()), {{"s3://bucket"}, kKey, archive, {"acme"}}));
  ExpectFilled(3, kKeys, "first");
  const purge::Elsewhere elsewhere = Must(admin::LookElsewhere(admin(), Show("acme").record));
  EXPECT_THAT(elsewhere.Clauses(), testing::Contains(HasSubstr("0000000000000001")));
}

TEST_F(ForgottenSecret, OfADatabaseThatWasDroppedIsErased) {
  Must(admin::DropDatabase(admin(), kDb));
  world().RunFor(5s);
  LoseTheCatalog();
  Must(admin::RebuildCatalog(admin(), false));
  ASSERT_TRUE(Archived(kSecret));
  world().RunFor(2 * kKeep);
  EXPECT_FALSE(Archived(kSecret));
}

// Bug 16.52.
TEST_F(ArchivedSecret, IsNamedAfterARebuildFromHostsThatStartedUnableToRead) {
  world().consensus().Wipe();
  for (std::size_t host = 0; host < kHosts; ++host) machine(host).LosePower();
  for (std::size_t host = 0; host < kHosts; ++host) {
    machine(host).disk().conditions().failing_paths = "directory";
    machine(host).disk().conditions().read_error_chance = 1;
    Restart(host);
  }
  world().RunFor(15s);
  Reconnect();
  EXPECT_FALSE(world().Run(admin::RebuildCatalog(admin(), false)));
  for (std::size_t host = 0; host < kHosts; ++host)
    machine(host).disk().conditions().read_error_chance = 0;
  world().RunFor(2s);
  Reconnect();
  Must(admin::RebuildCatalog(admin(), false));
  Reconnect();
  EXPECT_THAT(Unreached(), HasSubstr("the archive at s3://bucket has acme"));
}

TEST_F(ArchivedSecret, HoweverLongTheyStayUnableTo) {
  world().consensus().Wipe();
  for (std::size_t host = 0; host < kHosts; ++host) machine(host).LosePower();
  for (std::size_t host = 0; host < kHosts; ++host) {
    machine(host).disk().conditions().failing_paths = "directory";
    machine(host).disk().conditions().read_error_chance = 1;
    Restart(host);
  }
  world().RunFor(3min);
  Reconnect();
  const Result<admin::Rebuilt> refused = world().Run(admin::RebuildCatalog(admin(), false));
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("settings are not known"));
  for (std::size_t host = 0; host < kHosts; ++host)
    machine(host).disk().conditions().read_error_chance = 0;
  world().RunFor(2s);
  Reconnect();
  Must(admin::RebuildCatalog(admin(), false));
  Reconnect();
  EXPECT_THAT(Unreached(), HasSubstr("the archive at s3://bucket has acme"));
}

TEST_F(ArchivedSecret, IsGivenUpOnlyByConsentIfEveryCopyOfTheSettingsIsDamaged) {
  world().consensus().Wipe();
  for (std::size_t host = 0; host < kHosts; ++host) {
    machine(host).LosePower();
    machine(host).disk().FlipBit("directory", 100);
  }
  for (int starts = 0; starts < 2; ++starts) {  // The first replaces the damaged file.
    for (std::size_t host = 0; host < kHosts; ++host) {
      machine(host).LosePower();
      Restart(host);
    }
    world().RunFor(15s);
  }
  Reconnect();
  ASSERT_FALSE(world().Run(admin::RebuildCatalog(admin(), false)));
  EXPECT_THAT(Must(admin::ListLosses(admin(), {})), testing::Contains(HasSubstr("nothing erases")));
  Must(admin::RebuildCatalog(admin(), true));
  world().RunFor(10s);
  EXPECT_EQ(Do(0, {"SET", "served", "again"}), "OK");
}

// 17.101: the host whose copy is sound may have missed the change that named the archive.
TEST_F(ArchivedSecret, OrIfOnlySomeCopiesAre) {
  world().consensus().Wipe();
  for (std::size_t host = 0; host < kHosts; ++host) {
    machine(host).LosePower();
    if (host > 0) machine(host).disk().FlipBit("directory", 100);
  }
  for (std::size_t host = 0; host < kHosts; ++host) Restart(host);
  world().RunFor(15s);
  Reconnect();
  // It stays unfinished, as if those hosts were silent.
  EXPECT_EQ(Must(admin::RebuildCatalog(admin(), false)).without_directory.size(), kHosts - 1);
  EXPECT_FALSE(world().Run(admin::CheckSettingsNotLost(admin())));
  Must(admin::RebuildCatalog(admin(), true));
  Reconnect();
  // What it has may be unknown, until the hosts have heard where it is.
  EXPECT_THAT(Unreached(), HasSubstr("the archive at s3://bucket has "));
  world().RunFor(10s);
  EXPECT_THAT(Unreached(), HasSubstr("the archive at s3://bucket has acme"));
}

TEST(SlowStore, HoldsUpNoPurge) {
  Rig rig;
  rig.conditions.latency = {1500ms, 1600ms};
  rig.Fill(0, 10 * Rig::kKeys, "old");
  rig.world().RunFor(2 * Rig::kInterval);
  ASSERT_TRUE(rig.TurnOn());
  ASSERT_TRUE(rig.world().RunUntil([&] { return !rig.Objects("file").empty(); }));
  rig.Do(0, {"FLUSHALL"});
  rig.Change([now = rig.world().WallTime()](auto& record) { record.settings.purge_before = now; });
  rig.world().RunFor(2s);
  EXPECT_THAT(rig.Search("old-0"), IsEmpty());
  EXPECT_THAT(rig.Objects("snapshot"), IsEmpty());
}

TEST(SlowStore, HoldsUpNoPurgeWhileItTakesAReservation) {
  Rig rig;
  rig.conditions.latency = {1500ms, 1600ms};
  rig.Fill(0, Rig::kKeys, "old");
  ASSERT_TRUE(rig.TurnOn());
  ASSERT_TRUE(rig.world().RunUntil([&] { return !rig.Objects().empty(); }));
  rig.Do(0, {"FLUSHALL"});
  rig.Change([now = rig.world().WallTime()](auto& record) { record.settings.purge_before = now; });
  rig.world().RunFor(2s);
  EXPECT_THAT(rig.Search("old-0"), IsEmpty());
  EXPECT_FALSE(rig.world().RunUntil([&] { return !rig.Objects("file").empty(); }, 10s));
}

}  // namespace
}  // namespace neap::archive
