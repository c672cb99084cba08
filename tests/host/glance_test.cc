// A read that a desk answers by itself keeps every rule that one on the loop does.
#include <gtest/gtest.h>

#include "redis/client.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

constexpr Duration kLimit = 15s;

class GlanceTest : public testing::Test {
 protected:
  GlanceTest() {
    Options options = cluster.OptionsOf(0);
    options.cores = options.shards + 1;
    cluster.machine(0).Kill();
    cluster.Start(0, options);
    NEAP_CHECK(cluster.Settle());
    cluster.machine(0).runtime().SetLoad(0.9);
    for (int i = 0; i < 8; ++i) crowd.Spawn(KeepDesksOpen());
    reader.emplace(outside.runtime(), outside.network(), "host-0:1");
    NEAP_CHECK(world.Run(reader->LogIn("acme", "secret", kLimit)));
  }

  Task<> KeepDesksOpen() {
    redis::Client client(outside.runtime(), outside.network(), "host-0:1");
    NEAP_CHECK(co_await client.LogIn("acme", "secret", kLimit));
    while (co_await client.Call({"PING"}, kLimit)) {
    }
  }

  std::string Read(std::string_view key) {
    return world.Run(reader->Call({"GET", key}, kLimit)).value().text;
  }
  // How many of the reads a desk answered.
  std::uint64_t Glances(const std::function<void()>& reads) {
    world.RunFor(100ms);
    const std::uint64_t before = cluster.desks(0).commands;
    reads();
    world.RunFor(100ms);
    return cluster.desks(0).commands - before;
  }
  void ReadUntilGlanced(std::string_view key) {
    for (int tries = 0; Glances([&] { Read(key); }) == 0; ++tries) ASSERT_LT(tries, 10);
  }

  Cluster cluster;
  sim::World& world = cluster.world();
  sim::Machine& outside = world.AddMachine("readers");
  std::optional<redis::Client> reader;
  Scope crowd;
};

TEST_F(GlanceTest, APrimaryThatIsCutOffStopsAnsweringWhenItsLeaseEnds) {
  ASSERT_EQ(cluster.Do(0, {"SET", "k", "first"}), "OK");
  ReadUntilGlanced("k");
  cluster.machine(0).runtime().Pause();
  cluster.CutOff(0);
  while (cluster.Do(1, {"SET", "k", "second"}) != "OK") {
  }
  reader->Send({"GET", "k"});
  world.RunFor(10ms);
  cluster.machine(0).runtime().Resume();
  EXPECT_NE(world.Run(reader->Receive(kLimit)).value().text, "first");
}

TEST_F(GlanceTest, NorDoesOneAnswerWhoseClocksStoodStill) {
  ASSERT_EQ(cluster.Do(0, {"SET", "k", "first"}), "OK");
  ReadUntilGlanced("k");
  cluster.machine(0).runtime().PauseWithClocks();
  cluster.CutOff(0);
  while (cluster.Do(1, {"SET", "k", "second"}) != "OK") {
  }
  reader->Send({"GET", "k"});
  world.RunFor(10ms);
  cluster.machine(0).runtime().Resume();
  EXPECT_NE(world.Run(reader->Receive(kLimit)).value().text, "first");
}

TEST_F(GlanceTest, AKeyThatExpiredWhileTheClocksStoodStillIsNotServed) {
  ASSERT_EQ(cluster.Do(0, {"SET", "k", "v"}), "OK");
  ReadUntilGlanced("k");
  ASSERT_EQ(cluster.Do(0, {"PEXPIRE", "k", "300"}), "1");
  cluster.machine(0).runtime().PauseWithClocks();
  world.RunFor(700ms);
  reader->Send({"GET", "k"});
  world.RunFor(10ms);
  cluster.machine(0).runtime().Resume();
  EXPECT_EQ(world.Run(reader->Receive(kLimit)).value().text, "");
}

TEST_F(GlanceTest, AReadThatIsNotConfirmedInTimeIsAnsweredOnceByTheLoop) {
  ASSERT_EQ(cluster.Do(0, {"SET", "k", "first"}), "OK");
  ReadUntilGlanced("k");
  cluster.machine(1).runtime().Pause();
  world.timeline().After(600ms, [this] { cluster.machine(1).runtime().Resume(); });
  const Duration asked = world.elapsed();
  EXPECT_EQ(Glances([&] { EXPECT_EQ(Read("k"), "first"); }), 0);
  EXPECT_GE(world.elapsed() - asked, 600ms);
  EXPECT_EQ(Read("absent"), "");
}

TEST_F(GlanceTest, AWriteIsNotShownBeforeItCommits) {
  ASSERT_EQ(cluster.Do(0, {"SET", "k", "first"}), "OK");
  ReadUntilGlanced("k");
  cluster.machine(1).disk().conditions().sync_latency = {100ms, 100ms};
  const Promise<std::string> written;
  Scope writer;
  writer.Spawn(Fulfil(cluster.Send(0, {"SET", "k", "second"}), written));
  const replication::History& history = cluster.replica(0).store().history();
  ASSERT_TRUE(world.RunUntil([&] { return history.last().index > history.committed(); }));
  const LogIndex logged = history.last().index;
  EXPECT_EQ(Read("k"), "second");
  EXPECT_GE(history.committed(), logged);
}

TEST_F(GlanceTest, AKeyIsSeenToExpireOnlyOnceTheLogHasThatTime) {
  ASSERT_EQ(cluster.Do(0, {"SET", "k", "v", "PX", "1000"}), "OK");
  const Instant expired = world.WallTime() + 1s;
  ReadUntilGlanced("k");
  world.RunFor(expired + 10ms - world.WallTime());
  EXPECT_EQ(Read("k"), "");
  EXPECT_GE(cluster.replica(0).store().history().time(), expired - 10ms);
}

TEST_F(GlanceTest, ALimitOnOperationsHolds) {
  ReadUntilGlanced("k");
  cluster.Change([](catalog::Database& record) { record.settings.max_operations_per_s = 1000; });
  EXPECT_EQ(Glances([&] { Read("k"); }), 0);
}

TEST_F(GlanceTest, AFieldIsReadAtTheDeskAndAWalkOfALargeHashOnTheLoop) {
  const std::string value(100, 'v');
  for (int i = 0; i < 200; ++i) reader->Send({"HSET", "h", std::to_string(i), value});
  for (int i = 0; i < 200; ++i) ASSERT_EQ(world.Run(reader->Receive(kLimit))->integer, 1);
  ReadUntilGlanced("k");
  const auto field = [&] {
    EXPECT_EQ(world.Run(reader->Call({"HGET", "h", "7"}, kLimit))->text, value);
  };
  const auto walk = [&] {
    EXPECT_EQ(world.Run(reader->Call({"HKEYS", "h"}, kLimit))->items.size(), 200);
  };
  // A desk may leave any one read to the loop, as it does if the page cache lacks a block.
  std::uint64_t fields = 0;
  for (int i = 0; i < 10; ++i) fields += Glances(field);
  EXPECT_GE(fields, 7);
  for (int i = 0; i < 10; ++i) EXPECT_EQ(Glances(walk), 0);
}

// They come to more than the cache holds.
TEST_F(GlanceTest, FilesAreReadFromThePageCache) {
  constexpr std::size_t kKeys = 1500;
  const auto value = [](std::size_t i) { return fmt::format("{:0200}", i); };
  for (std::size_t i = 0; i < kKeys; ++i) reader->Send({"SET", fmt::format("k{}", i), value(i)});
  for (std::size_t i = 0; i < kKeys; ++i) ASSERT_EQ(world.Run(reader->Receive(kLimit))->text, "OK");
  ASSERT_TRUE(world.Run(cluster.replica(0).primary()->engine()->Flush()));
  cluster.machine(0).disk().conditions().cache_hit_chance = 1;
  const auto read_all = [&] {
    for (std::size_t i = 0; i < kKeys; ++i) {
      const std::size_t key = i * 997 % kKeys;
      ASSERT_EQ(Read(fmt::format("k{}", key)), value(key));
    }
  };
  EXPECT_GT(Glances(read_all), kKeys * 3 / 4);
}

}  // namespace
}  // namespace neap::host
