// Reads of data that is far larger than the cache, and is not in the page cache either.
#include <gtest/gtest.h>

#include "redis/client.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

constexpr Duration kLimit = 15s;
constexpr Duration kReadTime = 10ms;
constexpr std::size_t kKeys = 2000;

std::string Key(std::size_t number) { return fmt::format("key-{:04}", number); }

std::string Value(std::size_t number) {
  Random random(number);
  std::string value;
  while (value.size() < 300) value += std::to_string(random.Next());
  return value;
}

class ColdReads : public testing::Test {
 protected:
  ColdReads() {
    cluster.Change([](catalog::Database& record) {
      record.settings.slice_bytes = 256 * kKiB;
      record.settings.interval = 24h;
    });
    Options options = cluster.OptionsOf(0);
    options.cores = options.shards + 1;
    options.cache_bytes = 96 * kKiB;
    cluster.machine(0).Kill();
    cluster.Start(0, options);
    NEAP_CHECK(cluster.Settle());
    for (std::size_t key = 0; key < kKeys;) {
      std::vector<std::string> command{"MSET"};
      for (; command.size() < 100; ++key) command.insert(command.end(), {Key(key), Value(key)});
      NEAP_CHECK(cluster.Do(0, command) == "OK");
    }
    Rewrite();
    disk.conditions().cache_hit_chance = 0;
    reader.emplace(outside.runtime(), outside.network(), "host-0:1");
    NEAP_CHECK(world.Run(reader->LogIn("acme", "secret", kLimit)));
    ReadScattered(500);
  }

  void Rewrite() {
    const std::uint64_t before = cluster.Report(0).engines.rewrites;
    const Instant now = cluster.machine(0).runtime().WallTime();
    cluster.Change([&](catalog::Database& record) { record.settings.purge_before = now; });
    world.RunFor(20s);
    NEAP_CHECK(cluster.Report(0).engines.rewrites > before);
  }

  std::string Read(std::size_t key) {
    return world.Run(reader->Call({"GET", Key(key)}, kLimit)).value().text;
  }
  void ReadScattered(std::size_t count) {
    for (; count > 0; --count) {
      const std::size_t key = random.Below(kKeys);
      ASSERT_EQ(Read(key), Value(key));
    }
  }
  // In reads of the disk, one after another.
  std::int64_t TimeOf(const std::function<void()>& reads) {
    const sim::Latency usual = std::exchange(disk.conditions().latency, {kReadTime, kReadTime});
    const Uptime began = outside.runtime().Now();
    reads();
    disk.conditions().latency = usual;
    return (outside.runtime().Now() - began) / kReadTime;
  }

  Task<> KeepDesksOpen() {
    redis::Client client(outside.runtime(), outside.network(), "host-0:1");
    NEAP_CHECK(co_await client.LogIn("acme", "secret", kLimit));
    while (co_await client.Call({"PING"}, kLimit)) {
    }
  }
  void OpenDesks() {
    cluster.machine(0).runtime().SetLoad(0.9);
    for (int i = 0; i < 8; ++i) crowd.Spawn(KeepDesksOpen());
    world.RunFor(200ms);
    ReadScattered(5);
  }

  Random random{1};
  Cluster cluster;
  sim::World& world = cluster.world();
  sim::Disk& disk = cluster.machine(0).disk();
  sim::Machine& outside = world.AddMachine("readers");
  std::optional<redis::Client> reader;
  Scope crowd;
};

TEST_F(ColdReads, ADeskReadsTheDiskItself) {
  OpenDesks();
  ReadScattered(200);
  world.RunFor(100ms);
  EXPECT_GT(cluster.desks(0).commands, 180);
}

TEST_F(ColdReads, AWriteThatComesWhileADeskReadsIsSeen) {
  OpenDesks();
  disk.conditions().latency = {50ms, 50ms};
  reader->Send({"MGET", Key(1), Key(1001), Key(1501)});
  world.RunFor(10ms);
  disk.conditions().latency = {};
  ASSERT_EQ(cluster.Do(0, {"MSET", Key(1), "new", Key(1001), "new"}), "OK");
  const redis::Reply reply = world.Run(reader->Receive(kLimit)).value();
  EXPECT_EQ(reply.items.at(0).text, "new");
  EXPECT_EQ(reply.items.at(1).text, "new");
  EXPECT_EQ(reply.items.at(2).text, Value(1501));
}

TEST_F(ColdReads, AKeyThatADeskCannotReadIsNeverCalledAbsent) {
  OpenDesks();
  disk.conditions().read_error_chance = 1;
  const std::string reply = Read(1001);
  EXPECT_TRUE(reply == Value(1001) || reply.starts_with("TRYAGAIN") ||
              reply.starts_with("ERR cannot read"))
      << reply;
  disk.conditions().read_error_chance = 0;
  crowd.Cancel();
  world.RunFor(30s);
  EXPECT_EQ(Read(1001), Value(1001));
}

TEST_F(ColdReads, AClientDoesNotWaitForADesksStuckRead) {
  OpenDesks();
  disk.Stall(1h);
  reader->Send({"GET", Key(1001)});
  world.RunFor(200ms);
  crowd.Cancel();
  const std::string reply = world.Run(reader->Receive(kLimit)).value().text;
  EXPECT_TRUE(reply == Value(1001) || reply.starts_with("TRYAGAIN")) << reply;
}

TEST_F(ColdReads, TheKeysOfOneCommandAreReadTogether) {
  std::vector<std::string> command{"EXISTS"};
  for (std::size_t key = 0; key < kKeys; key += 40) command.push_back(Key(key));
  EXPECT_LE(TimeOf([&] { EXPECT_EQ(cluster.Do(0, command), "50"); }), 3);
}

TEST_F(ColdReads, AndNoneIsEvictedBeforeTheCommandHasUsedIt) {
  for (std::size_t first = 0; first < 40; ++first) {
    std::vector<std::string> command{"EXISTS"};
    for (std::size_t key = first; key < kKeys; key += 40) command.push_back(Key(key));
    const std::int64_t reads = TimeOf([&] { EXPECT_EQ(cluster.Do(0, command), "50"); });
    EXPECT_LE(reads, 3) << first;
    ReadScattered(20);
  }
}

TEST_F(ColdReads, SoAreThoseOfAPipeline) {
  const auto pipeline = [&] {
    for (std::size_t key = 0; key < kKeys; key += 40) reader->Send({"GET", Key(key)});
    for (std::size_t key = 0; key < kKeys; key += 40) {
      ASSERT_EQ(world.Run(reader->Receive(kLimit)).value().text, Value(key));
    }
  };
  EXPECT_LE(TimeOf(pipeline), 4);
}

TEST_F(ColdReads, HotKeysAreStillCachedAfterARewrite) {
  const auto read_hot_keys = [&] {
    for (std::size_t key = 100; key < kKeys; key += 100) ASSERT_EQ(Read(key), Value(key));
  };
  for (int i = 0; i < 3; ++i) read_hot_keys();
  ASSERT_EQ(Read(0), Value(0));
  ASSERT_EQ(cluster.Do(0, {"SET", Key(0), "new"}), "OK");
  Rewrite();
  EXPECT_LE(TimeOf(read_hot_keys), 4);
  EXPECT_EQ(Read(0), "new");
}

}  // namespace
}  // namespace neap::host
