// Connections that stay open while their database is split. Their host holds no replica of it, so
// its map is old.
#include "admin/splitting.h"
#include "tests/admin/routed.h"

namespace neap::admin {
namespace {

using testing::ElementsAre;

class RoutingThroughSplitsTest : public RoutedTest {
 protected:
  void SetUp() override {
    ASSERT_EQ(Create({.names = {"big"}, .password = "secret"}), "");
    const std::vector<NodeName> members = catalog::Members(Records()[0]);
    while (std::ranges::count(members, outsider, NumberOf) > 0) ++outsider;
  }

  void Split() { rig.Must(ChangePartitions(Operator(), "big", {.count = ++partitions})); }

  void BeginSplits(std::size_t count) {
    partitions = count;
    rig.desk().Spawn([](auto split) -> Task<> {
      EXPECT_TRUE(co_await std::move(split));
    }(ChangePartitions(Operator(), "big", {.count = count})));
  }

  // It leaves in the first split.
  const std::string key = KeyIn(kPartitions - 1);
  std::size_t outsider = 0;
  std::size_t partitions = 1;
};

TEST_F(RoutingThroughSplitsTest, NoRequestFailsOrRunsTwice) {
  host::Tenant tenant = Connect(outsider);
  BeginSplits(8);
  int round = 0;
  for (const Duration end = world.elapsed() + 5s; world.elapsed() < end; world.RunFor(3ms)) {
    const std::string count = std::to_string(++round);
    std::vector<Words> commands{{"MULTI"}, {"INCR", key}, {"EXEC"}};
    Words expected{"OK", "QUEUED", "[" + count + "]"};
    for (int i = 0; i < 16; ++i) {
      commands.insert(commands.end(),
                      {{"INCR", fmt::format("a{}", i)}, {"INCR", fmt::format("b{}", i)}});
      expected.insert(expected.end(), {count, "1"});
    }
    commands.insert(commands.end(), {{"DBSIZE"}, {"DELRANGE", "b", "c"}});
    expected.insert(expected.end(), {"33", "OK"});
    ASSERT_EQ(Pipe(tenant, commands), expected);
  }
  EXPECT_EQ(Records().size(), 8);
}

TEST_F(RoutingThroughSplitsTest, ACommandForAllPartitionsFindsThoseThatItsMapLacks) {
  host::Tenant tenant = Connect(outsider);
  const Words keys = Populate(tenant, 300);
  Split();
  EXPECT_EQ(Items(tenant.Do({"KEYS", "*"})), keys);
  Split();
  EXPECT_EQ(tenant.Do({"DBSIZE"}), "300");
  Split();
  EXPECT_EQ(tenant.Do({"FLUSHDB"}), "OK");
  world.RunFor(5s);
  EXPECT_EQ(tenant.Do({"DBSIZE"}), "0");
}

TEST_F(RoutingThroughSplitsTest, AScanGivesEachKeyOnce) {
  host::Tenant tenant = Connect(outsider);
  const Words keys = Populate(tenant, 300);
  Words seen;
  for (std::string cursor = ScanPage(tenant, "0", seen); cursor != "0";) {
    Split();
    cursor = ScanPage(tenant, cursor, seen);
  }
  EXPECT_GT(partitions, 4);
  EXPECT_EQ(seen, keys);
}

TEST_F(RoutingThroughSplitsTest, ABlockedClientFollowsItsKey) {
  host::Tenant tenant = Connect(outsider);
  tenant.Send({"BLPOP", key, "0"});
  world.RunFor(100ms);
  Split();
  ASSERT_EQ(Do(0, {"RPUSH", key, "job"}), "1");
  EXPECT_EQ(tenant.Receive(100ms), fmt::format("[{} job]", key));
}

TEST_F(RoutingThroughSplitsTest, AWatchMissesNoWriteFromBeforeItsKeyLeft) {
  host::Tenant tenant = Connect(outsider);
  ASSERT_THAT(Pipe(tenant, {{"SET", key, "1"}, {"WATCH", key}}), testing::Each("OK"));
  ASSERT_EQ(Do(0, {"SET", key, "1"}), "OK");
  Split();
  EXPECT_EQ(Pipe(tenant, {{"MULTI"}, {"INCR", key}, {"EXEC"}}).back(), "(nil)");
  EXPECT_EQ(Pipe(tenant, {{"WATCH", key}, {"MULTI"}, {"INCR", key}, {"EXEC"}}).back(), "[2]");
}

TEST_F(RoutingThroughSplitsTest, ScriptsAndSubscriptionsGoOn) {
  host::Tenant subscriber = Connect(outsider);
  ASSERT_EQ(subscriber.Do({"SUBSCRIBE", "news"}), "[subscribe news 1]");
  host::Tenant tenant = Connect(outsider);
  const std::string sha = tenant.Do(
      {"SCRIPT", "LOAD", "redis.call('PUBLISH', 'news', 'a') return redis.call('INCR', KEYS[1])"});
  Split();
  EXPECT_THAT(Pipe(tenant, {{"EVALSHA", sha, "1", key}, {"PUBLISH", "news", "b"}}),
              ElementsAre("1", "1"));
  EXPECT_EQ(subscriber.Receive(), "[message news a]");
  EXPECT_EQ(subscriber.Receive(), "[message news b]");
}

}  // namespace
}  // namespace neap::admin
