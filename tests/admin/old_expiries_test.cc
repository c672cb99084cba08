// Whose the expiries from before format 3 are: when the operator is asked, and what follows.
#include "admin/old_expiries.h"

#include <gmock/gmock.h>

#include "admin/backup_folder.h"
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
    for (ExpiryQuestion& question : questions) question.retention.old_expiries = owner;
    return Result<>();
  };
}

// A cluster at format 3. Its queue has an expiry that does not say whose it is, as in format 2.
class OldExpiries : public testing::Test {
 protected:
  OldExpiries() {
    sim::ConsensusStore& store = world.consensus();
    for (std::size_t host = 0; host < Rig::kHosts; ++host) {
      rig.machine(host).Kill();
      rig.machine(host).disk().Restore({});
      rig.machine(host).runtime().set_format(Format::kV3);
    }
    catalog::Database record = rig.Record();
    const auto worker = store.Get(layout::NodeKey("worker"));
    store.Wipe();
    store.Swap({layout::kFormat, {}}, {{layout::kFormat, layout::ToValue(Format::kV3)},
                                       {layout::NodeKey("worker"), worker}});
    rig.desk().Kill();
    rig.desk().runtime().set_format(Format::kV3);
    rig.Reconnect();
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

  Rig rig;
  sim::World& world = rig.world();
};

TEST_F(OldExpiries, AClusterThatBeganAtFormat3IsNotAskedNorAreItsBackups) {
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  rig.Must(CloneDatabase(rig.admin(), "acme", "copy"));
  Finish();
  EXPECT_FALSE(APushRenews("jobs"));
  rig.Must(RestoreAsBack());
}

TEST_F(OldExpiries, FinishingAsksAboutADatabaseFromBeforeTheLastUpgradeAndItsCopies) {
  MarkUpgraded();
  world.RunFor(1s);
  rig.Must(CloneDatabase(rig.admin(), "acme", "copy"));
  catalog::Database later = rig.Record();
  later = {.id = DbId{2}, .name = "later", .created = world.WallTime(), .settings = later.settings};
  ++later.settings.identity.phase_seed;
  rig.Must(rig.admin().catalog().Create(later));
  std::vector<Created> created;
  rig.Must(CreateDatabases(rig.admin(), {.names = {"made"}, .from = "copy"}, created));
  EXPECT_THAT(Refusal(FinishUpgrade(rig.admin())),
              HasSubstr(": acme/default, copy/default, made/default. "));
  EXPECT_EQ(world.consensus().Get(layout::kFormat), layout::ToValue(Format::kV3));
}

TEST_F(OldExpiries, IfTheyAreTheTenantsAWriteLeavesThem) {
  MarkUpgraded();
  Finish(Say(ExpiryOwner::kTenant));
  EXPECT_FALSE(APushRenews("jobs"));
}

TEST_F(OldExpiries, IfTheyAreTheFamilysAWriteRenewsThemButNotOneThatTheTenantGivesLater) {
  MarkUpgraded();
  Finish(Say(ExpiryOwner::kFamily));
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
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  Finish(Say(ExpiryOwner::kTenant));
  EXPECT_THAT(Refusal(RestoreAsBack()), HasSubstr("--old-expiries back/default=family"));
  rig.Must(RestoreAsBack(Say(ExpiryOwner::kFamily)));
  rig.Use("back");
  EXPECT_TRUE(APushRenews("jobs"));
}

TEST_F(OldExpiries, OneThatIsRestoredBeforeTheUpgradeIsFinishedIsAskedAboutThen) {
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  BackupFolder folder(rig.desk().disk());
  rig.Must(folder.SetOwner(DbId{7}));  // It is another cluster's.
  rig.Must(RestoreAsBack());
  EXPECT_THAT(Refusal(FinishUpgrade(rig.admin())), HasSubstr("back/default"));
}

TEST_F(OldExpiries, ALaterBackupHasTheAnswer) {
  MarkUpgraded();
  Finish(Say(ExpiryOwner::kFamily));
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  rig.Must(RestoreAsBack());
  rig.Use("back");
  EXPECT_TRUE(APushRenews("jobs"));
}

}  // namespace
}  // namespace neap::admin
