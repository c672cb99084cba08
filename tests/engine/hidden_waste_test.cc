// A database at its quota gets its dead bytes back wherever they lie, and no rewrite is for
// nothing.
#include <gtest/gtest.h>

#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

std::string Key(std::uint64_t number) { return fmt::format("key{:06}", number); }

class HiddenWaste : public testing::Test {
 protected:
  // Flushed.
  void ForKeys(std::uint64_t end, std::uint64_t step,
               const std::function<void(Transaction&, const std::string&)>& write) {
    ASSERT_TRUE(rig_.Write(db_, [&](Transaction& transaction) {
      for (std::uint64_t key = 0; key < end; key += step) write(transaction, Key(key));
    }));
    rig_.Flush(db_);
    rig_.world.RunFor(5s);
  }
  std::string Value(std::size_t bytes) { return Noise(rig_.world.random(), bytes); }
  [[nodiscard]] std::uint64_t FileBytes() const { return SizeBytes(db_.manifest.families[0]); }

  void ExpectWritesResumeAtAQuotaOf(std::uint64_t bytes) {
    ASSERT_GT(FileBytes(), bytes);
    db_.settings.max_bytes = bytes;
    rig_.engine(db_).OnSettings();
    rig_.world.RunFor(30s);
    EXPECT_TRUE(rig_.world.Run(rig_.Put(db_, "new", "v")));
  }

  Rig rig_{{.memory = {.flush_bytes = 256 * kKiB}}};
  Stored& db_ = rig_.Create({.slice_bytes = 64 * kKiB});
};

TEST_F(HiddenWaste, LargeValuesAmongSmallKeys) {
  ForKeys(100, 1, [&](Transaction& transaction, const std::string& key) {
    transaction.Put(0, key, Value(10'000), {});
    for (int i = 0; i < 150; ++i) transaction.Put(0, fmt::format("{}:{:03}", key, i), "1", {});
  });
  const std::uint64_t quota = FileBytes() * 9 / 10;
  ForKeys(100, 4,
          [](Transaction& transaction, const std::string& key) { transaction.Delete(0, key); });
  ExpectWritesResumeAtAQuotaOf(quota);
}

TEST_F(HiddenWaste, ValuesInTheTop) {
  ForKeys(8000, 1, [&](Transaction& transaction, const std::string& key) {
    transaction.Put(0, key, Value(200), {});
  });
  const std::uint64_t quota = FileBytes() * 21 / 20;
  ForKeys(8000, 40, [&](Transaction& transaction, const std::string& key) {
    transaction.Put(0, key + "+", Value(1000), {});
  });
  ForKeys(8000, 40, [](Transaction& transaction, const std::string& key) {
    transaction.Delete(0, key + "+");
  });
  ASSERT_FALSE(db_.manifest.families[0].top.empty());
  ExpectWritesResumeAtAQuotaOf(quota);
}

TEST_F(HiddenWaste, ANewPrimaryLeavesASliceThatOneValueKeepsLarge) {
  ForKeys(400, 1, [&](Transaction& transaction, const std::string& key) {
    transaction.Put(0, key, Value(key == Key(150) ? 512 * kKiB : 200), {});
  });
  const std::vector<FileInfo> files = Files(db_.manifest);
  rig_.StopHost();
  rig_.StartHost();
  rig_.world.RunFor(30s);
  EXPECT_EQ(Files(db_.manifest), files);
}

}  // namespace
}  // namespace neap::engine
