// Version 0.2 could store a key in two neighbouring slices. Only the second is ever told of a
// delete.
#include <gmock/gmock.h>

#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

constexpr std::uint64_t kKeys = 720;
constexpr std::string_view kSecret = "a secret value";

std::string Key(std::uint64_t number) { return fmt::format("key{:06}", number); }

class Overlap : public testing::Test {
 protected:
  Overlap() {
    for (std::uint64_t key = 0; key < kKeys; ++key) model_[Key(key)] = Noise(random_, 200);
    Store(model_);
    rig_.world.RunFor(5s);
    EXPECT_EQ(slices().size(), 3);

    // Two flushes give the first slice the same keys twice. Then one run goes to the second.
    first_keys_ = slices()[0].runs.back().counts.entries;
    deleted_ = Key(first_keys_ - 1) + "-a";
    const std::map<std::string, std::string> shared = {
        {deleted_, std::string(kSecret)}, {Key(first_keys_ - 1) + "-b", Noise(random_, 5000)}};
    auto more = shared;
    more.insert(*model_.begin());  // Or they would begin a slice.
    Store(more);
    Store(shared);
    model_.insert(shared.begin(), shared.end());
    rig_.StopHost();
    std::vector<engine::Run>& runs = slices()[0].runs;
    NEAP_CHECK(runs.size() == 3);
    slices()[1].runs.insert(slices()[1].runs.begin(), runs.front());
    runs.erase(runs.begin());
  }

  std::vector<Slice>& slices() { return db_.manifest.families[0].slices; }

  void Store(const std::map<std::string, std::string>& values) {
    EXPECT_TRUE(rig_.Write(db_, [&](Transaction& transaction) {
      for (const auto& [key, value] : values) transaction.Put(0, key, value, {});
    }));
    rig_.Flush(db_);
  }
  void Delete(const std::string& start, const std::string& end) {
    EXPECT_TRUE(rig_.Write(
        db_, [&](Transaction& transaction) { transaction.DeleteRange(0, {start, end}); }));
    model_.erase(model_.lower_bound(start), model_.lower_bound(end));
  }
  void Purge(Instant before) {
    db_.settings.purge_before = before;
    rig_.engine(db_).OnSettings();
    rig_.world.RunFor(1min);
    ASSERT_GE(PurgedThrough(db_.manifest), before);
  }
  void ExpectModel() {
    EXPECT_EQ(rig_.Get(db_, deleted_).value().has_value(), model_.contains(deleted_));
    for (const auto& [key, value] : model_) ASSERT_TRUE(rig_.Get(db_, key).value() == value) << key;
  }

  Rig rig_{{}};
  Random& random_ = rig_.world.random();
  Stored& db_ =
      rig_.Create({.interval = 8760h, .slice_bytes = 64 * kKiB, .compression = Compression::kNone});
  std::map<std::string, std::string> model_;
  std::uint64_t first_keys_ = 0;
  std::string deleted_;
};

TEST_F(Overlap, APurgeTakesADeletedKeyOutOfBoth) {
  rig_.StartHost();
  ExpectModel();
  Delete(deleted_, deleted_ + '\0');
  rig_.world.RunFor(1s);
  Purge(rig_.world.WallTime());
  ExpectModel();
  EXPECT_THAT(rig_.host().disk().Search(kSecret), testing::IsEmpty());
}

TEST_F(Overlap, ADeletedKeyStaysDeletedWhenOnlyTheSecondIsRewritten) {
  const Instant purged = PurgedThrough(db_.manifest).value();
  slices()[1].state.purged_through = purged - 1h;
  rig_.StartHost();
  Delete(deleted_, deleted_ + '\0');
  rig_.Flush(db_);
  Purge(purged - 1min);
  ExpectModel();
}

TEST_F(Overlap, OrWhenAFlushDropsItsRuns) {
  rig_.StartHost();
  Delete(deleted_, Key(first_keys_));
  rig_.Flush(db_);
  ExpectModel();
}

TEST_F(Overlap, TheyCanBeJoined) {
  rig_.world.RunFor(db_.settings.interval);
  db_.settings.slice_bytes = kMiB;
  rig_.StartHost();
  rig_.world.RunFor(db_.settings.interval);
  EXPECT_EQ(slices().size(), 1);
  ExpectModel();
}

}  // namespace
}  // namespace neap::engine
