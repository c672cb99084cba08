#include "base/units.h"
#include "catalog/layout.h"
#include "catalog/password.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

TEST(Restore, AnUploadThatHangsDoesNotHoldUpADrop) {
  Rig rig;
  sim::World& world = rig.world();
  rig.Fill(0, Rig::kKeys, "first");
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  rig.desk().Spawn([](auto restore) -> Task<> {
    (void)co_await restore;
  }(Restore(rig.admin(), "back", rig.desk().disk(), std::nullopt)));
  const std::string key = catalog::layout::NameKey("back");
  ASSERT_TRUE(world.RunUntil([&] { return world.consensus().Get(key).has_value(); }));
  rig.desk().disk().Stall(1min);
  world.RunFor(1s);

  const Duration asked = world.elapsed();
  const DbId id = rig.Must(rig.admin().Find("back")).id;
  EXPECT_TRUE(rig.Must(DropDatabase(rig.admin(), id)).record.holders.empty());
  EXPECT_LT(world.elapsed() - asked, 2s);
}

TEST(Restore, CountsTheBytesThatItHasSent) {
  Rig rig;
  rig.Fill(0, Rig::kKeys, "first");
  const std::string size =
      FormatSize(rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk())).bytes);
  std::string last;
  rig.Reconnect({.progress = [&](std::string_view said) {
    if (said.starts_with("sent ")) last = said;
  }});
  rig.Must(Restore(rig.admin(), "back", rig.desk().disk(), std::nullopt));
  EXPECT_EQ(last, fmt::format("sent {} of {}", size, size));
}

// The command stops as soon as the copy has a record.
class CopyUnderWay : public testing::Test {
 protected:
  CopyUnderWay() {
    rig.Fill(0, Rig::kKeys, "first");
    rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  }

  template <class T>
  void Begin(Task<Result<T>> command) {
    rig.desk().Spawn([](auto task, bool& succeeded) -> Task<> {
      succeeded = (co_await task).has_value();
    }(std::move(command), done));
    ASSERT_TRUE(world.RunUntil([&] { return Copy().has_value(); }));
  }
  std::optional<catalog::Database> Copy() {
    namespace layout = catalog::layout;
    const auto id = world.consensus().Get(layout::NameKey("copy"));
    if (!id) return std::nullopt;
    const std::string key = layout::DatabaseKey(layout::FromValue<DbId>("", *id).value());
    return layout::FromValue<catalog::Database>(key, world.consensus().Get(key).value()).value();
  }

  Rig rig;
  sim::World& world = rig.world();
  bool done = false;
};

// Bug 29.180. The first primary loses files before any follower has them.
class FirstFilesLost : public CopyUnderWay {
 protected:
  void ExpectItToOutlast(const std::function<void(sim::Disk&, const std::string&)>& harm) {
    ASSERT_TRUE(world.RunUntil([&] { return Copy()->config.epoch > 0; }));
    const catalog::Database copy = Copy().value();
    const std::string prefix = fmt::format("files/{:016x}", static_cast<std::uint64_t>(copy.id));
    for (std::size_t host = 0; host < Rig::kHosts; ++host) {
      sim::Disk& disk = rig.machine(host).disk();
      for (const std::string& path : disk.Paths()) {
        if (path.starts_with(prefix)) harm(disk, path);
      }
    }
    world.RunFor(20s);
    ASSERT_TRUE(done);
    EXPECT_GT(Copy()->config.epoch, copy.config.epoch);
    rig.Use("copy");
    rig.ExpectFilled(0, Rig::kKeys, "first");
  }
  static void Remove(sim::Disk& disk, const std::string& path) { disk.RemoveAll(path); }
  // One bit would be put right on the spot.
  static void Flip(sim::Disk& disk, const std::string& path) {
    for (std::size_t offset = 0; offset < 32; ++offset) disk.FlipBit(path, offset);
  }
};

TEST_F(FirstFilesLost, ACloneCopiesWhatVanishedAgain) {
  Begin(CloneDatabase(rig.admin(), "acme", "copy"));
  ExpectItToOutlast(Remove);
}

TEST_F(FirstFilesLost, ACloneCopiesWhatIsDamagedAgain) {
  Begin(CloneDatabase(rig.admin(), "acme", "copy"));
  ExpectItToOutlast(Flip);
}

TEST_F(FirstFilesLost, ARestoreSendsWhatVanishedAgain) {
  Begin(Restore(rig.admin(), "copy", rig.desk().disk(), std::nullopt));
  ExpectItToOutlast(Remove);
}

TEST_F(FirstFilesLost, ARestoreSendsWhatIsDamagedAgain) {
  Begin(Restore(rig.admin(), "copy", rig.desk().disk(), std::nullopt));
  ExpectItToOutlast(Flip);
}

class PasswordReplacedMeanwhile : public CopyUnderWay {
 protected:
  void Replace() {
    rig.Change([&](catalog::Database& record) {
      record.passwords = {catalog::HashPassword("new", 1, world.random())};
    });
  }
};

TEST_F(PasswordReplacedMeanwhile, ARestoreNeverServesWithTheOldOne) {
  Begin(Restore(rig.admin(), "copy", rig.desk().disk(), std::nullopt));
  rig.desk().disk().Stall(1s);
  world.RunFor(500ms);
  Replace();
  ASSERT_TRUE(world.RunUntil([&] { return Copy()->config.epoch > 0; }));
  EXPECT_EQ(Copy()->passwords, rig.Record().passwords);
  EXPECT_TRUE(world.RunUntil([&] { return done; }));
}

TEST_F(PasswordReplacedMeanwhile, ARestoreThatHasSentItsFilesEndsWithTheNewOne) {
  Begin(Restore(rig.admin(), "copy", rig.desk().disk(), std::nullopt));
  ASSERT_TRUE(world.RunUntil([&] { return Copy()->config.epoch > 0; }));
  rig.desk().runtime().Pause();
  Replace();
  rig.desk().runtime().Resume();
  ASSERT_TRUE(world.RunUntil([&] { return done; }));
  EXPECT_EQ(Copy()->passwords, rig.Record().passwords);
}

TEST_F(PasswordReplacedMeanwhile, SoDoesAClone) {
  Begin(CloneDatabase(rig.admin(), "acme", "copy"));
  rig.desk().runtime().Pause();
  world.RunFor(1s);
  Replace();
  rig.desk().runtime().Resume();
  ASSERT_TRUE(world.RunUntil([&] { return done; }));
  EXPECT_EQ(Copy()->passwords, rig.Record().passwords);
}

// Only three hosts take replicas, and each comes first for one of three new databases.
class RestoreBesideABadDisk : public testing::Test {
 protected:
  RestoreBesideABadDisk() {
    rig.Fill(0, Rig::kKeys, "first");
    rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
    rig.Must(DrainAll(rig.admin(), {rig.machine(3).name(), rig.machine(4).name()}));
  }
  void RestartWithTwoDisks() {
    rig.machine(1).Kill();
    rig.Start(1, rig.OptionsOf(1), {0, 1});
    rig.world().RunFor(10s);
  }
  Result<Restored> RestoreAs(const std::string& name) {
    return rig.world().Run(Restore(rig.admin(), name, rig.desk().disk(), std::nullopt));
  }

  Rig rig;
};

TEST_F(RestoreBesideABadDisk, ThatWasMissingAtTheStart) {
  RestartWithTwoDisks();
  rig.machine(1).Kill();
  rig.machine(1).disk(1).Restore({});
  RestartWithTwoDisks();
  for (const char* name : {"r1", "r2", "r3"}) {
    const Result<Restored> restored = RestoreAs(name);
    ASSERT_TRUE(restored) << restored.error().message;
    rig.Use(name);
    rig.ExpectFilled(0, Rig::kKeys, "first");
  }
}

TEST_F(RestoreBesideABadDisk, ThatTakesNoFiles) {
  sim::Disk::Conditions& conditions = rig.machine(1).disk().conditions();
  conditions.failing_paths = "files";
  conditions.write_error_chance = 1;
  for (const char* name : {"r1", "r2", "r3"}) {
    std::ignore = RestoreAs(name);  // It may say that one copy is missing.
    ASSERT_TRUE(rig.Show(name).serving()) << name;
    rig.Use(name);
    rig.ExpectFilled(0, Rig::kKeys, "first");
  }
}

TEST_F(RestoreBesideABadDisk, WhoseFolderOfFilesHasVanishedUnnoticed) {
  for (const char* name : {"r1", "r2", "r3"}) {
    rig.machine(1).disk().RemoveAll("files");
    const Result<Restored> restored = RestoreAs(name);
    ASSERT_TRUE(restored) << restored.error().message;
    rig.Use(name);
    rig.ExpectFilled(0, Rig::kKeys, "first");
  }
}

}  // namespace
}  // namespace neap::admin
