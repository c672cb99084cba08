// A host with little memory follows primaries that have much (bug 17.120).
#include <gmock/gmock.h>

#include <deque>

#include "tests/host/tenant.h"
#include "tests/host/unflushed.h"

namespace neap::host {
namespace {

class SmallFollower : public testing::Test {
 protected:
  static constexpr std::size_t kSmall = 2;
  static constexpr std::size_t kValueBytes = 512 * kKiB;

  void SetUp() override {
    KeepWritesUnflushed(cluster, 8 * std::uint64_t{kGiB});
    Options options = cluster.OptionsOf(kSmall);
    options.memory_bytes = 10 * kMiB;
    options.used_bytes = [this] { return used_bytes; };
    options.limit_bytes = kGiB;
    cluster.machine(kSmall).Kill();
    cluster.Start(kSmall, std::move(options));
    ASSERT_TRUE(cluster.Settle());
    world.RunFor(5s);
  }

  Task<> Write() {
    for (; written < kWrites; ++written)
      EXPECT_EQ(co_await cluster.Send(0, {"SET", "k", std::string(kValueBytes, 'v')}), "OK");
    --writers;
  }

  // Returns the most that the small host held.
  std::size_t Flood() {
    for (writers = 0; writers < 8; ++writers) cluster.worker().Spawn(Write());
    std::size_t most_bytes = 0;
    EXPECT_TRUE(world.RunUntil([&] {
      most_bytes = std::max(most_bytes, cluster.replicas(kSmall).context().memory_bytes);
      return writers == 0;
    }));
    return most_bytes;
  }

  static constexpr int kWrites = 300;
  std::size_t used_bytes = 0;
  int writers = 0;
  int written = 0;
  Cluster cluster{3, 1, /*shards=*/1};
  sim::World& world = cluster.world();
};

TEST_F(SmallFollower, SlowsTheirWritersAndFailsNone) {
  EXPECT_LT(Flood(), 32 * kMiB);
  EXPECT_EQ(cluster.InSync().size(), 3);
  world.RunFor(1s);
  EXPECT_FALSE(cluster.replica(0).primary()->engine()->throttled());
}

TEST_F(SmallFollower, TakesLessOnceItsProcessIsNearItsLimit) {
  used_bytes = kGiB;
  world.RunFor(1s);
  EXPECT_LT(Flood(), 12 * kMiB);
}

// They are all logged before the follower has had a byte of them.
TEST(SmallFollowerOfMany, IsNotSentAllTheirLargeWritesAtOnce) {
  constexpr std::uint64_t kDatabases = 24;
  Cluster cluster(3, 1, /*shards=*/1);
  KeepWritesUnflushed(cluster, 8 * std::uint64_t{kGiB});
  Options options = cluster.OptionsOf(2);
  options.memory_bytes = 20 * kMiB;
  cluster.machine(2).Kill();
  cluster.Start(2, std::move(options));
  std::deque<Tenant> tenants;
  for (std::uint64_t id = 2; id < 2 + kDatabases; ++id) {
    CreateBeside(cluster, DbId{id}, fmt::format("db{}", id), {"host-0", "host-1", "host-2"});
    tenants.emplace_back(cluster, cluster.worker(), 0, fmt::format("db{}", id));
  }
  for (Tenant& tenant : tenants) tenant.Send({"SETRANGE", "k", "6000000", "v"});
  std::size_t most_bytes = 0;
  const Duration end = cluster.world().elapsed() + 3s;
  ASSERT_TRUE(cluster.world().RunUntil([&] {
    most_bytes = std::max(most_bytes, cluster.replicas(2).context().memory_bytes);
    return cluster.world().elapsed() > end;
  }));
  EXPECT_GT(most_bytes, 6'000'000);
  EXPECT_LT(most_bytes, 80 * kMiB);
}

}  // namespace
}  // namespace neap::host
