// Whatever is damaged, a salvage finishes, and what it keeps stays as it was.
#include <gmock/gmock.h>

#include "base/codec.h"
#include "engine/members.h"
#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

constexpr std::uint64_t kKeys = 4000;
constexpr CollectionId kId{7};

std::string Key(std::uint64_t number) { return fmt::format("key{:06}", number); }

class SalvageTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  explicit SalvageTest(std::uint64_t seed = 1, std::size_t cache_bytes = 8 * kMiB)
      : rig_({.seed = seed, .memory = {.flush_bytes = 128 * kKiB}, .cache_bytes = cache_bytes}) {
    Put(0, kKeys, 1);
    rig_.world.RunFor(5s);
    rig_.Flush(db_);
  }

  // Flushed. The values do not compress, and each is new.
  void Put(std::uint64_t first, std::uint64_t end, std::uint64_t step, bool typed = false) {
    ASSERT_TRUE(rig_.Write(db_, [&](Transaction& transaction) {
      for (std::uint64_t key = first; key < end; key += step) {
        values_[key] = Noise(rig_.world.random(), 200);
        transaction.Put(0, {.key = Key(key), .value = values_[key], .typed = typed});
      }
    }));
    rig_.Flush(db_);
  }

  [[nodiscard]] const Family& family() const { return db_.manifest.families[0]; }

  // Counting from the file's end if `at` is negative.
  void Flip(const FileInfo& file, std::int64_t at) {
    rig_.host().disk().FlipBit(rig_.PathOf(file.id), (file.size_bytes + at) % file.size_bytes);
    damaged_.push_back(file);
  }
  void Restart() {
    rig_.StopHost();
    rig_.StartHost();
  }

  void Salvage() {
    std::vector<FileId> ids;
    for (const FileInfo& file : damaged_) {
      std::ignore = rig_.world.Run(rig_.shared().store.Verify(db_.id, file));
      ids.push_back(file.id);
    }
    for (std::uint64_t files = 1; files > 0;) {
      const Result<Salvaged> salvaged = rig_.world.Run(rig_.engine(db_).Salvage(ids));
      ASSERT_TRUE(salvaged) << salvaged.error().message;
      files = salvaged->files;
    }
  }

  void Purge() {
    db_.settings.purge_before = rig_.world.WallTime();
    rig_.engine(db_).OnSettings();
    rig_.world.RunFor(30s);
    EXPECT_GE(PurgedThrough(db_.manifest).value_or(Instant::max()), db_.settings.purge_before);
  }

  // Those that could be read keep their values. Another may be absent, but has no older value.
  void ExpectSalvageLosesOnlyWhatFails() {
    std::set<std::uint64_t> readable;
    for (std::uint64_t key = 0; key < kKeys; key += 7) {
      if (rig_.Get(db_, Key(key))) readable.insert(key);
    }
    ASSERT_NO_FATAL_FAILURE(Salvage());
    for (int pass = 0; pass < 2; ++pass, Purge()) {
      for (const auto& [key, value] : values_) {
        const std::optional<std::string> found = rig_.Get(db_, Key(key)).value();
        ASSERT_TRUE(found ? found == value : !readable.contains(key)) << key;
      }
    }
  }

  std::optional<Value> Find(FamilyIndex in, const std::string& key) {
    std::optional<Value> value;
    NEAP_CHECK(rig_.world.Run(rig_.Serve(db_, {}, [&](Transaction& transaction) -> Task<Result<>> {
      NEAP_CO_LET(value, co_await transaction.Get(in, key));
      co_return {};
    })));
    return value;
  }

  // Its first entry is given up, with its first few members.
  void SalvageACollection() {
    ASSERT_TRUE(rig_.Write(db_, [&](Transaction& transaction) {
      transaction.Put(0, "looks like its head", Encode(Head{.id = kId}), {});
      transaction.Put(0, {.key = "large", .value = Encode(Head{.id = kId}), .typed = true});
      transaction.Put(1, PrefixOf(kId), Encode(Owner{0, "large"}), {});
      for (std::uint64_t member = 0; member < 1000; ++member) {
        transaction.Put(1, PrefixOf(kId) + Key(member), "member" + Noise(rig_.world.random(), 200),
                        {});
      }
    }));
    rig_.Flush(db_);
    rig_.world.RunFor(5s);
    Flip(db_.manifest.families[1].slices[0].runs[0].file, 100);
    Restart();
    Salvage();
    ASSERT_FALSE(Find(1, PrefixOf(kId)));
  }

  Rig rig_;
  Stored& db_ =
      rig_.Create({.interval = 8760h, .slice_bytes = 64 * kKiB, .compression = Compression::kNone});
  std::map<std::uint64_t, std::string> values_;
  std::vector<FileInfo> damaged_;
};

TEST_F(SalvageTest, MembersOutliveTheEntryThatNamesTheirKey) {
  SalvageACollection();
  Purge();
  EXPECT_TRUE(Find(1, PrefixOf(kId) + Key(999)));
  EXPECT_EQ(Find(1, PrefixOf(kId)).value().bytes.view(), Encode(Owner{0, "large"}));
}

TEST_F(SalvageTest, ButNotTheKeyItself) {
  SalvageACollection();
  ASSERT_TRUE(rig_.world.Run(rig_.Put(db_, "large", "a string")));
  Purge();
  EXPECT_THAT(rig_.host().disk().Search("member"), testing::IsEmpty());
}

TEST_F(SalvageTest, AFileThatHasBeenRepairedIsNotGivenUp) {
  const FileInfo file = family().slices[3].runs[0].file;
  Flip(file, -1);
  Restart();
  for (std::uint64_t key = 0; key < kKeys; key += 100) std::ignore = rig_.Get(db_, Key(key));
  Flip(file, -1);
  ASSERT_TRUE(rig_.world.Run(rig_.shared().store.Fetch(db_.id, file, {}, {})));
  Salvage();
  for (const auto& [key, value] : values_) ASSERT_EQ(rig_.Get(db_, Key(key)).value(), value);
}

TEST_F(SalvageTest, ABlockOfTheTopAndTheEndOfASlicesFileDoNotBlockEachOther) {
  Put(0, kKeys, 20);
  ASSERT_EQ(family().top.size(), 1);
  Flip(family().top[0].run.file, 100);
  Flip(family().slices[2].runs[0].file, -1);
  Restart();
  ExpectSalvageLosesOnlyWhatFails();
}

TEST_F(SalvageTest, ATopRunThatCannotBeOpenedSparesWhatWasWrittenSince) {
  Put(0, kKeys, 20);
  Put(0, kKeys, 21);
  ASSERT_EQ(family().top.size(), 2);
  Flip(family().top[1].run.file, -1);
  Restart();
  ExpectSalvageLosesOnlyWhatFails();
  EXPECT_EQ(rig_.Get(db_, Key(21)).value(), values_[21]);
}

TEST_F(SalvageTest, ClearingAFamilyNeedsNoneOfItsTop) {
  Put(0, kKeys, 20);
  ASSERT_EQ(family().top.size(), 1);
  Flip(family().top[0].run.file, -1);
  Restart();
  ASSERT_TRUE(rig_.Write(db_, [](Transaction& transaction) { transaction.DeleteRange(0, {}); }));
  EXPECT_TRUE(rig_.world.Run(rig_.engine(db_).Flush()));
  Purge();
  EXPECT_THAT(Files(db_.manifest), testing::IsEmpty());
}

class SalvageWithAFullCache : public SalvageTest {
 protected:
  SalvageWithAFullCache() : SalvageTest(1, 256 * kKiB) {}
};

TEST_F(SalvageWithAFullCache, AHeadThatIsSavedFromTheCacheKeepsItsType) {
  Put(0, 40, 1, /*typed=*/true);
  for (std::uint64_t key = 300; key < kKeys; key += 50) ASSERT_TRUE(Find(0, Key(key)));
  ASSERT_TRUE(Find(0, Key(5)));
  Flip(family().slices[0].runs[0].file, 100);
  Salvage();
  ASSERT_FALSE(Find(0, Key(6)));
  EXPECT_TRUE(Find(0, Key(5)).value().typed);
}

class SalvageAtRandom : public SalvageTest {
 protected:
  SalvageAtRandom() : SalvageTest(GetParam()) {}
};

TEST_P(SalvageAtRandom, AnyFewFilesCanBeGivenUpTogether) {
  Random& random = rig_.world.random();
  for (auto left = random.Below(6); left > 0; --left) {
    const std::uint64_t first = random.Below(kKeys / 4);
    random.Chance(0.6) ? Put(first / 50, kKeys, 15 + random.Below(10)) : Put(first, first + 600, 2);
  }
  rig_.StopHost();
  // Neighbours, and the top, are what get in each other's way.
  std::vector<FileInfo> files;
  for (const Slice& slice : std::span(family().slices).first(5)) {
    for (const engine::Run& run : slice.runs) files.push_back(run.file);
  }
  for (const TopRun& top : family().top) files.push_back(top.run.file);
  for (const FileInfo& file : files) {
    if (!random.Chance(0.35)) continue;
    const auto anywhere = static_cast<std::int64_t>(random.Below(file.size_bytes));
    Flip(file, std::array<std::int64_t, 4>{-1, -100, 100, anywhere}[random.Below(4)]);
  }
  rig_.StartHost();
  ExpectSalvageLosesOnlyWhatFails();
}

INSTANTIATE_TEST_SUITE_P(Seeds, SalvageAtRandom, testing::Range<std::uint64_t>(1, 41));

}  // namespace
}  // namespace neap::engine
