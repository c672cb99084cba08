// Hash fields that expire: what time, the disks and a family's TTL do to them.
#include <gmock/gmock.h>

#include "tests/host/tenant.h"

namespace neap::host {
namespace {

using ::testing::IsEmpty;
using ::testing::Not;

class ExpiringFields : public ::testing::Test {
 protected:
  std::string Do(std::vector<std::string> command) { return cluster_.Do(0, std::move(command)); }
  void Set(const std::string& key, const std::string& field, Duration life) {
    ASSERT_EQ(Do({"HSETEX", key, "PX", std::to_string(life / 1ms), "FIELDS", "1", field, "v"}),
              "1");
  }

  Cluster cluster_;
  sim::World& world_ = cluster_.world();
};

TEST_F(ExpiringFields, LeaveEveryDiskOnTimeThoughNobodyTouchesTheirKey) {
  cluster_.Change(
      [](catalog::Database& record) { record.settings.compression = Compression::kNone; });
  // It is first stored as a small hash, all in its head.
  ASSERT_EQ(Do({"HSET", "user", "secret-name", "secret-value", "kept-name", "kept-value"}), "2");
  world_.RunFor(Cluster::kInterval);
  Do({"HEXPIRE", "user", "50", "FIELDS", "1", "secret-name"});
  Set("secret-key", "only", 50s);
  world_.RunFor(49s);
  for (const char* secret : {"secret-name", "secret-value", "secret-key"})
    EXPECT_THAT(cluster_.Search(secret), Not(IsEmpty())) << secret;
  world_.RunFor(1s);

  const Instant expired = world_.WallTime();
  const auto claims = [&](std::size_t host) {
    return cluster_.replica(host).store().PurgedThrough() >= expired;
  };
  for (; world_.WallTime() < expired + Cluster::kPurgeBound; world_.RunFor(500ms)) {
    if (claims(0) && claims(1) && claims(2)) break;
  }
  EXPECT_THAT(cluster_.Search("secret-"), IsEmpty());
  EXPECT_EQ(Do({"HGET", "user", "kept-name"}), "kept-value");
  EXPECT_EQ(Do({"HLEN", "user"}), "1");
  EXPECT_EQ(Do({"DBSIZE"}), "1");
}

TEST_F(ExpiringFields, DoNotTakeTheirKeyOutOfItsFamilysTtl) {
  cluster_.Change([](catalog::Database& record) { record.settings.retention = {{60s, 100s}}; });
  world_.RunFor(1s);
  Set("long", "f", 1h);
  Set("short", "f", 30s);
  EXPECT_EQ(Do({"TTL", "long"}), "60");
  EXPECT_EQ(Do({"TTL", "short"}), "60");
  world_.RunFor(40s);
  EXPECT_EQ(Do({"EXISTS", "short"}), "0");
  Set("long", "g", 1h);
  EXPECT_EQ(Do({"TTL", "long"}), "60");
  EXPECT_EQ(Do({"EXPIRE", "long", "500", "NX"}), "1");
  world_.RunFor(70s);
  Set("long", "h", 1h);
  EXPECT_EQ(Do({"TTL", "long"}), "30");
  world_.RunFor(31s);
  EXPECT_EQ(Do({"HLEN", "long"}), "0");
}

TEST_F(ExpiringFields, AreRefusedUntilTheUpgradeIsFinished) {
  ASSERT_EQ(Do({"HSET", "h", "f", "v"}), "1");
  Set("new", "f", 1h);
  const std::string payload = Do({"DUMP", "new"});
  const auto refused = ::testing::HasSubstr("upgrade is finished");
  // It must not reach a primary that may lack the command.
  cluster_.machine(1).runtime().set_format(Format::kV5);
  EXPECT_THAT(cluster_.Do(1, {"HTTL", "h", "FIELDS", "1", "f"}), refused);
  cluster_.machine(0).runtime().set_format(Format::kV5);
  EXPECT_THAT(Do({"EVAL", "redis.call('HEXPIRE', 'h', 9, 'FIELDS', 1, 'f')", "0"}), refused);
  EXPECT_THAT(Do({"HEXPIRE", "h", "9", "FIELDS", "1", "f"}), refused);
  EXPECT_THAT(Do({"HSETEX", "h", "EX", "9", "FIELDS", "1", "f", "w"}), refused);
  EXPECT_THAT(Do({"RESTORE", "h", "0", payload, "REPLACE"}), refused);
  EXPECT_EQ(Do({"OBJECT", "ENCODING", "h"}), "listpack");
  EXPECT_EQ(Do({"HGET", "h", "f"}), "v");
}

// A primary of the last release would refuse the whole batch of a command that it lacks.
TEST_F(ExpiringFields, NorDoesAnyOtherNewCommandReachAPrimaryOrSpoilItsNeighbours) {
  cluster_.machine(1).runtime().set_format(Format::kV5);
  Tenant client(cluster_, world_.AddMachine("laptop"), 1);
  const std::vector<std::vector<std::string>> commands{
      {"GEOADD", "g", "0", "0", "m"},
      {"PFADD", "p", "m"},
      {"DUMP", "n"},
      {"RESTORE", "r", "0", "x"},
      {"HGETDEL", "h", "FIELDS", "1", "f"},
      {"DELIFEQ", "n", "1"},
      {"RESTORE-ASKING", "r", "0", "x"},
      {"REPLCONF", "rdb-only", "1"},
      {"PSYNC", "?", "-1"},
      {"SYNC"},
      {"ZRANK", "z", "m", "WITHSCORE"},
      {"ZREVRANK", "z", "m", "WITHSCORE"},
      {"SET", "n", "0", "GET", "IFEQ", "1"},
      {"HSCAN", "h", "0", "COUNT", "1", "NOVALUES"},
      {"MEMORY", "USAGE", "n"},
      {"SPUBLISH", "c", "m"},
      {"CLIENT", "KILL", "TYPE", "normal"}};
  int count = 0;
  for (const std::vector<std::string>& command : commands) {
    client.Send({"INCR", "n"});
    client.Send(command);
    client.Send({"INCR", "n"});
    EXPECT_EQ(client.Receive(), std::to_string(++count));
    EXPECT_THAT(client.Receive(), ::testing::HasSubstr("upgrade is finished")) << command[0];
    EXPECT_EQ(client.Receive(), std::to_string(++count));
  }
  EXPECT_EQ(client.Do({"SET", "ifeq", "ifeq", "GET"}), "(nil)");
  EXPECT_EQ(client.Do({"HSCAN", "h", "0", "MATCH", "novalues"}), "[0 []]");
}

TEST_F(ExpiringFields, AreCountedExactlyWhileTheyExpireAndOthersWrite) {
  ASSERT_EQ(Do({"EVAL", R"(
    for i = 1, 4000 do redis.call('HSETEX', 'h', 'PX', 1000 + 6 * i, 'FIELDS', 1, i, 'v') end
    return redis.call('HLEN', 'h'))",
                "0"}),
            "4000");
  Scope others;
  others.Spawn([](Cluster& cluster) -> Task<> {
    for (;;) {
      co_await cluster.Send(1, {"INCR", "other"});
      co_await io::Sleep(cluster.worker().runtime(), 20ms);
    }
  }(cluster_));
  for (int look = 0; look < 26; ++look, world_.RunFor(1s)) {
    EXPECT_EQ(Do({"EVAL_RO", R"(
      local size = redis.call('HLEN', 'h')
      return #redis.call('HKEYS', 'h') == size and (size > 0) == (redis.call('DUMP', 'h') ~= false))",
                  "0"}),
              "1");
  }
  EXPECT_EQ(Do({"EXISTS", "h"}), "0");
}

}  // namespace
}  // namespace neap::host
