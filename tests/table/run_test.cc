#include "table/run.h"

#include <gtest/gtest.h>

#include "table/merging_cursor.h"
#include "tests/table/runs.h"

namespace neap::table {
namespace {

using Kind = Found::Kind;

class RunTest : public testing::Test {
 protected:
  std::shared_ptr<table::Run> Open(const Bytes& file, Cache& cache) {
    source_ = std::make_shared<TestSource>(file);
    return world_.Run(Run::Open(source_, cache)).value();
  }

  void ExpectLookup(table::Run& run, const Model& model, const std::string& key) {
    const Probe probe(key);
    std::optional<Found> found = run.GetCached(probe);
    if (!found) found = world_.Run(run.Get(probe)).value();
    const auto cell = model.cells.find(key);
    if (cell == model.cells.end()) {
      ASSERT_EQ(found->kind, model.deleted.Covers(key) ? Kind::kDeleted : Kind::kNothing);
    } else {
      ASSERT_EQ(found->kind, cell->second.tombstone ? Kind::kDeleted : Kind::kValue);
      ASSERT_TRUE(found->value.view() == cell->second.value);
      ASSERT_EQ(found->expiry, cell->second.expiry);
    }
  }

  // The even keys.
  static Model Plain(std::uint64_t entries) {
    Random random(1);
    Model model;
    for (std::uint64_t i = 0; i < entries; ++i) model.cells[Key(2 * i)] = {Prose(random, 100)};
    return model;
  }

  sim::World world_;
  Cache cache_{64 * kMiB};
  std::shared_ptr<TestSource> source_;
};

TEST_F(RunTest, ADeadRunsPagesAreFreedAFewAtATime) {
  Cache cache(64 * kMiB, world_.AddMachine("host").runtime());
  const Model model = Plain(20'000);
  auto run = Open(Build(model, Compression::kNone, kBlockBytes), cache);
  for (std::uint64_t i = 0; i < 20'000; i += 20) ExpectLookup(*run, model, Key(2 * i));
  const std::size_t cached_bytes = cache.size_bytes();
  ASSERT_GT(cached_bytes, kMiB);
  run.reset();
  world_.RunFor(5ms);
  EXPECT_GT(cache.size_bytes(), cached_bytes / 2);
  EXPECT_LT(cache.size_bytes(), cached_bytes);
  world_.RunFor(1s);
  EXPECT_EQ(cache.size_bytes(), 0);
}

TEST_F(RunTest, LookupsAndScansMatchTheModel) {
  for (std::uint64_t seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const Model model = RandomModel(random, 3000);
    Cache cache(random.Below(kMiB) >> random.Below(12));
    const auto run =
        Open(Build(model, static_cast<Compression>(seed % 3), kBlockBytes >> (seed % 8),
                   seed < 60 ? Layout::kPacked : Layout::kLoose),
             cache);
    source_->in_page_cache = random.Chance(0.5);

    ASSERT_EQ(run->summary().counts.entries, model.cells.size());
    ASSERT_EQ(run->summary().deleted, model.deleted);
    for (int i = 0; i < 1000; ++i) {
      ExpectLookup(*run, model, Key(random.Below(3000) >> random.Below(6)));
    }
    const std::string start = Key(random.Below(3000) >> random.Below(4));
    ASSERT_EQ(world_.Run(Collect(*run->Scan(start))).value(),
              Cells(model.cells.lower_bound(start), model.cells.end()));
  }
}

TEST_F(RunTest, HoldsTheLargestAndSmallestKeysAndValues) {
  Random random(1);
  Model model;
  model.cells[""] = {"", Expiry::min()};
  model.cells[std::string(1, '\0')] = {Noise(random, kMaxValueBytes), Expiry::max()};
  model.cells["\x7f"] = {std::string(kMaxValueBytes, 'x')};
  for (char last = 'a'; last <= 'z'; ++last) {
    model.cells[std::string(kMaxKeyBytes - 1, '\xff') + last] = {"long"};
  }
  for (const Layout layout : {Layout::kPacked, Layout::kLoose}) {
    const auto run = Open(Build(model, Compression::kLz4, kBlockBytes, layout), cache_);
    for (const auto& [key, cell] : model.cells) ExpectLookup(*run, model, key);
    EXPECT_TRUE(world_.Run(Collect(*run->Scan())).value() == model.cells);
    EXPECT_EQ(run->summary().first_key, "");
    EXPECT_TRUE(run->summary().last_key == model.cells.rbegin()->first);
  }
}

TEST_F(RunTest, MayHoldOnlyRangeTombstones) {
  Model model;
  for (std::uint64_t i = 0; i < 1000; ++i) model.deleted.Add({Key(2 * i), Key((2 * i) + 1)});
  const auto run = Open(Build(model), cache_);
  EXPECT_EQ(run->summary().counts, (Counts{.deleted_ranges = 1000}));
  EXPECT_TRUE(run->Scan()->done());
  for (const std::string& key : {std::string(), Key(10), Key(11)}) ExpectLookup(*run, model, key);
}

TEST_F(RunTest, ACachedLookupDoesNotWait) {
  const auto run = Open(Build(Plain(10'000)), cache_);
  const std::string key = Key(5000);
  EXPECT_FALSE(run->GetCached(Probe(key)));
  ASSERT_TRUE(world_.Run(run->Get(Probe(key))));
  const std::size_t reads = source_->reads;
  EXPECT_EQ(run->GetCached(Probe(key)).value().kind, Kind::kValue);
  EXPECT_EQ(source_->reads, reads);
}

TEST_F(RunTest, FiltersSpareNearlyAllReadsForAbsentKeys) {
  const Model model = Plain(20'000);
  Cache none(0);
  const auto run = Open(Build(model), none);
  source_->reads = 0;
  constexpr std::size_t kLookups = 10'000;
  for (std::size_t i = 0; i < kLookups; ++i) ExpectLookup(*run, model, Key((4 * i) + 1));
  // Each reads the root and one index page.
  EXPECT_LT(source_->reads, (2 * kLookups) + (kLookups / 50));
}

TEST_F(RunTest, TheCacheKeepsToItsBudgetAndForgetsClosedRuns) {
  const Model model = Plain(20'000);
  Cache cache(200 * kKiB);
  auto run = Open(Build(model), cache);
  Random random(1);
  const std::string hot = Key(0);
  int hot_misses = 0;
  for (int i = 0; i < 5000; ++i) {
    if (!run->GetCached(Probe(hot))) ++hot_misses;
    ExpectLookup(*run, model, hot);
    ExpectLookup(*run, model, Key(2 * random.Below(20'000)));
    ASSERT_LE(cache.size_bytes(), 200 * kKiB);
  }
  // Once for its block, while there was room, and once for its row.
  EXPECT_EQ(hot_misses, 2);
  EXPECT_GT(cache.size_bytes(), 100 * kKiB);
  run.reset();
  EXPECT_EQ(cache.size_bytes(), 0);
}

TEST_F(RunTest, ACacheOfATenthHoldsHotKeysThatAreInEveryBlock) {
  const Model model = Plain(50'000);
  Cache cache(550 * kKiB);
  const auto run = Open(Build(model), cache);
  Random random(1);
  const auto read_hot_keys = [&] {
    source_->reads = 0;
    for (int i = 0; i < 10'000; ++i) ExpectLookup(*run, model, Key(100 * random.Below(1000)));
    return source_->reads;
  };
  read_hot_keys();
  EXPECT_LT(read_hot_keys(), 500);
}

TEST_F(RunTest, KeysReadInOrderThroughAFullCacheCostTwoReadsABlock) {
  const Model model = Plain(50'000);
  Cache cache(kMiB);
  const auto run = Open(Build(model), cache);
  for (const auto& [key, cell] : model.cells) ExpectLookup(*run, model, key);
  const std::size_t blocks = model.cells.size() * (100 + Key(0).size()) / kBlockBytes;
  EXPECT_LT(source_->reads, blocks * 5 / 2);
}

// Without a cache each lookup picks its entry out of the stored block.
TEST_F(RunTest, PicksKeysThatArePrefixesOfEachOther) {
  constexpr std::string_view kLetters("\0a\xff", 3);
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const auto word = [&] {
      std::string text(random.Below(7), '\0');
      for (char& letter : text) letter = kLetters[random.Below(kLetters.size())];
      return text;
    };
    Model model;
    for (int i = 0; i < 300; ++i) model.cells[word()] = {Prose(random, random.Below(40))};
    const Bytes file = Build(model, static_cast<Compression>(seed % 3), kBlockBytes,
                             seed % 2 == 0 ? Layout::kPacked : Layout::kLoose);
    Cache none(0);
    const auto run = Open(file, none);
    for (int i = 0; i < 2000; ++i) ExpectLookup(*run, model, word());
  }
}

TEST_F(RunTest, ALongScanReadsAheadAndLeavesTheCacheAlone) {
  const Bytes file = Build(Plain(50'000));
  const auto run = Open(file, cache_);
  EXPECT_EQ(world_.Run(Collect(*run->Scan())).value().size(), 50'000);
  EXPECT_GT(source_->read_bytes / source_->reads, 32 * kKiB);
  EXPECT_LT(cache_.size_bytes(), file.size() / 8);
}

TEST_F(RunTest, AMergeMatchesTheModel) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    std::vector<Model> models(random.Below(7));
    std::vector<MergingCursor::Layer> layers;
    for (Model& model : models) {
      model = RandomModel(random, 500);
      layers.push_back(
          {Open(Build(model, Compression::kLz4, 512), cache_)->Scan(), &model.deleted});
    }
    Cells expected = Merged(models);
    MergingCursor merge(std::move(layers));
    ASSERT_TRUE(world_.Run(merge.Load()));
    if (const std::string start = Key(random.Below(300));
        merge.ready() && merge.entry().key < start && seed % 2 == 0) {
      merge.SkipTo(start);
      expected.erase(expected.begin(), expected.lower_bound(start));
    }
    ASSERT_EQ(world_.Run(Collect(merge)).value(), expected);
  }
}

TEST_F(RunTest, AScanForKeysReadsNoLargeValue) {
  Model model;
  for (int i = 0; i < 50; ++i) model.cells[Key(i)] = {std::string(512 * kKiB, 'v')};
  const auto run = Open(Build(model, Compression::kZstd), cache_);
  const std::size_t reads = source_->reads;
  EXPECT_EQ(world_.Run(Collect(*run->Scan("", Contents::kKeys))).value().size(), 50);
  EXPECT_LE(source_->reads - reads, 3);  // Its index pages.
}

TEST_F(RunTest, AMergeDoesNotReadALargeValueThatANewerOneHides) {
  Random random(1);
  std::vector<MergingCursor::Layer> layers(2);
  for (MergingCursor::Layer& layer : layers) {
    layer.cursor = Open(Build({{{"k", {Noise(random, 2 * kMiB)}}}}), cache_)->Scan();
  }
  MergingCursor merge(std::move(layers));
  EXPECT_EQ(world_.Run(Collect(merge)).value().at("k").value.size(), 2 * kMiB);
  EXPECT_LT(source_->read_bytes, 64 * kKiB);
}

TEST_F(RunTest, AMergeDoesNotReadWhatARangeTombstoneHides) {
  Model newer;
  newer.deleted.Add({Key(2), Key(99'998)});
  std::vector<MergingCursor::Layer> layers;
  layers.push_back({Open(Build(newer), cache_)->Scan(), &newer.deleted});
  layers.push_back({Open(Build(Plain(50'000)), cache_)->Scan()});
  MergingCursor merge(std::move(layers));
  EXPECT_EQ(world_.Run(Collect(merge)).value().size(), 2);
  EXPECT_LT(source_->read_bytes, 64 * kKiB);
}

}  // namespace
}  // namespace neap::table
