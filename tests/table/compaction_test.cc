#include "table/compaction.h"

#include <gmock/gmock.h>

#include "tests/table/runs.h"

namespace neap::table {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr Plan kRewrite{.kind = Plan::Kind::kRewrite, .now = kNow};

std::size_t CountSteps(const files::Patch& patch) {
  std::size_t numbers = 0;
  for (Decoder decoder(patch.steps); !decoder.rest().empty(); ++numbers)
    decoder.Take<std::size_t>();
  return numbers / 4;
}

// Makes one step copy from further on, through an excerpt of its own, and leaves the rest right.
void Mislead(files::Patch& patch, std::size_t wrong, int by) {
  std::vector<files::Excerpt> excerpts;
  std::string steps;
  for (Decoder decoder(patch.steps); !decoder.rest().empty();) {
    const auto fresh_bytes = decoder.Take<std::size_t>();
    files::Excerpt& from = patch.excerpts.at(decoder.Take<std::size_t>());
    from.offset += decoder.Take<std::size_t>();
    const auto size = decoder.Take<std::size_t>();
    for (const std::size_t number : {fresh_bytes, excerpts.size(), std::size_t{0}, size}) {
      steps += Encode(number);
    }
    excerpts.push_back({from.input, from.offset + (excerpts.size() == wrong ? by : 0), size});
    from.offset += size;
  }
  patch.steps = Bytes(std::move(steps));
  patch.excerpts = std::move(excerpts);
}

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

TEST_F(CompactionTest, ARewriteEndsASliceWhoseRootIsFull) {
  constexpr std::size_t kKeyBytes = 10 * kKiB;
  Model model;
  for (std::uint64_t i = 0; i < 600; ++i) model.cells[Key(i) + Prose(random_, kKeyBytes)] = {"v"};
  bench_.full_root_bytes = 8 * kKeyBytes;
  const std::vector<Bytes> outputs = Rewrite({Build(model)});
  EXPECT_EQ(ReadAll(outputs), model.cells);
  for (const Bytes& output : outputs) {
    TestSource source(output);
    EXPECT_LT(bench_.world.Run(ReadOutline(source)).value().root.size_bytes, 14 * kKeyBytes);
  }
}

TEST_F(CompactionTest, HoldsOneLargeValueAtATimeHoweverManyRunsHaveThem) {
  constexpr std::size_t kValueBytes = 2 * kMiB;
  Random random(1);
  std::vector<Model> models(24);
  std::vector<Bytes> runs;
  for (std::size_t i = 0; i < models.size(); ++i) {
    models[i].cells = {{Key(0), {"small"}},
                       {Key(1 + (i % 20)), {Noise(random, kValueBytes)}},
                       {Key(100 + i), {Noise(random, kValueBytes)}}};
    runs.push_back(Build(models[i]));
  }
  std::size_t written_bytes = 0;
  std::size_t most_held_bytes = 0;
  bench_.tamper = [&](const Piece& piece) {
    most_held_bytes = std::max(most_held_bytes, bench_.skimmed_bytes - written_bytes);
    written_bytes += piece.patch.size_bytes;
  };
  // In another compression nothing can be borrowed, so every value is fetched.
  const Plan plan{Plan::Kind::kRewrite, kNow, Compression::kNone};
  EXPECT_TRUE(ReadAll(Rewrite(runs, plan)) == Merged(models));
  // Some are fetched ahead, and the four that are hidden count as held to the end.
  EXPECT_LT(most_held_bytes, 13 * kValueBytes);
  bench_.tamper = nullptr;
  EXPECT_TRUE(ReadAll(Rewrite(runs)) == Merged(models));
}

TEST_F(CompactionTest, MergesAndRewritesMatchTheModel) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const auto compression = [&] {
      return random.Chance(0.7) ? Compression::kLz4 : static_cast<Compression>(random.Below(3));
    };
    std::vector<Model> models(1 + random.Below(5));
    std::vector<Input> inputs;
    RangeSet deleted;
    std::size_t input_bytes = 0;
    for (Model& model : models) {
      model = RandomModel(random, seed % 20 == 0 ? 40'000 : 2000);
      inputs.push_back(AsInput(Build(model, compression(), kBlockBytes >> random.Below(6),
                                     random.Chance(0.6) ? Layout::kLoose : Layout::kPacked)));
      deleted.Add(model.deleted);
      input_bytes += inputs.back().source->size_bytes();
    }
    Cells expected = Merged(models);
    Plan plan{Plan::Kind::kRewrite,         kNow,          compression(),
              4 * kMiB >> random.Below(12), kNewestFormat, kMiB >> random.Below(7)};
    ASSERT_EQ(ReadAll(bench_.Compact(plan, {inputs}).value()), Live(expected));
    ASSERT_EQ(bench_.paced_bytes, input_bytes);

    Plan whole = plan;
    whole.whole_files = true;
    bench_.tamper = [](Piece& piece) { EXPECT_TRUE(piece.patch.excerpts.empty()); };
    ASSERT_EQ(ReadAll(bench_.Compact(whole, {inputs}).value()), Live(expected));
    bench_.tamper = nullptr;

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
  for (int variant = 0; variant < 4; ++variant) {
    const Compression compression = variant % 2 == 0 ? Compression::kNone : Compression::kLz4;
    const Layout layout = variant < 2 ? Layout::kPacked : Layout::kLoose;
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
    const Bytes before = Build(older, compression, kBlockBytes, layout);
    ASSERT_GT(count_in(before), secrets.size() * 9 / 10);

    const auto files =
        Rewrite({Build(newer), before}, {Plan::Kind::kRewrite, kNow, compression, kGiB});
    ASSERT_THAT(files, SizeIs(1));
    EXPECT_EQ(count_in(files[0]), 0);
    EXPECT_EQ(ReadAll(files), Live(Merged({newer, older})));
  }
}

TEST_F(CompactionTest, NoValueTravelsAndNothingThatWasDroppedIsBorrowed) {
  for (const bool compressible : {true, false}) {
    const auto value = [&] {
      const std::string noise = Noise(random_, 100 + random_.Below(400));
      return compressible ? noise + noise : noise;
    };
    Model model;
    for (std::uint64_t i = 0; i < 8000; ++i) model.cells[Key(i)] = {value()};
    const auto flush = [](const Model& writes) { return Build(writes, Writer(Compression::kLz4)); };
    Bytes file = flush(model);
    for (int generation = 0; generation < 5; ++generation) {
      Model changes;
      for (int i = 0; i < 400; ++i) {
        changes.cells[Key(random_.Below(9000))] = random_.Chance(0.3) ? kTombstone : Cell{value()};
      }
      file = Rewrite({flush(changes), file}).at(0);
      EXPECT_LT(bench_.skimmed_bytes, file.size() / 16);
      EXPECT_LT(bench_.sent_bytes, file.size() / 32);
      for (const auto& [key, cell] : changes.cells) {
        if (!model.cells.contains(key)) continue;
        ASSERT_EQ(file.view().find(model.cells[key].value.substr(40, 12)), std::string::npos);
      }
      model.cells = Live(Merged({changes, model}));
      ASSERT_EQ(bench_.Read(file).cells, model.cells);
    }
  }
}

// Every step of the patch in turn takes the right number of bytes from the wrong place.
TEST_F(CompactionTest, APatchThatCopiesTheWrongBytesIsCaughtWhereverItDoes) {
  Model older;
  Model newer;
  for (std::uint64_t i = 0; i < 300; ++i) {
    older.cells[Key(i)] = {Noise(random_, 40)};
    if (i % 7 == 3 && i < 200) newer.cells[Key(i)] = {Noise(random_, 40)};
  }
  const auto loose = [](const Model& model) {
    return AsInput(Build(model, Compression::kLz4, kKiB, Layout::kLoose));
  };
  const std::vector<std::vector<Input>> inputs = {{loose(newer), loose(older)}};
  std::size_t steps = 0;
  bench_.tamper = [&](Piece& piece) { steps += CountSteps(piece.patch); };
  ASSERT_TRUE(bench_.Compact(kRewrite, inputs));
  ASSERT_GT(steps, 50);
  for (std::size_t wrong = 0; wrong < steps; ++wrong) {
    // The next entry in the file has the same size, so the block is still well formed.
    for (const int by : {1, 46}) {
      bench_.tamper = [&](Piece& piece) { Mislead(piece.patch, wrong, by); };
      const auto files = bench_.Compact(kRewrite, inputs);
      ASSERT_TRUE(!files && files.error().kind == ErrorKind::kDamaged) << wrong;
    }
  }
}

TEST_F(CompactionTest, AFileIsLooseUnlessThatWouldMakeItMuchLarger) {
  const auto rewritten = [&](const std::function<std::string()>& value) {
    Model model;
    for (std::uint64_t i = 0; i < 8000; ++i) model.cells[Key(i)] = {value()};
    const Bytes packed = Build(model);
    Plan plan = kRewrite;
    plan.slice_bytes = 2 * packed.size();
    const Bytes file = Rewrite({packed}, plan).at(0);
    EXPECT_LT(file.size(), packed.size() * 115 / 100);
    EXPECT_EQ(bench_.Read(file).cells, model.cells);
    return bench_.StyleOf(file);
  };
  const Style noise = rewritten([&] { return Noise(random_, 100); });
  EXPECT_TRUE(noise.loose() && !noise.symbols);
  EXPECT_TRUE(rewritten([&] { return Record(random_); }).symbols);
  EXPECT_FALSE(rewritten([&] { return Noise(random_, 8); }).loose());
  // A long value that its neighbours repeat.
  std::string repeated;
  int uses = 0;
  EXPECT_FALSE(rewritten([&] {
                 return uses++ % 20 == 0 ? repeated = Noise(random_, 300) : repeated;
               }).loose());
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
