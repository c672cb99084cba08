// A tenant that overwrites everything faster than the pool reclaims it is slowed to the pool's
// pace.
#include <gmock/gmock.h>

#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

constexpr std::size_t kFlushBytes = 256 * kKiB;
constexpr std::uint64_t kKeys = 2000;
constexpr std::size_t kValueBytes = 4000;
constexpr std::uint64_t kLiveBytes = kKeys * kValueBytes;

std::string Key(std::uint64_t number) { return fmt::format("key{:06}", number); }

// By the size of a slice.
class Overwrites : public testing::TestWithParam<std::uint64_t> {
 protected:
  Overwrites() {
    for (std::size_t worker = 0; worker < 2; ++worker) rig_.StartWorker(worker, 4 * kFlushBytes);
    for (std::uint64_t key = 0; key < kKeys; ++key) {
      EXPECT_TRUE(rig_.world.Run(rig_.Put(db_, Key(key), Noise(random_, kValueBytes))));
    }
    rig_.world.RunFor(2min);
    rig_.shared().counters = {};
  }

  // Two memtables a second, if it is let.
  Task<> Write(std::uint64_t keys) {
    for (;; co_await io::Sleep(rig_.host().runtime(), 7ms)) {
      const std::string key = Key(random_.Below(keys));
      EXPECT_TRUE(co_await rig_.Put(db_, key, Noise(random_, kValueBytes)));
      written_bytes_ += kValueBytes;
    }
  }

  Rig rig_{{.memory = {.flush_bytes = kFlushBytes}}};
  Random& random_ = rig_.world.random();
  Stored& db_ = rig_.Create({.slice_bytes = GetParam(), .compression = Compression::kNone});
  std::uint64_t written_bytes_ = 0;
};

TEST_P(Overwrites, KeepTheFilesWithinTwiceTheLiveData) {
  rig_.host().Spawn(Write(kKeys));
  std::uint64_t most_bytes = 0;
  for (int look = 0; look < 750; ++look) {
    rig_.world.RunFor(200ms);
    most_bytes = std::max(most_bytes, SizeBytes(db_.manifest.families[0]));
  }
  EXPECT_LE(most_bytes, 2 * kLiveBytes);
  EXPECT_GT(written_bytes_, 3 * kLiveBytes);
}

TEST_P(Overwrites, AreNotSlowedForTheSpaceThatAMassDeleteLeaves) {
  ASSERT_TRUE(rig_.Write(db_, [](Transaction& transaction) {
    for (std::uint64_t key = 0; key < kKeys; ++key) {
      if (key % 10 != 0) transaction.Delete(0, Key(key));
    }
  }));
  rig_.Flush(db_);
  rig_.host().Spawn(Write(2));
  rig_.world.RunFor(30s);
  EXPECT_LT(SizeBytes(db_.manifest.families[0]), kLiveBytes / 2);
  EXPECT_EQ(rig_.shared().counters.writes_slowed, 0);
}

INSTANTIATE_TEST_SUITE_P(Slices, Overwrites, testing::Values(256 * kKiB, 4 * kMiB, 16 * kMiB));

// A few slices, and a pool that reads four times as fast as the tenant writes.
TEST(AFloodOfOverwrites, IsSteadyAndTakesUnderTwiceItsDataOfTheDisk) {
  Rig rig({.memory = {.flush_bytes = kFlushBytes}});
  Random& random = rig.world.random();
  const Stored& db = rig.Create(
      {.interval = 24h, .slice_bytes = 16 * kFlushBytes, .compression = Compression::kNone});
  for (std::size_t worker = 0; worker < 2; ++worker) rig.StartWorker(worker, 4 * kFlushBytes);
  std::vector<std::string> values;
  for (std::uint64_t key = 0; key < kKeys; ++key) {
    ASSERT_TRUE(
        rig.world.Run(rig.Put(db, Key(key), values.emplace_back(Noise(random, kValueBytes)))));
  }
  rig.world.RunFor(5min);
  const std::vector<Slice>& slices = db.manifest.families[0].slices;
  ASSERT_LE(slices.size(), 4);

  constexpr std::uint64_t kWriters = 4;
  constexpr std::size_t kSeconds = 90;
  std::vector<int> counts;
  int count = 0;
  const auto write = [&](std::uint64_t writer) -> Task<> {
    for (; counts.size() < kSeconds; co_await io::Sleep(rig.host().runtime(), 29ms)) {
      const std::uint64_t key = (random.Below(kKeys / kWriters) * kWriters) + writer;
      values[key] = Noise(random, kValueBytes);
      EXPECT_TRUE(co_await rig.Put(db, Key(key), values[key]));
      ++count;
    }
  };
  for (std::uint64_t writer = 0; writer < kWriters; ++writer) rig.host().Spawn(write(writer));
  std::uint64_t most_bytes = 0;
  for (int look = 1; counts.size() < kSeconds; ++look) {
    rig.world.RunFor(100ms);
    most_bytes = std::max(most_bytes, rig.host().disk().UsedBytes());
    if (look % 10 == 0) counts.push_back(std::exchange(count, 0));
  }
  std::ranges::sort(counts);
  EXPECT_GE(counts.front(), 0.7 * counts[kSeconds / 2]);
  EXPECT_GE(counts[kSeconds / 2], 100);
  EXPECT_LE(most_bytes, 2 * kLiveBytes);
  EXPECT_GE(slices.size(), 16);

  rig.world.RunFor(4 * 24h);
  EXPECT_LE(slices.size(), 8);
  for (std::uint64_t key = 0; key < kKeys; ++key)
    EXPECT_EQ(rig.Get(db, Key(key)).value(), values[key]);
}

// By whether its keys come in order.
class AFloodOfNewKeys : public testing::TestWithParam<bool> {};

TEST_P(AFloodOfNewKeys, IsCutLongBeforeItFillsASlice) {
  constexpr std::uint64_t kLargeKeys = 3500;
  Rig rig({.memory = {.flush_bytes = 8 * kMiB}});
  const Stored& db = rig.Create({.compression = Compression::kNone});
  const std::string noise = Noise(rig.world.random(), 64 * kKiB);
  for (std::uint64_t step = 0; step < kLargeKeys; ++step) {
    const std::string key = Key(GetParam() ? step : step * 101 % kLargeKeys);
    ASSERT_TRUE(rig.world.Run(rig.Put(db, key, key + noise)));
    rig.world.RunFor(1ms);
  }
  rig.Flush(db);
  rig.world.RunFor(30s);
  EXPECT_GE(db.manifest.families[0].slices.size(), GetParam() ? 2 : 16);
  for (std::uint64_t key = 0; key < kLargeKeys; ++key)
    ASSERT_TRUE(rig.Get(db, Key(key)).value() == Key(key) + noise) << key;
}

INSTANTIATE_TEST_SUITE_P(Orders, AFloodOfNewKeys, testing::Bool());

}  // namespace
}  // namespace neap::engine
