// On a full disk, and far past its quota, a database takes whatever leaves less of it.
#include <gmock/gmock.h>

#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using Command = std::vector<std::string>;

constexpr int kMembers = 60;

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

  Cluster cluster_{3};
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

TEST_P(Removals, AreNoExcuseToStoreAValueAgain) {
  ExpectRefused({"EXPIRE", "string", "100"});
  ExpectRefused({"EXPIRE", "list", "100"});
  ExpectRefused({"SET", "string", std::string(19'999, 's')});
  EXPECT_EQ(Do({"SET", "string", "short"}), "OK");
}

INSTANTIATE_TEST_SUITE_P(FullDiskOrQuota, Removals, testing::Bool());

}  // namespace
}  // namespace neap::host
