// Bug 25.32: `--max-ops` and `--max-bytes` are limits of the whole, wherever its demand is.
#include "tests/admin/routed.h"

namespace neap::admin {
namespace {

class PartitionLimits : public RoutedTest {
 protected:
  static constexpr int kPerS = 1000;

  void CreateWith(std::uint64_t max_bytes, std::uint64_t max_per_s) {
    CreateRequest request = Big();
    request.settings.max_bytes = max_bytes;
    request.settings.max_operations_per_s = max_per_s;
    ASSERT_EQ(Create(request), "");
    for (std::size_t i = 0; i < 2 * kPartitions; ++i)
      tenants_.emplace_back(rig, app, i % Rig::kHosts, "big");
  }

  // Each second, every connection sends so many at once to its partition. Counts those that ran.
  int Run(int seconds, int each, const std::function<std::uint32_t(std::size_t)>& partition_of) {
    int done = 0;
    for (int second = 0; second < seconds; ++second) {
      const Duration end = world.elapsed() + 1s;
      for (std::size_t i = 0; i < tenants_.size(); ++i) {
        const std::string key = KeyIn(partition_of(i));
        for (int n = 0; n < each; ++n) tenants_[i].Send({"INCR", key});
      }
      for (host::Tenant& tenant : tenants_) {
        for (int n = 0; n < each; ++n) done += tenant.Receive().starts_with('-') ? 0 : 1;
      }
      world.RunFor(std::max<Duration>(end - world.elapsed(), 0s));
    }
    return done;
  }
  int RunIn(std::uint32_t partition, int seconds, int each) {
    return Run(seconds, each, [partition](std::size_t) { return partition; });
  }

  std::deque<host::Tenant> tenants_;
};

TEST_F(PartitionLimits, MostOfTheOperationsMayGoToAnyPartitionAtOnce) {
  CreateWith(0, kPerS);
  for (const std::uint32_t hot : {3, 0, 1}) {
    EXPECT_EQ(RunIn(hot, 4, 90), 4 * 900) << hot;
    world.RunFor(5s);
  }
}

// The last partition's demand counts for a few seconds more.
TEST_F(PartitionLimits, HalfOfThemMayMoveWithNoPause) {
  CreateWith(0, kPerS);
  for (const std::uint32_t hot : {3, 0, 1}) EXPECT_EQ(RunIn(hot, 5, 50), 5 * 500) << hot;
}

TEST_F(PartitionLimits, AllOfThemTogetherGetTheLimitAndNoMore) {
  CreateWith(0, kPerS);
  const Duration start = world.elapsed();
  const int done = Run(10, 300, [](std::size_t i) { return i % kPartitions; });
  const double seconds = ToSeconds(world.elapsed() - start);
  EXPECT_GT(done, 0.8 * kPerS * seconds);
  EXPECT_LT(done, kPerS * (seconds + 2));
}

TEST_F(PartitionLimits, SharesFollowTheDemandAfterTheFirstPartitionHasMoved) {
  CreateWith(0, kPerS);
  ASSERT_EQ(RunIn(3, 2, 60), 2 * 600);
  rig.Must(
      MoveDatabase(Operator(), "big:0", fmt::format("host-{}", (LeaderOf(0) + 1) % Rig::kHosts)));
  std::ignore = RunIn(3, 2, 10);
  EXPECT_EQ(RunIn(3, 5, 60), 5 * 600);
}

TEST_F(PartitionLimits, FastWritesToOneSlotAreRefusedOnlyAtTheLimitOfTheWhole) {
  constexpr std::uint64_t kLimit = 8 * kMiB;
  CreateWith(kLimit, 0);
  const std::string value(32 * kKiB, 'v');
  std::uint64_t stored = 0;
  for (; stored < 2 * kLimit; stored += value.size(), world.RunFor(5ms)) {
    if (tenants_[0].Do({"SET", KeyIn(3) + std::to_string(stored), value}) != "OK") break;
  }
  EXPECT_GT(stored, 0.9 * kLimit);
  EXPECT_LT(stored, 1.25 * kLimit);
}

// Bug 30.28. A write that can't grow a key may still store more, and be refused at the share.
TEST_F(PartitionLimits, MessagesMayTakeMoreThanTheFirstPartitionsShare) {
  constexpr std::uint64_t kLimit = 16 * kMiB;
  CreateWith(kLimit, 0);
  ASSERT_EQ(tenants_[1].Do({"SUBSCRIBE", "news"}), "[subscribe news 1]");
  const std::string text(32 * kKiB, 't');
  for (std::uint64_t sent = 0; sent < kLimit * 3 / 4; sent += text.size(), world.RunFor(5ms)) {
    ASSERT_EQ(tenants_[0].Do({"PUBLISH", "news", text}), "1") << sent;
    ASSERT_EQ(tenants_[1].Receive(), "[message news " + text + "]");
  }
}

// Bug 27.80. Only files get writes refused, and each partition took what came during its flush.
TEST_F(PartitionLimits, AFloodFromSlotToSlotGetsNoFurtherPastTheLimitThanWithNoPartitions) {
  constexpr std::uint64_t kLimit = 8 * kMiB;
  // As on real hosts, a memtable can hold more than the limit.
  for (std::size_t host = 0; host < Rig::kHosts; ++host) {
    host::Options options = rig.OptionsOf(host);
    options.memory_bytes = kGiB;
    rig.machine(host).Kill();
    rig.Start(host, std::move(options));
  }
  world.RunFor(10s);
  CreateWith(kLimit, 0);
  CreateRequest plain = Big();
  plain.names = {"plain"};
  plain.partitions = {};
  plain.settings.max_bytes = kLimit;
  ASSERT_EQ(Create(plain), "");
  const auto flood = [&](const std::string& name) {
    const std::string value(32 * kKiB, 'v');
    host::Tenant tenant = Connect(0, name);
    std::uint64_t stored = 0;
    for (std::uint32_t round = 0; round < 2 * kPartitions * 40; ++round) {
      std::vector<Words> sets;
      for (int i = 0; i < 4; ++i) {
        const std::string tag = KeyIn(round / 40 % kPartitions);
        sets.push_back({"SET", fmt::format("{}{}.{}", tag, round, i), value});
      }
      stored += value.size() * std::ranges::count(Pipe(tenant, sets), "OK");
    }
    return stored;
  };
  const std::uint64_t whole = flood("plain");
  const std::uint64_t parted = flood("big");
  EXPECT_GT(parted, 0.9 * kLimit);
  EXPECT_LE(parted, whole);
}

}  // namespace
}  // namespace neap::admin
