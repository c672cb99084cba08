// An expiry that came from a family's TTL is neither lost nor taken for the tenant's own.
#include <gmock/gmock.h>

#include "tests/host/cluster.h"

namespace neap::host {
namespace {

class FamilyTtlOwner : public testing::Test {
 protected:
  // The first family has a TTL, and the second has none.
  FamilyTtlOwner() {
    cluster_.Change([](catalog::Database& record) {
      constexpr auto kFamily = table::ExpiryOwner::kFamily;
      record.settings.families.emplace_back("other");
      record.settings.added_families = 1;
      record.settings.retention = {{.default_ttl = 100s, .old_expiries = kFamily},
                                   {.old_expiries = kFamily}};
    });
    cluster_.world().RunFor(5s);
  }

  std::string Do(std::vector<std::string> command) { return cluster_.Do(0, std::move(command)); }
  std::string DoInSecond(std::vector<std::string> command) {
    command.insert(command.begin(),
                   {"EVAL", "redis.call('SELECT', 1) return redis.call(unpack(ARGV))", "0"});
    return Do(std::move(command));
  }
  void SetQuota(std::uint64_t bytes) {
    cluster_.Change([bytes](catalog::Database& record) { record.settings.max_bytes = bytes; });
    cluster_.world().RunFor(5s);
  }

  Cluster cluster_{3};
};

TEST_F(FamilyTtlOwner, APopAtTheQuotaLeavesAQueueItsFamilysTtl) {
  ASSERT_EQ(Do({"RPUSH", "jobs", "a", "b", "c"}), "3");
  SetQuota(1);
  ASSERT_EQ(Do({"LPOP", "jobs"}), "a");
  cluster_.world().RunFor(5s);
  ASSERT_THAT(Do({"RPUSH", "jobs", "d"}), testing::HasSubstr("its limit"));
  ASSERT_EQ(Do({"LPOP", "jobs"}), "b");
  SetQuota(0);
  for (int length = 2; length < 5; ++length) {
    EXPECT_EQ(Do({"RPUSH", "jobs", "more"}), std::to_string(length));
    cluster_.world().RunFor(60s);
  }
}

TEST_F(FamilyTtlOwner, SoDoesOneThatIsLoggedAsAPatch) {
  for (int i = 0; i < 12; ++i) Do({"RPUSH", "jobs", std::string(60, 'j')});
  SetQuota(1);
  Do({"LPOP", "jobs"});
  cluster_.world().RunFor(5s);
  ASSERT_THAT(Do({"RPUSH", "jobs", "d"}), testing::HasSubstr("its limit"));
  // The first pop is the second's base.
  Do({"EVAL", "redis.call('LPOP', 'jobs') redis.call('LPOP', 'jobs')", "0"});
  SetQuota(0);
  for (int length = 10; length < 13; ++length) {
    EXPECT_EQ(Do({"RPUSH", "jobs", "more"}), std::to_string(length));
    cluster_.world().RunFor(60s);
  }
}

TEST_F(FamilyTtlOwner, AHashWithFieldsThatExpireCarriesItToAFamilyThatHasNone) {
  ASSERT_EQ(Do({"HSET", "hash", "lasting", "v", "brief", "v"}), "2");
  Do({"HEXPIRE", "hash", "1000", "FIELDS", "1", "brief"});
  cluster_.world().RunFor(10s);
  ASSERT_EQ(Do({"COPY", "hash", "copy", "DB", "1"}), "1");
  ASSERT_EQ(Do({"MOVE", "hash", "1"}), "1");
  for (const std::string name : {"hash", "copy"}) {
    EXPECT_NEAR(std::stoi(DoInSecond({"TTL", name})), 90, 1) << name;
    DoInSecond({"HSET", name, "more", "v"});
    EXPECT_EQ(DoInSecond({"TTL", name}), "-1") << name;
  }
}

TEST_F(FamilyTtlOwner, MoveAndCopyCarryItToAFamilyThatHasNone) {
  for (int i = 0; i < 5; ++i) Do({"RPUSH", "large", std::string(2000, 'e')});
  Do({"RPUSH", "small", "e"});
  cluster_.world().RunFor(10s);
  for (const std::string key : {"large", "small"}) {
    ASSERT_EQ(Do({"COPY", key, key + "-copy", "DB", "1"}), "1");
    ASSERT_EQ(Do({"MOVE", key, "1"}), "1");
    for (const std::string& name : {key, key + "-copy"}) {
      ASSERT_EQ(DoInSecond({"RENAME", name, "between"}), "OK");
      ASSERT_EQ(DoInSecond({"RENAME", "between", name}), "OK");
      EXPECT_NEAR(std::stoi(DoInSecond({"TTL", name})), 90, 1) << name;
      // It is still not the tenant's own, so a busy queue does not expire by it.
      DoInSecond({"RPUSH", name, "e"});
      EXPECT_EQ(DoInSecond({"TTL", name}), "-1") << name;
    }
  }
}

}  // namespace
}  // namespace neap::host
