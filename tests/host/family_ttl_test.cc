// A family's default and longest TTL.
#include <gmock/gmock.h>

#include "tests/host/tenant.h"

namespace neap::host {
namespace {

using ::testing::HasSubstr;

class FamilyTtl : public ::testing::Test {
 protected:
  using Command = std::vector<std::string>;

  void Retain(engine::Retention retention) {
    cluster_.Change([&](catalog::Database& record) { record.settings.retention = {retention}; });
    world_.RunFor(1s);
  }
  std::string Do(Command command) { return cluster_.Do(0, std::move(command)); }
  // Two hosts come back from an outage, one with a clock that is behind by that much.
  void RestartWithALag(Duration lag) {
    ASSERT_EQ(Do({"SET", "before", "v", "EX", "9999"}), "OK");
    for (const std::size_t host : {0, 1, 2}) cluster_.machine(host).Kill();
    world_.RunFor(lag);
    cluster_.machine(1).runtime().SetClockError(-lag);
    for (const std::size_t host : {0, 1}) cluster_.Start(host);
    world_.RunFor(10s);
  }

  Cluster cluster_;
  sim::World& world_ = cluster_.world();
};

TEST_F(FamilyTtl, EveryWriteStartsItAgainButLeavesTheTenantsOwn) {
  const std::vector<Command> writes{{"RPUSH", "list", "1"},
                                    {"HINCRBY", "hash", "f", "1"},
                                    {"SADD", "set", "same"},
                                    {"ZADD", "zset", "1", "same"},
                                    {"INCR", "number"},
                                    {"XADD", "stream", "*", "f", "1"},
                                    {"APPEND", "text", "x"},
                                    {"SETRANGE", "range", "0", "x"},
                                    {"SETBIT", "bits", "0", "1"},
                                    {"SET", "kept", "v", "KEEPTTL"},
                                    {"RPUSH", "long", std::string(5000, 'x')}};
  Retain({.default_ttl = 60s});
  for (const Command& write : writes) Do(write);
  for (const Command& write : {Command{"RPUSH", "own-list", "1"}, Command{"INCR", "own-number"}}) {
    Do(write);
    ASSERT_EQ(Do({"EXPIRE", write[1], "60"}), "1");
  }
  ASSERT_EQ(Do({"SET", "old-name", "v"}), "OK");
  // By then they have been flushed and rewritten.
  world_.RunFor(50s);
  for (const Command& write : writes) Do(write);
  EXPECT_EQ(Do({"RPUSH", "own-list", "2"}), "2");
  EXPECT_EQ(Do({"INCR", "own-number"}), "2");
  EXPECT_EQ(Do({"RENAME", "old-name", "new-name"}), "OK");

  for (const Command& write : writes) EXPECT_EQ(Do({"TTL", write[1]}), "60") << write[0];
  EXPECT_EQ(Do({"TTL", "new-name"}), "60");
  EXPECT_EQ(Do({"TTL", "own-list"}), "10");
  EXPECT_EQ(Do({"TTL", "own-number"}), "10");
}

TEST_F(FamilyTtl, AddingAMemberThatIsThereStartsItAgainButAFailedLockDoesNot) {
  const std::vector<Command> adds{{"ZADD", "seen", "NX", "1", "same"},
                                  {"ZADD", "best", "GT", "1", "same"},
                                  {"ZADD", "least", "LT", "1", "same"},
                                  {"HSETNX", "first", "same", "1"}};
  Retain({.default_ttl = 60s});
  for (const Command& add : adds) ASSERT_EQ(Do(add), "1");
  ASSERT_EQ(Do({"SETNX", "lock", "1"}), "1");
  world_.RunFor(50s);
  for (const Command& add : adds) EXPECT_EQ(Do(add), "0");
  EXPECT_EQ(Do({"SETNX", "lock", "1"}), "0");

  for (const Command& add : adds) EXPECT_EQ(Do({"TTL", add[1]}), "60") << add[1];
  EXPECT_EQ(Do({"TTL", "lock"}), "10");
}

TEST_F(FamilyTtl, ANewPrimaryKnowsWhoseExpiryItIsAndAWriteEndsOneThatWasEnded) {
  Retain({.max_ttl = 60s});
  ASSERT_EQ(Do({"RPUSH", "jobs", "1"}), "1");
  ASSERT_EQ(Do({"SET", "own", "1", "EX", "50"}), "OK");
  Retain({});
  cluster_.machine(0).Kill();
  world_.RunFor(9s);
  Tenant client(cluster_, world_.AddMachine("laptop"), 1);
  EXPECT_EQ(client.Do({"TTL", "jobs"}), "50");
  EXPECT_EQ(client.Do({"RPUSH", "jobs", "2"}), "2");
  EXPECT_EQ(client.Do({"TTL", "jobs"}), "-1");
  EXPECT_EQ(client.Do({"INCR", "own"}), "2");
  EXPECT_EQ(client.Do({"TTL", "own"}), "40");
}

TEST_F(FamilyTtl, DoesNotKeepARateLimitersWindowFromEnding) {
  Retain({.max_ttl = 100s});
  ASSERT_EQ(Do({"INCR", "hits"}), "1");
  EXPECT_EQ(Do({"EXPIRE", "hits", "10", "NX"}), "1");
  world_.RunFor(6s);
  ASSERT_EQ(Do({"INCR", "hits"}), "2");
  EXPECT_EQ(Do({"EXPIRE", "hits", "10", "NX"}), "0");
  world_.RunFor(6s);
  EXPECT_EQ(Do({"INCR", "hits"}), "1");
}

TEST_F(FamilyTtl, PersistDoesNotEscapeTheLongest) {
  ASSERT_EQ(Do({"MSET", "old", "1", "older", "1"}), "OK");
  ASSERT_EQ(Do({"SADD", "set", "1"}), "1");
  Retain({.max_ttl = 100s});
  EXPECT_EQ(Do({"PERSIST", "old"}), "0");
  EXPECT_EQ(Do({"GETEX", "older", "PERSIST"}), "1");
  EXPECT_EQ(Do({"SADD", "set", "1"}), "0");
  for (const char* key : {"old", "older", "set"}) EXPECT_EQ(Do({"TTL", key}), "100") << key;
}

TEST_F(FamilyTtl, AClockThatIsBehindShortensNoLife) {
  Retain({.max_ttl = 20s});
  RestartWithALag(25s);
  ASSERT_EQ(Do({"SET", "plain", "v"}), "OK");
  ASSERT_EQ(Do({"SET", "timed", "v", "EX", "20"}), "OK");
  cluster_.Start(2);
  world_.RunFor(19s);
  EXPECT_EQ(Do({"EXISTS", "plain", "timed"}), "2");
  world_.RunFor(2s);
  EXPECT_EQ(Do({"EXISTS", "plain", "timed"}), "0");
}

// Its time is fixed when it begins, so the lag must be too.
TEST_F(FamilyTtl, AWriteThatWaitsForTheDiskWhileAThirdClockReturnsGetsItsWholeLife) {
  ASSERT_EQ(Do({"SET", "cold", "1"}), "OK");
  world_.RunFor(Cluster::kPurgeBound);
  Retain({.default_ttl = 20s});
  RestartWithALag(25s);
  sim::Disk& disk = cluster_.machine(0).disk();
  disk.conditions().cache_hit_chance = 0;
  disk.Stall(2s);
  cluster_.Start(2);
  ASSERT_EQ(Do({"INCR", "cold"}), "2");
  world_.RunFor(17s);
  EXPECT_EQ(Do({"GET", "cold"}), "2");
}

TEST_F(FamilyTtl, AWriteIsRefusedIfItsLifeMightEndFarTooLate) {
  Retain({.default_ttl = 20s});
  RestartWithALag(5min);
  EXPECT_THAT(Do({"SET", "k", "v"}), HasSubstr("TRYAGAIN cannot set a time to live"));
  EXPECT_EQ(Do({"DEL", "before"}), "1");
}

}  // namespace
}  // namespace neap::host
