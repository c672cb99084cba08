// Clients that log in as "big/cluster".
#include "admin/splitting.h"
#include "catalog/layout.h"
#include "catalog/partitions.h"
#include "catalog/splits.h"
#include "tests/admin/routed.h"

namespace neap::admin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

class ClusterClientTest : public RoutedTest {
 protected:
  void SetUp() override { ASSERT_EQ(Create(Big()), ""); }

  [[nodiscard]] std::string Moved(std::size_t host) const {
    return fmt::format("-MOVED {} host-{}:1", SlotOf(key), host);
  }

  // The host that CLUSTER SLOTS gives for that key.
  static std::string Listed(host::Tenant& tenant, const std::string& name) {
    const Words items = Items(tenant.Do({"CLUSTER", "SLOTS"}));
    for (std::size_t i = 0; i + 4 < items.size(); i += 5) {
      if (SlotOf(name) <= std::stoi(items[i + 1])) return items[i + 2];
    }
    return "";
  }

  const std::string key = KeyIn(3);
};

TEST_F(ClusterClientTest, ItIsSentToThePrimaryThatTheMapNames) {
  const std::size_t leader = LeaderOf(3);
  for (std::size_t host = 0; host < Rig::kHosts; ++host) {
    host::Tenant tenant = Connect(host, "big/cluster");
    for (std::uint32_t partition = 0; partition < kPartitions; ++partition)
      EXPECT_EQ(Listed(tenant, KeyIn(partition)), Records()[partition].config.primary);
    if (host == leader) continue;
    EXPECT_THAT(Pipe(tenant, {{"INCR", key},
                              {"GET", KeyIn(1)},
                              {"MULTI"},
                              {"INCR", key},
                              {"EXEC"},
                              {"BLPOP", key, "0"},
                              {"WATCH", key}}),
                ElementsAre(Moved(leader), testing::_, "OK", "QUEUED", Moved(leader), Moved(leader),
                            Moved(leader)));
  }
  EXPECT_EQ(Connect(leader, "big/cluster").Do({"INCR", key}), "1");
}

TEST_F(ClusterClientTest, ItIsNotSentToAHostThatIsDown) {
  const std::size_t leader = LeaderOf(3);
  host::Tenant tenant = Connect((leader + 1) % Rig::kHosts, "big/cluster");
  ASSERT_EQ(tenant.Do({"GET", key}), Moved(leader));
  Kill({leader});
  world.RunFor(200ms);
  EXPECT_NE(tenant.Do({"GET", key}), Moved(leader));
  world.RunFor(5s);
  EXPECT_EQ(Listed(tenant, key), Records()[3].config.primary);
}

TEST_F(ClusterClientTest, OneThatWatchesStaysWhereItsWatchIs) {
  const std::size_t leader = LeaderOf(3);
  const std::size_t next = (leader + 1) % Rig::kHosts;
  host::Tenant tenant = Connect(leader, "big/cluster");
  ASSERT_EQ(tenant.Do({"WATCH", key}), "OK");
  rig.Must(MoveDatabase(Operator(), "big:3", fmt::format("host-{}", next)));
  ASSERT_EQ(Do(3, {"SET", key, "1"}), "OK");
  EXPECT_THAT(Pipe(tenant, {{"GET", key}, {"MULTI"}, {"INCR", key}, {"EXEC"}, {"GET", key}}),
              ElementsAre("1", "OK", "QUEUED", "(nil)", Moved(next)));
}

TEST_F(ClusterClientTest, EachShardListsItsOwnKeysEvenIfTheyMoveMeanwhile) {
  host::Tenant plain = Connect(0);
  const Words keys = Populate(plain, 300);
  std::deque<host::Tenant> shards;
  Words cursors;
  Words scanned;
  int counted = 0;
  for (std::size_t host = 0; host < Rig::kHosts; ++host) {
    host::Tenant& shard = shards.emplace_back(rig, app, host, "big/cluster");
    counted += std::stoi(shard.Do({"DBSIZE"}));
    cursors.push_back(ScanPage(shard, "0", scanned));
  }
  EXPECT_EQ(counted, keys.size());
  rig.Must(
      MoveDatabase(Operator(), "big:3", fmt::format("host-{}", (LeaderOf(3) + 1) % Rig::kHosts)));
  for (std::size_t host = 0; host < Rig::kHosts; ++host) {
    while (cursors[host] != "0") cursors[host] = ScanPage(shards[host], cursors[host], scanned);
  }
  std::ranges::sort(scanned);
  EXPECT_EQ(scanned, keys);
}

TEST_F(ClusterClientTest, AScanByAnOldMapMissesNoKeyThatHasMoved) {
  const std::size_t leader = LeaderOf(3);
  host::Tenant shard = Connect(leader, "big/cluster");
  ASSERT_EQ(shard.Do({"SET", key, "v"}), "OK");
  rig.Must(MoveDatabase(Operator(), "big:3", fmt::format("host-{}", (leader + 1) % Rig::kHosts)));
  EXPECT_THAT(Items(shard.Do({"SCAN", "0"})), ElementsAre("0", key));
}

// Bug 30.21.
TEST_F(ClusterClientTest, NoShardLeavesOutAChildThatHasNoPrimaryYet) {
  host::Tenant plain = Connect(0);
  const Words keys = Populate(plain, 100);
  const std::vector<Words> commands{{"KEYS", "*"}, {"DBSIZE"}, {"SCAN", "0", "COUNT", "1000"}};
  const DbId first = Records()[0].id;
  const auto stored = [&](std::uint32_t partition) {
    const auto value =
        world.consensus().Get(catalog::layout::DatabaseKey(catalog::PartitionId(first, partition)));
    return catalog::layout::FromValue<catalog::Database>("", value.value()).value();
  };
  Cluster& cluster = Operator();
  rig.Must(cluster.Update(first, [](catalog::Database& record) {
    record.partitioning.value().wanted = kPartitions + 1;
    return Result<>();
  }));
  ASSERT_TRUE(
      world.RunUntil([&] { return stored(0).partitioning.value().slots.size() > kPartitions; }));
  // The map changes a moment before the child has a primary. This makes that moment long.
  for (std::size_t host = 0; host < Rig::kHosts; ++host) rig.machine(host).disk().Stall(500ms);
  rig.Must(cluster.Update(first, [&](catalog::Database& record) {
    MapChild(record.partitioning.value(), stored(kPartitions));
    return Result<>();
  }));
  world.RunFor(10ms);
  std::deque<host::Tenant> shards;
  for (const Words& command : commands) {
    for (std::size_t host = 0; host < Rig::kHosts; ++host)
      shards.emplace_back(rig, app, host, "big/cluster").Send(command);
  }
  ASSERT_EQ(stored(kPartitions).config.primary, "");

  Words listed;
  int counted = 0;
  std::set<std::string> scanned;
  for (std::size_t host = 0; host < Rig::kHosts; ++host) {
    std::ranges::copy(Items(shards[host].Receive()), std::back_inserter(listed));
    counted += std::stoi(shards[Rig::kHosts + host].Receive());
    const Words page = Items(shards[(2 * Rig::kHosts) + host].Receive());
    ASSERT_EQ(page.front(), "0");
    scanned.insert(page.begin() + 1, page.end());
  }
  std::ranges::sort(listed);
  EXPECT_EQ(listed, keys);
  EXPECT_EQ(counted, keys.size());
  EXPECT_EQ(scanned.size(), keys.size());
}

TEST_F(ClusterClientTest, ItsLoginMayNameAFamily) {
  rig.Must(ChangeDatabase(Operator(), "big", {.add_families = {"more"}}));
  ASSERT_EQ(Connect(LeaderOf(3), "big/cluster/1").Do({"SET", key, "v"}), "OK");
  host::Tenant plain = Connect(0);
  EXPECT_THAT(Pipe(plain, {{"GET", key},
                           {"SELECT", "1"},
                           {"GET", key},
                           {"AUTH", "big/cluster/2", "secret"},
                           {"AUTH", "big/cluster/x", "secret"},
                           {"AUTH", "big/cluster", "wrong"},
                           {"AUTH", "big/cluster:secret"}}),
              ElementsAre("(nil)", "OK", "v", HasSubstr("out of range"), StartsWith("-WRONGPASS"),
                          StartsWith("-WRONGPASS"), "OK"));
}

TEST_F(ClusterClientTest, AnOrdinaryDatabaseIsOneShard) {
  ASSERT_EQ(Create({.names = {"small"}, .password = "secret"}), "");
  const std::size_t leader = NumberOf(rig.Show("small").record.config.primary);
  host::Tenant tenant = Connect(leader, "small/cluster");
  const std::string id = tenant.Do({"CLUSTER", "MYID"});
  const Words lines = absl::StrSplit(tenant.Do({"CLUSTER", "NODES"}), '\n');
  const auto replica = testing::EndsWith(fmt::format(":1@0 slave {} 0 0 0 connected", id));
  EXPECT_THAT(
      lines,
      ElementsAre(fmt::format("{} host-{}:1@0 myself,master - 0 0 0 connected 0-16383", id, leader),
                  replica, replica, ""));
  EXPECT_EQ(tenant.Do({"MSET", "a", "1", "b", "2"}), "OK");
  EXPECT_EQ(tenant.Do({"KEYS", "*"}), "[a b]");
  EXPECT_EQ(tenant.Do({"CLUSTER", "KEYSLOT", "{foo}bar"}), "12182");
  EXPECT_EQ(Connect((leader + 1) % Rig::kHosts, "small/cluster").Do({"GET", key}), Moved(leader));
}

// Bug 25.36.
TEST_F(ClusterClientTest, TheFollowersOfALoneShardAreListed) {
  ASSERT_EQ(Create({.names = {"small"}, .password = "secret"}), "");
  const catalog::Config config = rig.Show("small").record.config;
  host::Tenant tenant = Connect(NumberOf(config.primary), "small/cluster");
  for (const char* view : {"SLOTS", "SHARDS"})
    EXPECT_THAT(Items(tenant.Do({"CLUSTER", view})), testing::IsSupersetOf(config.in_sync));
}

// Bug 25.37.
TEST_F(ClusterClientTest, EveryHostIsInItsOwnListOfNodesOnce) {
  ASSERT_EQ(Create({.names = {"small"}, .password = "secret"}), "");
  for (std::size_t host = 0; host < Rig::kHosts; ++host) {
    for (const char* user : {"small/cluster", "big/cluster"}) {
      host::Tenant tenant = Connect(host, user);
      const std::string own = fmt::format("{} host-{}:1@0 ", tenant.Do({"CLUSTER", "MYID"}), host);
      const Words lines = absl::StrSplit(tenant.Do({"CLUSTER", "NODES"}), '\n');
      EXPECT_THAT(lines, testing::Contains(StartsWith(own)).Times(1));
      EXPECT_THAT(lines, testing::Contains(StartsWith(own + "myself,")));
    }
  }
}

TEST_F(ClusterClientTest, ShardChannelsAreApartFromTheOthers) {
  host::Tenant subscriber = Connect(1, "big/cluster");
  EXPECT_THAT(Pipe(subscriber, {{"PSUBSCRIBE", "*"}, {"SSUBSCRIBE", "news"}}),
              ElementsAre("[psubscribe * 1]", "[ssubscribe news 1]"));
  host::Tenant tenant = Connect(2, "big/cluster");
  EXPECT_THAT(Pipe(tenant, {{"SPUBLISH", "news", "1"},
                            {"SPUBLISH", "other", "2"},
                            {"PUBLISH", "news", "3"},
                            {"PUBSUB", "SHARDCHANNELS"},
                            {"PUBSUB", "CHANNELS"},
                            {"PUBSUB", "SHARDNUMSUB", "news"}}),
              ElementsAre("1", "0", "1", "[news]", "[]", "[news 1]"));
  EXPECT_EQ(subscriber.Receive(), "[smessage news 1]");
  EXPECT_EQ(subscriber.Receive(), "[pmessage * news 3]");
  EXPECT_EQ(subscriber.Do({"SUNSUBSCRIBE"}), "[sunsubscribe news 0]");
  EXPECT_EQ(tenant.Do({"SPUBLISH", "news", "4"}), "0");
}

}  // namespace
}  // namespace neap::admin
