// Rewinds, and the restore of a lost site.

#include <deque>

#include "admin/recovery.h"
#include "admin/rewinding.h"
#include "admin/site_restore.h"
#include "admin/splitting.h"
#include "admin/usage.h"
#include "host/reports/usage_archive.h"
#include "redis/client.h"
#include "tests/archive/rig.h"

namespace neap::archive {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct Rewind : testing::Test, Rig {
  Rewind() {
    NEAP_CHECK(TurnOn());
    Must(admin::SetArchive(admin(), {.keep = 1h}));
    first = FillAndArchive("first");
    Fill(3, kKeys, "second");
  }
  Task<Result<admin::Rewound>> To(Instant time) {
    return admin::Rewind(admin(), StoresOf(desk()), "acme", time,
                         [](std::string_view) { return Result<>(); });
  }
  void CutOffOnce(const std::function<bool()>& condition) {
    desk().Spawn([](auto task) -> Task<> { std::ignore = co_await task; }(To(first)));
    ASSERT_TRUE(world().RunUntil(condition));
    desk().LosePower();
    Reconnect();
  }
  std::vector<std::string> LiveNames() {
    std::vector<std::string> names;
    for (const catalog::Database& record : Must(admin().catalog().List())) {
      if (!record.dropped) names.push_back(record.name);
    }
    return names;
  }
  // The original has been dropped, and `client` logged in before that.
  void ExpectTheUndoToHaveWhatIsAcknowledged(redis::Client& client) {
    client.Send(std::vector<std::string_view>{"SET", "{a}", "later"});
    const auto reply = world().Run(client.Receive(10s));
    const bool acknowledged = reply && reply->text == "OK";
    world().consensus().SetDown(false);
    world().RunFor(20s);
    Must(To(Record().archiving.state.off_since.value_or(Instant{}) - 1us));
    EXPECT_EQ(Do(3, {"GET", "{a}"}), acknowledged ? "later" : "earlier");
  }

  Instant first;
};

TEST_F(Rewind, KeepsTheNameAndThePresentSettingsAndCanBeUndone) {
  Must(admin::ChangeDatabase(admin(), "acme", {.add_families = {"later"}}));
  Must(admin::PurgeDatabase(admin(), "acme", true));
  Do(3, {"SET", "last", "write"});
  const admin::Rewound rewound = Must(To(first));
  EXPECT_EQ(rewound.moment, first);
  EXPECT_GT(rewound.undone_purge, first);
  EXPECT_EQ(rewound.record.settings.families.back(), "later");
  for (std::size_t host = 0; host < kHosts; ++host) ExpectFilled(host, kKeys, "first");
  EXPECT_FALSE(Must(To(rewound.undo_to)).undone_purge);
  ExpectFilled(3, kKeys, "second");
  EXPECT_EQ(Do(0, {"GET", "last"}), "write");
  EXPECT_THAT(LiveNames(), ElementsAre("acme"));
}

TEST_F(Rewind, IsRefusedIfThePresentCannotBeArchived) {
  bucket.full = true;
  Reconnect({.patience = 10s});
  EXPECT_THAT(world().Run(To(first)).error().message, HasSubstr("the store is full"));
  ExpectFilled(3, kKeys, "second");
  EXPECT_THAT(LiveNames(), ElementsAre("acme"));
}

TEST_F(Rewind, ThatIsCutOffEarlyChangesNothingAndCanGoElsewhere) {
  CutOffOnce(
      [&] { return world().consensus().Get("neap/name/rewind-0000000000000001").has_value(); });
  ExpectFilled(3, kKeys, "second");
  const Instant second = world().WallTime();
  Fill(3, kKeys, "third");
  Must(To(second));
  ExpectFilled(3, kKeys, "second");
  EXPECT_THAT(LiveNames(), ElementsAre("acme"));
}

TEST_F(Rewind, ThatIsCutOffAfterTheDropIsFinishedByTheCluster) {
  CutOffOnce([&] { return Record().dropped; });
  world().RunFor(10s);
  ExpectFilled(3, kKeys, "first");
  EXPECT_THAT(LiveNames(), ElementsAre("acme"));
}

TEST_F(Rewind, ThatIsOvertakenByADropDoesNotBringTheNameBack) {
  CutOffOnce([&] { return Record().dropped; });
  Must(admin::DropDatabase(admin(), kDb));
  world().RunFor(20s);
  EXPECT_THAT(LiveNames(), IsEmpty());
  Must(admin::EraseDroppedFromArchive(admin(), "acme"));
  EXPECT_FALSE(Archived("first"));
}

// The command stops at the drop, which is then only in the first partition's record. Key {a} is in
// the second, and that gets a new primary before the controller has dropped it too.
TEST_F(Rewind, CanBeUndoneWholeThoughAPartitionChangesItsPrimaryAtTheSwitch) {
  Must(admin::ChangePartitions(admin(), "acme", {.count = 2}));
  const catalog::Database second = Must(admin::FindPartitions(admin(), "acme")).back();
  ASSERT_EQ(Do(3, {"SET", "{a}", "earlier"}), "OK");
  sim::Machine& tenant = world().AddMachine("tenant");
  redis::Client client(tenant.runtime(), tenant.network(), OptionsOf(3).self.client);
  Must(client.LogIn("acme", "secret", 5s));
  CutOffOnce([&] { return Record().dropped; });
  Must(admin().Update(second.id, [](catalog::Database& record) {
    std::ranges::reverse(record.wanted);
    return Result<>();
  }));
  ExpectTheUndoToHaveWhatIsAcknowledged(client);
}

TEST_F(Rewind, AndThoughItsHostsAreSlowToHearOfTheDrop) {
  ASSERT_EQ(Do(0, {"SET", "{a}", "earlier"}), "OK");
  sim::Machine& tenant = world().AddMachine("tenant");
  redis::Client client(tenant.runtime(), tenant.network(), OptionsOf(0).self.client);
  Must(client.LogIn("acme", "secret", 5s));
  for (std::size_t host = 0; host < kHosts; ++host)
    machine(host).consensus().conditions().watch_lag = {100ms, 101ms};
  CutOffOnce([&] { return Record().dropped; });
  world().consensus().SetDown(true);
  world().RunFor(20s);
  ExpectTheUndoToHaveWhatIsAcknowledged(client);
}

TEST_F(Rewind, ThatIsCutOffOnceItHasStoppedWritesLetsThemGoOn) {
  Must(admin::ChangePartitions(admin(), "acme", {.count = 2}));
  const DbId second = Must(admin::FindPartitions(admin(), "acme")).back().id;
  CutOffOnce([&] { return !replicas(0).Find(second)->record().archiving.stopped_by.empty(); });
  ExpectFilled(3, kKeys, "second");
  world().RunFor(16s);
  Fill(3, kKeys, "third");
  ExpectFilled(3, kKeys, "third");
}

// Bug 16.141.
TEST_F(Rewind, ThatOvertakesADropMakesThatFail) {
  const admin::Partitions found = Must(admin::FindPartitions(admin(), "acme"));
  Must(To(first));
  const auto dropped = world().Run(admin::DropPartitions(admin(), found));
  ASSERT_FALSE(dropped);
  EXPECT_THAT(dropped.error().message, HasSubstr("was rewound meanwhile"));
  ExpectFilled(3, kKeys, "first");
}

// Bug 16.146.
TEST_F(Rewind, KeepsItsNameFromANewcomer) {
  CutOffOnce([&] { return Record().dropped; });
  std::vector<admin::Created> created;
  EXPECT_FALSE(world().Run(admin::CreateDatabases(admin(), {.names = {"acme"}}, created)));
  world().RunFor(10s);
  ExpectFilled(3, kKeys, "first");
}

// Bug 16.145.
TEST_F(Rewind, ClosesConnectionsOnEveryHost) {
  std::deque<redis::Client> clients;
  for (std::size_t host = 0; host < kHosts; ++host) {
    clients.emplace_back(desk().runtime(), desk().network(), OptionsOf(host).self.client);
    Must(clients.back().LogIn("acme", "secret", 5s));
  }
  Must(To(first));
  world().RunFor(5s);
  for (redis::Client& client : clients) {
    client.Send(std::vector<std::string_view>{"GET", "key-0"});
    EXPECT_FALSE(world().Run(client.Receive(5s)));
  }
}

// Bug 16.143.
TEST_F(Rewind, ToBeforeASplitSplitsAgain) {
  Must(admin::ChangePartitions(admin(), "acme", {.count = 3}));
  Must(To(first));
  world().RunFor(20s);
  EXPECT_EQ(Must(admin::FindPartitions(admin(), "acme")).size(), 3);
  ExpectFilled(3, kKeys, "first");
}

// Bug 16.148.
TEST_F(Rewind, NamesAPurgeFromBeforeAnEarlierRewind) {
  const Instant second = world().WallTime();
  world().RunFor(1s);
  Must(admin::PurgeDatabase(admin(), "acme", true));
  Must(To(first));
  EXPECT_GT(Must(To(second)).undone_purge, second);
}

TEST_F(Rewind, NamesNoPurgeThatNobodyAskedFor) {
  world().RunFor(3 * kInterval);
  Must(To(first));
  EXPECT_FALSE(Must(To(first)).undone_purge);
}

// Bug 16.144.
TEST_F(Rewind, ThatAPurgeOvertakesLeavesNoCopy) {
  desk().Spawn([](Rig& rig) -> Task<> {
    while (!rig.world().consensus().Get("neap/name/rewind-0000000000000001"))
      co_await io::Sleep(rig.desk().runtime(), 1ms);
    std::ignore = co_await admin::PurgeDatabase(rig.admin(), "acme", false);
  }(*this));
  EXPECT_FALSE(world().Run(To(first)));
  EXPECT_THAT(LiveNames(), ElementsAre("acme"));
}

TEST_F(Rewind, DoesNotReachAnotherTenantThatHadTheName) {
  Must(admin::DropDatabase(admin(), kDb));
  std::vector<admin::Created> created;
  Must(admin::CreateDatabases(admin(), {.names = {"acme"}}, created));
  EXPECT_THAT(world().Run(To(first)).error().message, HasSubstr("was created after"));
}

// Bug 15.92.
TEST_F(Rewind, LeavesAnArchiveThatAPurgeOfTheNameErases) {
  Must(To(first));
  ASSERT_TRUE(Archived("second"));
  admin::Purge purge = Must(admin::PurgeDatabase(admin(), "acme", true));
  Must(admin::PurgeArchive(admin(), purge));
  EXPECT_FALSE(Archived("second"));
  EXPECT_THAT(purge.elsewhere.Clauses(), IsEmpty());
}

// Bug 25.10. The store has yet to delete what the erasure made due.
TEST_F(Rewind, CanBeUndoneThoughAnErasureIsUnfinished) {
  const auto unerased = bucket.objects;
  admin::Purge purge = Must(admin::PurgeDatabase(admin(), "acme", true));
  Must(admin::PurgeArchive(admin(), purge));
  const Instant clean = world().WallTime();
  Fill(3, kKeys, "third");
  const Instant undo_to = Must(To(clean)).undo_to;
  bucket.objects.insert(unerased.begin(), unerased.end());
  Unreached();  // It sweeps.
  Must(To(undo_to));
  ExpectFilled(3, kKeys, "third");
}

TEST_F(Rewind, WaitsForASnapshotThatAnErasureLeaves) {
  RewriteSeldom();
  Must(admin::SetArchive(admin(), {.every = 1h}));
  Must(admin::ArchivePresent(admin(), kDb));
  Change([now = world().WallTime()](auto& record) { record.archiving.erase_before = now; });
  world().RunFor(1s);
  EXPECT_FALSE(world().Run(admin::ArchivePresent(admin(), kDb)));
  Must(admin::PurgeDatabase(admin(), "acme", true));
  Must(admin::ArchivePresent(admin(), kDb));
  Must(admin::DropDatabase(admin(), kDb));
  Unreached();
  ExpectRestores(std::nullopt, "second");
}

// Bug 25.23.
TEST_F(Rewind, KeepsTheTenantsIdAndItsRowOfUsage) {
  const auto rows = [&] { return Must(admin::SumUsage(admin(), 0, UINT64_MAX)).rows; };
  const std::uint64_t requests = rows().at(0).usage.requests;
  for (int i = 0; i < 2; ++i) {
    EXPECT_EQ(Must(admin::TenantId(admin(), Must(To(first)).record)), kDb);
    Do(4, {"GET", "key-0"});
  }
  ASSERT_EQ(rows().size(), 1);
  EXPECT_EQ(rows().at(0).id, kDb);
  EXPECT_GE(rows().at(0).usage.requests, requests + 2);

  Must(admin::DropDatabase(admin(), Show("acme").record.id));
  std::vector<admin::Created> created;
  Must(admin::CreateDatabases(admin(), {.names = {"acme"}, .password = "secret"}, created));
  Do(4, {"GET", "key-0"});
  EXPECT_EQ(Must(admin::TenantId(admin(), created.front().record)), created.front().record.id);
  EXPECT_EQ(rows().size(), 2);
}

TEST_F(Rewind, LeavesOneRowOfUsageAfterARebuildToo) {
  for (int i = 0; i < 2; ++i) {
    Must(To(first));
    Do(4, {"GET", "key-0"});
  }
  world().RunFor(30s);  // The hosts erase what was replaced.
  world().consensus().Wipe();
  world().RunFor(5s);
  Reconnect();
  Must(admin::RebuildCatalog(admin(), false));
  const std::vector<host::UsageRow> rows = Must(admin::SumUsage(admin(), 0, UINT64_MAX)).rows;
  ASSERT_EQ(rows.size(), 1);
  EXPECT_EQ(rows.front().id, kDb);
  EXPECT_EQ(rows.front().name, "acme");
  EXPECT_EQ(Must(admin::TenantId(admin(), Show("acme").record)), kDb);
}

// Bug 25.19.
// Bug 27.121. The second rewind must not hide the first's original.
TEST_F(Rewind, ProvesNoPurgeWhileAHostThatHadTheOriginalIsAway) {
  Must(admin::ChangeDatabase(admin(), "acme", {{.compression = Compression::kNone}}));
  ASSERT_EQ(Do(3, {"SET", "secret", "in the original"}), "OK");
  const Instant moment = FillAndArchive("third");
  machine(2).LosePower();
  world().RunFor(5s);
  Must(To(moment));
  Must(To(moment));
  ASSERT_EQ(Do(3, {"DEL", "secret"}), "1");
  const Instant deleted = world().WallTime();
  world().RunFor(2 * kPurgeBound);
  ASSERT_FALSE(Holds(Show("acme").record, "host-2"));
  const auto expect_unknown = [&] {
    EXPECT_EQ(Show("acme").PurgedThrough(), purge::kUnknown);
    EXPECT_THAT(Show("acme").why_unknown, HasSubstr("host-2"));
    const admin::Survey fleet = world().Run(Prove(admin(), world().Run(SurveyFleet(admin()))));
    for (const admin::DatabaseView& view : fleet.databases)
      EXPECT_EQ(view.PurgedThrough(), purge::kUnknown);
  };
  ASSERT_THAT(Search("in the original"), testing::Not(IsEmpty()));
  expect_unknown();
  EXPECT_LT(LastProved("acme"), deleted);

  Restart(2);
  EXPECT_GT(Must(admin::PurgeDatabase(admin(), "acme", true)).view.PurgedThrough(), deleted);
  EXPECT_THAT(Search("in the original"), IsEmpty());
  // Its disk may have gone back.
  machine(2).LosePower();
  expect_unknown();
}

// Bug 27.124.
TEST_F(Rewind, LeavesARestoreOfAnEarlierMomentThePasswordOfToday) {
  Must(To(first));
  const admin::Password password = admin::MakePassword({}, world().random()).value();
  Must(admin::ChangeDatabase(admin(), "acme", {.password = password.hash}));
  const admin::Restored restored = Restore(first).value();
  EXPECT_EQ(Show(restored.copy.record.name).record.passwords, admin::Passwords{password.hash});
}

TEST_F(Rewind, KeepsItsReplicasWhateverTheClustersDefault) {
  Must(admin::ChangePartitions(admin(), "acme", {.count = 2}));
  const Instant split = FillAndArchive("third");
  Must(admin().catalog().UpdateSettings([](catalog::ClusterSettings& settings) {
    settings.replicas = 2;
    return Result<>();
  }));
  Reconnect();
  for (const Instant moment : {split, first}) {
    Must(To(moment));
    for (const catalog::Database& one : Must(admin::FindPartitions(admin(), "acme")))
      EXPECT_EQ(one.wanted.size(), 3) << one.name;
  }
}

constexpr const char* kSecret = "a value that must be erased";

// The newest snapshot has the secret, and the next is far off.
struct PastSecret : Rewind {
  PastSecret() {
    RewriteSeldom();
    Do(0, {"SET", "secret", kSecret});
    // Or else the slice is so small that a merge erases it.
    for (int i = 0; i < 20; ++i)
      Do(0, {"SET", fmt::format("secret{}", i), std::string(100 * kKiB, 'x')});
    Must(admin::PurgeDatabase(admin(), "acme", true));
    world().RunFor(2 * kEvery);
    Must(admin::SetArchive(admin(), {.every = 1h}));
    world().RunFor(2s);
  }
  Instant Delete() {
    Do(0, {"DEL", "secret"});
    world().RunFor(100ms);
    return world().WallTime();
  }
};

// Bug 25.12.
TEST_F(PastSecret, StaysErasedAfterARewindToJustAfterItsPurge) {
  Delete();
  Must(admin::PurgeDatabase(admin(), "acme", true));
  ASSERT_THAT(Search(kSecret), IsEmpty());
  const Instant moment = world().WallTime();
  world().RunFor(1s);
  EXPECT_FALSE(Must(To(moment)).undone_purge);
  world().RunFor(10s);
  EXPECT_THAT(Search(kSecret), IsEmpty());
}

TEST_F(PastSecret, OrARestoreToBetweenItsDeletionAndItsPurge) {
  const Instant moment = Delete();
  Must(admin::ArchivePresent(admin(), kDb));
  Must(admin::PurgeDatabase(admin(), "acme", true));
  ASSERT_TRUE(Restore(moment));
  world().RunFor(10s);
  EXPECT_THAT(Search(kSecret), IsEmpty());
}

// Bug 25.13.
// Bug 27.126.
TEST_F(Rewind, HidesNoLatenessOfWhatWasDeletedBeforeItsMoment) {
  Must(admin::ChangeDatabase(admin(), "acme", {{.interval = 100s}}));
  Must(admin::PurgeDatabase(admin(), "acme", true));
  Must(admin().catalog().UpdateSettings([](catalog::ClusterSettings& settings) {
    settings.pool_paused = true;
    return Result<>();
  }));
  Do(0, {"DEL", "key-0"});
  const Instant deleted = world().WallTime();
  world().RunFor(60s);
  Must(To(world().WallTime() - 1s));
  world().RunFor(deleted + 120s - world().WallTime());
  const admin::DatabaseView view = Show("acme");
  ASSERT_LT(view.PurgedThrough(), deleted);
  EXPECT_GE(view.Account().Overdue(), 20s);
}

TEST_F(Rewind, GivesWhatWasDeletedBeforeItsMomentNoLaterDeadline) {
  Must(admin::SetArchive(admin(), {.keep = 2min}));
  Do(0, {"SET", "secret", kSecret});
  world().RunFor(kPurgeBound);
  Do(0, {"DEL", "secret"});
  const Instant deleted = world().WallTime();
  world().RunFor(100s);
  Must(To(deleted + 10ms));
  world().RunFor(1s);
  EXPECT_THAT(Search(kSecret), IsEmpty());
  world().RunFor(deleted + kPurgeBound + 126s - world().WallTime());
  EXPECT_FALSE(Archived(kSecret));
}

// Only the bucket outlives the first cluster.
struct LostSite : testing::Test {
  template <class Story>
  void After(Story story) {
    {
      Rig lost;
      NEAP_CHECK(lost.TurnOn());
      lost.Must(admin::SetArchive(lost.admin(), {.keep = 24h}));
      story(lost, lost.FillAndArchive("first"));
      objects = lost.bucket.objects;
    }
    rig = std::make_unique<Rig>();
    rig->bucket.objects = objects;
    rig->Must(admin::DropDatabase(rig->admin(), Rig::kDb));
  }
  Result<admin::SiteRestored> Restore(std::vector<std::string> names = {},
                                      std::string key = Rig::kKey) const {
    return rig->world().Run(
        admin::RestoreSite(rig->admin(), rig->StoresOf(rig->desk()),
                           {{"s3://bucket"}, std::move(key), {}, std::move(names)}));
  }
  [[nodiscard]] std::string WhyNotRestored(const std::string& name) const {
    const Result<Instant> moment = Restore({name}).value().databases.at(name).moment;
    return moment ? "it was restored" : moment.error().message;
  }
  static std::string FolderOf(DbId id) {
    return fmt::format("{:016x}", static_cast<std::uint64_t>(id));
  }

  std::map<std::string, Bytes> objects;
  std::unique_ptr<Rig> rig;
};

TEST_F(LostSite, ComesBackWithoutWhatWasDroppedAndPastWhatIsDamaged) {
  DbId damaged{};
  After([&](Rig& lost, Instant) {
    const DbId gone = lost.Must(admin::CloneDatabase(lost.admin(), "acme", "gone")).record.id;
    damaged = lost.Must(admin::CloneDatabase(lost.admin(), "acme", "damaged")).record.id;
    lost.FillAndArchive("second");
    lost.Must(admin::DropDatabase(lost.admin(), gone));
    lost.Must(admin::ChangeDatabase(lost.admin(), "acme", {{.max_bytes = kGiB}}));
    lost.world().RunFor(2 * Rig::kEvery);
  });
  const std::string files = fmt::format("{:016x}/file", static_cast<std::uint64_t>(damaged));
  std::erase_if(rig->bucket.objects,
                [&](auto& one) { return one.first.find(files) != std::string::npos; });
  EXPECT_THAT(Restore({}, std::string(kKeyBytes, 'x')).error().message, HasSubstr("that key"));

  admin::SiteRestored site = Restore().value();
  EXPECT_THAT(site.dropped, ElementsAre("gone"));
  EXPECT_THAT(site.databases.at("damaged").moment.error().message, HasSubstr(files));
  EXPECT_FALSE(rig->world().Run(rig->admin().catalog().FindLatest("damaged")));
  rig->ExpectFilled(3, Rig::kKeys, "second");
  EXPECT_EQ(rig->Show("acme").record.settings.max_bytes, kGiB);

  rig->bucket.objects = objects;
  rig->Fill(3, Rig::kKeys, "third");
  site = Restore().value();
  EXPECT_TRUE(site.databases.at("acme").existed);
  EXPECT_TRUE(site.databases.at("damaged").moment);
  rig->ExpectFilled(3, Rig::kKeys, "third");
  rig->Must(admin::DropDatabase(rig->admin(), rig->Show("damaged").record.id));
  EXPECT_THAT(Restore()->dropped, ElementsAre("damaged", "gone"));
  EXPECT_TRUE(Restore({"gone"})->databases.at("gone").moment);
  EXPECT_EQ(rig->bucket.objects, objects);
}

// Bug 25.11.
TEST_F(LostSite, BringsBackNoDroppedNamesakeOfADatabaseThatCannotBeRead) {
  std::string later;
  After([&](Rig& lost, Instant) {
    lost.Must(admin::DropDatabase(lost.admin(), Rig::kDb));
    std::vector<admin::Created> created;
    lost.Must(admin::CreateDatabases(lost.admin(), {.names = {"acme"}}, created));
    later = FolderOf(created.front().record.id);
    lost.world().RunFor(2 * Rig::kEvery);
  });
  for (auto& [name, bytes] : rig->bucket.objects) {
    if (name.find(later) != std::string::npos) bytes = Bytes(std::string(100, 'x'));
  }
  EXPECT_THAT(WhyNotRestored("acme"), HasSubstr(later));
}

TEST_F(LostSite, NorADatabaseFromBeforeItsRewind) {
  std::string later;
  After([&](Rig& lost, Instant first) {
    later = FolderOf(lost.Must(admin::Rewind(lost.admin(), lost.StoresOf(lost.desk()), "acme",
                                             first, [](std::string_view) { return Result<>(); }))
                         .record.id);
    lost.world().RunFor(2 * Rig::kEvery);
  });
  std::erase_if(rig->bucket.objects,
                [&](auto& one) { return one.first.find(later) != std::string::npos; });
  EXPECT_THAT(WhyNotRestored("acme"), HasSubstr(later));
  EXPECT_THAT(Restore()->dropped, IsEmpty());
}

TEST_F(LostSite, KeepsEachDatabasesReplicas) {
  After([](Rig&, Instant) {});
  rig->Must(rig->admin().catalog().UpdateSettings([](catalog::ClusterSettings& settings) {
    settings.replicas = 2;
    return Result<>();
  }));
  rig->Reconnect();
  ASSERT_TRUE(Restore());
  EXPECT_EQ(rig->Show("acme").record.wanted.size(), 3);
}

// Bug 25.17.
// Bug 27.122.
TEST_F(LostSite, HasTheReplicasThatADatabaseGotWhileIdle) {
  After([](Rig& lost, Instant) {
    lost.RewriteSeldom();
    lost.world().RunFor(5min);
    lost.Must(admin::ChangeDatabase(lost.admin(), "acme", {.replicas = 4}));
    lost.world().RunFor(2 * Rig::kEvery);
  });
  ASSERT_TRUE(Restore());
  EXPECT_EQ(rig->Show("acme").record.wanted.size(), 4);
}

TEST_F(LostSite, NeedsNoLabel) {
  After([](Rig&, Instant) {});
  ASSERT_EQ(
      std::erase_if(rig->bucket.objects, [](auto& one) { return one.first.ends_with("/label"); }),
      1);
  EXPECT_THAT(Restore({}, std::string(kKeyBytes, 'x')).error().message, HasSubstr("that key"));
  ASSERT_TRUE(Restore());
  rig->ExpectFilled(3, Rig::kKeys, "first");
}

// Bug 25.25.
TEST_F(LostSite, BringsBackTheUsageOfItsLastHour) {
  std::uint64_t requests = 0;
  After([&](Rig& lost, Instant) {
    requests = lost.Must(admin::SumUsage(lost.admin(), 0, UINT64_MAX)).rows.at(0).usage.requests;
    lost.world().RunFor(10 * Rig::kEvery);
  });
  ASSERT_TRUE(Restore());
  std::uint64_t restored = 0;
  for (const host::UsageRow& row : rig->Must(admin::SumUsage(rig->admin(), 0, UINT64_MAX)).rows)
    restored += row.usage.requests;
  EXPECT_EQ(restored, requests);
}

TEST_F(LostSite, AndThatFromAFailureOfTheStoreButNoEarlierVersionOfIt) {
  std::uint64_t requests = 0;
  After([&](Rig& lost, Instant) {
    for (int i = 0; i < 6; ++i, lost.world().RunFor(30s)) {
      lost.bucket.down = i >= 3;
      lost.Do(3, {"GET", "key-0"});
    }
    requests = lost.Must(admin::SumUsage(lost.admin(), 0, UINT64_MAX)).rows.at(0).usage.requests;
    lost.bucket.down = false;
    lost.world().RunFor(5 * Rig::kEvery);
  });
  const auto is_sheet = [](auto& one) { return one.first.find("/usage/") != std::string::npos; };
  EXPECT_LE(std::ranges::count_if(objects, is_sheet), Rig::kHosts);
  ASSERT_TRUE(Restore());
  EXPECT_EQ(rig->Must(admin::SumUsage(rig->admin(), 0, UINT64_MAX)).rows.at(0).usage.requests,
            requests);
}

// Bug 25.23.
TEST_F(LostSite, LeavesEachTenantItsIdAndOneRowOfUsage) {
  After([](Rig& lost, Instant first) {
    lost.Must(admin::Rewind(lost.admin(), lost.StoresOf(lost.desk()), "acme", first,
                            [](std::string_view) { return Result<>(); }));
    lost.Do(4, {"GET", "key-0"});
    lost.world().RunFor(30s);
  });
  ASSERT_TRUE(Restore({"acme"}));
  EXPECT_EQ(rig->Must(admin::TenantId(rig->admin(), rig->Show("acme").record)), Rig::kDb);
  ASSERT_TRUE(Restore()->usage);
  rig->ExpectFilled(3, Rig::kKeys, "first");
  const auto rows = rig->Must(admin::SumUsage(rig->admin(), 0, UINT64_MAX)).rows;
  ASSERT_EQ(rows.size(), 1);
  EXPECT_EQ(rows.front().id, Rig::kDb);
}

// Bug 25.15.
TEST_F(LostSite, SaysThatItsNewestSegmentIsMissing) {
  After([](Rig& lost, Instant) {
    lost.RewriteSeldom();
    lost.world().RunFor(10 * Rig::kEvery);
    const std::vector<std::string> earlier = lost.Objects("log");
    ASSERT_EQ(lost.Do(3, {"SET", "newest", "1"}), "OK");
    lost.world().RunFor(2 * Rig::kEvery);
    ASSERT_EQ(lost.Objects("log").size(), earlier.size() + 1);
    for (const std::string& name : lost.Objects("log")) {
      if (std::ranges::count(earlier, name) == 0) lost.bucket.objects.erase(name);
    }
  });
  EXPECT_THAT(WhyNotRestored("acme"), HasSubstr("is missing"));

  const admin::SiteRestored site = rig->Must(
      admin::RestoreSite(rig->admin(), rig->StoresOf(rig->desk()),
                         {.store = {"s3://bucket"}, .key = Rig::kKey, .accept_loss = true}));
  EXPECT_THAT(site.databases.at("acme").caution, HasSubstr("is missing"));
  rig->ExpectFilled(3, Rig::kKeys, "first");
}

TEST_F(LostSite, OrItsNewestMark) {
  After([](Rig& lost, Instant) {
    std::vector<admin::Created> created;
    lost.Must(admin::CreateDatabases(
        lost.admin(), {.names = {"big"}, .password = "secret", .partitions = 2}, created));
    lost.world().RunFor(10 * Rig::kEvery);
    const auto earlier = lost.bucket.objects;
    lost.Use("big");
    ASSERT_EQ(lost.Do(3, {"SET", "newest", "1"}), "OK");
    lost.world().RunFor(3 * Rig::kEvery);
    ASSERT_GT(std::erase_if(lost.bucket.objects,
                            [&](auto& one) {
                              return one.first.find("/marks/") != std::string::npos &&
                                     !earlier.contains(one.first);
                            }),
              0);
  });
  EXPECT_THAT(WhyNotRestored("big"), HasSubstr("is missing"));
}

TEST_F(LostSite, BringsBackItsUsage) {
  std::uint64_t requests = 0;
  After([&](Rig& lost, Instant) {
    lost.RewriteSeldom();
    requests = lost.Must(admin::SumUsage(lost.admin(), 0, UINT64_MAX)).rows.at(0).usage.requests;
    lost.world().RunFor(host::kUsageArchivedEvery);
  });
  for (int run = 0; run < 2; ++run) {
    ASSERT_TRUE(Restore()->usage);
    std::uint64_t restored = 0;
    for (const host::UsageRow& row : rig->Must(admin::SumUsage(rig->admin(), 0, UINT64_MAX)).rows)
      restored += row.usage.requests;
    EXPECT_EQ(restored, requests);
  }
}

// Bug 16.142.
TEST_F(LostSite, BringsBackNoPasswordOfADatabaseThatHadLeftTheArchive) {
  After([](Rig& lost, Instant) {
    lost.Must(admin::ChangeDatabase(lost.admin(), "acme", {.archived = false}));
    lost.world().RunFor(1s);
  });
  EXPECT_THAT(Restore()->databases.at("acme").caution, HasSubstr("left the archive"));
  EXPECT_THAT(rig->Do(3, {"GET", "key-0"}), HasSubstr("WRONGPASS"));
  EXPECT_TRUE(rig->Show("acme").record.archiving.state.off_since);
}

TEST_F(LostSite, HasADatabaseThatWasRewoundAMomentBefore) {
  After([](Rig& lost, Instant first) {
    lost.Fill(3, Rig::kKeys, "second");
    lost.Must(admin::Rewind(lost.admin(), lost.StoresOf(lost.desk()), "acme", first,
                            [](std::string_view) { return Result<>(); }));
  });
  EXPECT_EQ(Restore()->databases.size(), 1);
  rig->ExpectFilled(3, Rig::kKeys, "first");
}

}  // namespace
}  // namespace neap::archive
