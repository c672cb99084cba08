// Whose the expiries from before format 3 are: when the operator is asked, and what follows.
#include "admin/old_expiries.h"

#include <gmock/gmock.h>

#include "admin/backup_folder.h"
#include "admin/migration.h"
#include "admin/settings.h"
#include "admin/upgrade.h"
#include "catalog/layout.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

using table::ExpiryOwner;
using testing::HasSubstr;
namespace layout = catalog::layout;

AskAboutExpiries Say(ExpiryOwner owner) {
  return [owner](std::vector<ExpiryQuestion>& questions) {
    for (ExpiryQuestion& question : questions) question.AnswerWithOthers(owner);
    return Result<>();
  };
}

// The first family is answered for by name.
AskAboutExpiries SayAndName(ExpiryOwner owner, ExpiryOwner of_first) {
  return [=](std::vector<ExpiryQuestion>& questions) {
    Result<> said = Say(owner)(questions);
    questions.front().retention.old_expiries = of_first;
    return said;
  };
}

AskAboutExpiries Name(ExpiryOwner owner) { return SayAndName(owner, owner); }

// A cluster at format 5, which can pose as an earlier one while it is stopped. Its queue has an
// expiry that does not say whose it is, as in format 2.
class OldExpiries : public testing::Test {
 protected:
  OldExpiries() {
    sim::ConsensusStore& store = world.consensus();
    for (std::size_t host = 0; host < Rig::kHosts; ++host) {
      rig.machine(host).Kill();
      rig.machine(host).disk().Restore({});
      rig.machine(host).runtime().set_format(kOldestLiveFormat);
    }
    catalog::Database record = rig.Record();
    const auto worker = store.Get(layout::NodeKey("worker"));
    store.Wipe();
    store.Swap({layout::kFormat, {}}, {{layout::kFormat, layout::ToValue(kOldestLiveFormat)},
                                       {layout::NodeKey("worker"), worker}});
    rig.desk().Kill();
    rig.desk().runtime().set_format(kOldestLiveFormat);
    laptop.runtime().set_format(kOldestLiveFormat);
    rig.Reconnect();
    record.former_holders.reset();
    record.config = {};
    record.holders.clear();
    record.settings.retention = {{.default_ttl = 10min}};
    rig.Must(rig.admin().catalog().Create(record));
    for (std::size_t host = 0; host < Rig::kHosts; ++host) rig.Start(host);
    world.RunFor(10s);
    EXPECT_EQ(Do({"RPUSH", "jobs", "old"}), "1");
    EXPECT_EQ(Do({"EXPIRE", "jobs", "100"}), "1");
  }

  void MarkUpgraded() { rig.Must(rig.admin().catalog().MarkUpgraded(world.WallTime())); }
  std::string Do(std::vector<std::string> command) { return rig.Do(0, std::move(command)); }
  bool APushRenews(const std::string& key) {
    EXPECT_EQ(Do({"RPUSH", key, "new"}), "2");
    return Do({"TTL", key}) == "600";
  }
  template <class T>
  std::string Refusal(Task<Result<T>> operation) {
    const auto records = world.consensus().List(layout::kNames).items.size();
    const Result<T> outcome = world.Run(std::move(operation));
    EXPECT_EQ(world.consensus().List(layout::kNames).items.size(), records);
    return outcome ? "" : outcome.error().message;
  }
  Task<Result<Restored>> RestoreAsBack(AskAboutExpiries ask = CheckAnswered) {
    return Restore(rig.admin(), "back", rig.desk().disk(), {}, "a folder", std::move(ask));
  }
  void Finish(AskAboutExpiries ask = CheckAnswered) {
    rig.Must(FinishUpgrade(rig.admin(), std::move(ask)));
    rig.Reconnect();
  }
  // `upgrade --offline` from `old_format`. Returns its refusal, or else starts the hosts.
  std::string Offline(AskAboutExpiries ask = CheckAnswered) {
    rig.worker().Kill();
    for (std::size_t host = 0; host < Rig::kHosts; ++host) rig.machine(host).Kill();
    sim::ConsensusStore& store = world.consensus();
    store.Swap({layout::kFormat, layout::ToValue(kOldestLiveFormat)},
               {{layout::kFormat, layout::ToValue(old_format)}});
    const auto vouch = [](const std::vector<catalog::Node>& /*silent*/) { return Result<>(); };
    std::string refusal = Refusal(Migrate(rig.admin(), vouch, std::move(ask)));
    if (!refusal.empty()) return refusal;
    for (std::size_t host = 0; host < Rig::kHosts; ++host) rig.Start(host);
    rig.StartWorker();
    world.RunFor(10s);
    rig.Reconnect();
    return "";
  }
  void MakeOld(io::Disk& backup) {
    BackupFolder folder(backup);
    BackupIndex index = rig.Must(folder.ReadIndex()).value();
    index.partitions.front().format = old_format;
    rig.Must(folder.Commit(index));
  }
  void BackUpAtOldFormat() {
    rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
    MakeOld(rig.desk().disk());
  }
  // Runs it on a laptop, which stops as soon as `when` holds.
  template <class Operation>
  void StopAt(const std::function<bool()>& when, Operation operation) {
    auto& cluster = laptop.Start<admin::Cluster>(
        laptop.runtime(), laptop.network(), laptop.consensus(),
        admin::Cluster::Options{.progress = [this](std::string_view said) { progress = said; }});
    rig.Must(cluster.Connect());
    laptop.Spawn([](auto task, std::optional<std::string>& said) -> Task<> {
      const auto outcome = co_await task;
      said = outcome ? "" : outcome.error().message;
    }(operation(cluster), stopped));
    ASSERT_TRUE(world.RunUntil(when));
    laptop.runtime().Pause();
  }
  // Its refusal.
  std::string GoOn() {
    laptop.runtime().Resume();
    EXPECT_TRUE(world.RunUntil([&] { return stopped.has_value(); }));
    return std::exchange(stopped, {}).value_or("it hangs");
  }
  void BackUpUntilItHasAFile() {
    StopAt([&] { return !laptop.disk().Search("jobs").empty(); },
           [&](admin::Cluster& cluster) { return BackUp(cluster, "acme", laptop.disk()); });
  }
  void RestoreUntil(const std::function<bool()>& when, ExpiryOwner answer) {
    StopAt(when, [&](admin::Cluster& cluster) {
      return Restore(cluster, "back", laptop.disk(), "secret", "a folder", Say(answer));
    });
  }
  std::string RestoreWith(ExpiryOwner answer) {
    RestoreUntil([] { return true; }, answer);
    return GoOn();
  }

  Format old_format = Format::kV3;
  Rig rig;
  sim::Machine& laptop = rig.world().AddMachine("laptop");
  std::optional<std::string> stopped;
  std::string progress;
  sim::World& world = rig.world();
};

TEST_F(OldExpiries, AClusterThatBeganAtFormat3IsNotAskedNorAreItsBackups) {
  BackUpAtOldFormat();
  rig.Must(CloneDatabase(rig.admin(), "acme", "copy"));
  ASSERT_EQ(Offline(), "");
  EXPECT_FALSE(APushRenews("jobs"));
  rig.Must(RestoreAsBack());
}

TEST_F(OldExpiries, AMixedLayoutServesOnButFinishesNoUpgrade) {
  for (std::size_t host = 1; host < Rig::kHosts; ++host) {
    rig.machine(host).Kill();
    host::Options options = rig.OptionsOf(host);
    options.self.peer = fmt::format("host-0:{}", 10 + host);
    rig.Start(host, options);
    world.RunFor(20s);
  }
  EXPECT_EQ(Do({"SET", "lock", "v", "EX", "5"}), "OK");
  EXPECT_THAT(Refusal(FinishUpgrade(rig.admin())),
              HasSubstr("add a host on a second machine, such as etcd or worker"));
  EXPECT_EQ(world.consensus().Get(layout::kFormat), layout::ToValue(kOldestLiveFormat));
  rig.machine(4).Kill();
  rig.Start(4);
  world.RunFor(20s);
  Finish();
  EXPECT_EQ(Do({"SET", "lock", "v", "EX", "5"}), "OK");
}

// A stopped cluster can't be given a host on a second machine.
TEST_F(OldExpiries, AMigrationLeavesAMixedLayoutWhereItServes) {
  for (std::size_t host = 1; host < Rig::kHosts; ++host) {
    rig.machine(host).Kill();
    host::Options options = rig.OptionsOf(host);
    options.self.peer = fmt::format("host-0:{}", 10 + host);
    rig.Start(host, options);
    world.RunFor(20s);
  }
  MarkUpgraded();
  ASSERT_EQ(Offline(Say(ExpiryOwner::kFamily)), "");
  EXPECT_EQ(world.consensus().Get(layout::kFormat), layout::ToValue(kOldestLiveFormat));
  Finish();  // The hosts are back on their own machines, and the answer stands.
  EXPECT_EQ(rig.Record().settings.retention.at(0).old_expiries, ExpiryOwner::kFamily);
}

TEST_F(OldExpiries, AMigrationAsksAboutADatabaseFromBeforeTheLastUpgradeAndItsCopies) {
  MarkUpgraded();
  world.RunFor(1s);
  rig.Must(CloneDatabase(rig.admin(), "acme", "copy"));
  catalog::Database later = rig.Record();
  later = {.id = DbId{2}, .name = "later", .created = world.WallTime(), .settings = later.settings};
  ++later.settings.identity.phase_seed;
  rig.Must(rig.admin().catalog().Create(later));
  std::vector<Created> created;
  rig.Must(CreateDatabases(rig.admin(), {.names = {"made"}, .from = "copy"}, created));
  EXPECT_THAT(Offline(), HasSubstr(": acme/default, copy/default, made/default. "));
  EXPECT_EQ(world.consensus().Get(layout::kFormat), layout::ToValue(Format::kV3));
}

TEST_F(OldExpiries, IfTheyAreTheTenantsAWriteLeavesThem) {
  MarkUpgraded();
  ASSERT_EQ(Offline(Say(ExpiryOwner::kTenant)), "");
  EXPECT_FALSE(APushRenews("jobs"));
}

TEST_F(OldExpiries, IfTheyAreTheFamilysAWriteRenewsThemButNotOneThatTheTenantGivesLater) {
  MarkUpgraded();
  ASSERT_EQ(Offline(Say(ExpiryOwner::kFamily)), "");
  for (const char* key : {"logged", "rewritten"}) {
    Do({"RPUSH", key, "own"});
    Do({"EXPIRE", key, "200"});
  }
  EXPECT_EQ(Do({"SET", "limit", "1", "EX", "200"}), "OK");
  rig.RestartEverything();
  world.RunFor(5s);
  EXPECT_FALSE(APushRenews("logged"));
  world.RunFor(2 * Rig::kInterval);
  EXPECT_FALSE(APushRenews("rewritten"));
  EXPECT_EQ(Do({"INCR", "limit"}), "2");
  EXPECT_LT(std::stoi(Do({"TTL", "limit"})), 200);
  EXPECT_TRUE(APushRenews("jobs"));
}

TEST_F(OldExpiries, ARestoreAsksAboutABackupOfFormat3ThatMayHaveSome) {
  MarkUpgraded();
  BackUpAtOldFormat();
  ASSERT_EQ(Offline(Say(ExpiryOwner::kTenant)), "");
  EXPECT_THAT(Refusal(RestoreAsBack()), HasSubstr("--old-expiries back/default=family"));
  rig.Must(RestoreAsBack(Say(ExpiryOwner::kFamily)));
  rig.Use("back");
  EXPECT_TRUE(APushRenews("jobs"));
}

TEST_F(OldExpiries, OneThatWasRestoredBeforeTheUpgradeIsAskedAboutThen) {
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  BackupFolder folder(rig.desk().disk());
  rig.Must(folder.SetOwner(DbId{7}));  // It is another cluster's.
  rig.Must(RestoreAsBack([](std::vector<ExpiryQuestion>& questions) {
    questions.clear();  // Version 0.3 did not ask.
    return Result<>();
  }));
  EXPECT_THAT(Offline(), HasSubstr("back/default"));
}

TEST_F(OldExpiries, ABackupThatSpansTheUpgradeIsAskedAbout) {
  MarkUpgraded();
  BackUpUntilItHasAFile();
  Finish(Name(ExpiryOwner::kFamily));
  ASSERT_EQ(GoOn(), "");
  ASSERT_EQ(RestoreWith(ExpiryOwner::kFamily), "");
  rig.Use("back");
  EXPECT_TRUE(APushRenews("jobs"));
}

// Bug 27.21.
TEST_F(OldExpiries, OneFromBeforeTheAnswerIsAskedAboutInAnotherClusterToo) {
  MarkUpgraded();
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  BackupFolder folder(rig.desk().disk());
  rig.Must(folder.SetOwner(DbId{7}));
  EXPECT_THAT(Refusal(RestoreAsBack()), HasSubstr("back/default"));
  for (const Format format : {Format::kV3, Format::kV4}) {
    old_format = format;
    MakeOld(rig.desk().disk());
    EXPECT_THAT(Refusal(RestoreAsBack()), HasSubstr("back/default"));
  }
  rig.Must(Restore(rig.admin(), "back", rig.desk().disk(), "secret", "a folder",
                   Say(ExpiryOwner::kFamily)));
  rig.Use("back");
  EXPECT_TRUE(APushRenews("jobs"));
}

TEST_F(OldExpiries, AndIfItsOriginalWasDroppedWithoutAnAnswer) {
  MarkUpgraded();
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  rig.Must(DropDatabase(rig.admin(), rig.Record().id));
  Finish();
  EXPECT_THAT(Refusal(RestoreAsBack()), HasSubstr("back/default"));
}

TEST_F(OldExpiries, ButNotIfEachOfItsExpiriesSaysWhoseItIs) {
  EXPECT_EQ(Do({"DEL", "jobs"}), "1");
  EXPECT_EQ(Do({"RPUSH", "newer", "job"}), "1");
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  BackupFolder folder(rig.desk().disk());
  rig.Must(folder.SetOwner(DbId{7}));
  rig.Must(RestoreAsBack());
}

TEST_F(OldExpiries, NorIfItsOwnClusterBeganAfterVersion02) {
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  rig.Must(RestoreAsBack());
}

TEST_F(OldExpiries, SoIsOneThatVersion04TookForItsOwnFormat) {
  MarkUpgraded();
  BackUpAtOldFormat();
  ASSERT_EQ(Offline(Say(ExpiryOwner::kFamily)), "");
  old_format = Format::kV4;
  MakeOld(rig.desk().disk());
  EXPECT_THAT(Refusal(RestoreAsBack()), HasSubstr("back/default"));
}

TEST_F(OldExpiries, ARestoreThatIsRepeatedWithTheOtherAnswerIsNotTakenForFresh) {
  MarkUpgraded();
  BackUpAtOldFormat();
  ASSERT_EQ(Offline(Say(ExpiryOwner::kFamily)), "");
  rig.desk().Spawn([](auto restore) -> Task<> {
    (void)co_await restore;
  }(RestoreAsBack(Say(ExpiryOwner::kTenant))));
  ASSERT_TRUE(
      world.RunUntil([&] { return world.consensus().Get(layout::NameKey("back")).has_value(); }));
  rig.desk().Kill();
  rig.Reconnect();
  EXPECT_TRUE(rig.Must(RestoreAsBack(Say(ExpiryOwner::kFamily))).copy.existed);
}

TEST_F(OldExpiries, AnUpgradeThatFailsPartWayIsKnownToHaveNoWayBack) {
  const auto inspect = [&] { return world.Run(InspectUpgrade(rig.admin())); };
  MarkUpgraded();
  ASSERT_NE(Refusal(FinishUpgrade(rig.admin())), "");
  EXPECT_THAT(inspect().prepared, testing::IsEmpty());
  const auto answer_too_late = [&](std::vector<ExpiryQuestion>& questions) {
    rig.machine(4).Kill();
    return Name(ExpiryOwner::kFamily)(questions);
  };
  ASSERT_THAT(Refusal(FinishUpgrade(rig.admin(), answer_too_late)), HasSubstr("not ready"));
  EXPECT_THAT(inspect().maybe_prepared, testing::ElementsAre("host-4"));
  rig.RestartEverything();
  world.RunFor(5s);
  EXPECT_THAT(inspect().prepared, testing::SizeIs(4));
}

TEST_F(OldExpiries, AnUpgradeThatIsRepeatedWithTheOtherAnswerFails) {
  MarkUpgraded();
  ASSERT_EQ(Offline(Say(ExpiryOwner::kTenant)), "");
  EXPECT_THAT(Offline(Say(ExpiryOwner::kFamily)), HasSubstr("acme/default are the tenant's"));
  ASSERT_EQ(Offline(Say(ExpiryOwner::kTenant)), "");
  EXPECT_THAT(Refusal(FinishUpgrade(rig.admin(), Say(ExpiryOwner::kFamily))),
              HasSubstr("acme/default are the tenant's"));
  Finish(Say(ExpiryOwner::kTenant));
  Finish();
}

TEST_F(OldExpiries, ARestoreThatTheUpgradeOvertakesAsksByItself) {
  MarkUpgraded();
  BackUpUntilItHasAFile();
  ASSERT_EQ(GoOn(), "");
  MakeOld(laptop.disk());
  RestoreUntil([&] { return progress.starts_with("checking file"); }, ExpiryOwner::kFamily);
  Finish(Name(ExpiryOwner::kFamily));
  if (const std::string refusal = GoOn(); !refusal.empty()) {
    ASSERT_THAT(refusal, HasSubstr("run this again"));
    ASSERT_EQ(RestoreWith(ExpiryOwner::kFamily), "");
  }
  rig.Use("back");
  EXPECT_TRUE(APushRenews("jobs"));
}

TEST_F(OldExpiries, OneByVersion03MustBeRunAgain) {
  MarkUpgraded();
  BackUpAtOldFormat();
  BackupFolder folder(rig.desk().disk());
  const BackupIndex index = rig.Must(folder.ReadIndex()).value();
  ASSERT_EQ(Offline(Say(ExpiryOwner::kFamily)), "");
  rig.Must(rig.admin().catalog().Create({.id = DbId{2},
                                         .version = 1,  // So that it gets no field of format 4.
                                         .name = "back",
                                         .settings = index.first().settings,
                                         .passwords = index.first().passwords,
                                         .origin = catalog::Origin{},
                                         .wanted = rig.Record().wanted}));
  world.RunFor(1s);
  EXPECT_THAT(Refusal(rig.admin().Call("host-0", host::Import{DbId{2}, index.first().image})),
              HasSubstr("run this again"));
  EXPECT_FALSE(rig.Must(RestoreAsBack(Say(ExpiryOwner::kFamily))).copy.existed);
  rig.Use("back");
  EXPECT_TRUE(APushRenews("jobs"));
}

TEST_F(OldExpiries, AFamilyWhoseTtlWasRemovedIsAskedAboutToo) {
  MarkUpgraded();
  rig.Must(ChangeDatabase(rig.admin(), "acme", {.default_ttl = 0s}));
  BackUpAtOldFormat();
  EXPECT_THAT(Offline(), HasSubstr("acme/default"));
  ASSERT_EQ(Offline(Say(ExpiryOwner::kFamily)), "");
  rig.Must(ChangeDatabase(rig.admin(), "acme", {.default_ttl = 10min}));
  EXPECT_TRUE(APushRenews("jobs"));
  EXPECT_THAT(Refusal(RestoreAsBack()), HasSubstr("back/default"));
}

TEST_F(OldExpiries, OneAnswerForAllLeavesTheExpiriesOfAFamilyBesideTheOneWithTheTtl) {
  MarkUpgraded();
  rig.Must(ChangeDatabase(rig.admin(), "acme", {.default_ttl = 0s}));
  rig.Must(ChangeDatabase(rig.admin(), "acme",
                          {.add_families = {"queues"}, .family = "queues", .default_ttl = 1h}));
  EXPECT_THAT(Offline(), HasSubstr("acme/default (none now), acme/queues."));
  // Nor does it take them for the tenant's, which would wipe a queue there.
  EXPECT_THAT(Offline(Say(ExpiryOwner::kFamily)), HasSubstr("acme/default (none now)."));
  ASSERT_EQ(Offline(SayAndName(ExpiryOwner::kFamily, ExpiryOwner::kTenant)), "");
  EXPECT_EQ(Do({"RPUSH", "jobs", "new"}), "2");
  EXPECT_NE(Do({"TTL", "jobs"}), "-1");
  ASSERT_EQ(Offline(Say(ExpiryOwner::kFamily)), "");
}

// Bug 2.4. Version 0.4 raised the format, and did not ask.
TEST_F(OldExpiries, AQueueIsRenewedThoughVersion04PassedOverItsFamily) {
  MarkUpgraded();
  rig.Must(ChangeDatabase(rig.admin(), "acme", {.default_ttl = 0s}));
  old_format = Format::kV4;
  rig.Must(ChangeDatabase(rig.admin(), "acme", {.default_ttl = 10min}));
  EXPECT_THAT(Offline(Say(ExpiryOwner::kFamily)), HasSubstr("acme/default"));
  ASSERT_EQ(Offline(SayAndName(ExpiryOwner::kTenant, ExpiryOwner::kFamily)), "");
  EXPECT_TRUE(APushRenews("jobs"));
}

// Bug 22.62.
TEST_F(OldExpiries, OneAnswerForTheRestLeavesThoseThatVersion04Got) {
  MarkUpgraded();
  old_format = Format::kV4;
  rig.Change([](catalog::Database& record) {
    record.settings.retention[0].old_expiries = ExpiryOwner::kFamily;
  });
  rig.Must(ChangeDatabase(rig.admin(), "acme",
                          {.add_families = {"cache"}, .family = "cache", .default_ttl = 1h}));
  ASSERT_EQ(Offline(Say(ExpiryOwner::kTenant)), "");
  EXPECT_EQ(rig.Record().settings.RetentionOf("cache").old_expiries, ExpiryOwner::kTenant);
  EXPECT_TRUE(APushRenews("jobs"));
}

TEST_F(OldExpiries, ABackupThatNeverHadATtlIsNotAskedAbout) {
  MarkUpgraded();
  rig.Change([](catalog::Database& record) { record.settings.retention.clear(); });
  rig.Must(ChangeDatabase(rig.admin(), "acme", {.add_families = {"more"}}));
  BackUpAtOldFormat();
  ASSERT_EQ(Offline(), "");
  rig.Must(RestoreAsBack());
}

// Its record was drafted before the answers were stored, and made after the last look for such.
TEST_F(OldExpiries, ACopyThatWasBegunDuringTheUpgradeTakesItsSourcesAnswer) {
  MarkUpgraded();
  const catalog::Database source = rig.Record();
  Finish(Name(ExpiryOwner::kFamily));
  rig.Must(BeginCopy(rig.admin(),
                     {.name = "copy",
                      .settings = source.settings,
                      .passwords = source.passwords,
                      .origin = catalog::Origin{source.id}},
                     static_cast<std::uint64_t>(source.id)));
  world.RunFor(10s);
  rig.Use("copy");
  EXPECT_TRUE(APushRenews("jobs"));
}

TEST_F(OldExpiries, ALaterBackupHasTheAnswer) {
  MarkUpgraded();
  ASSERT_EQ(Offline(Say(ExpiryOwner::kFamily)), "");
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  rig.Must(RestoreAsBack());
  rig.Use("back");
  EXPECT_TRUE(APushRenews("jobs"));
}

}  // namespace
}  // namespace neap::admin
