// What counts toward `--max-ops` and `--max-bytes`.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/host/tenant.h"

namespace neap::host {
namespace {

using Command = std::vector<std::string>;

class TenantsLimits : public testing::Test {
 protected:
  static Command Numbered(Command command, int count) {
    for (int i = 0; i < count; ++i) command.push_back(std::to_string(i));
    return command;
  }
  // By how fast it can be repeated.
  double Operations(const Command& command) {
    constexpr int kRepeats = 20;
    cluster_.Change([](catalog::Database& record) { record.settings.max_operations_per_s = 50; });
    for (int i = 0; i < 50; ++i) cluster_.Do(0, command);
    const Duration start = cluster_.world().elapsed();
    for (int i = 0; i < kRepeats; ++i)
      EXPECT_THAT(cluster_.Do(0, command), testing::Not(testing::StartsWith("-")));
    return ToSeconds(cluster_.world().elapsed() - start) * 50 / kRepeats;
  }

  Cluster cluster_{3};
};

TEST_F(TenantsLimits, CommandsWeighWhatTheManualSays) {
  ASSERT_EQ(cluster_.Do(0, Numbered({"SADD", "set"}, 3000)), "3000");
  ASSERT_EQ(cluster_.Do(0, {"SET", "large", std::string(160 * kKiB, 'v')}), "OK");
  EXPECT_NEAR(Operations(Numbered({"MGET"}, 300)), 1, 0.2);
  EXPECT_NEAR(Operations(Numbered({"MGET"}, 1500)), 5, 0.2);
  EXPECT_NEAR(Operations({"EVAL", "for i = 1, 100 do redis.call('INCR', 'n') end", "0"}), 1, 0.2);
  EXPECT_NEAR(Operations({"SMEMBERS", "set"}), 10, 0.2);
  EXPECT_NEAR(Operations({"GET", "large"}), 10, 0.2);
  EXPECT_NEAR(Operations({"SET", "written", std::string(40 * kKiB, 'v')}), 10, 0.2);
  EXPECT_LE(Operations({"SINTERCARD", "1", "set"}), 10.2);
}

TEST_F(TenantsLimits, AskingAboutAValueThatWasJustWrittenIsOneOperation) {
  cluster_.Change([](catalog::Database& record) { record.settings.interval = 168h; });
  ASSERT_EQ(cluster_.Do(0, {"SET", "large", std::string(48 * kKiB, 'v'), "EX", "9999"}),
            "OK");  // Too little to flush.
  for (const char* name : {"EXISTS", "TTL", "TYPE", "STRLEN"})
    EXPECT_NEAR(Operations({name, "large"}), 1, 0.2) << name;
  EXPECT_NEAR(Operations({"GETRANGE", "large", "0", "9"}), 1, 0.2);
  EXPECT_NEAR(Operations({"SET", "large", "other", "NX"}), 1, 0.2);
}

TEST_F(TenantsLimits, ALongReplyCountsThoughLittleWasRead) {
  ASSERT_EQ(cluster_.Do(0, {"SADD", "set", std::string(kKiB, 'm')}), "1");
  EXPECT_NEAR(Operations({"SRANDMEMBER", "set", "-160"}), 10, 0.2);
}

TEST_F(TenantsLimits, ACountShouldNotBeRefusedForItsOwnEarlierPages) {
  cluster_.Change([](catalog::Database& record) { record.settings.interval = 168h; });
  for (int part = 0; part < 30; ++part) {
    const std::string fill =
        "for i = 1, 1000 do redis.call('SET', i .. '-' .. ARGV[1], 'v') end return 1";
    ASSERT_EQ(cluster_.Do(0, {"EVAL", fill, "0", std::to_string(part)}), "1");
  }
  ASSERT_EQ(cluster_.Do(0, {"DBSIZE"}), "30000");
  cluster_.Change([](catalog::Database& record) { record.settings.max_operations_per_s = 20; });
  cluster_.world().RunFor(1s);
  const std::string count = cluster_.Do(0, {"DBSIZE"});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count, "30000") << "bug 23.91", "past its limit");
}

TEST_F(TenantsLimits, TracesOfShortLivedCollectionsFillNoQuota) {
  cluster_.Change([](catalog::Database& record) {
    record.settings.interval = 168h;
    record.settings.max_bytes = 128 * kKiB;
  });
  const std::string limiter =
      "for i = 1, 100 do local key = ARGV[1] .. '-' .. i "
      "redis.call('HINCRBY', key, 'n', 1) redis.call('PEXPIRE', key, 100) end return 1";
  for (int i = 0; i < 400; ++i, cluster_.world().RunFor(50ms))
    ASSERT_EQ(cluster_.Do(0, {"EVAL", limiter, "0", std::to_string(i)}), "1") << i;

  // Nor do they make room.
  int taken = 0;
  for (; taken < 100; ++taken, cluster_.world().RunFor(50ms)) {
    std::string noise(4 * kKiB, '\0');
    for (char& byte : noise) byte = static_cast<char>(cluster_.world().random().Next());
    if (cluster_.Do(0, {"SET", std::to_string(taken), noise}) != "OK") break;
  }
  EXPECT_NEAR(taken, 32, 6);
}

}  // namespace
}  // namespace neap::host
