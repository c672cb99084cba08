// What ordinary use of collections and large strings costs, in bytes logged and in work.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <list>

#include "tests/host/tenant.h"

namespace neap::host {
namespace {

using Command = std::vector<std::string>;
using ::testing::HasSubstr;

class Costs : public ::testing::Test {
 protected:
  // Returns the last reply.
  std::string Pipeline(const std::vector<Command>& commands) {
    for (const Command& command : commands) client_.Send(command);
    for (std::size_t i = 1; i < commands.size(); ++i) client_.Receive();
    return client_.Receive();
  }
  std::uint64_t Logged(const std::vector<Command>& commands) {
    const std::uint64_t before = cluster_.Report(0).engines.logged_bytes;
    EXPECT_THAT(Pipeline(commands), testing::Not(testing::StartsWith("-")));
    return cluster_.Report(0).engines.logged_bytes - before;
  }
  void Flush() {
    const auto flush = [](engine::Engine& engine) { return engine.Flush(); };
    ASSERT_TRUE(world_.Run(cluster_.replica(0).primary()->Use(flush)));
  }
  void FailOver() {
    cluster_.machine(0).Kill();
    world_.RunFor(3s);
  }

  Cluster cluster_{4};
  sim::World& world_ = cluster_.world();
  sim::Machine& laptop_ = world_.AddMachine("laptop");
  Tenant client_{cluster_, laptop_, 1};
};

TEST_F(Costs, ASmallChangeToACollectionLogsLittleAndOutlastsAFailover) {
  constexpr int kCount = 300;
  const std::vector<std::function<Command(const std::string&)>> kinds{
      [](const auto& n) { return Command{"ZADD", "z", n, "member:" + n}; },
      [](const auto& n) { return Command{"XADD", "x", "*", "field", "value:" + n}; },
      [](const auto& n) { return Command{"LPUSH", "l", "element:" + n}; },
      [](const auto& n) { return Command{"HSET", "h", "field:" + n.substr(0, 2), n}; },
      [](const auto& n) { return Command{"SADD", "s", n}; }};
  for (const auto& kind : kinds) {
    std::vector<Command> commands(kCount);
    for (int i = 0; i < kCount; ++i) commands[i] = kind(std::to_string(i * 7919 % 1000));
    EXPECT_LT(Logged(commands) / kCount, 150) << commands[0][0];
  }
  const std::vector<Command> read{{"MULTI"},
                                  {"ZRANGE", "z", "0", "-1", "WITHSCORES"},
                                  {"XRANGE", "x", "-", "+"},
                                  {"LRANGE", "l", "0", "-1"},
                                  {"HGETALL", "h"},
                                  {"SMEMBERS", "s"},
                                  {"EXEC"}};
  const std::string before = Pipeline(read);
  EXPECT_THAT(before, HasSubstr("member:919 919"));
  FailOver();
  EXPECT_EQ(Pipeline(read), before);
}

TEST_F(Costs, SoDoesOneToALargeString) {
  ASSERT_EQ(client_.Do({"SET", "k", std::string(5000, '.')}), "OK");
  EXPECT_LT(Logged({{"APPEND", "k", "end"},
                    {"SETRANGE", "k", "4998", "ab"},
                    {"EXPIRE", "k", "1000"},
                    {"SETBIT", "k", std::to_string((8 * 5004) + 1), "1"},
                    {"BITFIELD", "k", "SET", "u8", "#4997", "33", "INCRBY", "u4", "#9995", "1"},
                    {"GETEX", "k", "EX", "2000"}}),
            150);
  FailOver();
  EXPECT_EQ(client_.Do({"GETRANGE", "k", "4996", "-1"}), std::string(".\"abend\0@", 9));
  EXPECT_THAT(client_.Do({"TTL", "k"}), testing::StartsWith("199"));
}

TEST_F(Costs, AFewBitsOfALargeBitmapFitOneTransaction) {
  ASSERT_EQ(client_.Do({"SETBIT", "seen", "79999999", "1"}), "0");
  std::vector<Command> block{{"MULTI"}};
  for (int i = 1; i <= 7; ++i) block.push_back({"SETBIT", "seen", std::to_string(i << 23), "1"});
  block.push_back({"EXEC"});
  EXPECT_EQ(Pipeline(block), "[0 0 0 0 0 0 0]");
  EXPECT_EQ(client_.Do({"BITCOUNT", "seen"}), "8");
}

TEST_F(Costs, AtItsQuotaAWorkerCanLockTheJobThatItTakes) {
  Random random(1);
  for (int job = 0; job < 200; ++job) client_.Do({"RPUSH", "jobs", std::to_string(random.Next())});
  Flush();
  cluster_.Change([](catalog::Database& record) { record.settings.max_bytes = kKiB; });
  world_.RunFor(1s);
  const auto take = [this](const std::string& queue, std::size_t lock_bytes) {
    const std::string script =
        "local job = redis.call('LMOVE', KEYS[1], 'active', 'LEFT', 'LEFT') "
        "return redis.call('SET', 'lock:' .. tostring(job), ARGV[1])";
    return client_.Do({"EVAL", script, "1", queue, std::string(lock_bytes, 'w')});
  };
  EXPECT_EQ(take("jobs", 100), "OK");
  EXPECT_THAT(take("jobs", 20'000), HasSubstr("its limit is"));
  EXPECT_THAT(take("empty", 100), HasSubstr("its limit is"));
  EXPECT_THAT(client_.Do({"RPUSH", "jobs", "more"}), HasSubstr("its limit is"));
  EXPECT_THAT(Pipeline({{"LPOP", "jobs"}, {"SET", "new", std::string(999, 'v')}}),
              HasSubstr("its limit is"));
}

TEST_F(Costs, ScansThatKeepMeetingDeletedFieldsBringARewrite) {
  cluster_.Change([](catalog::Database& record) {
    record.settings.interval = 24h;
    record.settings.slice_bytes = 8 * kMiB;
  });
  const auto fields = [](Command command, int first, bool with_values) {
    for (int field = first; field < 20'000; ++field) {
      command.insert(command.end(), with_values ? 2 : 1, std::to_string(field));
    }
    return command;
  };
  // Beside so much that is alive, the space that they take is not worth a rewrite.
  Random random(1);
  for (int key = 0; key < 40; ++key) {
    std::string noise(100 * kKiB, '\0');
    for (char& byte : noise) byte = static_cast<char>(random.Next());
    client_.Do({"SET", std::to_string(key), noise});
  }
  ASSERT_EQ(client_.Do(fields({"HSET", "h"}, 0, true)), "20000");
  Flush();
  ASSERT_EQ(client_.Do(fields({"HDEL", "h"}, 30, false)), "19970");
  const auto stored = [this] {
    std::uint64_t entries = 0;
    for (const engine::Slice& slice :
         cluster_.replica(0).store().history().manifest().families.back().slices) {
      for (const engine::Run& run : slice.runs) entries += run.counts.entries;
    }
    return entries;
  };
  world_.RunFor(30s);
  ASSERT_GT(stored(), 20'000);
  for (int scan = 0; scan < 40; ++scan) {
    client_.Do({"HKEYS", "h"});
    world_.RunFor(1s);
  }
  EXPECT_LT(stored(), 100);
}

class Consumers : public Costs {
 protected:
  void Block(const std::string& group, int count, std::size_t host = 3) {
    client_.Do({"XGROUP", "CREATE", "s", group, "$", "MKSTREAM"});
    for (int i = 0; i < count; ++i) {
      consumers_.emplace_back(cluster_, laptop_, host)
          .Send(
              {"XREADGROUP", "GROUP", group, "c", "COUNT", "1", "BLOCK", "0", "STREAMS", "s", ">"});
    }
    world_.RunFor(20ms);
  }

  std::list<Tenant> consumers_;
};

// One that is woken at a frozen host holds a DEL up, which shows who has been.
TEST_F(Consumers, AnEntryWakesOnlyTheFirstFewOfEachGroup) {
  Block("a", 5, 2);
  Tenant& first = consumers_.front();
  Block("b", 1, 2);
  Tenant& other = consumers_.back();
  Block("a", 1);
  cluster_.machine(3).runtime().Pause();
  const std::string id = client_.Do({"XADD", "s", "*", "f", "v"});
  EXPECT_THAT(first.Receive(100ms), HasSubstr(id));
  EXPECT_THAT(other.Receive(100ms), HasSubstr(id));
  client_.Send({"DEL", "s"});
  EXPECT_EQ(client_.Receive(200ms), "1");
}

// 14.5
TEST_F(Consumers, AnEntryCostsNoMoreIfManyAreIdle) {
  const auto link = cluster_.replicas(3).context().links.To(cluster_.Record().config.primary);
  const auto bytes_for_an_entry = [&] {
    world_.RunFor(200ms);
    const std::uint64_t before = link->carried_bytes();
    client_.Do({"XADD", "s", "*", "f", "v"});
    world_.RunFor(100ms);
    return link->carried_bytes() - before;
  };
  Block("a", 40);
  const std::uint64_t few = bytes_for_an_entry();
  Block("a", 360);
  EXPECT_LT(bytes_for_an_entry(), 2 * few);
}

TEST_F(Consumers, NorIfTheirHostIsSlowForAMoment) {
  const auto link = cluster_.replicas(3).context().links.To(cluster_.Record().config.primary);
  Block("a", 400);
  const auto bytes_for_an_entry = [&](Duration pause) {
    world_.RunFor(500ms);
    const std::uint64_t before = link->carried_bytes();
    cluster_.machine(3).runtime().Pause();
    client_.Send({"XADD", "s", "*", "f", "v"});
    world_.RunFor(pause);
    cluster_.machine(3).runtime().Resume();
    client_.Receive();
    world_.RunFor(100ms);
    return link->carried_bytes() - before;
  };
  const std::uint64_t usual = bytes_for_an_entry(0ms);
  EXPECT_LT(bytes_for_an_entry(60ms), 2 * usual);
}

TEST_F(Consumers, ALoneOneAmongManyAtAFrozenHostIsServedToo) {
  Block("a", 100);
  Block("a", 1, 2);
  Tenant& alive = consumers_.back();
  Block("a", 1);
  cluster_.machine(3).runtime().Pause();
  const std::string id = client_.Do({"XADD", "s", "*", "f", "v"});
  EXPECT_THAT(alive.Receive(400ms), HasSubstr(id));
}

TEST_F(Consumers, OneIsServedSoonBehindManyAtAFrozenHost) {
  Block("a", 100);
  Block("a", 1, 2);
  cluster_.machine(3).runtime().Pause();
  const std::string id = client_.Do({"XADD", "s", "*", "f", "v"});
  EXPECT_THAT(consumers_.back().Receive(100ms), HasSubstr(id));
}

// 26.141: the last waits for others at each of its streams, and then again at the first.
TEST_F(Consumers, KeepTheirOrderThoughOneHasWaitedThroughEarlierEntries) {
  for (int delay = 8; delay <= 11; ++delay) {
    cluster_.machine(3).network().conditions().latency = {delay * 1ms, delay * 1ms};
    client_.Do({"FLUSHDB"});
    for (const char* key : {"s", "t"}) client_.Do({"XGROUP", "CREATE", key, "g", "$", "MKSTREAM"});
    std::list<Tenant> tenants;
    const auto block = [&](std::size_t host, const Command& streams) -> Tenant& {
      Command command{"XREADGROUP", "GROUP", "g", "c", "BLOCK", "1000", "STREAMS"};
      command.insert(command.end(), streams.begin(), streams.end());
      tenants.emplace_back(cluster_, laptop_, host).Send(command);
      world_.RunFor(200ms);
      return tenants.back();
    };
    Tenant& first = block(3, {"s", ">"});
    Tenant& second = block(3, {"s", ">"});
    Tenant& other = block(3, {"t", ">"});
    Tenant& last = block(0, {"s", "t", ">", ">"});
    client_.Do({"XADD", "s", "1-1", "f", "v"});
    client_.Do({"XADD", "t", "2-1", "f", "v"});
    client_.Do({"XADD", "s", "3-1", "f", "v"});
    EXPECT_THAT(first.Receive(), HasSubstr("1-1")) << delay;
    EXPECT_THAT(other.Receive(), HasSubstr("2-1")) << delay;
    EXPECT_THAT(second.Receive(), HasSubstr("3-1")) << delay;
    EXPECT_EQ(last.Receive(), "(nil)") << delay;
  }
}

TEST_F(Consumers, AllAreServedIfThereIsEnough) {
  Pipeline(std::vector<Command>(10, {"XADD", "s", "*", "f", "v"}));
  Block("a", 10);
  ASSERT_EQ(client_.Do({"XGROUP", "SETID", "s", "a", "0"}), "OK");
  for (Tenant& consumer : consumers_) EXPECT_THAT(consumer.Receive(200ms), HasSubstr("[f v]"));
}

TEST_F(Consumers, AndAllHearThatTheirGroupHasGone) {
  Block("a", 10);
  ASSERT_EQ(client_.Do({"XGROUP", "DESTROY", "s", "a"}), "1");
  for (Tenant& consumer : consumers_) EXPECT_THAT(consumer.Receive(200ms), HasSubstr("NOGROUP"));
}

}  // namespace
}  // namespace neap::host
