// The layout of format 6, and what a reader of data far larger than its cache relies on.
#include <gtest/gtest.h>

#include "table/fetches.h"
#include "table/guesses.h"
#include "tests/table/runs.h"

namespace neap::table {
namespace {

using Kind = Found::Kind;

class SmallBlocksTest : public testing::TestWithParam<Layout> {
 protected:
  static Bytes Small(const Model& model, std::size_t block_bytes = kBlockBytes) {
    return Build(model, Writer({Compression::kLz4, GetParam()}, block_bytes, Format::kV6));
  }
  static Bytes Old(const Model& model) {
    return Build(model, Compression::kLz4, kBlockBytes, GetParam());
  }
  // The even keys, with values that compress to half.
  Model Halves(std::uint64_t entries, std::size_t value_bytes) {
    Model model;
    for (std::uint64_t i = 0; i < entries; ++i) {
      const std::string half = Noise(random_, value_bytes / 2);
      model.cells[Key(2 * i)] = {half + half};
    }
    return model;
  }

  std::shared_ptr<table::Run> Open(const Bytes& file, Cache& cache) {
    source_ = std::make_shared<TestSource>(file);
    return bench_.world.Run(Run::Open(source_, cache)).value();
  }
  Result<Found> Get(table::Run& run, const std::string& key) {
    return bench_.world.Run(run.Get(Probe(key)));
  }
  // Looks up so many keys at random, with nothing counted before.
  void LookUp(table::Run& run, std::size_t lookups, bool present) {
    source_->reads = source_->read_bytes = 0;
    for (std::size_t i = 0; i < lookups; ++i) {
      const std::uint64_t number = 2 * random_.Below(run.summary().counts.entries);
      ASSERT_EQ(Get(run, Key(number + (present ? 0 : 1)))->kind,
                present ? Kind::kValue : Kind::kNothing);
    }
  }
  Bytes Rewrite(const std::vector<Bytes>& files, Format format = Format::kV6) {
    std::vector<Input> inputs;
    std::ranges::transform(files, std::back_inserter(inputs), AsInput);
    const Plan plan{.kind = Plan::Kind::kRewrite, .now = kNow, .format = format};
    return bench_.Compact(plan, {inputs}).value().at(0);
  }

  Random random_{1};
  Bench bench_;
  std::shared_ptr<TestSource> source_;
};

INSTANTIATE_TEST_SUITE_P(Layouts, SmallBlocksTest,
                         testing::Values(Layout::kPacked, Layout::kLoose));

TEST_P(SmallBlocksTest, LookupsAndScansMatchTheModel) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const Model model = RandomModel(random, 6000);
    Cache cache(random.Below(kMiB) >> random.Below(12));
    const auto run = Open(Small(model, kBlockBytes >> (seed % 8)), cache);
    source_->in_page_cache = random.Chance(0.5);
    Trail trail{.prefix_bytes = random.Below(10)};
    for (int i = 0; i < 500; ++i) {
      const std::string key = Key(random.Below(6000) >> random.Below(6));
      Probe probe(key);
      if (random.Chance(0.2)) probe.trail = &trail;
      Fetches fetches;
      std::optional<Found> found =
          i % 2 == 0 ? run->GetCached(probe) : run->Glance(probe, {&fetches});
      if (!found) found = bench_.world.Run(run->Get(probe)).value();
      if (const auto cell = model.cells.find(key); cell == model.cells.end()) {
        ASSERT_EQ(found->kind, model.deleted.Covers(key) ? Kind::kDeleted : Kind::kNothing);
      } else {
        ASSERT_EQ(found->kind, cell->second.tombstone ? Kind::kDeleted : Kind::kValue);
        ASSERT_TRUE(found->value.view() == cell->second.value);
      }
    }
    const std::string start = Key(random.Below(6000) >> random.Below(4));
    const std::string end = Key(random.Below(6000));
    const auto cursor =
        run->Scan(start, Contents::kKeysAndValues, Meter::Unlimited(), {end, random.Below(1000)});
    ASSERT_EQ(bench_.world.Run(Collect(*cursor)).value(),
              Cells(model.cells.lower_bound(start), model.cells.end()));
  }
}

TEST_P(SmallBlocksTest, WithACacheOfEightBytesInAThousandALookupIsOneSmallRead) {
  const Bytes file = Small(Halves(200'000, 100));
  Cache cache(file.size() / 125);
  const auto run = Open(file, cache);
  LookUp(*run, 5000, true);
  LookUp(*run, 5000, true);
  EXPECT_LT(source_->reads, 5100);
  EXPECT_LT(source_->read_bytes / 5000, kSmallBlockBytes * 11 / 10);
}

TEST_P(SmallBlocksTest, FiltersLeaveWhileEveryKeyIsThereAndComeBackWhenSomeAreNot) {
  const Bytes file = Small(Halves(100'000, 100));
  Cache cache(file.size() / 25);
  const auto run = Open(file, cache);
  LookUp(*run, 20'000, true);
  LookUp(*run, 1000, false);
  EXPECT_GT(source_->reads, 40);
  LookUp(*run, 5000, false);
  EXPECT_LT(source_->reads, 100);
}

TEST_P(SmallBlocksTest, ACacheThatIsTooSmallSaysHowLargeItShouldBe) {
  const Bytes file = Small(Halves(100'000, 100));
  Cache small(8 * kKiB);
  auto run = Open(file, small);
  LookUp(*run, 1000, true);
  EXPECT_LE(small.size_bytes(), 8 * kKiB);
  Cache enough(small.wanted_bytes());
  const auto again = Open(file, enough);
  EXPECT_EQ(enough.wanted_bytes(), 0);
  LookUp(*again, 5000, true);
  EXPECT_LT(source_->reads, 5100);
  run.reset();
  EXPECT_EQ(small.wanted_bytes(), 0);
}

TEST_P(SmallBlocksTest, AScanOfAKnownRangeIsOneRead) {
  Cache cache(kMiB);
  const auto run = Open(Small(Halves(400, 1000)), cache);
  ASSERT_TRUE(Get(*run, Key(0)));
  source_->reads = source_->read_bytes = 0;
  const std::string end = Key(500);
  const auto cursor =
      run->Scan(Key(100), Contents::kKeysAndValues, Meter::Unlimited(), {end, 1024});
  for (int i = 0; i < 200; ++i, cursor->Next()) ASSERT_TRUE(bench_.world.Run(cursor->Load()));
  EXPECT_EQ(source_->reads, 1);
  EXPECT_LT(source_->read_bytes, 120'000);
}

TEST_P(SmallBlocksTest, KeysOnATrailAreReadWithTheirNeighbours) {
  for (const bool rising : {true, false}) {
    Cache cache(kMiB);
    const auto run = Open(Small(Halves(200, 1000)), cache);
    source_->reads = 0;
    Trail trail{.prefix_bytes = 4};
    for (std::uint64_t i = 0; i < 200; ++i) {
      const std::string key = Key(2 * (rising ? i : 199 - i));
      Probe probe(key);
      probe.trail = &trail;
      ASSERT_EQ(bench_.world.Run(run->Get(probe))->kind, Kind::kValue);
    }
    EXPECT_EQ(source_->reads, 5);  // The root, the index page, a block, and two windows.
  }
}

TEST_P(SmallBlocksTest, OneRewriteConvertsAnOldFileAndTheNextChangesNothing) {
  const Model model = Halves(4000, 1000);
  const Bytes old = Old(model);
  const Bytes converted = Rewrite({old});
  if (GetParam() == Layout::kLoose) {
    EXPECT_LT(bench_.skimmed_bytes + bench_.sent_bytes, old.size() / 16);
  }
  EXPECT_LT(converted.size(), old.size() * 103 / 100);
  EXPECT_TRUE(bench_.Read(converted).cells == model.cells);
  EXPECT_TRUE(Rewrite({converted}) == converted);
  EXPECT_TRUE(Rewrite({old}, Format::kV5) == old);

  Cache cache(64 * kKiB);
  const auto run = Open(converted, cache);
  LookUp(*run, 1000, true);
  EXPECT_LT(source_->read_bytes / source_->reads, kSmallBlockBytes * 11 / 10);
}

TEST_P(SmallBlocksTest, RewritesSendNoMoreAndBlocksStaySmall) {
  const Model model = Halves(4000, 1000);
  Bytes old = Old(model);
  Bytes small = Small(model);
  for (int round = 0; round < 5; ++round) {
    Model changes;
    for (const auto& [key, cell] : model.cells) {
      if (random_.Chance(0.1)) changes.cells[key] = cell;
    }
    old = Rewrite({Old(changes), old}, Format::kV5);
    const std::size_t before = bench_.skimmed_bytes + (3 * bench_.sent_bytes);
    small = Rewrite({Small(changes), small});
    EXPECT_LT(bench_.skimmed_bytes + (3 * bench_.sent_bytes), before * 11 / 10);
  }
  Cache cache(64 * kKiB);
  const auto run = Open(small, cache);
  LookUp(*run, 1000, true);
  EXPECT_LT(source_->read_bytes / source_->reads, kSmallBlockBytes * 11 / 10);
}

TEST_P(SmallBlocksTest, AnIndexNamesNoKeyThatHasLeft) {
  Model model;
  Model changes;
  for (int i = 0; i < 2000; ++i) {
    const std::string key = Noise(random_, 16);
    model.cells[key] = {Noise(random_, 1000)};
    if (i % 4 == 0) changes.cells[key] = kTombstone;
  }
  const Bytes file = Rewrite({Small(changes), Small(model)});
  for (const auto& [key, cell] : changes.cells) {
    ASSERT_EQ(file.view().find(key.substr(8)), std::string_view::npos);
  }
}

TEST_P(SmallBlocksTest, ASoundBlockInAnothersPlaceIsDamage) {
  Model model;
  for (std::uint64_t i = 0; i < 9; ++i) model.cells[Key(i)] = {Noise(random_, 100)};
  std::string file(Small(model, 350).view());
  Cache none(0);
  const auto sound = Open(Bytes(file), none);
  const BlockSpan first = *bench_.world.Run(sound->BlockAt(0)).value();
  const std::size_t size = first.end - kMagic.size();
  ASSERT_EQ(bench_.world.Run(sound->BlockAt(first.end)).value()->end, first.end + size);
  file.replace(kMagic.size(), size, file.substr(first.end, size));
  EXPECT_EQ(Get(*Open(Bytes(file), none), Key(0)).error().kind, ErrorKind::kDamaged);
}

TEST_P(SmallBlocksTest, EveryFlippedByteIsFound) {
  const Bytes file = Small(Halves(80, 30), 256);
  for (std::size_t at = kMagic.size(); at < file.size(); ++at) {
    std::string bytes(file.view());
    bytes[at] = static_cast<char>(bytes[at] ^ (1 << (at % 8)));
    const auto source = std::make_shared<TestSource>(Bytes(bytes));
    const Result<Model> read = bench_.world.Run(ReadModel(source));
    ASSERT_TRUE(!read && read.error().kind == ErrorKind::kDamaged && source->damaged) << at;
  }
}

TEST_P(SmallBlocksTest, MendingFindsTheSectionsWithNoRoot) {
  const Bytes file = Small(Halves(2000, 1000));
  std::uint64_t entries = 0;
  std::uint64_t offset = kMagic.size();
  while (const auto section = FindSection(file.Share(file.view().substr(offset)), offset)) {
    entries += section->counts.entries;
    offset = section->page.end();
  }
  EXPECT_EQ(entries, 2000);
}

}  // namespace
}  // namespace neap::table
