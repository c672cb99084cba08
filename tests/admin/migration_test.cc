// `neap upgrade --offline`, and what refuses before it. Only the labels and the catalog's format
// are made old here. tests/e2e/test_migration.py has what the real releases wrote.
#include "admin/migration.h"

#include <gmock/gmock.h>

#include "admin/recovery.h"
#include "admin/upgrade.h"
#include "catalog/layout.h"
#include "catalog/old_format.h"
#include "host/custody/label.h"
#include "purge/former_folders.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
namespace layout = catalog::layout;

constexpr const char* kCommand = "neap upgrade --offline";

Result<> Vouch(const std::vector<catalog::Node>& /*silent*/) { return {}; }

Result<> SayFamily(std::vector<ExpiryQuestion>& questions) {
  for (ExpiryQuestion& question : questions)
    question.retention.old_expiries = table::ExpiryOwner::kFamily;
  return {};
}

class Migration : public testing::Test {
 protected:
  explicit Migration(Format format = Format::kV2) {
    rig.Fill(0, Rig::kKeys, "old");
    rig.worker().Kill();
    for (std::size_t host = 0; host < Rig::kHosts; ++host) {
      rig.machine(host).Kill();
      host::Label label = LabelOf(host);
      label.format = format;
      for (const char* path : {host::kLabelPath, host::kSpareLabelPath})
        rig.Must(host::WriteLabel(rig.machine(host).disk(), label, path));
    }
    world.RunFor(1s);
    SetFormat(layout::ToValue(format));
  }

  host::Label LabelOf(std::size_t host) {
    return host::ParseLabel(rig.machine(host).disk().Contents(host::kLabelPath)).value();
  }
  void SetFormat(io::Consensus::Value value) {
    store.Swap({layout::kFormat, store.Get(layout::kFormat)},
               {{layout::kFormat, std::move(value)}});
  }
  // A new process, which has not connected.
  Cluster& Operator() {
    sim::Machine& desk = rig.desk();
    desk.Kill();
    desk.runtime().set_format(kOldestLiveFormat);
    return desk.Start<Cluster>(desk.runtime(), desk.network(), desk.consensus(),
                               Cluster::Options{.patience = 10s});
  }
  void Start(std::size_t host) {
    rig.machine(host).runtime().set_format(kOldestLiveFormat);
    rig.Start(host);
  }
  void StartAll() {
    for (std::size_t host = 0; host < Rig::kHosts; ++host) Start(host);
    rig.StartWorker();
    world.RunFor(10s);
  }
  void ExpectRefusal(std::size_t host) {
    const auto changes = rig.machine(host).disk().changes();
    const auto revision = store.revision();
    Start(host);
    world.RunFor(10s);
    EXPECT_THAT(rig.exit(host), HasSubstr(kCommand));
    EXPECT_EQ(rig.machine(host).disk().changes(), changes);
    EXPECT_EQ(store.revision(), revision);
  }
  std::string Refusal(CheckStopped check = Vouch, AskAboutExpiries ask = CheckAnswered) {
    const auto revision = store.revision();
    const Result<Migrated> migrated = world.Run(Migrate(Operator(), check, ask));
    EXPECT_EQ(store.revision(), revision);
    return migrated ? "" : migrated.error().message;
  }
  void GiveTtl() {
    rig.Change([](catalog::Database& record) { record.settings.retention = {{.max_ttl = 24h}}; });
  }

  Rig rig;
  sim::World& world = rig.world();
  sim::ConsensusStore& store = world.consensus();
};

TEST_F(Migration, UntilThenAHostChangesNothingWhetherItsFolderIsOldOrNew) {
  ExpectRefusal(0);
  rig.machine(1).disk().Restore({});
  ExpectRefusal(1);
  SetFormat(std::nullopt);  // As version 0.1 left it.
  ExpectRefusal(0);
  ExpectRefusal(1);
}

TEST_F(Migration, NorDoesANewHostThatStartedWhileTheCatalogWasDown) {
  const auto revision = store.revision();
  rig.machine(1).disk().Restore({});
  store.SetDown(true);
  Start(1);
  world.RunFor(10s);
  store.SetDown(false);
  world.RunFor(10s);
  EXPECT_THAT(rig.exit(1), HasSubstr(kCommand));
  ExpectRefusal(1);
  EXPECT_EQ(store.revision(), revision);
}

TEST_F(Migration, NorDoesACommand) {
  const Result<> connected = world.Run(Operator().Connect(10s));
  ASSERT_FALSE(connected);
  EXPECT_THAT(connected.error().message, HasSubstr(kCommand));
}

TEST_F(Migration, ItRefusesWhileANodeAnswersOrNobodyVouchesForTheSilent) {
  rig.StartWorker();
  world.RunFor(1s);
  EXPECT_THAT(Refusal(), HasSubstr("still answer: worker"));
  rig.worker().Kill();
  const auto doubt = [](const std::vector<catalog::Node>& silent) -> Result<> {
    return Fail(ErrorKind::kInvalid, "{}", NameSome(silent));
  };
  EXPECT_EQ(Refusal(doubt), "host-0, host-1, host-2, host-3, host-4, worker");
}

TEST_F(Migration, ItRefusesToGuessWhoseOldExpiriesAre) {
  GiveTtl();
  EXPECT_THAT(Refusal(), HasSubstr("--old-expiries acme/default=family"));
}

TEST_F(Migration, AfterItTheHostsRaiseTheirFoldersAndServe) {
  const Migrated migrated = rig.Must(Migrate(Operator(), Vouch, CheckAnswered));
  EXPECT_TRUE(migrated.needed);
  EXPECT_EQ(migrated.to, kNewestFormat);
  EXPECT_TRUE(store.Get(layout::kUpgraded));
  Start(0);
  ASSERT_TRUE(world.RunUntil([&] { return LabelOf(0).format == kNewestFormat; }));
  rig.machine(0).LosePower();  // Between its two labels.
  StartAll();
  rig.ExpectFilled(0, Rig::kKeys, "old");
  EXPECT_FALSE(rig.Must(Migrate(Operator(), Vouch, CheckAnswered)).needed);
}

TEST_F(Migration, CutOffAfterAnyStepItLetsNoHostInAndCanBeRunAgain) {
  GiveTtl();
  int cuts = 0;
  for (; store.Get(layout::kFormat) == layout::ToValue(Format::kV2); ++cuts) {
    ExpectRefusal(0);
    const auto revision = store.revision();
    rig.desk().Spawn([](Cluster& cluster) -> Task<> {
      std::ignore = co_await Migrate(cluster, Vouch, SayFamily);
    }(Operator()));
    // The mark of the upgrade is written by each run, with a later time.
    ASSERT_TRUE(world.RunUntil([&] { return store.revision() > revision + (cuts >= 2 ? 1 : 0); }));
    rig.desk().LosePower();
  }
  EXPECT_EQ(cuts, 3);
  EXPECT_EQ(rig.Must(Migrate(Operator(), Vouch, CheckAnswered)).to, kNewestFormat);
  EXPECT_EQ(rig.Record().settings.retention.at(0).old_expiries, table::ExpiryOwner::kFamily);
  StartAll();
  rig.ExpectFilled(0, Rig::kKeys, "old");
}

// No record could list one in format 1, so the host went on noting it as used.
TEST_F(Migration, AHostReportsAFolderThatItLostBeforeIt) {
  io::Consensus& consensus = Operator().catalog().consensus();
  const std::optional<catalog::Folders> known = rig.Must(catalog::ReadFolders(consensus, "host-0"));
  catalog::Folders noted = known.value_or(catalog::Folders{});
  noted.used.insert(noted.used.begin(), catalog::FolderId{7});
  rig.Must(catalog::ReplaceFolders(consensus, "host-0", known, noted));
  rig.Must(Migrate(Operator(), Vouch, CheckAnswered));
  StartAll();
  EXPECT_NE(purge::EntryOf(rig.Record(), {"host-0", catalog::FolderId{7}}), nullptr);
}

TEST_F(Migration, AnOldDiskThatTurnsUpLaterCatchesUp) {
  const sim::Disk::Image old = rig.machine(0).disk().TakeImage();
  rig.Must(Migrate(Operator(), Vouch, CheckAnswered));
  StartAll();
  rig.Fill(1, Rig::kKeys, "new");
  // Even once the catalog has lost the mark of the migration.
  store.Wipe();
  world.RunFor(5s);
  rig.Reconnect({.seeds = {rig.OptionsOf(1).self}});
  rig.Must(RebuildCatalog(rig.admin(), false));
  rig.machine(0).LosePower();
  rig.machine(0).disk().Restore(old);
  ASSERT_EQ(LabelOf(0).format, Format::kV2);
  Start(0);
  world.RunFor(1min);
  EXPECT_THAT(rig.exit(0), IsEmpty());
  EXPECT_EQ(LabelOf(0).format, kNewestFormat);
  rig.ExpectFilled(0, Rig::kKeys, "new");
}

TEST_F(Migration, ALostCatalogLetsNoOldFolderInThoughAWorkerHasGivenItAFormat) {
  store.Wipe();
  rig.Must(Operator().catalog().Register({.name = "worker", .role = catalog::Role::kWorker}));
  ExpectRefusal(0);
}

TEST_F(Migration, WithALostCatalogTheQuestionsWaitForItsRebuild) {
  store.Wipe();
  EXPECT_EQ(rig.Must(Migrate(Operator(), Vouch, CheckAnswered)).to, kOldestLiveFormat);
  StartAll();
  rig.Reconnect();
  EXPECT_THAT(world.Run(FinishUpgrade(rig.admin())).error().message,
              HasSubstr("neap catalog rebuild"));
  rig.Must(RebuildCatalog(rig.admin(), false));
  GiveTtl();
  world.RunFor(10s);
  EXPECT_THAT(world.Run(FinishUpgrade(rig.admin())).error().message, HasSubstr("--old-expiries"));
  rig.Must(FinishUpgrade(rig.admin(), SayFamily));
  rig.ExpectFilled(0, Rig::kKeys, "old");
}

class MigrationFrom : public Migration, public testing::WithParamInterface<Format> {
 protected:
  MigrationFrom() : Migration(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(Formats, MigrationFrom, testing::Values(Format::kV3, Format::kV4));

TEST_P(MigrationFrom, AHostOrACommandNamesTheWayWithNoOutageToo) {
  ExpectRefusal(0);
  rig.machine(1).disk().Restore({});
  ExpectRefusal(1);
  const Result<> connected = world.Run(Operator().Connect(10s));
  ASSERT_FALSE(connected);
  for (const std::string& refusal : {rig.exit(0), rig.exit(1), connected.error().message})
    EXPECT_THAT(refusal, testing::AllOf(HasSubstr(kCommand), HasSubstr("version 0.5")));
}

// These formats noted every backup, and whose each expiry is.
TEST_P(MigrationFrom, ItAsksNothingAndLeavesPurgesNoDoubt) {
  GiveTtl();
  EXPECT_EQ(rig.Must(Migrate(Operator(), Vouch, CheckAnswered)).to, kNewestFormat);
  EXPECT_FALSE(store.Get(layout::kUpgraded));
  StartAll();
  EXPECT_EQ(LabelOf(0).format, kNewestFormat);
  rig.ExpectFilled(0, Rig::kKeys, "old");
}

TEST_P(MigrationFrom, ItLetsTheHostsInThoughEveryDatabaseWasDropped) {
  rig.Change([](catalog::Database& record) { record.dropped = true; });
  rig.Must(Migrate(Operator(), Vouch, CheckAnswered));
  StartAll();
  EXPECT_THAT(rig.exit(0), IsEmpty());
  EXPECT_EQ(LabelOf(0).format, kNewestFormat);
}

}  // namespace
}  // namespace neap::admin
