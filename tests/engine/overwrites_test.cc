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

}  // namespace
}  // namespace neap::engine
