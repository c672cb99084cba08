// Plain clients of a partitioned database.
#include "admin/splitting.h"
#include "redis/script/job.h"
#include "tests/admin/routed.h"

namespace neap::admin {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

class RoutingTest : public RoutedTest {
 protected:
  void SetUp() override { ASSERT_EQ(Create(Big()), ""); }

  static constexpr const char* kGet = "return redis.call('GET', KEYS[1])";
  static constexpr const char* kShaOfGet = "d3c21d0c2b9ca22f82737626a27bcaf5d288f99f";
};

TEST_F(RoutingTest, APipelineKeepsItsOrderThroughAnyHost) {
  std::map<std::string, int> counters;
  for (std::size_t host = 0; host < Rig::kHosts; ++host) {
    std::vector<Words> commands;
    Words expected;
    for (int i = 0; i < 700; ++i) {
      const std::string key = std::to_string(i * i % 37);
      const std::string count = std::to_string(++counters[key]);
      if (i % 50 == 7) {
        commands.insert(commands.end(), {{"MULTI"}, {"INCR", key}, {"GET", key}, {"EXEC"}});
        expected.insert(expected.end(),
                        {"OK", "QUEUED", "QUEUED", fmt::format("[{0} {0}]", count)});
        continue;
      }
      commands.push_back(i % 90 == 3 ? Words{"EVAL", "return redis.call('INCR', ARGV[1])", "0", key}
                                     : Words{"INCR", key});
      expected.push_back(count);
    }
    host::Tenant tenant = Connect(host);
    EXPECT_EQ(Pipe(tenant, commands), expected);
  }
}

TEST_F(RoutingTest, APipelineGoesToItsPartitionsSideBySide) {
  host::Tenant tenant = Connect(0);
  Populate(tenant, 100);
  for (std::size_t host = 0; host < Rig::kHosts; ++host)
    rig.machine(host).disk().conditions().latency = {10ms, 10ms};
  const auto time = [&](int keys) {
    const Duration began = world.elapsed();
    Populate(tenant, keys);
    return world.elapsed() - began;
  };
  const Duration one = time(1);
  EXPECT_LT(time(100), 3 * one);
}

TEST_F(RoutingTest, LargeRequestsAndRepliesKeepTheirOrderToo) {
  std::vector<Words> commands;
  Words expected;
  for (std::size_t i = 0; i < 40; ++i) {
    const std::string key = std::to_string(i % 11);
    const std::string value(i % 13 == 5 ? 2 * kMiB : i * 3 * kKiB, static_cast<char>('A' + i));
    commands.insert(commands.end(), {{"SET", key, value}, {"GET", key}, {"DEL", key}});
    expected.insert(expected.end(), {"OK", value, "1"});
  }
  host::Tenant tenant = Connect(0);
  EXPECT_TRUE(Pipe(tenant, commands) == expected);
}

TEST_F(RoutingTest, NobodyLogsInToOnePartition) {
  EXPECT_THAT(Do(0, {"PING"}, "big:1"), StartsWith("(no login)"));
}

TEST_F(RoutingTest, AWatchedKeyGuardsItsTransaction) {
  host::Tenant tenant = Connect(0);
  host::Tenant rival = Connect(1);
  for (std::uint32_t partition = 0; partition < kPartitions; ++partition) {
    const std::string key = KeyIn(partition);
    const std::vector<Words> block{{"MULTI"}, {"INCR", key}, {"EXEC"}};
    ASSERT_EQ(tenant.Do({"WATCH", key}), "OK");
    ASSERT_EQ(tenant.Do({"EXISTS", KeyIn(2, 1)}), "0");
    EXPECT_EQ(Pipe(tenant, block).back(), "[1]");
    ASSERT_EQ(tenant.Do({"WATCH", key}), "OK");
    ASSERT_EQ(rival.Do({"SET", key, "1"}), "OK");
    EXPECT_EQ(Pipe(tenant, block).back(), "(nil)");
  }
}

TEST_F(RoutingTest, ABlockedClientIsWokenInItsKeysPartition) {
  host::Tenant tenant = Connect(0);
  host::Tenant producer = Connect(1);
  const std::string key = KeyIn(3);
  tenant.Send({"BLPOP", key, "0"});
  world.RunFor(4500ms);
  ASSERT_EQ(producer.Do({"RPUSH", key, "job"}), "1");
  EXPECT_EQ(tenant.Receive(100ms), fmt::format("[{} job]", key));
  tenant.Send({"XREAD", "BLOCK", "0", "STREAMS", key, "$"});
  world.RunFor(500ms);
  ASSERT_EQ(producer.Do({"XADD", key, "1-1", "f", "v"}), "1-1");
  EXPECT_THAT(Items(tenant.Receive(100ms)), ElementsAre(key, "1-1", "f", "v"));
}

// Bug 30.22.
TEST_F(RoutingTest, WaitCountsTheFollowersOfThePartitionsThatWereWritten) {
  const Partitions records = Records();
  const std::vector<NodeName>& firsts = records[0].config.in_sync;
  for (std::uint32_t partition = 1; partition < kPartitions; ++partition) {
    for (const NodeName& host : records[partition].config.in_sync) {
      if (std::ranges::count(firsts, host) > 0 || host == records[partition].config.primary)
        continue;
      host::Tenant tenant = Connect(LeaderOf(0));
      Kill({NumberOf(host)});
      EXPECT_THAT(Pipe(tenant, {{"SET", KeyIn(0), "v"},
                                {"WAIT", "2", "0"},
                                {"SET", KeyIn(partition), "v"},
                                {"WAIT", "2", "0"},
                                {"WAITAOF", "1", "2", "0"}}),
                  ElementsAre("OK", "2", "OK", "1", "[1 1]"));
      return;
    }
  }
  FAIL() << "all partitions have the same followers";
}

TEST_F(RoutingTest, ListingsAndCountsCoverEveryPartitionInOrder) {
  host::Tenant tenant = Connect(0);
  EXPECT_EQ(tenant.Do({"RANDOMKEY"}), "(nil)");
  const Words keys = Populate(tenant, 9000);
  EXPECT_EQ(tenant.Do({"DBSIZE"}), "9000");
  for (std::size_t i = 0; i < keys.size(); i += 1000) tenant.Do({"EXPIRE", keys[i], "9999"});
  EXPECT_THAT(tenant.Do({"INFO", "keyspace"}), HasSubstr("db0:keys=9000,expires=9,avg_ttl=99"));
  EXPECT_EQ(Items(tenant.Do({"KEYS", "*"})), keys);
  EXPECT_THAT(keys, Contains(tenant.Do({"RANDOMKEY"})));
  EXPECT_EQ(tenant.Do({"RANGE", "key00007", "z", "LIMIT", "2"}),
            "[key00007 key00007 key00008 key00008]");
  EXPECT_EQ(Items(tenant.Do({"RANGE", "a", "z", "LIMIT", "1500"})).back(), keys[1499]);
  EXPECT_EQ(tenant.Do({"RANGE", "a", "z", "LIMIT"}), "-ERR syntax error");
  EXPECT_EQ(tenant.Do({"SCAN", "0", "COUNT", "0"}), "-ERR syntax error");
  EXPECT_THAT(Pipe(tenant, {{"SET", "b", "1"},
                            {"DELRANGE", "a", "key08999"},
                            {"DBSIZE"},
                            {"RANDOMKEY"},
                            {"SET", "c", "1"},
                            {"SCAN", "0"},
                            {"FLUSHDB"},
                            {"SET", "d", "1"},
                            {"KEYS", "*"},
                            {"FLUSHALL"},
                            {"KEYS", "*"}}),
              ElementsAre("OK", "OK", "1", "key08999", "OK", StartsWith("["), "OK", "OK", "[d]",
                          "OK", "[]"));
}

// Bug 30.64.
TEST_F(RoutingTest, AScriptIsNotCalledMissingWhileThePartitionThatHasItIsSilent) {
  Fill("v");
  const std::vector<NodeName> firsts = Records()[0].config.in_sync;
  std::uint32_t other = 1;
  while (std::ranges::count(firsts, Records().at(other).config.primary) > 0) ++other;
  host::Tenant tenant = Connect(LeaderOf(0));
  ASSERT_EQ(tenant.Do({"EVAL", kGet, "1", KeyIn(other)}), "v");
  rig.machine(LeaderOf(other)).runtime().Pause();
  EXPECT_EQ(tenant.Do({"EVALSHA", kShaOfGet, "1", KeyIn(0)}), "v");
}

// Bug 30.63.
TEST_F(RoutingTest, AFlushIsNotUndoneByACopyFromAPartitionThatItHasYetToReach) {
  Fill("v");
  std::uint32_t other = 1;
  while (LeaderOf(other) == LeaderOf(0)) ++other;
  const std::size_t door = (LeaderOf(other) + 1) % Rig::kHosts == LeaderOf(0)
                               ? (LeaderOf(0) + 1) % Rig::kHosts
                               : (LeaderOf(other) + 1) % Rig::kHosts;
  host::Tenant flusher = Connect(door);
  host::Tenant caller = Connect(LeaderOf(0));
  for (int round = 0; round < 2; ++round) {
    ASSERT_EQ(flusher.Do({"SCRIPT", "LOAD", kGet}), kShaOfGet);
    ASSERT_EQ(caller.Do({"DBSIZE"}), "5");
    rig.machine(door).network().Cut(rig.machine(LeaderOf(other)).network());
    flusher.Send({"SCRIPT", "FLUSH"});
    world.RunFor(50ms);
    caller.Send({"EVALSHA", kShaOfGet, "1", KeyIn(0)});
    world.RunFor(50ms);
    rig.machine(door).network().HealAll();
    ASSERT_EQ(flusher.Receive(), "OK");
    caller.Receive();
    EXPECT_EQ(caller.Do({"SCRIPT", "EXISTS", kShaOfGet}), "[0]");
  }
}

// Bug 31.210.
TEST_F(RoutingTest, ScriptsAreFoundInAPartitionThatAFlushMetAtItsQuota) {
  host::Tenant tenant = Connect(0);
  const auto set_quota = [&](std::uint64_t bytes) {
    rig.Must(ChangeDatabase(Operator(), "big", {.settings = {.max_bytes = bytes}}));
    world.RunFor(5s);
  };
  set_quota(kPartitions * kMiB);
  for (int i = 0; tenant.Do({"SET", KeyIn(2, i), std::string(100'000, 'v')}) == "OK"; ++i) {
    ASSERT_LT(i, 200);
    world.RunFor(200ms);
  }
  ASSERT_EQ(tenant.Do({"SCRIPT", "FLUSH"}), "OK");
  set_quota(kGiB);
  ASSERT_EQ(tenant.Do({"SET", KeyIn(1), "v"}), "OK");
  tenant.Do({"EVAL", kGet, "1", KeyIn(2)});
  EXPECT_EQ(tenant.Do({"EVALSHA", kShaOfGet, "1", KeyIn(1)}), "v");
}

// Bug 30.29.
TEST_F(RoutingTest, ABlockCommitsOnlyIfSomePartitionHasItsScript) {
  const auto block = [&] {
    host::Tenant tenant = Connect(0);
    tenant.Do({"MULTI"});
    tenant.Do({"INCR", KeyIn(1)});
    tenant.Do({"EVALSHA", kShaOfGet, "1", KeyIn(1)});
    return tenant.Do({"EXEC"});
  };
  EXPECT_THAT(block(), StartsWith("-NOSCRIPT"));
  Connect(0).Do({"EVAL", kGet, "1", KeyIn(2)});
  EXPECT_EQ(block(), "[1 1]");
}

TEST_F(RoutingTest, ScriptsAreFoundInOtherPartitionsAfterAFlushAndASplit) {
  host::Tenant tenant = Connect(0);
  ASSERT_EQ(tenant.Do({"SCRIPT", "FLUSH"}), "OK");
  rig.Must(ChangePartitions(Operator(), "big", {.count = 2 * kPartitions}));
  for (int i = 0; i < 30; ++i) {
    const std::string text = fmt::format("return {}", i);
    const redis::script::Sha sha = redis::script::ShaOf(text);
    ASSERT_EQ(tenant.Do({"EVAL", text, "1", text}), std::to_string(i));
    EXPECT_EQ(tenant.Do({"EVALSHA", {sha.begin(), sha.end()}, "1", KeyIn(0)}), std::to_string(i));
    world.RunFor(30s);
  }
}

TEST_F(RoutingTest, ACursorWorksOnAnyHostWithPartitionsOrWithout) {
  ASSERT_EQ(Create({.names = {"small"}, .password = "secret"}), "");
  for (const std::string name : {"big", "small"}) {
    host::Tenant writer = Connect(0, name);
    const Words keys = Populate(writer, 400);
    Words seen;
    std::size_t pages = 0;
    for (std::string cursor = "0"; pages == 0 || cursor != "0"; ++pages) {
      host::Tenant tenant = Connect(pages % Rig::kHosts, name);
      cursor = ScanPage(tenant, cursor, seen);
    }
    EXPECT_GT(pages, Rig::kHosts);
    EXPECT_EQ(seen, keys);
  }
}

TEST_F(RoutingTest, ACursorOutlastsItsPrimaryAndIsAnErrorOnceItsOwnHostIsLostToo) {
  const std::size_t leader = LeaderOf(0);
  std::vector<NodeName> members = catalog::Members(Records()[0]);
  std::size_t outsider = 0;
  while (std::ranges::count(members, outsider, NumberOf) > 0) ++outsider;
  host::Tenant tenant = Connect(outsider);
  const Words keys = Populate(tenant, 200);
  Words seen;
  const std::string cursor = ScanPage(tenant, "0", seen);
  Kill({leader});
  world.RunFor(5s);
  for (std::string next = cursor; next != "0";) next = ScanPage(tenant, next, seen);
  EXPECT_EQ(seen, keys);
  Kill({outsider});
  EXPECT_THAT(Connect(LeaderOf(0)).Do({"SCAN", cursor}), StartsWith("-ERR invalid cursor"));
}

// Bug 16.122.
TEST_F(RoutingTest, ACursorWorksOnAnotherHostAfterItsPrimaryHasMoved) {
  const std::size_t leader = LeaderOf(0);
  host::Tenant tenant = Connect(leader);
  const Words keys = Populate(tenant, 200);
  Words seen;
  std::string cursor = ScanPage(tenant, "0", seen);
  rig.Must(MoveDatabase(Operator(), "big:0", fmt::format("host-{}", (leader + 1) % Rig::kHosts)));
  host::Tenant other = Connect((leader + 2) % Rig::kHosts);
  while (cursor != "0") cursor = ScanPage(other, cursor, seen);
  EXPECT_EQ(seen, keys);
}

TEST_F(RoutingTest, AScriptThatRanInOnePartitionIsKnownInAll) {
  Fill("v");
  host::Tenant tenant = Connect(0);
  EXPECT_THAT(tenant.Do({"EVALSHA", kShaOfGet, "1", KeyIn(1)}), StartsWith("-NOSCRIPT"));
  EXPECT_EQ(tenant.Do({"EVAL", kGet, "1", KeyIn(3)}), "v");
  EXPECT_EQ(tenant.Do({"SCRIPT", "EXISTS", kShaOfGet, "other"}), "[1 0]");
  EXPECT_THAT(Pipe(tenant, {{"EVALSHA", kShaOfGet, "1", KeyIn(1)},
                            {"SET", KeyIn(1), "w"},
                            {"EVALSHA_RO", kShaOfGet, "1", KeyIn(2)},
                            {"MULTI"},
                            {"APPEND", KeyIn(4), "v"},
                            {"EVALSHA", kShaOfGet, "1", KeyIn(4)},
                            {"EXEC"}}),
              ElementsAre("v", "OK", "v", "OK", "QUEUED", "QUEUED", "[2 vv]"));
  EXPECT_EQ(tenant.Do({"SCRIPT", "FLUSH"}), "OK");
  EXPECT_EQ(tenant.Do({"SCRIPT", "EXISTS", kShaOfGet}), "[0]");
  // As ioredis sends them.
  EXPECT_THAT(Pipe(tenant, {{"EVAL", kGet, "1", KeyIn(3)}, {"EVALSHA", kShaOfGet, "1", KeyIn(2)}}),
              ElementsAre("v", "v"));
  EXPECT_EQ(tenant.Do({"SCRIPT", "LOAD", kGet}), kShaOfGet);
  EXPECT_EQ(tenant.Do({"EVALSHA", kShaOfGet, "1", KeyIn(0)}), "v");
}

TEST_F(RoutingTest, WhatAnyPartitionPublishesIsHeardOnceIfItCommits) {
  host::Tenant subscriber = Connect(1);
  ASSERT_EQ(subscriber.Do({"SUBSCRIBE", "news"}), "[subscribe news 1]");
  host::Tenant tenant = Connect(0);
  const std::string key = KeyIn(2);
  EXPECT_EQ(tenant.Do({"PUBLISH", "news", "1"}), "1");
  EXPECT_EQ(Pipe(tenant, {{"GET", key},
                          {"GET", KeyIn(1)},
                          {"MULTI"},
                          {"PUBLISH", "news", "2"},
                          {"SET", key, "v"},
                          {"PUBLISH", "other", "-"},
                          {"PUBLISH", "news", "3"},
                          {"EXEC"}})
                .back(),
            "[1 OK 0 1]");
  const std::string script = "redis.call('PUBLISH', 'news', '4') return redis.call('GET', ARGV[1])";
  EXPECT_THAT(tenant.Do({"EVAL", script, "1", key, KeyIn(2, 1)}), StartsWith("-CROSSSLOT"));
  EXPECT_EQ(tenant.Do({"EVAL", script, "0", key}), "v");
  EXPECT_EQ(Pipe(tenant, {{"WATCH", key}, {"MULTI"}, {"PUBLISH", "news", "5"}, {"EXEC"}}).back(),
            "[1]");
  for (int i = 1; i <= 5; ++i) EXPECT_EQ(subscriber.Receive(), fmt::format("[message news {}]", i));
  EXPECT_EQ(subscriber.Receive(1s), "(silence)");
}

// Bug 30.23.
TEST_F(RoutingTest, NoCommandRunsAfterARefusedBlockThatWouldHaveChangedTheFamily) {
  CreateRequest request = Big();
  request.names = {"two"};
  request.families = {"first", "second"};
  ASSERT_EQ(Create(request), "");
  const std::string key = KeyIn(2);
  const auto select_and_set = [&](host::Tenant& tenant, const std::string& other) {
    const Words replies = Pipe(tenant, {{"MULTI"},
                                        {"SELECT", "1"},
                                        {"SET", key, "v"},
                                        {"SET", other, "v"},
                                        {"EXEC"},
                                        {"SET", "next", "v"}});
    return Words(replies.end() - 2, replies.end());
  };
  host::Tenant refused = Connect(0, "two");
  EXPECT_THAT(select_and_set(refused, KeyIn(3)), ElementsAre(StartsWith("-CROSSSLOT"), "(closed)"));
  EXPECT_EQ(Do(0, {"GET", "next"}, "two"), "(nil)");

  // As in Redis, a null leaves the connection open.
  host::Tenant overtaken = Connect(0, "two");
  ASSERT_THAT(Pipe(overtaken, {{"WATCH", key}, {"SET", key, "w"}}), testing::Each("OK"));
  EXPECT_THAT(select_and_set(overtaken, key), ElementsAre("(nil)", "OK"));
}

TEST_F(RoutingTest, SlotsThatNobodyServesFailOnlyTheirOwnCommands) {
  const Partitions records = Records();
  const std::string key = KeyIn(2);
  host::Tenant tenant = Connect(0);
  Fill("v");
  // It gives up its slots to nobody.
  replication::Replica& leader = *rig.replicas(LeaderOf(1), records[1].id).Find(records[1].id);
  const HashSlot kept = SlotOf(KeyIn(1, 1));
  leader.store().Append({leader.primary()->epoch(), leader.primary()->logged_time(), true,
                         Bytes(Encode(engine::Edit{.slots = SlotSet{{{kept, kept}}}}))});
  ASSERT_EQ(tenant.Do({"SET", KeyIn(1, 1), "v"}), "OK");
  EXPECT_THAT(Pipe(tenant, {{"SET", KeyIn(1), "w"},
                            {"APPEND", key, "w"},
                            {"DBSIZE"},
                            {"GET", key},
                            {"FLUSHDB"},
                            {"GET", key}}),
              ElementsAre(StartsWith("-TRYAGAIN"), "2", StartsWith("-TRYAGAIN"), "vw",
                          StartsWith("-ERR outcome unknown"), "(nil)"));
}

TEST_F(RoutingTest, EveryPartitionRefusesAPasswordThatHasBeenChanged) {
  host::Tenant tenant = Connect(0);
  std::vector<Words> sets(kPartitions);
  for (std::uint32_t i = 0; i < kPartitions; ++i) sets[i] = {"SET", KeyIn(i), "v"};
  // The first's record is then of a later version than any other.
  for (int moves = 0; moves < 6; ++moves)
    rig.Must(MoveDatabase(Operator(), "big:0", fmt::format("host-{}", moves % Rig::kHosts)));
  ASSERT_EQ(tenant.Do({"AUTH", "big", "secret"}), "OK");
  ASSERT_THAT(Pipe(tenant, sets), testing::Each("OK"));
  rig.Must(ChangeDatabase(Operator(), "big",
                          {.password = catalog::HashPassword("another", 1, world.random())}));
  EXPECT_THAT(Pipe(tenant, sets), testing::Each(testing::AnyOf(HasSubstr("password"), "(closed)")));
}

TEST_F(RoutingTest, AHostFindsEveryPartitionWithoutTheCatalog) {
  Fill("v");
  LoseTheCatalog();
  for (std::size_t host = 1; host < Rig::kHosts; ++host)
    EXPECT_EQ(Connect(host).Do({"DBSIZE"}), std::to_string(kPartitions));
}

}  // namespace
}  // namespace neap::admin
