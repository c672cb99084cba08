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
    for (Slice& slice : slices()) slice.apart = false;  // Version 0.2 noted no such thing.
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

// One of the two has a file that can't be opened, so the overlap can't be seen.
class HiddenOverlap : public Overlap {
 protected:
  // Twice is a repair.
  void FlipEnd(const FileInfo& file) {
    rig_.host().disk().FlipBit(rig_.PathOf(file.id), file.size_bytes - 1);
  }
  void Repair(const FileInfo& file) {
    FlipEnd(file);
    ASSERT_TRUE(rig_.world.Run(rig_.shared().store.Fetch(db_.id, file, {}, {})));
    rig_.world.RunFor(5s);
  }
  // The second slice gets a tombstone, in a run of its own.
  FileInfo DeleteAndSpoilTheTombstone() {
    rig_.StartHost();
    EXPECT_TRUE(
        rig_.Write(db_, [&](Transaction& transaction) { transaction.Delete(0, deleted_); }));
    model_.erase(deleted_);
    rig_.Flush(db_);
    rig_.StopHost();
    const FileInfo file = slices()[1].runs.front().file;
    FlipEnd(file);
    rig_.StartHost();
    return file;
  }
  Salvaged Salvage(const FileInfo& file) {
    std::ignore = rig_.world.Run(rig_.shared().store.Verify(db_.id, file));
    return rig_.world.Run(rig_.engine(db_).Salvage({file.id})).value();
  }
  bool CameBack() { return rig_.Get(db_, deleted_).value_or(std::nullopt).has_value(); }
};

TEST_F(HiddenOverlap, ADeletedKeyIsNotReadFromTheFirstWhileTheSecondIsUnreadable) {
  const FileInfo file = DeleteAndSpoilTheTombstone();
  EXPECT_FALSE(CameBack());
  EXPECT_FALSE(CameBack());  // Now that it is in the cache.
  Repair(file);
  ExpectModel();
}

TEST_F(HiddenOverlap, NorIsAWriteLostInTheFirst) {
  const FileInfo file = slices()[1].runs.front().file;
  FlipEnd(file);
  rig_.StartHost();
  ASSERT_TRUE(rig_.world.Run(rig_.Put(db_, deleted_, model_[deleted_] = "later")));
  std::ignore = rig_.world.Run(rig_.engine(db_).Flush());
  Repair(file);
  rig_.Flush(db_);
  ASSERT_TRUE(rig_.Get(db_, Key(first_keys_)));  // This opens the file.
  ExpectModel();
}

TEST_F(HiddenOverlap, TheSecondKeepsItsBoundWhileTheFirstIsUnreadable) {
  const FileInfo file = slices()[0].runs.front().file;
  FlipEnd(file);
  const Instant purged = PurgedThrough(db_.manifest).value();
  slices()[1].state.purged_through = purged - 1h;
  rig_.StartHost();
  ASSERT_TRUE(rig_.Write(db_, [&](Transaction& transaction) { transaction.Delete(0, deleted_); }));
  model_.erase(deleted_);
  std::ignore = rig_.world.Run(rig_.engine(db_).Flush());
  db_.settings.purge_before = purged - 1min;
  rig_.engine(db_).OnSettings();
  rig_.world.RunFor(1min);
  Repair(file);
  Purge(purged - 1min);
  rig_.Flush(db_);
  ExpectModel();
}

TEST_F(HiddenOverlap, OnceTheyHaveBeenSeenApartTheFirstIsServedBesideIt) {
  rig_.StartHost();
  Purge(rig_.world.WallTime());
  rig_.StopHost();
  FlipEnd(slices()[1].runs.front().file);
  rig_.StartHost();
  EXPECT_EQ(rig_.Get(db_, Key(0)).value(), model_[Key(0)]);
}

// Nothing that is left tells the first slice's strays from its own keys.
TEST_F(HiddenOverlap, ASalvageGivesUpTheFirstRatherThanBringAKeyBack) {
  const FileInfo file = DeleteAndSpoilTheTombstone();
  const std::uint64_t both_bytes = SizeBytes(slices()[0]) + SizeBytes(slices()[1]);
  const Salvaged salvaged = Salvage(file);
  EXPECT_EQ(salvaged.files, 1);
  EXPECT_EQ(salvaged.lost_bytes, both_bytes);
  EXPECT_EQ(rig_.Get(db_, deleted_).value(), std::nullopt);
  EXPECT_EQ(rig_.Get(db_, Key(0)).value(), std::nullopt);
  EXPECT_EQ(rig_.Get(db_, Key(kKeys - 1)).value(), model_[Key(kKeys - 1)]);
}

TEST_F(HiddenOverlap, ButNotTheSliceBeforeThatWhoseStraysItCanSee) {
  rig_.StartHost();
  Delete(deleted_, deleted_ + '\0');
  rig_.Flush(db_);
  rig_.StopHost();
  const FileInfo file = slices()[2].runs.back().file;
  FlipEnd(file);
  for (Slice& slice : slices()) slice.apart = false;
  rig_.StartHost();
  EXPECT_EQ(Salvage(file).files, 1);
  EXPECT_EQ(slices().size(), 1);
  EXPECT_EQ(rig_.Get(db_, deleted_).value(), std::nullopt);
  EXPECT_EQ(rig_.Get(db_, Key(0)).value(), model_[Key(0)]);
}

TEST_F(HiddenOverlap, NorOneThatHasBeenRewrittenSince) {
  rig_.StartHost();
  Purge(rig_.world.WallTime());
  rig_.StopHost();
  const FileInfo file = DeleteAndSpoilTheTombstone();
  EXPECT_EQ(Salvage(file).files, 1);
  EXPECT_EQ(rig_.Get(db_, deleted_).value(), std::nullopt);
  EXPECT_EQ(rig_.Get(db_, Key(0)).value(), model_[Key(0)]);
}

}  // namespace
}  // namespace neap::engine
