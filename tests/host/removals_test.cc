// On a full disk, and far past its quota, a database takes whatever leaves no more of it.
#include <gmock/gmock.h>

#include "tests/host/tenant.h"

namespace neap::host {
namespace {

using Command = std::vector<std::string>;

constexpr int kMembers = 60;
constexpr int kNoisy = 40;

// Of very different lengths, so that the pages above grow as some are taken out.
std::string Member(int number) {
  return fmt::format("{:02}", number) + std::string(number % 2 == 0 ? 1 : 300, 'm');
}

// Whether it is a disk that is full.
class Removals : public testing::TestWithParam<bool> {
 protected:
  Removals() {
    cluster_.Change([](catalog::Database& record) { record.settings.interval = 168h; });
    for (int i = 0; i < kMembers; ++i) {
      Do({"RPUSH", "list", Member(i)});
      Do({"SADD", "set", Member(i)});
      Do({"HSET", "hash", Member(i), "v"});
      Do({"ZADD", "zset", "0", Member(i)});
      Do({"XADD", "stream", fmt::format("1-{}", i + 1), "f", Member(i)});
    }
    for (int i = 0; i < 9; ++i) Do({"ZADD", "long", "0", Member(i * 2) + std::string(5000, 'm')});
    Do({"SET", "string", std::string(20'000, 's')});
    for (int i = 0; i < kNoisy; ++i) {
      std::string noise(50'000, '\0');
      for (char& byte : noise) byte = static_cast<char>(cluster_.world().random().Next());
      Do({"SET", fmt::format("noise-{}", i), noise});
    }
    Do({"SET", "small", "value"});
    Do({"SET", "ballast", std::string(100, 's')});
    cluster_.worker().Kill();
    if (GetParam()) {
      sim::Disk& disk = cluster_.machine(0).disk();
      disk.conditions().capacity_bytes = disk.UsedBytes() + (4 * kMiB);
      cluster_.replicas(0).SetCondition(&replication::Condition::disk_low, true);
    } else {
      cluster_.Change([](catalog::Database& record) { record.settings.max_bytes = 1; });
    }
    cluster_.world().RunFor(1s);
    Do({"DEL", "ballast"});
    cluster_.world().RunFor(5s);
  }

  std::string Do(Command command) { return cluster_.Do(0, std::move(command)); }
  void ExpectRefused(Command command) {
    EXPECT_THAT(Do(std::move(command)),
                testing::HasSubstr(GetParam() ? "disk space" : "its limit"));
  }

  // The reply to EXEC.
  std::string DoBlock(const std::vector<Command>& commands, std::size_t host = 0) {
    Tenant client(cluster_, laptop_, host);
    client.Do({"MULTI"});
    for (const Command& command : commands) client.Do(command);
    return client.Do({"EXEC"});
  }

  Cluster cluster_{3};
  sim::Machine& laptop_ = cluster_.world().AddMachine("laptop");
};

TEST_P(Removals, EmptyEveryKindOfCollection) {
  for (int i = 0; i < kMembers; ++i) {
    ExpectRefused({"SADD", "set", "another"});
    EXPECT_EQ(Do({"LPOP", "list"}), Member(i));
    EXPECT_EQ(Do({"SREM", "set", Member(i)}), "1");
    EXPECT_EQ(Do({"HDEL", "hash", Member(i)}), "1");
    EXPECT_EQ(Do({"ZREM", "zset", Member(i)}), "1");
    EXPECT_EQ(Do({"XDEL", "stream", fmt::format("1-{}", i + 1)}), "1");
  }
}

TEST_P(Removals, MayComeFromAScript) {
  EXPECT_EQ(Do({"EVAL", "return redis.call('ZREM', 'zset', ARGV[1])", "0", Member(3)}), "1");
  EXPECT_EQ(Do({"EVAL", "return redis.call('LPOP', KEYS[1])", "1", "list"}), Member(0));
  for (int i = 0; i < 9; ++i) {
    EXPECT_EQ(Do({"EVAL", "return #redis.call('ZPOPMIN', 'long')", "0"}), "2");
  }
  ExpectRefused({"EVAL", "return redis.call('ZADD', 'zset', 1, 'new')", "0"});
}

// The next member is so much longer that the pages above it grow, and split.
TEST_P(Removals, FromAScriptMayLengthenThePagesAbove) {
  for (int i = 0; i < kMembers; ++i) {
    EXPECT_EQ(Do({"EVAL", "return redis.call('ZREM', 'zset', ARGV[1])", "0", Member(i)}), "1");
  }
}

TEST_P(Removals, AQueueCanBeDrainedByWayOfAnother) {
  for (int i = 0; i < kMembers; ++i) {
    ExpectRefused({"RPUSH", "list", "another"});
    EXPECT_EQ(
        i % 2 == 0
            ? Do({"LMOVE", "list", "working", "LEFT", "RIGHT"})
            : Do({"EVAL", "return redis.call('LMOVE', 'list', 'working', 'LEFT', 'LEFT')", "0"}),
        Member(i));
    EXPECT_EQ(Do({"LREM", "working", "1", Member(i)}), "1");
  }
  EXPECT_EQ(Do({"EXISTS", "list", "working"}), "0");
}

// As BullMQ does.
TEST_P(Removals, AWorkerMayLockTheJobThatItTakes) {
  const std::string take =
      "local job = redis.call('LMOVE', KEYS[1], 'active', 'LEFT', 'LEFT') "
      "redis.call('SET', 'lock', ARGV[1], 'PX', 30000) return job";
  ExpectRefused({"EVAL", take, "1", "no-list", "token"});
  ExpectRefused({"EVAL", take, "1", "list", std::string(10'000, 't')});
  for (int i = 0; i < 3; ++i) {
    EXPECT_EQ(Do({"EVAL", take, "1", "list", "token"}), Member(i));
    EXPECT_EQ(Do({"DEL", "active", "lock"}), "2");
  }
}

TEST_P(Removals, APopIsNoExcuseForTheRestOfItsPipeline) {
  Tenant client(cluster_, laptop_, 0);
  client.Send({"LPOP", "list"});
  client.Send({"SET", "new", std::string(1000, 'n')});
  EXPECT_EQ(client.Receive(), Member(0));
  EXPECT_THAT(client.Receive(), testing::StartsWith("-"));
}

// As Celery does, on another connection.
TEST_P(Removals, AWorkerMayFileTheJobThatItHasPopped) {
  for (int i = 0; i < 3; ++i) {
    const std::string job = Do({"LPOP", "list"});
    ExpectRefused({"HSET", "unacked", "tag", job});
    EXPECT_EQ(DoBlock({{"ZADD", "index", "1", "tag"}, {"HSET", "unacked", "tag", job}}), "[1 1]");
    EXPECT_EQ(DoBlock({{"ZREM", "index", "tag"}, {"HDEL", "unacked", "tag"}}), "[1 1]");
  }
  EXPECT_THAT(DoBlock({{"ZADD", "index", "1", "tag"},
                       {"HSET", "unacked", "tag", std::string(20'000, 'j')}}),
              testing::StartsWith("-"));
}

TEST_P(Removals, OnlyANoteIsFiledWithoutAPop) {
  int filed = 0;
  for (int i = 0; i < 20; ++i) {
    const std::string name = std::to_string(i);
    const std::string reply = DoBlock({{"ZADD", "index" + name, "1", "tag"},
                                       {"HSET", "new" + name, "tag", std::string(1000, 'j')}});
    filed += reply == "[1 1]" ? 1 : 0;
  }
  EXPECT_LE(filed, 8);
}

TEST_P(Removals, NewStreamsAndLargeScriptsAreNewData) {
  ExpectRefused({"XGROUP", "CREATE", "new", "workers", "0", "MKSTREAM"});
  ExpectRefused({"EVAL", "return redis.call('XGROUP', 'CREATE', 'new', 'g', 0, 'MKSTREAM')", "0"});
  ExpectRefused({"SCRIPT", "LOAD", "--" + std::string(9000, 's')});
  // A worker needs these to begin.
  EXPECT_EQ(Do({"XGROUP", "CREATE", "stream", "workers", "0", "MKSTREAM"}), "OK");
  const std::string sha = Do({"SCRIPT", "LOAD", "return redis.call('LPOP', 'list')"});
  EXPECT_EQ(Do({"EVALSHA", sha, "0"}), Member(0));
}

TEST_P(Removals, OverwritesLeaveRoomForAWorkersScript) {
  std::string value(20'000, 's');
  for (int i = 0; i < 100; ++i) {
    for (char& byte : value) byte = static_cast<char>(cluster_.world().random().Next());
    cluster_.world().RunFor(1s);
    Do({"SET", "string", value});
  }
  ExpectRefused({"SET", "string", value});
  const std::string sha = Do({"SCRIPT", "LOAD", "return redis.call('LPOP', 'list')"});
  EXPECT_EQ(Do({"EVALSHA", sha, "0"}), Member(0));
}

// These hosts are so small that it needs the pool to reclaim the old pages on the way.
TEST_P(Removals, AStreamCanBeDrainedByAGroup) {
  cluster_.StartWorker();
  const auto insist = [this](const Command& command) {
    std::string reply = Do(command);
    for (int left = 30; left > 0 && reply.starts_with("-TRYAGAIN"); --left, reply = Do(command)) {
      cluster_.world().RunFor(1s);
    }
    return reply;
  };
  EXPECT_EQ(Do({"XGROUP", "CREATE", "stream", "workers", "0"}), "OK");
  for (int i = 0; i < kMembers; ++i) {
    const std::string id = fmt::format("1-{}", i + 1);
    ExpectRefused({"XADD", "stream", "*", "f", "another"});
    ASSERT_EQ(
        insist({"XREADGROUP", "GROUP", "workers", "first", "COUNT", "1", "STREAMS", "stream", ">"}),
        "");
    ASSERT_EQ(insist({"XCLAIM", "stream", "workers", "second", "0", id}), "");
    EXPECT_EQ(Do({"XACK", "stream", "workers", id}), "1");
    EXPECT_EQ(Do({"XDEL", "stream", id}), "1");
  }
}

TEST_P(Removals, AValueMayBeStoredAgainButNotGrow) {
  EXPECT_EQ(Do({"EXPIRE", "list", "100"}), "1");
  EXPECT_EQ(Do({"RENAME", "small", "a longer name"}), "OK");
  EXPECT_EQ(Do({"SET", "a longer name", "other"}) == "OK", !GetParam());
  ExpectRefused({"SET", "a longer name", "longer"});
  ExpectRefused({"COPY", "a longer name", "copy"});
  // It is larger than all that so small a host allows on a full disk.
  EXPECT_EQ(Do({"EXPIRE", "string", "100"}) == "1", !GetParam());
}

// With no pool, nothing reclaims the old copies.
TEST_P(Removals, AreNoExcuseToStoreAValueAgainWithoutEnd) {
  sim::Disk& disk = cluster_.machine(0).disk();
  const std::uint64_t before = disk.UsedBytes();
  std::uint64_t most = 0;
  for (int i = 0; i < 800; ++i) {
    Do({"EXPIRE", i < 400 ? "string" : fmt::format("noise-{}", i % kNoisy), "10000"});
    most = std::max(most, disk.UsedBytes());
    cluster_.world().RunFor(20ms);
  }
  EXPECT_LT(most, before + (3 * kMiB));
  ExpectRefused({"EXPIRE", "noise-0", "10000"});
  EXPECT_EQ(Do({"LPOP", "list"}), Member(0));
  if (!GetParam()) {
    EXPECT_EQ(DoBlock({{"ZADD", "index", "1", "tag"}, {"HSET", "unacked", "tag", Member(0)}}),
              "[1 1]");
  }
  EXPECT_EQ(Do({"DEL", "noise-0"}), "1");
  EXPECT_EQ(cluster_.InSync().size(), 3);
}

INSTANTIATE_TEST_SUITE_P(FullDiskOrQuota, Removals, testing::Bool());

class WorkersAtTheQuota : public Removals {
 protected:
  void SetQuota(std::uint64_t bytes) {
    cluster_.Change([bytes](catalog::Database& record) { record.settings.max_bytes = bytes; });
    cluster_.world().RunFor(1s);
  }
};

// RQ's worker registers itself before it takes a job.
TEST_P(WorkersAtTheQuota, CanStart) {
  EXPECT_EQ(DoBlock({{"HSET", "rq:worker:new", "queues", "list"},
                     {"SADD", "rq:workers", "rq:worker:new"}}),
            "[1 1]");
  EXPECT_EQ(Do({"SADD", "prefix:_kombu.binding.celeryev", "worker"}), "1");
  ExpectRefused({"HSET", "rq:worker:new", "large", std::string(9000, 'v')});
  EXPECT_THAT(DoBlock({{"SADD", "rq:workers", "another"}, {"SET", "new", "data"}}),
              testing::HasSubstr("its limit"));
}

TEST_P(WorkersAtTheQuota, OneBlocksPopIsNoExcuseForTheNextInItsPipeline) {
  laptop_.network().conditions().split_chance = 0;
  Tenant client(cluster_, laptop_, 0);
  const std::vector<Command> blocks{
      {"MULTI"}, {"LPOP", "list"}, {"EXEC"}, {"MULTI"}, {"SET", "new", std::string(2000, 'v')},
      {"EXEC"}};
  for (const Command& command : blocks) client.Send(command);
  std::vector<std::string> replies;
  while (replies.size() < blocks.size()) replies.push_back(client.Receive());
  EXPECT_THAT(replies, testing::ElementsAre("OK", "QUEUED", "[" + Member(0) + "]", "OK", "QUEUED",
                                            testing::HasSubstr("its limit")));
}

TEST_P(WorkersAtTheQuota, AddNothingToAValueByAPatch) {
  SetQuota(0);
  ASSERT_EQ(Do({"SET", "grown", std::string(2000, 'v')}), "OK");
  SetQuota(1);
  // The first write stores no more than there is, and gives the second a base.
  ExpectRefused({"EVAL",
                 "redis.call('SET', 'grown', ARGV[1]) redis.call('APPEND', 'grown', ARGV[2])", "0",
                 std::string(2000, 'w'), std::string(500, 'a')});
}

TEST_P(WorkersAtTheQuota, AreNotThoseWhoPutBackWhatTheyTake) {
  for (const std::string needless :
       {"redis.call('ZADD', 'spare', 0, 'm') redis.call('ZREM', 'spare', 'm')",
        "redis.call('ZREM', 'zset', ARGV[1]) redis.call('ZADD', 'zset', 1, ARGV[1])",
        "redis.call('LREM', 'list', 1, ARGV[1]) redis.call('LPUSH', 'list', ARGV[1])"}) {
    ExpectRefused(
        {"EVAL", needless + " return redis.call('APPEND', 'new', 'data')", "0", Member(0)});
  }
}

TEST_P(WorkersAtTheQuota, MakeNoRoomByTheNameOfAList) {
  const std::string name(20'000, 'n');
  SetQuota(0);
  ASSERT_EQ(Do({"RPUSH", name, "j"}), "1");
  SetQuota(1);
  Do({"BLPOP", name, "0"});
  ASSERT_EQ(Do({"EXISTS", name}), "0");
  EXPECT_THAT(DoBlock({{"ZADD", "index", "1", "tag"}, {"HSET", "unacked", "tag", name}}),
              testing::HasSubstr("its limit"));
}

TEST_P(WorkersAtTheQuota, MakeNoRoomByPoppingWhatTheyPush) {
  const std::string job(20'000, 'j');
  for (const std::string list : {"pushed", "rq:worker:pushed"}) {
    ASSERT_THAT(DoBlock({{"RPUSH", list, job},
                         {"RENAME", list, "popped"},
                         {"LPOP", "popped"},
                         {"LPOP", "list", "5"}}),
                testing::HasSubstr(job));
    EXPECT_THAT(DoBlock({{"ZADD", "index", "1", list}, {"HSET", "unacked", list, job}}),
                testing::HasSubstr("its limit"));
  }
}

// Each round trades a filed job for list elements, whose pop makes room for nearly two.
TEST_P(WorkersAtTheQuota, MakeNoRoomWithoutEndByJobsThatGoRound) {
  std::string reply;
  const auto file = [&](const std::string& tag, std::size_t size) {
    std::string job(size, '\0');
    for (char& byte : job) byte = static_cast<char>(cluster_.world().random().Next());
    reply = DoBlock({{"ZADD", "index", "1", tag}, {"HSET", tag, tag, job}});
    return reply.starts_with("[");
  };
  Command push{"RPUSH", "jobs"};
  push.resize(502, std::string(100, 'j'));
  SetQuota(0);
  ASSERT_TRUE(file("traded", 60'000));
  SetQuota(1);
  int round = 0;
  for (; round < 100; ++round, cluster_.world().RunFor(1s)) {
    DoBlock({{"HDEL", "traded", "traded"}, {"ZREM", "index", "traded"}, push});
    Do({"LPOP", "jobs", "500"});
    if (!file("traded", 60'000) || !file(std::to_string(round), 40'000)) break;
  }
  EXPECT_GT(round, 0);
  EXPECT_THAT(reply, testing::HasSubstr("its limit")) << round;
}

TEST_P(WorkersAtTheQuota, MakeNoKeysWithoutEndBesideRemovals) {
  constexpr int kRounds = kMembers;
  const auto members = [](const char* verb, int round) {
    Command command{verb, "set"};
    for (int i = 0; i < 10; ++i) command.push_back(fmt::format("{}-{}", round, i));
    return command;
  };
  SetQuota(0);
  for (int round = 0; round < kRounds; ++round) ASSERT_EQ(Do(members("SADD", round)), "10");
  SetQuota(1);
  std::string reply;
  for (int round = 0; round < kRounds; ++round, cluster_.world().RunFor(1s)) {
    std::string name(60'000, '\0');
    for (char& byte : name) byte = static_cast<char>(cluster_.world().random().Next());
    reply = DoBlock({members("SREM", round), {"LMOVE", "list", name, "LEFT", "LEFT"}});
  }
  EXPECT_THAT(reply, testing::HasSubstr("its limit"));
}

TEST_P(WorkersAtTheQuota, FileALargeJobThatWasPoppedBeforeAFailover) {
  const std::string job(10'000, 'j');
  SetQuota(0);
  ASSERT_EQ(Do({"RPUSH", "jobs", job, job}), "2");
  SetQuota(1);
  const auto file = [&](const std::string& tag) {
    return DoBlock({{"ZADD", "index", "1", tag}, {"HSET", "unacked", tag, job}}, /*host=*/1);
  };
  ASSERT_EQ(Do({"LPOP", "jobs"}), job);
  ASSERT_EQ(file("first"), "[1 1]");

  ASSERT_EQ(Do({"LPOP", "jobs"}), job);
  cluster_.machine(0).Kill();
  cluster_.world().RunFor(3s);
  EXPECT_EQ(file("second"), "[1 1]");
  cluster_.world().RunFor(1min);
  EXPECT_THAT(file("third"), testing::HasSubstr("its limit"));
}

INSTANTIATE_TEST_SUITE_P(Quota, WorkersAtTheQuota, testing::Values(false));

}  // namespace
}  // namespace neap::host
