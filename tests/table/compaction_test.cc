#include "table/compaction.h"

#include <gmock/gmock.h>

#include "tests/table/runs.h"

namespace neap::table {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr Plan kRewrite{Plan::Kind::kRewrite, kNow};

class CompactionTest : public testing::Test {
 protected:
  Cells ReadAll(const std::vector<Bytes>& files) {
    Cells all;
    for (const Bytes& file : files) {
      Model model = bench_.Read(file);
      EXPECT_TRUE(model.deleted.empty());
      EXPECT_TRUE(!model.cells.empty() &&
                  (all.empty() || all.rbegin()->first < model.cells.begin()->first));
      all.merge(model.cells);
    }
    return all;
  }

  std::vector<Bytes> Rewrite(const std::vector<Bytes>& runs, const Plan& plan = kRewrite) {
    std::vector<Input> inputs;
    std::ranges::transform(runs, std::back_inserter(inputs), AsInput);
    return bench_.Compact(plan, {inputs}).value();
  }

  Model Filled(std::uint64_t from, std::uint64_t to) {
    Model model;
    for (std::uint64_t i = from; i < to; ++i) model.cells[Key(i)] = {Prose(random_, 100)};
    return model;
  }

  Random random_{1};
  Bench bench_;
};

TEST_F(CompactionTest, MergesAndRewritesMatchTheModel) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    bench_.patches = seed % 3 != 0;
    const auto compression = [&] {
      return random.Chance(0.7) ? Compression::kLz4 : static_cast<Compression>(random.Below(3));
    };
    std::vector<Model> models(1 + random.Below(5));
    std::vector<Input> inputs;
    RangeSet deleted;
    std::size_t input_bytes = 0;
    for (Model& model : models) {
      model = RandomModel(random, seed % 20 == 0 ? 40'000 : 2000);
      inputs.push_back(AsInput(Build(model, compression(), kBlockBytes >> random.Below(6))));
      deleted.Add(model.deleted);
      input_bytes += inputs.back().source->size_bytes();
    }
    Cells expected = Merged(models);
    Plan plan{Plan::Kind::kRewrite, kNow, compression(), 4 * kMiB >> random.Below(12)};
    ASSERT_EQ(ReadAll(bench_.Compact(plan, {inputs}).value()), Live(expected));
    ASSERT_EQ(bench_.paced_bytes, input_bytes);

    plan.kind = Plan::Kind::kMerge;
    const std::vector<Bytes> files = bench_.Compact(plan, {inputs}).value();
    ASSERT_THAT(files, SizeIs(1));
    Counts counts{expected.size(), 0, deleted.ranges().size()};
    for (auto& [key, cell] : expected) {
      if (Gone(cell)) cell = kTombstone;
      counts.tombstones += cell.tombstone ? 1 : 0;
      if (cell.expiry && cell.expiry < counts.first_expiry.value_or(Expiry::max())) {
        counts.first_expiry = cell.expiry;
      }
    }
    const Model merged = bench_.Read(files[0]);
    ASSERT_EQ(merged.cells, expected);
    ASSERT_EQ(merged.deleted, deleted);
    ASSERT_EQ(bench_.last_counts, counts);
  }
}

TEST_F(CompactionTest, ARewriteLeavesNoByteOfWhatItDrops) {
  for (const Compression compression : {Compression::kNone, Compression::kLz4}) {
    Model older = Filled(0, 3000);
    Model newer;
    std::vector<std::string> secrets;
    const auto secret = [&] { return secrets.emplace_back(Noise(random_, 12)); };
    // The first and last keys of the file, and of many blocks, are among these.
    for (std::uint64_t i = 0; i <= 3000; i += 5) {
      if (i % 4 == 1) {
        older.cells[Key(i)] = {secret()};
        newer.cells[Key(i)] = {"new"};
        continue;
      }
      const std::string key = (i == 0 ? "k" : Key(i)) + '\0' + secret();
      older.cells[key] = {secret(), i % 4 == 2 ? std::optional(kNow) : std::nullopt};
      if (i % 4 == 0) newer.cells[key] = kTombstone;
      if (i % 4 == 3) newer.deleted.Add({key, key + '\0'});
    }
    const auto count_in = [&](const Bytes& file) {
      return std::ranges::count_if(secrets, [&](const std::string& text) {
        return file.view().find(text) != std::string_view::npos;
      });
    };
    const Bytes before = Build(older, compression);
    ASSERT_GT(count_in(before), secrets.size() * 9 / 10);

    const auto files = Rewrite({Build(newer), before}, {Plan::Kind::kRewrite, kNow, compression});
    ASSERT_THAT(files, SizeIs(1));
    EXPECT_EQ(count_in(files[0]), 0);
    EXPECT_EQ(ReadAll(files), Live(Merged({newer, older})));
  }
}

// Values whose matches are sparse, so that blocks are spliced, and values that do not compress.
TEST_F(CompactionTest, PatchesAreSmallAndLendNothingThatWasDropped) {
  for (const bool compressible : {true, false}) {
    const auto value = [&] {
      const std::string noise = Noise(random_, 100 + random_.Below(400));
      return compressible ? noise + noise : noise;
    };
    Model model;
    for (std::uint64_t i = 0; i < 8000; ++i) model.cells[Key(i)] = {value()};
    Bytes file = Build(model);
    for (int generation = 0; generation < 5; ++generation) {
      Model changes;
      for (int i = 0; i < 400; ++i) {
        changes.cells[Key(random_.Below(9000))] = random_.Chance(0.3) ? kTombstone : Cell{value()};
      }
      file = Rewrite({Build(changes), file}).at(0);
      EXPECT_LT(bench_.sent_bytes, file.size() / 4);
      for (const auto& [key, cell] : changes.cells) {
        if (!model.cells.contains(key)) continue;
        ASSERT_EQ(file.view().find(model.cells[key].value.substr(40, 12)), std::string::npos);
      }
      model.cells = Live(Merged({changes, model}));
      ASSERT_EQ(bench_.Read(file).cells, model.cells);
    }
  }
}

TEST_F(CompactionTest, ARewriteOfNothingLiveHasNoOutput) {
  Model everything;
  everything.deleted.Add({"", std::nullopt});
  EXPECT_THAT(Rewrite({Build(everything), Build(Filled(0, 40'000))}), IsEmpty());
  EXPECT_THAT(Rewrite({Build({})}), IsEmpty());
  EXPECT_THAT(Rewrite({}), IsEmpty());
}

TEST_F(CompactionTest, ARewriteOfACleanRunGivesTheSameBytes) {
  const Bytes file = Build(Filled(0, 100'000));
  EXPECT_TRUE(Rewrite({file}) == std::vector{file});
  EXPECT_LT(bench_.largest_piece_bytes, 2 * kMiB);
}

TEST_F(CompactionTest, SlicesAreEvenAndNoMoreThanAreNeeded) {
  const Bytes run = Build(Filled(0, 30'000));
  for (const double slices : {0.6, 1.1, 2.2, 3.9, 20.5}) {
    SCOPED_TRACE(slices);
    Plan plan = kRewrite;
    plan.slice_bytes = static_cast<std::uint64_t>(static_cast<double>(run.size()) / slices);
    // Three copies shrink to one, which the input's size does not tell.
    const std::vector<Bytes> files = Rewrite({run, run, run}, plan);
    ASSERT_NEAR(static_cast<double>(files.size()), std::ceil(slices), slices / 20);
    const double even = static_cast<double>(run.size()) / static_cast<double>(files.size());
    for (const Bytes& file : files) EXPECT_NEAR(static_cast<double>(file.size()), even, even / 4);
  }
}

TEST_F(CompactionTest, SlicesJoinAndTheirRangeTombstonesStayInThem) {
  Model low = Filled(0, 100);
  Model high = Filled(100, 200);
  low.deleted.Add({"", std::nullopt});
  high.deleted = low.deleted;
  const Input first = AsInput(Build(low));
  const Input second = AsInput(Build(high));

  const std::vector<Bytes> files = bench_.Compact(kRewrite, {{first}, {second}}).value();
  EXPECT_THAT(files, SizeIs(1));
  EXPECT_THAT(ReadAll(files), SizeIs(200));
  EXPECT_EQ(bench_.Compact(kRewrite, {{second}, {first}}).error().kind, ErrorKind::kInvalid);
}

TEST_F(CompactionTest, ChangedRunsDoNotGrowFromRewriteToRewrite) {
  constexpr std::uint64_t kKeys = 8000;
  Model model = Filled(0, kKeys);
  Bytes file = Build(model);
  for (int generation = 0; generation < 40; ++generation) {
    Model changes;
    for (std::uint64_t i = 0; i < kKeys / 10; ++i) {
      changes.cells[Key(random_.Below(kKeys))] =
          random_.Chance(0.2) ? kTombstone : Cell{Prose(random_, 100)};
    }
    model.cells = Live(Merged({changes, model}));
    file = Rewrite({Build(changes), file}).at(0);
    ASSERT_LT(file.size(), Build(model).size() * 105 / 100) << generation;
  }
  EXPECT_EQ(bench_.Read(file).cells, model.cells);
}

TEST_F(CompactionTest, TinyRunsMergedOneByOneMakeFullBlocks) {
  Model model;
  Bytes file = Build(model);
  for (std::uint64_t from = 0; from < 2000; from += 5) {
    Model appended = Filled(from, from + 5);
    file = bench_.Compact({}, {{AsInput(Build(appended)), AsInput(file)}}).value().at(0);
    model.cells.merge(appended.cells);
  }
  EXPECT_EQ(bench_.Read(file).cells, model.cells);
  EXPECT_LT(file.size(), Build(model).size() * 115 / 100);
}

TEST_F(CompactionTest, AWrongPlanIsRefused) {
  const Input input = AsInput(Build({}));
  const auto kind = [](const auto& result) { return result.error().kind; };
  EXPECT_EQ(kind(bench_.Compact({}, {})), ErrorKind::kInvalid);
  EXPECT_EQ(kind(bench_.Compact({}, {{input}, {input}})), ErrorKind::kInvalid);
  EXPECT_EQ(kind(bench_.Compact({.slice_bytes = 0}, {{input}})), ErrorKind::kInvalid);
}

}  // namespace
}  // namespace neap::table
