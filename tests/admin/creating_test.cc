#include <gmock/gmock.h>

#include "catalog/layout.h"
#include "catalog/password.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

using testing::StartsWith;

class CreatingTest : public testing::Test {
 protected:
  CreatingTest() { rig.Fill(0, 20, "first"); }

  void Create(std::vector<std::string> names) {
    std::vector<Created> created;
    rig.Must(CreateDatabases(rig.admin(), {.names = std::move(names)}, created));
  }

  Task<Result<Created>> RestoreAs(std::string name, std::optional<std::string> password = {}) {
    NEAP_CO_LET(Restored restored, co_await Restore(rig.admin(), std::move(name), rig.desk().disk(),
                                                    std::move(password)));
    co_return std::move(restored.copy);
  }

  // The operator's machine dies once the catalog has the name, and the cluster goes on alone.
  template <class T>
  void CutOff(Task<Result<T>> copying, const std::string& name) {
    rig.desk().Spawn([](auto task) -> Task<> { (void)co_await task; }(std::move(copying)));
    const std::string key = catalog::layout::NameKey(name);
    ASSERT_TRUE(rig.world().RunUntil([&] { return rig.world().consensus().Get(key).has_value(); }));
    rig.desk().LosePower();
    rig.world().RunFor(2s);
    rig.Reconnect();
  }

  void ExpectBackupRefused() {
    const auto backup = rig.world().Run(BackUp(rig.admin(), "acme", rig.desk().disk()));
    ASSERT_FALSE(backup);
    EXPECT_THAT(backup.error().message, testing::HasSubstr("another database, named 'acme'"));
  }

  void ExpectTaken(Task<Result<Created>> copying) {
    const Result<Created> copy = rig.world().Run(std::move(copying));
    ASSERT_FALSE(copy);
    EXPECT_THAT(copy.error().message, StartsWith("there is already a database"));
  }

  Rig rig;
};

TEST_F(CreatingTest, RepeatingAFinishedCloneChangesNothing) {
  const Created first = rig.Must(CloneDatabase(rig.admin(), "acme", "copy"));
  rig.Fill(0, 20, "second");
  const Created again = rig.Must(CloneDatabase(rig.admin(), "acme", "copy"));
  EXPECT_FALSE(first.existed);
  EXPECT_TRUE(again.existed);
  EXPECT_EQ(again.record.id, first.record.id);
  rig.Use("copy");
  rig.ExpectFilled(0, 20, "first");
}

TEST_F(CreatingTest, ACloneThatWasCutOffPassesForNewOnlyIfItsSourceIsUnchanged) {
  rig.Change([](catalog::Database& record) { record.settings.interval = 24h; });
  CutOff(CloneDatabase(rig.admin(), "acme", "current"), "current");
  CutOff(CloneDatabase(rig.admin(), "acme", "stale"), "stale");
  EXPECT_FALSE(rig.Must(CloneDatabase(rig.admin(), "acme", "current")).existed);
  rig.Fill(0, 1, "second");
  EXPECT_TRUE(rig.Must(CloneDatabase(rig.admin(), "acme", "stale")).existed);
}

TEST_F(CreatingTest, NorDoesATenantMadeFromATemplateThatHasChangedSince) {
  const CreateRequest request{.names = {"tenant"}, .from = "acme"};
  std::vector<Created> created;
  CutOff(CreateDatabases(rig.admin(), request, created), "tenant");
  rig.Fill(0, 1, "second");
  const auto passwords = rig.Show("tenant").record.passwords;
  created.clear();
  EXPECT_FALSE(rig.world().Run(CreateDatabases(rig.admin(), request, created)));
  ASSERT_EQ(created.size(), 1);
  EXPECT_EQ(created.front().generated_password, "");
  EXPECT_EQ(rig.Show("tenant").record.passwords, passwords);
}

TEST_F(CreatingTest, ANamesakeIsRefusedTheFolderOfTheFirst) {
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  Create({"acme"});
  ExpectBackupRefused();
  rig.Must(rig.desk().disk().Remove("owner"));  // As version 0.1 left it.
  ExpectBackupRefused();
  rig.Must(RestoreAs("back", "secret"));
  rig.Use("back");
  rig.ExpectFilled(0, 20, "first");
}

TEST_F(CreatingTest, AFolderGoesOnServingItsDatabaseAndThenItsRestoredHeir) {
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  rig.Must(rig.desk().disk().Remove("owner"));
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  rig.Must(RestoreAs("acme"));
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
}

TEST_F(CreatingTest, ARestoreTakesTheOriginalsLatestPasswordEvenAfterADrop) {
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  const auto changed = MakePassword("changed", rig.world().random())->hash;
  rig.Must(ChangeDatabase(rig.admin(), "acme", {.password = changed}));
  EXPECT_THAT(rig.Must(RestoreAs("back")).record.passwords, testing::ElementsAre(changed));

  const auto kept = rig.Must(DropDatabase(rig.admin(), Rig::kDb)).record.passwords;
  catalog::PasswordChecker checker(rig.desk().runtime());
  EXPECT_FALSE(rig.world().Run(checker.Accepts(kept, "changed")));
  const Restored restored = rig.Must(Restore(rig.admin(), "acme", rig.desk().disk(), {}));
  EXPECT_EQ(restored.password_from, PasswordFrom::kDropped);
  EXPECT_THAT(restored.copy.record.passwords, testing::ElementsAre(changed));
}

TEST_F(CreatingTest, ARestoreGeneratesAPasswordWhenTheLatestIsNotKnown) {
  const auto expect_generated = [&](const std::string& name) {
    const Created copy = rig.Must(RestoreAs(name));
    catalog::PasswordChecker checker(rig.desk().runtime());
    EXPECT_FALSE(rig.world().Run(checker.Accepts(copy.record.passwords, "secret"))) << name;
    EXPECT_TRUE(rig.world().Run(checker.Accepts(copy.record.passwords, copy.generated_password)));
  };
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  const Created heir = rig.Must(RestoreAs("heir"));
  const auto changed = MakePassword("changed", rig.world().random())->hash;
  rig.Must(ChangeDatabase(rig.admin(), "heir", {.password = changed}));
  rig.Must(DropDatabase(rig.admin(), heir.record.id));
  expect_generated("second-heir");

  rig.Must(rig.desk().disk().Remove("owner"));
  expect_generated("stranger");
}

TEST_F(CreatingTest, ACopysLastPasswordIsNotRestoredOnceItsNamesakeHasAnother) {
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  const Created copy = rig.Must(RestoreAs("copy"));
  io::Disk& folder = rig.world().AddMachine("shelf").disk();
  rig.Must(BackUp(rig.admin(), "copy", folder));
  rig.Must(DropDatabase(rig.admin(), copy.record.id));
  Create({"copy"});
  const auto changed = MakePassword("changed", rig.world().random())->hash;
  rig.Must(ChangeDatabase(rig.admin(), "copy", {.password = changed}));
  EXPECT_EQ(rig.Must(Restore(rig.admin(), "back", folder, {})).password_from,
            PasswordFrom::kGenerated);
}

TEST_F(CreatingTest, ARestoreThatWasCutOffTakesThePasswordOfItsRepeat) {
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  CutOff(RestoreAs("back", "first"), "back");
  const Created copy = rig.Must(RestoreAs("back", "second"));
  catalog::PasswordChecker checker(rig.desk().runtime());
  EXPECT_TRUE(rig.world().Run(checker.Accepts(copy.record.passwords, "second")));
}

TEST_F(CreatingTest, ABackupOfANewerFormatIsRefused) {
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  rig.desk().runtime().set_format(kOldestLiveFormat);
  const Result<Created> copy = rig.world().Run(RestoreAs("back"));
  ASSERT_FALSE(copy);
  EXPECT_THAT(copy.error().message, testing::HasSubstr("neap upgrade --finish"));
}

TEST_F(CreatingTest, ClonesHaveABandOnlyWhileThereAreEnoughOfThemToCrowdThePool) {
  std::vector<catalog::Database> clones;
  for (int i = 0; i < 8; ++i) {
    clones.push_back(
        rig.Must(CloneDatabase(rig.admin(), "acme", fmt::format("copy-{}", i))).record);
    EXPECT_EQ(clones.back().settings.identity.band > 0, i == 7) << i;
  }
  for (const int i : {0, 1}) rig.Must(DropDatabase(rig.admin(), clones[i].id));
  EXPECT_EQ(rig.Must(CloneDatabase(rig.admin(), "copy-7", "later")).record.settings.identity.band,
            0);
}

TEST_F(CreatingTest, ACloneIsRefusedTheNameOfAnyOtherDatabase) {
  Create({"unrelated"});
  rig.Must(CloneDatabase(rig.admin(), "acme", "copy"));
  rig.Must(CloneDatabase(rig.admin(), "acme", "sibling"));
  ExpectTaken(CloneDatabase(rig.admin(), "acme", "unrelated"));
  ExpectTaken(CloneDatabase(rig.admin(), "acme", "acme"));
  ExpectTaken(CloneDatabase(rig.admin(), "copy", "acme"));
  ExpectTaken(CloneDatabase(rig.admin(), "sibling", "copy"));
}

TEST_F(CreatingTest, OnlyTheSameRestoreMayBeRepeated) {
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  EXPECT_FALSE(rig.Must(RestoreAs("back", "chosen")).existed);
  EXPECT_TRUE(rig.Must(RestoreAs("back", "chosen")).existed);
  ExpectTaken(RestoreAs("back", "another"));
  ExpectTaken(RestoreAs("acme"));
  ExpectTaken(CloneDatabase(rig.admin(), "acme", "back"));

  rig.Fill(0, 20, "second");
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  ExpectTaken(RestoreAs("back", "chosen"));
}

TEST_F(CreatingTest, OneAtATimeTheyAreSpreadEvenly) {
  for (int i = 1; i < 10; ++i) Create({fmt::format("tenant-{}", i)});
  for (const NodeName& host : rig.admin().Names(catalog::Role::kHost)) {
    const catalog::Load load = rig.Must(rig.admin().Call(host, host::DescribeLoad{})).load;
    EXPECT_NEAR(load.replicas, 6, 1) << host;
    EXPECT_NEAR(load.primaries, 2, 1) << host;
  }
}

TEST_F(CreatingTest, AHostsCountFollowsMovesDropsAndRestarts) {
  Create({"a", "b", "c", "d"});
  rig.Must(CloneDatabase(rig.admin(), "acme", "copy"));
  rig.Must(MoveDatabase(rig.admin(), "acme", "host-4"));
  rig.RestartEverything();
  rig.Must(DropDatabase(rig.admin(), rig.Show("copy").record.id));
  rig.Must(MoveDatabase(rig.admin(), "a", "host-1"));
  rig.worker().Kill();
  rig.world().RunFor(5s);
  rig.Reconnect();  // The calls below are not retried, and some connections predate the restart.

  const std::vector<catalog::Database> records = rig.Must(rig.admin().catalog().List());
  for (const NodeName& host : rig.admin().Names(catalog::Role::kHost)) {
    catalog::Load expected;
    for (const catalog::Database& record : records) expected.Add(record, host);
    for (const auto& replica : rig.Must(rig.admin().Call(host, host::DescribeReplicas{}))) {
      expected.bytes += replica.bytes;
    }
    host::LoadReport report = rig.Must(rig.admin().Call(host, host::DescribeLoad{}));
    for (catalog::Load* load : {&expected, &report.load}) {
      std::ranges::sort(load->peers, {}, &catalog::Load::Peer::host);
    }
    EXPECT_EQ(Encode(report.load), Encode(expected)) << host;
    EXPECT_TRUE(report.strays.empty()) << host;
  }
}

TEST_F(CreatingTest, ReadsNoOtherDatabasesRecord) {
  const std::string key = catalog::layout::DatabaseKey(DbId{7});
  ASSERT_TRUE(rig.Must(rig.desk().consensus().Swap({key, {}}, {{key, "unreadable"}})).applied);
  Create({"new"});
  rig.Must(CloneDatabase(rig.admin(), "acme", "copy"));
}

}  // namespace
}  // namespace neap::admin
