// A repeated backup asks before it destroys most of what its folder has.
#include <gmock/gmock.h>

#include "admin/settings.h"
#include "catalog/backups.h"
#include "tests/admin/rig.h"
#include "tests/host/every_clock.h"

namespace neap::admin {
namespace {

using testing::HasSubstr;

class RepeatedBackup : public testing::Test {
 protected:
  // Runs the Lua statement for each `i` from `first` to `last`.
  void Each(int first, int last, std::string_view statement) {
    const std::string script = fmt::format("for i = {}, {} do {} end", first, last, statement);
    ASSERT_EQ(rig.Do(0, {"EVAL", script, "0"}), "(nil)");
  }
  void Set(int first, int last) {
    Each(first, last, "redis.call('SET', 'k' .. i, redis.sha1hex(i) .. redis.sha1hex(-i))");
  }
  // Empty if the backup is made.
  std::string Refusal() {
    const auto backup = rig.world().Run(BackUp(rig.admin(), "acme", rig.desk().disk()));
    return backup ? "" : backup.error().message;
  }
  std::vector<std::string> Files() {
    std::vector<std::string> names;
    for (const auto& entry : rig.Must(rig.desk().disk().List("files"))) names.push_back(entry.name);
    return names;
  }

  Rig rig;
};

TEST_F(RepeatedBackup, LeavesTheFolderAsItWasUntilTheOperatorAgrees) {
  rig.Fill(0, 20, "first");
  ASSERT_EQ(Refusal(), "");
  const std::vector<std::string> files = Files();
  ASSERT_EQ(rig.Do(0, {"FLUSHALL"}), "OK");
  Set(1, 100);
  ASSERT_THAT(Refusal(), HasSubstr("20 of 20 entries"));
  EXPECT_EQ(Files(), files);
  rig.Must(Restore(rig.admin(), "back", rig.desk().disk(), {}));
  rig.Use("back");
  rig.ExpectFilled(0, 20, "first");

  const auto agree = [](std::string_view) { return Result<>(); };
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk(), "a folder", agree));
  EXPECT_EQ(Refusal(), "");
}

TEST_F(RepeatedBackup, CountsTombstonesAndDeletedRangesInEverySlice) {
  rig.Must(ChangeDatabase(rig.admin(), "acme", {.settings = {.slice_bytes = kSmallestSlice}}));
  Set(1000, 2999);
  rig.Must(PurgeDatabase(rig.admin(), "acme", true));
  ASSERT_GT(rig.Show("acme").engine()->families.front().slices, 10);
  ASSERT_EQ(Refusal(), "");
  Each(500, 1499, "redis.call('DEL', 'k' .. 2 * i)");
  ASSERT_EQ(Refusal(), "");
  Each(250, 749, "redis.call('DEL', 'k' .. 4 * i + 1)");
  ASSERT_THAT(rig.Do(0, {"DELRANGE", "k1000", "k1400"}), testing::Not(HasSubstr("-")));
  EXPECT_THAT(Refusal(), HasSubstr("600 of 1000 entries"));
}

TEST_F(RepeatedBackup, CountsTheMembersOfACollectionWithItsKey) {
  const std::string_view add = "redis.call('HSET', 'hash', i, redis.sha1hex(i))";
  Set(1, 10);
  Each(1, 3000, add);
  ASSERT_EQ(Refusal(), "");
  ASSERT_EQ(rig.Do(0, {"DEL", "hash"}), "1");
  ASSERT_THAT(Refusal(), HasSubstr("has since lost"));
  Each(1, 3000, add);
  ASSERT_EQ(Refusal(), "");
  Each(1, 2500, "redis.call('HDEL', 'hash', i)");
  EXPECT_THAT(Refusal(), HasSubstr("has since lost"));
}

TEST_F(RepeatedBackup, JudgesEachFamilyByItselfHoweverSmall) {
  rig.Must(ChangeDatabase(rig.admin(), "acme", {.add_families = {"accounts", "locks"}}));
  const auto in = [&](const std::string& family, const std::string& statement) {
    const auto names = rig.Record().settings.families;
    const auto number = std::ranges::find(names, family) - names.begin();
    return fmt::format("redis.call('SELECT', {}) {}", number, statement);
  };
  Set(1, 5000);
  Each(1, 3, in("accounts", "redis.call('SET', i, i)"));
  Each(1, 9, in("locks", "redis.call('SET', i, i, 'EX', 30)"));
  ASSERT_EQ(Refusal(), "");
  Each(1, 1, in("locks", "redis.call('FLUSHDB')"));
  rig.world().RunFor(1min);
  EXPECT_EQ(Refusal(), "");
  Each(1, 1, in("accounts", "redis.call('FLUSHDB')"));
  EXPECT_THAT(Refusal(), HasSubstr("lost 100% of its family 'accounts' (3 of 3 entries"));
}

TEST_F(RepeatedBackup, IsDatedByTheOneThatItsFolderHolds) {
  const auto dated = [&] {
    return rig.Must(catalog::ListBackups(rig.admin().catalog().consensus(), {})).at(0).begun;
  };
  rig.Fill(0, 20, "first");
  ASSERT_EQ(Refusal(), "");
  rig.world().RunFor(1min);
  const Instant deleted = rig.world().WallTime();
  ASSERT_EQ(rig.Do(0, {"FLUSHALL"}), "OK");
  rig.world().RunFor(1min);
  ASSERT_NE(Refusal(), "");
  EXPECT_LT(dated(), deleted);

  const auto agree = [](std::string_view) { return Result<>(); };
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk(), "a folder", agree));
  EXPECT_GT(dated(), deleted);
}

TEST_F(RepeatedBackup, DoesNotAskAboutOverwrittenOrExpiredKeys) {
  rig.Fill(0, 20, "first");
  Each(1, 100, "redis.call('SET', 'session' .. i, i, 'EX', 30)");
  ASSERT_EQ(Refusal(), "");
  rig.Fill(0, 20, "other");
  rig.world().RunFor(1min);
  EXPECT_EQ(Refusal(), "");
}

TEST_F(RepeatedBackup, CountsKeysThatWillExpireThoughTheOnlyClockWasOnceFast) {
  SetEveryClocksError(rig, Rig::kHosts, 24h);
  ASSERT_EQ(rig.Do(0, {"GET", "absent"}), "(nil)");
  SetEveryClocksError(rig, Rig::kHosts, 0s);
  rig.world().RunFor(10s);
  Each(1, 100, "redis.call('SET', 'session' .. i, i, 'EX', 3600)");
  ASSERT_EQ(Refusal(), "");
  ASSERT_EQ(rig.Do(0, {"FLUSHALL"}), "OK");
  EXPECT_THAT(Refusal(), HasSubstr("100 of 100 entries"));
  EXPECT_LT(rig.Must(catalog::ListBackups(rig.admin().catalog().consensus(), {})).at(0).begun,
            rig.world().WallTime());
}

TEST_F(RepeatedBackup, AsksAboutOneThatCannotBeCompared) {
  Set(1, 100);
  ASSERT_EQ(Refusal(), "");
  rig.Must(rig.desk().disk().Remove("files/" + Files().front()));
  ASSERT_EQ(rig.Do(0, {"FLUSHALL"}), "OK");
  rig.Must(PurgeDatabase(rig.admin(), "acme", true));
  EXPECT_THAT(Refusal(), HasSubstr("can't be compared"));
}

TEST_F(RepeatedBackup, NewMembersMakeUpForNoneThatAreLost) {
  Each(1, 2000, "redis.call('HSET', 'orders', 'old' .. i, redis.sha1hex(i))");
  ASSERT_EQ(Refusal(), "");
  ASSERT_EQ(rig.Do(0, {"FLUSHALL"}), "OK");
  Each(1, 2000, "redis.call('HSET', 'orders', 'new' .. i, redis.sha1hex(i))");
  EXPECT_THAT(Refusal(), HasSubstr("2000 of 2000 entries"));
}

}  // namespace
}  // namespace neap::admin
