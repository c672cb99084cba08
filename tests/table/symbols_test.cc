#include "table/symbols.h"

#include <gmock/gmock.h>

#include "tests/table/runs.h"

namespace neap::table {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

constexpr std::string_view kSecret = "SECRET";

TEST(Symbols, AnyTableSpellsAnyValue) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    Random random(seed);
    const auto value = [&] {
      const std::size_t size = random.Below(200);
      if (random.Chance(0.1)) return std::string(size, random.Chance(0.5) ? '\0' : '\xff');
      return random.Chance(0.2) ? Noise(random, size) : Prose(random, size);
    };
    std::vector<std::string> sample(random.Below(100));
    std::ranges::generate(sample, value);
    const Symbols symbols =
        Symbols::Train(std::vector<std::string_view>(sample.begin(), sample.end()));
    const SymbolCoder coder(symbols);
    std::string scratch;
    for (int i = 0; i < 200; ++i) {
      const std::string raw = value();
      const std::string_view codes = coder.Code(raw, scratch);
      std::string back(raw.size() + 1 + Symbols::kMaxSymbolBytes, '?');
      ASSERT_FALSE(symbols.Decode(codes, {back.data(), raw.size() + 1}));
      ASSERT_TRUE(symbols.Decode(codes, {back.data(), raw.size()}));
      ASSERT_EQ(back.substr(0, raw.size()), raw);
      // Any bytes are refused or decoded, within bounds.
      std::ignore = symbols.Decode(Noise(random, random.Below(40)), {back.data(), raw.size()});
    }
  }
}

class SymbolPurgeTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kKeys = 6000;
  static constexpr Plan kPlan{Plan::Kind::kRewrite, kNow,          Compression::kLz4,
                              512 * kKiB,           kNewestFormat, 32 * kKiB};

  // Every third value has the secret, so it is learnt as a symbol.
  SymbolPurgeTest() {
    for (std::uint64_t i = 0; i < kKeys; ++i) {
      model_.cells[Key(i)] = {Record(random_) + std::string(i % 3 == 0 ? kSecret : "")};
    }
    file_ = bench_.Compact(kPlan, {{AsInput(Build(model_))}}).value().at(0);
  }

  std::vector<std::string> SymbolsOf(const Bytes& file) {
    const Style style = bench_.StyleOf(file);
    if (!style.symbols) return {};
    const std::vector<std::string_view> texts = style.symbols->Texts(style.symbols->all());
    return {texts.begin(), texts.end()};
  }

  // Each symbol is a part of a value that is in the same file.
  void ExpectOnlyLiveSymbols(const Bytes& file) {
    const Cells cells = bench_.Read(file).cells;
    for (const std::string& symbol : SymbolsOf(file)) {
      EXPECT_TRUE(std::ranges::any_of(cells, [&](const auto& cell) {
        return cell.second.value.find(symbol) != std::string::npos;
      })) << symbol;
    }
  }

  Model DeleteSecretsBelow(std::uint64_t end) {
    Model deletes;
    for (std::uint64_t i = 0; i < end; i += 3) deletes.cells[Key(i)] = kTombstone;
    return deletes;
  }

  Random random_{1};
  Bench bench_;
  Model model_;
  Bytes file_;
};

TEST_F(SymbolPurgeTest, ASymbolGoesWithTheLastValueThatUsesIt) {
  ASSERT_THAT(SymbolsOf(file_), Contains(HasSubstr(std::string(kSecret))));
  for (const std::uint64_t end : {kKeys - 3, kKeys}) {
    const Model deletes = DeleteSecretsBelow(end);
    file_ = bench_.Compact(kPlan, {{AsInput(Build(deletes)), AsInput(file_)}}).value().at(0);
    EXPECT_EQ(bench_.Read(file_).cells, Live(Merged({deletes, model_})));
    EXPECT_EQ(file_.view().find(kSecret) == std::string_view::npos, end == kKeys);
    ExpectOnlyLiveSymbols(file_);
    // No value had to be coded again for that.
    EXPECT_GT(SymbolsOf(file_).size(), 100);
    EXPECT_LT(bench_.sent_bytes, file_.size() / 2);
  }
}

TEST_F(SymbolPurgeTest, EachSliceOfASplitKeepsOnlyItsOwn) {
  Plan split = kPlan;
  split.slice_bytes = file_.size() / 3;
  const std::vector<Bytes> files =
      bench_.Compact(split, {{AsInput(Build(DeleteSecretsBelow(kKeys / 2))), AsInput(file_)}})
          .value();
  ASSERT_GE(files.size(), 3);
  EXPECT_THAT(SymbolsOf(files.front()), Not(Contains(HasSubstr(std::string(kSecret)))));
  EXPECT_THAT(SymbolsOf(files.back()), Contains(HasSubstr(std::string(kSecret))));
  for (const Bytes& file : files) ExpectOnlyLiveSymbols(file);

  // Their tables now differ.
  std::vector<std::vector<Input>> slices;
  slices.reserve(files.size());
  for (const Bytes& file : files) slices.push_back({AsInput(file)});
  EXPECT_EQ(bench_.Read(bench_.Compact(kPlan, slices).value().at(0)).cells,
            Live(Merged({DeleteSecretsBelow(kKeys / 2), model_})));
}

TEST_F(SymbolPurgeTest, AMergeDropsThoseOfValuesThatExpireOrAreRangeDeleted) {
  Model newer;
  newer.deleted.Add({Key(0), Key(kKeys / 2)});
  for (std::uint64_t i = kKeys / 2; i < kKeys; i += 3) newer.cells[Key(i)] = {"gone", kNow};
  Plan merge = kPlan;
  merge.kind = Plan::Kind::kMerge;
  const Bytes file = bench_.Compact(merge, {{AsInput(Build(newer)), AsInput(file_)}}).value().at(0);
  EXPECT_EQ(file.view().find(kSecret), std::string_view::npos);
  ExpectOnlyLiveSymbols(file);
}

TEST_F(SymbolPurgeTest, AFlushKeepsOnlyTheSymbolsThatItUses) {
  Model flush;
  for (std::uint64_t i = 0; i < kKeys; i += 10) flush.cells[Key(i)] = {Record(random_)};
  const Bytes file = Build(flush, Writer(bench_.StyleOf(file_)));
  EXPECT_GT(SymbolsOf(file).size(), 100);
  EXPECT_EQ(file.view().find(kSecret), std::string_view::npos);
  ExpectOnlyLiveSymbols(file);
}

// It was spelt while a rewrite was dropping a symbol from the run below.
TEST_F(SymbolPurgeTest, AFlushInItsSlicesSymbolsStaysAtHomeThoughTheSliceHasLostSome) {
  Model flush;
  for (std::uint64_t i = 0; i < kKeys; i += 2) {
    flush.cells[Key(i)] = {Record(random_) + std::string(kSecret)};
  }
  const Bytes newer = Build(flush, Writer(bench_.StyleOf(file_)));
  const Model deletes = DeleteSecretsBelow(kKeys);
  file_ = bench_.Compact(kPlan, {{AsInput(Build(deletes)), AsInput(file_)}}).value().at(0);
  ASSERT_EQ(file_.view().find(kSecret), std::string_view::npos);

  const Bytes file = bench_.Compact(kPlan, {{AsInput(newer), AsInput(file_)}}).value().at(0);
  EXPECT_EQ(bench_.Read(file).cells, Live(Merged({flush, deletes, model_})));
  EXPECT_LT(bench_.sent_bytes, file.size() / 2);
  ExpectOnlyLiveSymbols(file);
}

TEST_F(SymbolPurgeTest, ARunInOtherSymbolsIsSpeltAgain) {
  Model flush;
  std::vector<std::string_view> values;
  for (std::uint64_t i = 0; i < kKeys; i += 10) {
    values.push_back((flush.cells[Key(i)] = {Prose(random_, 100)}).value);
  }
  const Style other{Compression::kLz4, Layout::kLoose,
                    std::make_shared<Symbols>(Symbols::Train(values))};
  const Bytes newer = Build(flush, Writer(other));
  const Bytes file = bench_.Compact(kPlan, {{AsInput(newer), AsInput(file_)}}).value().at(0);
  EXPECT_EQ(bench_.Read(file).cells, Merged({flush, model_}));
  ExpectOnlyLiveSymbols(file);
}

}  // namespace
}  // namespace neap::table
