// A primary goes while its databases have many unflushed writes, as they usually do.
#include "base/rare.h"
#include "tests/host/unflushed.h"

namespace neap::host {
namespace {

constexpr std::size_t kValueBytes = 64 * kKiB;

class UnflushedFailover : public testing::Test {
 protected:
  explicit UnflushedFailover(std::uint64_t seed = 1) : cluster(3, seed) {
    KeepWritesUnflushed(cluster, 4 * kGiB);
  }

  static std::string Value(std::size_t key) { return fmt::format("{:0{}}", key, kValueBytes); }
  void Fill(std::size_t size_bytes) {
    for (std::size_t key = 0; key < size_bytes / kValueBytes; ++key) {
      ASSERT_EQ(cluster.Do(0, {"SET", std::to_string(key), Value(key)}), "OK");
    }
  }
  void ExpectFilled(std::size_t size_bytes) {
    for (std::size_t key = 0; key < size_bytes / kValueBytes; ++key) {
      ASSERT_TRUE(cluster.Do(2, {"GET", std::to_string(key)}) == Value(key)) << key;
    }
    EXPECT_EQ(cluster.Do(2, {"DBSIZE"}), std::to_string(size_bytes / kValueBytes));
  }
  std::size_t LogBytes(std::size_t host) { return cluster.replicas(host).context().memory_bytes; }
  // Returns the time at which it came true.
  Duration Await(const std::function<bool()>& condition) {
    for (int ms = 0; ms < 5000 && !condition(); ++ms) world.RunFor(1ms);
    EXPECT_TRUE(condition());
    return world.elapsed();
  }
  void SlowDisks(Duration sync) {
    for (std::size_t host = 0; host < 3; ++host) {
      cluster.machine(host).disk().conditions().sync_latency = {sync, sync};
    }
  }

  Cluster cluster;
  sim::World& world = cluster.world();
};

// Simulated work takes no time, so long turns stand for the replays of the heir's other databases.
struct BusyHeir : UnflushedFailover {
  explicit BusyHeir(std::uint64_t seed) : UnflushedFailover(seed) {}

  void TestBody() override {
    ASSERT_EQ(cluster.Do(0, {"MSET", "deleted", "v", "7", "overwritten"}), "OK");
    Fill(24 * kMiB);
    ASSERT_EQ(cluster.Do(0, {"DEL", "deleted"}), "1");
    ASSERT_GT(LogBytes(1), 24 * kMiB);
    {
      Scope busy;
      for (const std::size_t host : {1, 2}) {
        busy.Spawn([](sim::Runtime& runtime) -> Task<> {
          for (;; runtime.Work(15ms)) co_await io::Yield(runtime);
        }(cluster.machine(host).runtime()));
      }
      cluster.machine(0).Kill();
      const replication::Replica& heir = cluster.replica(1);
      const LogIndex inherited = heir.store().history().last().index;
      const Duration began = Await([&] { return heir.store().history().committed() > inherited; });
      const Duration ended = Await([&] { return heir.primary() && heir.primary()->serving(); });
      replayed_in = ended - began;
      EXPECT_EQ(cluster.Do(1, {"GET", "deleted"}), "(nil)");
    }
    ExpectFilled(24 * kMiB);
  }

  Duration replayed_in{};
};

// A busy simulated loop takes its events in random order, so any one replay may wait many turns.
TEST(BusyHeirs, ReplayWithoutWaitingForTurnsOfTheirLoops) {
  constexpr int kSeeds = 10;
  Duration sum{};
  int slow = 0;
  for (int seed = 1; seed <= kSeeds; ++seed) {
    BusyHeir heir(seed);
    heir.TestBody();
    sum += heir.replayed_in;
    if (heir.replayed_in >= 120ms) ++slow;
  }
  EXPECT_LT(ToSeconds(sum / kSeeds), 0.06);
  EXPECT_LE(slow, 1);
}

TEST_F(UnflushedFailover, TakesUnderHalfASecond) {
  Fill(24 * kMiB);
  cluster.machine(0).Kill();
  const Duration killed = world.elapsed();
  EXPECT_EQ(cluster.Do(1, {"EXISTS", "0"}), "1");
  EXPECT_LT(ToSeconds(world.elapsed() - killed), 0.5);
}

TEST_F(UnflushedFailover, AReplicaMayStopLeadingWhileItsReplayRuns) {
  Fill(2 * kMiB);
  const auto& replays = rare_count<"replication: a replay ran off the loop">;
  const std::uint64_t before = replays;
  cluster.machine(0).Kill();
  for (const Duration end = world.elapsed() + 3s; replays == before; world.RunFor(10us)) {
    ASSERT_LT(world.elapsed(), end);
  }
  ASSERT_NE(cluster.replica(1).primary(), nullptr);
  ASSERT_EQ(cluster.replica(1).primary()->engine(), nullptr);
  cluster.replica(1).StandDown();
  world.RunFor(5s);
  ExpectFilled(2 * kMiB);
}

TEST_F(UnflushedFailover, AnOrderlyStopWaitsForAFlushThatTakesSeconds) {
  Fill(6 * kMiB);
  SlowDisks(400ms);
  world.Run(cluster.host(0).HandOver());
  EXPECT_EQ(cluster.Record().config.primary, "host-1");
  EXPECT_LT(LogBytes(1), kValueBytes);
  cluster.machine(0).Kill();
  world.RunFor(5s);
  ExpectFilled(6 * kMiB);
}

TEST_F(UnflushedFailover, AnOrderlyStopFlushesEachOfManyDatabases) {
  for (std::uint64_t db = 2; db < 14; ++db) {
    CreateBeside(cluster, DbId{db}, fmt::format("db-{}", db), {"host-0", "host-1", "host-2"});
    cluster.Use(fmt::format("db-{}", db));
    Fill(1280 * kKiB);
  }
  ASSERT_GT(LogBytes(1), 15 * kMiB);
  world.Run(cluster.host(0).HandOver());
  for (const auto& [id, replica] : cluster.replicas(0).all())
    EXPECT_EQ(replica->primary(), nullptr);
  EXPECT_LT(LogBytes(1), kValueBytes);
  ExpectFilled(1280 * kKiB);
}

TEST_F(UnflushedFailover, AnOrderlyStopHandsOverWhatItHasNoRoomToFlush) {
  Fill(6 * kMiB);
  sim::Disk& disk = cluster.machine(0).disk();
  disk.conditions().capacity_bytes = disk.UsedBytes() + kMiB;
  const Duration began = world.elapsed();
  world.Run(cluster.host(0).HandOver());
  EXPECT_LT(world.elapsed() - began, 12s);
  EXPECT_EQ(cluster.Record().config.primary, "host-1");
  cluster.machine(0).Kill();
  ExpectFilled(6 * kMiB);
}

}  // namespace
}  // namespace neap::host
