// A copy's settings and files are of one moment, and a repeat of its command claims no more.
#include <gmock/gmock.h>

#include "catalog/layout.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

using testing::ElementsAre;

class CopiesTest : public testing::Test {
 protected:
  CopiesTest() {
    rig_.Change([](catalog::Database& record) { record.settings.interval = 24h; });
    rig_.Fill(0, 20, "first");
  }

  template <class T>
  void Begin(Task<Result<T>> command) {
    rig_.desk().Spawn([](auto task, std::optional<bool>& done) -> Task<> {
      done = (co_await task).has_value();
    }(std::move(command), done_));
  }
  void AwaitName(const std::string& name) {
    const std::string key = catalog::layout::NameKey(name);
    ASSERT_TRUE(
        rig_.world().RunUntil([&] { return rig_.world().consensus().Get(key).has_value(); }));
  }
  // The operator's machine dies, and the cluster finishes the copy.
  void CutOffOnceItHasItsData(const std::string& name) {
    AwaitName(name);
    while (rig_.Must(rig_.admin().Find(name)).config.primary.empty()) continue;
    rig_.desk().LosePower();
    rig_.world().RunFor(2s);
    rig_.Reconnect();
    ASSERT_TRUE(rig_.Show(name).record.origin);
  }

  // It holds up a copy.
  void FailNewFiles(double chance) {
    for (std::size_t host = 0; host < Rig::kHosts; ++host) {
      rig_.machine(host).disk().conditions().failing_paths = "files/";
      rig_.machine(host).disk().conditions().write_error_chance = chance;
    }
  }

  void AddFamilyWithAKey() {
    rig_.Change([this](catalog::Database& record) {
      record.settings.families.emplace_back("events");
      ++record.settings.added_families;
      events_ = std::to_string(record.settings.families.size() - 1);
    });
    rig_.world().RunFor(500ms);
    ASSERT_EQ(rig_.Do(0, {"MOVE", "key-0", events_}), "1");
  }
  void ExpectFamilyWithAKey(const std::string& name) {
    EXPECT_EQ(rig_.Show(name).record.settings.families, rig_.Record().settings.families);
    rig_.Use(name);
    rig_.Do(0, {"SET", "key-0", "another"});
    EXPECT_EQ(rig_.Do(0, {"MOVE", "key-0", events_}), "0");
  }

  std::vector<catalog::PasswordHash> ChangePassword(const std::string& name) {
    const auto hash = MakePassword("changed", rig_.world().random())->hash;
    rig_.Must(ChangeDatabase(rig_.admin(), name, {.password = hash}));
    return {hash};
  }

  Rig rig_;
  std::optional<bool> done_;
  std::string events_;
};

TEST_F(CopiesTest, ABackupHasAFamilyThatWasAddedAsItBegan) {
  rig_.desk().network().Cut(rig_.machine(0).network());
  Begin(BackUp(rig_.admin(), "acme", rig_.desk().disk()));
  rig_.world().RunFor(100ms);
  AddFamilyWithAKey();
  rig_.desk().network().HealAll();
  ASSERT_TRUE(rig_.world().RunUntil([&] { return done_.has_value(); }));
  ASSERT_TRUE(*done_);
  rig_.Must(Restore(rig_.admin(), "back", rig_.desk().disk(), {}));
  ExpectFamilyWithAKey("back");
}

TEST_F(CopiesTest, SoHasAClone) {
  Begin(CloneDatabase(rig_.admin(), "acme", "copy"));
  AwaitName("copy");
  FailNewFiles(1);
  AddFamilyWithAKey();
  FailNewFiles(0);
  ASSERT_TRUE(rig_.world().RunUntil([&] { return done_.has_value(); }));
  ASSERT_TRUE(*done_);
  ExpectFamilyWithAKey("copy");
}

TEST_F(CopiesTest, ACloneHasItsSourcesPrimaryRepairADamagedFile) {
  rig_.Must(PurgeDatabase(rig_.admin(), "acme", true));
  sim::Disk& disk = rig_.machine(0).disk();
  for (const std::string& path : disk.Paths()) {
    if (path.starts_with("files/")) disk.FlipBit(path, 10, 0);
  }
  Begin(CloneDatabase(rig_.admin(), "acme", "copy"));
  ASSERT_TRUE(rig_.world().RunUntil([&] { return done_.has_value(); }, 30s));
  ASSERT_TRUE(*done_);
  rig_.Use("copy");
  rig_.ExpectFilled(0, 20, "first");
}

TEST_F(CopiesTest, ACloneThatIsHeldUpHasThePasswordOfItsOwnMoment) {
  Begin(CloneDatabase(rig_.admin(), "acme", "copy"));
  AwaitName("copy");
  FailNewFiles(1);
  const auto hash = MakePassword("changed", rig_.world().random())->hash;
  rig_.Change([&](catalog::Database& record) { record.passwords = {hash}; });
  FailNewFiles(0);
  ASSERT_TRUE(rig_.world().RunUntil([&] { return done_.has_value(); }));
  EXPECT_THAT(rig_.Show("copy").record.passwords, ElementsAre(hash));
}

// A name gives its phases, so such a database is as like its source as a clone is.
TEST_F(CopiesTest, OneThatIsMadeFromACloneOfItsNamesakeHasAPasswordOfItsOwn) {
  rig_.Change(
      [](catalog::Database& record) { record.settings.identity = schedule::IdentityOf("acme"); });
  rig_.Must(CloneDatabase(rig_.admin(), "acme", "old"));
  rig_.Must(DropDatabase(rig_.admin(), Rig::kDb));
  std::vector<Created> created;
  rig_.Must(CreateDatabases(rig_.admin(), {.names = {"acme"}, .from = "old"}, created));
  EXPECT_NE(rig_.Show("acme").record.passwords, rig_.Show("old").record.passwords);
}

TEST_F(CopiesTest, ButACloneOfThatNameHasThePasswordOfItsOwnMoment) {
  rig_.Change(
      [](catalog::Database& record) { record.settings.identity = schedule::IdentityOf("copy"); });
  Begin(CloneDatabase(rig_.admin(), "acme", "copy"));
  AwaitName("copy");
  FailNewFiles(1);
  const auto hash = MakePassword("changed", rig_.world().random())->hash;
  rig_.Change([&](catalog::Database& record) { record.passwords = {hash}; });
  FailNewFiles(0);
  ASSERT_TRUE(rig_.world().RunUntil([&] { return done_.has_value(); }));
  EXPECT_THAT(rig_.Show("copy").record.passwords, ElementsAre(hash));
}

TEST_F(CopiesTest, ARepeatedRestoreDoesNotClaimADatabaseThatHasChanged) {
  rig_.Must(BackUp(rig_.admin(), "acme", rig_.desk().disk()));
  Begin(Restore(rig_.admin(), "back", rig_.desk().disk(), {}));
  CutOffOnceItHasItsData("back");
  rig_.Use("back");
  ASSERT_EQ(rig_.Do(0, {"FLUSHDB"}), "OK");
  const Created copy = rig_.Must(Restore(rig_.admin(), "back", rig_.desk().disk(), "other")).copy;
  EXPECT_TRUE(copy.existed);
  EXPECT_EQ(copy.record.passwords, rig_.Record().passwords);
}

TEST_F(CopiesTest, NoRepeatUndoesANewPassword) {
  const CreateRequest request{.names = {"tenant"}, .from = "acme", .if_not_exists = true};
  std::vector<Created> created;
  Begin(CreateDatabases(rig_.admin(), request, created));
  CutOffOnceItHasItsData("tenant");
  const auto passwords = ChangePassword("tenant");
  created.clear();
  rig_.Must(CreateDatabases(rig_.admin(), request, created));
  EXPECT_THAT(created, ElementsAre(testing::Field(&Created::existed, true)));
  EXPECT_EQ(rig_.Show("tenant").record.passwords, passwords);
}

TEST_F(CopiesTest, ARepeatGivesAnUntouchedTenantAPasswordThatItTells) {
  const CreateRequest request{.names = {"tenant"}, .from = "acme"};
  std::vector<Created> created;
  Begin(CreateDatabases(rig_.admin(), request, created));
  CutOffOnceItHasItsData("tenant");
  created.clear();
  rig_.Must(CreateDatabases(rig_.admin(), request, created));
  catalog::PasswordChecker checker(rig_.desk().runtime());
  EXPECT_TRUE(rig_.world().Run(
      checker.Accepts(rig_.Show("tenant").record.passwords, created.at(0).generated_password)));
}

TEST_F(CopiesTest, OfTwoRunsAtOnceOnlyOneTellsAPassword) {
  const CreateRequest request{.names = {"tenant"}, .from = "acme", .if_not_exists = true};
  std::vector<Created> first;
  Begin(CreateDatabases(rig_.admin(), request, first));
  AwaitName("tenant");
  rig_.desk().runtime().Pause();
  sim::Machine& other = rig_.world().AddMachine("other-desk");
  auto& admin =
      other.Start<Cluster>(other.runtime(), other.network(), other.consensus(), Cluster::Options{});
  rig_.Must(admin.Connect(10s));
  std::vector<Created> second;
  rig_.Must(CreateDatabases(admin, request, second));
  rig_.desk().runtime().Resume();
  ASSERT_TRUE(rig_.world().RunUntil([&] { return done_.has_value(); }));
  EXPECT_NE(second.at(0).generated_password, "");
  EXPECT_EQ(first.at(0).generated_password, "");
  EXPECT_TRUE(first.at(0).existed);
}

TEST_F(CopiesTest, ARestoreWhoseSourceIsForgottenIsNotTakenForAnotherBackups) {
  io::Disk& monday = rig_.desk().disk(0);
  io::Disk& tuesday = rig_.desk().disk(1);
  rig_.Must(BackUp(rig_.admin(), "acme", monday));
  rig_.Fill(0, 20, "second");
  rig_.Must(BackUp(rig_.admin(), "acme", tuesday));
  Begin(Restore(rig_.admin(), "back", monday, {}));
  AwaitName("back");
  const catalog::Database record = rig_.Must(rig_.admin().Find("back"));
  // At once, before its other hosts can fetch the files.
  ASSERT_TRUE(rig_.world().RunUntil([&] {
    const std::string stored =
        *rig_.world().consensus().Get(catalog::layout::DatabaseKey(record.id));
    return !catalog::layout::FromValue<catalog::Database>("", stored)->config.primary.empty();
  }));
  FailNewFiles(1);
  rig_.desk().LosePower();
  rig_.Reconnect();
  ASSERT_THAT(rig_.Show("back").record.config.in_sync, testing::IsEmpty());
  const std::string key = catalog::layout::SourceKey(record.id);
  rig_.world().consensus().Swap({key, rig_.world().consensus().Get(key)}, {{key, std::nullopt}});
  rig_.desk().runtime().After(3s, [this] { FailNewFiles(0); });
  const auto restored = rig_.world().Run(Restore(rig_.admin(), "back", tuesday, {}));
  ASSERT_FALSE(restored);
  EXPECT_THAT(restored.error().message, testing::HasSubstr("not this backup's"));
}

TEST_F(CopiesTest, ARepeatedCloneSeesThatItsSourceHasGainedAFamilyOrATtl) {
  for (const char* name : {"one", "another"}) {
    Begin(CloneDatabase(rig_.admin(), "acme", name));
    CutOffOnceItHasItsData(name);
    rig_.Change([&](catalog::Database& record) {
      if (std::exchange(record.settings.retention, {{.max_ttl = 1h}}).empty()) return;
      record.settings.families.emplace_back("events");
      ++record.settings.added_families;
    });
    EXPECT_TRUE(rig_.Must(CloneDatabase(rig_.admin(), "acme", name)).existed) << name;
  }
}

TEST_F(CopiesTest, ARepeatedCloneSeesAnyOtherChangeOfItsSourcesSettings) {
  const std::map<std::string, std::function<void(engine::Settings&)>> changes = {
      {"interval", [](auto& settings) { settings.interval *= 2; }},
      {"slices", [](auto& settings) { settings.slice_bytes *= 2; }},
      {"compression", [](auto& settings) { settings.compression = Compression::kZstd; }},
      {"bytes", [](auto& settings) { settings.max_bytes = kGiB; }},
      {"operations", [](auto& settings) { settings.max_operations_per_s = 500; }}};
  for (const auto& [name, change] : changes) {
    Begin(CloneDatabase(rig_.admin(), "acme", name));
    CutOffOnceItHasItsData(name);
    rig_.Change([&](catalog::Database& record) { change(record.settings); });
    EXPECT_TRUE(rig_.Must(CloneDatabase(rig_.admin(), "acme", name)).existed) << name;
  }
}

TEST_F(CopiesTest, ARepeatWithOtherFlagsFails) {
  std::vector<Created> created;
  CreateRequest request{.names = {"copy"}, .from = "acme"};
  Begin(CreateDatabases(rig_.admin(), request, created));
  CutOffOnceItHasItsData("copy");
  created.clear();
  request.settings.max_operations_per_s = 500;
  const Result<> repeat = rig_.world().Run(CreateDatabases(rig_.admin(), request, created));
  ASSERT_FALSE(repeat);
  EXPECT_THAT(repeat.error().message, testing::HasSubstr("For a fresh one, drop it first"));
}

TEST_F(CopiesTest, ARepeatFailsIfThePasswordThatItSetsIsNotInForce) {
  std::vector<Created> created;
  Begin(CreateDatabases(rig_.admin(), {.names = {"copy"}, .from = "acme"}, created));
  CutOffOnceItHasItsData("copy");
  rig_.world().RunFor(10s);
  for (std::size_t host = 0; host < Rig::kHosts; ++host) {
    rig_.machine(host).consensus().conditions().reachable = false;
  }
  rig_.Reconnect({.patience = 5s});
  created.clear();
  const Result<> repeat =
      rig_.world().Run(CreateDatabases(rig_.admin(), {.names = {"copy"}, .from = "acme"}, created));
  ASSERT_FALSE(repeat);
  EXPECT_THAT(repeat.error().message, testing::HasSubstr("is not in force"));
  EXPECT_NE(created.at(0).generated_password, "");
}

TEST_F(CopiesTest, ARepeatedCloneHasItsSourcesPasswordOfToday) {
  Begin(CloneDatabase(rig_.admin(), "acme", "copy"));
  CutOffOnceItHasItsData("copy");
  const auto passwords = ChangePassword("acme");
  const Created copy = rig_.Must(CloneDatabase(rig_.admin(), "acme", "copy"));
  EXPECT_FALSE(copy.existed);
  EXPECT_EQ(copy.record.passwords, passwords);
}

}  // namespace
}  // namespace neap::admin
