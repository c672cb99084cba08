// What one partition answers to keys of several slots, and to keys of another partition.
#include "redis/pending_batch.h"
#include "tests/admin/partitioned.h"

namespace neap::admin {
namespace {

using testing::ElementsAre;
using testing::StartsWith;
using Words = std::vector<std::string>;

class PartitionSlotsTest : public PartitionedTest {
 protected:
  void SetUp() override { ASSERT_EQ(Create(Big()), ""); }

  // Sends them as one pipeline. Each reply is cut to its first word.
  Words Pipe(const std::vector<Words>& commands) {
    redis::Client client(rig.desk().runtime(), rig.desk().network(), nodes.at("host-0").client);
    rig.Must(client.LogIn("big", "secret", 5s));
    for (const Words& words : commands)
      client.Send(std::vector<std::string_view>(words.begin(), words.end()));
    Words replies;
    while (replies.size() < commands.size()) {
      const redis::Reply reply = rig.Must(client.Receive(5s));
      replies.push_back(reply.kind == redis::Reply::Kind::kArray
                            ? "array"
                            : reply.text.substr(0, reply.text.find(' ')));
    }
    return replies;
  }

  replication::Replica& Leader() {
    const catalog::Database record = Records()[1];
    return *rig.replicas(NumberOf(record.config.primary), record.id).Find(record.id);
  }

  const std::string a = KeyIn(1);
  const std::string b = KeyIn(1, 1);
  const std::string foreign = KeyIn(2);
};

TEST_F(PartitionSlotsTest, KeysOfTwoSlotsAreRefusedEvenInOnePartition) {
  ASSERT_EQ(Do(1, {"RPUSH", a + "list", "1"}), "1");
  for (const Words& command : std::vector<Words>{
           {"MSET", a, "1", b, "2"},
           {"MSET", a, "1", foreign, "2"},
           {"MGET", foreign, a},
           {"DEL", a + "list", b},
           {"RENAME", a + "list", b},
           {"BLPOP", a + "list", b, "0"},
           {"BLPOP", a, b, "0"},
           {"LMPOP", "2", a + "list", b, "LEFT"},
           {"XREAD", "BLOCK", "0", "STREAMS", a, b, "$", "$"},
           {"BITOP", "OR", a, b},
           {"ZUNIONSTORE", a, "1", b},
           {"SORT", a + "list", "STORE", b},
           {"SORT", a + "list", "GET", b + "*"},
           {"EVAL", "return 1", "2", a, b},
           {"EVAL", "redis.call('SET', KEYS[1], 1) redis.call('SET', ARGV[1], 1)", "1", a, b},
           {"EVAL", "redis.call('SET', ARGV[1], 1) redis.pcall('GET', ARGV[2]) return 1", "0", a,
            b},
           {"EVAL", "redis.call('SET', KEYS[1], 1) return redis.call('DBSIZE')", "1", a},
           {"EVAL", "return redis.pcall('FLUSHDB')", "0"}}) {
    EXPECT_THAT(Do(1, command), StartsWith("-CROSSSLOT ")) << command[0] << " " << command[1];
    EXPECT_EQ(Do(1, {"DBSIZE"}), "1");
    EXPECT_EQ(Do(1, {"LLEN", a + "list"}), "1");
  }
}

TEST_F(PartitionSlotsTest, KeysWithOneTagWorkTogether) {
  EXPECT_EQ(Do(1, {"MSET", a + "x", "1", a + "y", "2"}), "OK");
  const std::string fill = "for i = 1, 2000 do redis.call('HSET', KEYS[1] .. 'h', i, i) end";
  EXPECT_EQ(Do(1, {"EVAL", fill, "1", a}), "(nil)");
  EXPECT_EQ(Do(1, {"RENAME", a + "h", a + "g"}), "OK");
  EXPECT_EQ(Do(1, {"HGET", a + "g", "1234"}), "1234");
  EXPECT_EQ(Do(1, {"SET", b, "1"}), "OK");
  EXPECT_EQ(Do(1, {"DBSIZE"}), "4");
  EXPECT_THAT(Pipe({{"KEYS", "*"}, {"RANGE", "a", "~"}, {"SCAN", "0", "TYPE", "string"}}),
              testing::Each("array"));
  EXPECT_EQ(Do(1, {"DELRANGE", "a", "~"}), "OK");
  EXPECT_EQ(Do(1, {"DBSIZE"}), "0");
}

TEST_F(PartitionSlotsTest, EachCommandOfAPipelineIsJudgedAlone) {
  EXPECT_THAT(Pipe({{"SET", a, "1"},
                    {"SET", b, "2"},
                    {"SET", foreign, "3"},
                    {"MSET", a, "4", b, "4"},
                    {"GET", a},
                    {"GET", foreign},
                    {"GET", b}}),
              ElementsAre("OK", "OK", "OK", "CROSSSLOT", "1", "3", "2"));
}

TEST_F(PartitionSlotsTest, ABlockIsJudgedAsAWholeWithItsWatchedKeys) {
  const auto exec = [&](std::vector<Words> commands) {
    commands.push_back({"EXEC"});
    return Pipe(commands).back();
  };
  EXPECT_EQ(exec({{"MULTI"}, {"SET", a, "1"}, {"SET", b, "1"}}), "CROSSSLOT");
  EXPECT_EQ(exec({{"MULTI"}, {"SET", a, "1"}, {"KEYS", "*"}}), "CROSSSLOT");
  EXPECT_EQ(exec({{"MULTI"}, {"SET", a, "1"}, {"EVAL", "redis.call('GET', ARGV[1])", "0", b}}),
            "CROSSSLOT");
  EXPECT_EQ(exec({{"WATCH", b}, {"MULTI"}, {"SET", a, "1"}}), "CROSSSLOT");
  EXPECT_EQ(exec({{"WATCH", foreign}, {"MULTI"}, {"SET", a, "1"}}), "CROSSSLOT");
  EXPECT_EQ(exec({{"WATCH", foreign}, {"WATCH", a}, {"MULTI"}, {"SET", a, "1"}}), "CROSSSLOT");
  EXPECT_EQ(exec({{"WATCH", a}, {"WATCH", foreign}, {"MULTI"}, {"SET", a, "1"}}), "CROSSSLOT");
  EXPECT_EQ(exec({{"MULTI"}, {"SET", a, "1"}, {"SCRIPT", "FLUSH"}}), "CROSSSLOT");
  EXPECT_EQ(Do(1, {"DBSIZE"}), "0");
  EXPECT_EQ(exec({{"WATCH", a}, {"MULTI"}, {"SET", a, "1"}, {"PING"}, {"SET", a + "x", "1"}}),
            "array");
  EXPECT_EQ(Do(1, {"DBSIZE"}), "2");
}

TEST_F(PartitionSlotsTest, ABatchEndsAtAForeignKeyAndNamesItsSlot) {
  redis::PendingBatch steps;
  steps.Add(redis::Access::kGrow, 0, std::array<std::string_view, 3>{"set", a, "1"});
  steps.Add(redis::Access::kGrow, 0,
            std::array<std::string_view, 4>{"eval", "redis.call('SET', ARGV[1], 1)", "0", foreign});
  steps.Add(redis::Access::kGrow, 0, std::array<std::string_view, 3>{"set", b, "1"});
  const redis::Batch batch = steps.Seal({.room_bytes = kMiB});
  std::string out;
  const auto body = [&](engine::Transaction& transaction) {
    return Execute(batch, transaction, out);
  };
  rig.Must(Leader().primary()->Serve({.writes = true}, body));

  const redis::Footer footer = redis::TakeFooter(out, 0).value();
  EXPECT_EQ(footer.steps_done, 2);
  EXPECT_EQ(footer.foreign_slot, SlotOf(foreign));
  EXPECT_EQ(out, "+OK\r\n-" + redis::ForeignSlotError(SlotOf(foreign)) + "\r\n");
  EXPECT_EQ(Do(1, {"DBSIZE"}), "1");
}

TEST_F(PartitionSlotsTest, NoOtherWriterCanLogAForeignKey) {
  const auto body = [&](engine::Transaction& transaction) -> Task<Result<>> {
    transaction.Put(0, foreign, "v", std::nullopt);
    co_return {};
  };
  EXPECT_THAT(Refusal(Leader().primary()->Serve({.writes = true}, body)),
              testing::HasSubstr("another partition"));
  EXPECT_EQ(Do(1, {"DBSIZE"}), "0");
}

TEST_F(PartitionSlotsTest, AnEditOverrulesTheRecordAndOutlastsARestart) {
  ASSERT_EQ(Do(1, {"SET", a, "1"}), "OK");
  replication::Replica& leader = Leader();
  rig.Must(leader.primary()->engine()->Flush());
  EXPECT_EQ(leader.store().history().manifest().slots, SlotSet::EvenShare(1, kPartitions));

  const engine::Edit edit{.slots = SlotSet{{{SlotOf(a), SlotOf(a)}}}};
  leader.store().Append(
      {leader.primary()->epoch(), leader.primary()->logged_time(), true, Bytes(Encode(edit))});
  ASSERT_EQ(Do(1, {"SET", a, "1"}), "OK");
  EXPECT_THAT(Do(1, {"SET", b, "1"}), StartsWith("-TRYAGAIN its keys are on their way"));
  rig.RestartEverything();
  world.RunFor(10s);
  EXPECT_EQ(Do(1, {"GET", a}), "1");
  EXPECT_THAT(Do(1, {"GET", b}), StartsWith("-TRYAGAIN its keys are on their way"));
}

}  // namespace
}  // namespace neap::admin
