// A file of which there is no sound copy fails only its own keys, until they are given up.
#include <gmock/gmock.h>

#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

constexpr std::uint64_t kKeys = 4000;

std::string Key(std::uint64_t number) { return fmt::format("key{:06}", number); }

class DamageTest : public testing::Test {
 protected:
  enum class Part : std::uint8_t { kFirstBlock, kEnd };

  DamageTest() {
    Put(0, kKeys, 1);
    rig_.world.RunFor(5s);
    rig_.Flush(db_);
  }

  // Flushed. The values do not compress, and each is new.
  void Put(std::uint64_t first, std::uint64_t end, std::uint64_t step) {
    ASSERT_TRUE(rig_.Write(db_, [&](Transaction& transaction) {
      for (std::uint64_t key = first; key < end; key += step) {
        transaction.Put(0, Key(key), values_[key] = Noise(rig_.world.random(), 200), {});
      }
    }));
    rig_.Flush(db_);
  }
  [[nodiscard]] const Family& family() const { return db_.manifest.families[0]; }
  [[nodiscard]] std::uint64_t FirstKeyOf(std::size_t slice) const {
    std::uint64_t first = 0;
    for (const Slice& each : std::span(family().slices).first(slice)) {
      first += each.runs.back().counts.entries;
    }
    return first;
  }

  void Damage(const engine::Run& run, Part part) {
    const FileInfo file = run.file;
    rig_.StopHost();
    rig_.host().disk().FlipBit(rig_.PathOf(file.id),
                               part == Part::kEnd ? file.size_bytes - 1 : 100);
    rig_.StartHost();
    damaged_.push_back(file.id);
  }
  // The others must have their values.
  std::set<std::uint64_t> FailingKeys() {
    std::set<std::uint64_t> failing;
    for (const auto& [key, value] : values_) {
      if (const auto found = rig_.Get(db_, Key(key))) {
        EXPECT_EQ(*found, value) << key;
      } else {
        failing.insert(key);
      }
    }
    return failing;
  }
  // Exactly the keys that failed are absent afterwards, and the database purges again.
  void ExpectSalvageLoses(const std::set<std::uint64_t>& failing) {
    while (rig_.world.Run(rig_.engine(db_).Salvage(damaged_)).value().files > 0) continue;
    db_.settings.purge_before = rig_.world.WallTime();
    for (int pass = 0; pass < 2; ++pass) {
      for (const auto& [key, value] : values_) {
        ASSERT_EQ(rig_.Get(db_, Key(key)).value(),
                  failing.contains(key) ? std::nullopt : std::optional(value))
            << key;
      }
      rig_.engine(db_).OnSettings();
      rig_.world.RunFor(10s);
    }
    EXPECT_GE(PurgedThrough(db_.manifest), db_.settings.purge_before);
  }

  Rig rig_{{.memory = {.flush_bytes = 128 * kKiB}}};
  Stored& db_ =
      rig_.Create({.interval = 8760h, .slice_bytes = 64 * kKiB, .compression = Compression::kNone});
  std::map<std::uint64_t, std::string> values_;
  std::vector<FileId> damaged_;
};

TEST_F(DamageTest, AnUnreadableFileFailsOnlyItsSliceAndFlushesGoOn) {
  // Every search passes the middle one.
  const std::size_t middle = family().slices.size() / 2;
  const std::uint64_t first = FirstKeyOf(middle);
  const std::uint64_t end = FirstKeyOf(middle + 1);
  Damage(family().slices[middle].runs[0], Part::kEnd);
  const std::set<std::uint64_t> failing = FailingKeys();
  EXPECT_EQ(failing.size(), end - first);
  EXPECT_EQ(*failing.begin(), first);

  Put(0, kKeys, 10);
  const std::set<std::uint64_t> still_failing = FailingKeys();
  EXPECT_NEAR(still_failing.size(), failing.size() * 0.9, 1);
  ExpectSalvageLoses(still_failing);
}

TEST_F(DamageTest, AFlushOntoAnUnreadableFileBringsBackNoPurgedName) {
  // An erasure that begins just before the delete needs no flush, and its rewrites take it in.
  db_.settings.purge_before = rig_.world.WallTime();
  const std::string secret = Key(FirstKeyOf(2) + 5) + "-SECRET";
  ASSERT_TRUE(rig_.Write(db_, [&](Transaction& transaction) { transaction.Delete(0, secret); }));
  rig_.engine(db_).OnSettings();
  rig_.world.RunFor(10s);
  ASSERT_GT(family().slices[2].ahead_index, 0);

  Damage(family().slices[2].runs.back(), Part::kEnd);
  rig_.Flush(db_);
  EXPECT_THAT(rig_.host().disk().Search("SECRET"), testing::IsEmpty());
}

TEST_F(DamageTest, GivingUpAnUnreadableFileUncoversNoOlderValue) {
  Put(FirstKeyOf(2), FirstKeyOf(3), 2);
  Damage(family().slices[2].runs[0], Part::kEnd);
  ExpectSalvageLoses(FailingKeys());
}

TEST_F(DamageTest, ADamagedBlockLosesLittleMoreThanItsOwnKeys) {
  Put(FirstKeyOf(2), FirstKeyOf(3), 2);
  Damage(family().slices[2].runs[0], Part::kFirstBlock);
  const std::set<std::uint64_t> failing = FailingKeys();
  EXPECT_THAT(failing.size(), testing::AllOf(testing::Gt(0), testing::Lt(100)));
  ExpectSalvageLoses(failing);
}

TEST_F(DamageTest, TwoUnreadableNeighboursFailOnlyTheirOwnKeys) {
  const std::uint64_t keys = FirstKeyOf(5) - FirstKeyOf(3);
  for (const std::size_t slice : {3, 4}) Damage(family().slices[slice].runs[0], Part::kEnd);
  const std::set<std::uint64_t> failing = FailingKeys();
  EXPECT_EQ(failing.size(), keys);
  ExpectSalvageLoses(failing);
}

TEST_F(DamageTest, ADamagedBlockInTheTopIsGivenUpLikeAnyOther) {
  Put(0, kKeys, 20);
  ASSERT_EQ(family().top.size(), 1);
  Damage(family().top[0].run, Part::kFirstBlock);
  const std::set<std::uint64_t> failing = FailingKeys();
  EXPECT_THAT(failing.size(), testing::AllOf(testing::Gt(0), testing::Lt(150)));
  ExpectSalvageLoses(failing);
}

TEST_F(DamageTest, AnUnreadableFileBeneathTheTopFailsItsWholeSlice) {
  Put(0, kKeys, 20);
  ASSERT_EQ(family().top.size(), 1);
  const std::uint64_t keys = FirstKeyOf(4) - FirstKeyOf(3);
  Damage(family().slices[3].runs[0], Part::kEnd);
  const std::set<std::uint64_t> failing = FailingKeys();
  EXPECT_EQ(failing.size(), keys);
  ExpectSalvageLoses(failing);
}

}  // namespace
}  // namespace neap::engine
