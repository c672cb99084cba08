#include "table/lz4_splicer.h"

#include <gtest/gtest.h>

#include "table/compression.h"
#include "table/keys.h"
#include "tests/table/runs.h"

namespace neap::table {
namespace {

class Lz4SplicerTest : public testing::Test {
 protected:
  // A word, then noise said twice: sparse matches, both between values and within them.
  std::string Value() {
    Random word(random_.Below(words_));
    const std::string noise = Noise(random_, random_.Below(400) >> random_.Below(4));
    return Noise(word, 20 + word.Below(300)) + noise + noise;
  }

  // Checks that the library reads it back.
  std::size_t CompressedSize(Lz4Splicer& splicer, const std::string& raw) {
    const std::string padded = raw + std::string(kStrideBytes, '\0');
    const std::string_view packed = splicer.Compress({padded.data(), raw.size()}, scratch_);
    std::string unpacked(raw.size(), '\0');
    EXPECT_TRUE(Decompress(Compression::kLz4, packed, unpacked) && unpacked == raw);
    std::string searched;
    if (packed != Compress(Compression::kLz4, raw, searched)) ++spliced_;
    return packed.size();
  }

  // Drops and replaces some of an old input's values. `honest` says whether the hints are its own.
  std::string Edit(Lz4Splicer& splicer, bool honest) {
    std::vector<std::string> values(1 + random_.Below(80));
    std::string old;
    for (std::string& value : values) old += value = Value();
    if (honest) ListMatches(Compress(Compression::kLz4, old, scratch_), matches_);

    std::string raw;
    std::size_t from = 0;
    for (const std::string& value : values) {
      if (random_.Chance(0.1)) raw += Value();
      if (random_.Chance(0.9)) {
        splicer.Reuse(matches_, from, raw.size(), value.size());
        raw += value;
      }
      from += value.size();
    }
    return raw;
  }

  // Of the splicer's output, over many blocks, against the library's.
  double SizeRatio() {
    Lz4Splicer splicer;
    std::size_t ours = 0;
    std::size_t theirs = 0;
    for (int block = 0; block < 2000; ++block) {
      const std::string raw = Edit(splicer, true);
      ours += CompressedSize(splicer, raw);
      theirs += Compress(Compression::kLz4, raw, scratch_).size();
    }
    return static_cast<double>(ours) / static_cast<double>(theirs);
  }

  Random random_{1};
  std::size_t words_ = 1;
  std::vector<Match> matches_;
  std::string scratch_;
  std::size_t spliced_ = 0;
};

TEST_F(Lz4SplicerTest, CompressesAsWellAsTheLibrary) {
  EXPECT_LT(SizeRatio(), 1.01);
  EXPECT_GT(spliced_, 500);
}

// New values repeat words that stood only once in the old input, where no hint leads.
TEST_F(Lz4SplicerTest, GivesWayOnDataThatItWouldCompressWorse) {
  words_ = 30;
  EXPECT_LT(SizeRatio(), 1.01);
  EXPECT_LT(spliced_, 100);
}

TEST_F(Lz4SplicerTest, WrongHintsDoNoHarm) {
  for (int trial = 0; trial < 500; ++trial) {
    Lz4Splicer splicer;
    CompressedSize(splicer, Edit(splicer, true));
    CompressedSize(splicer, Edit(splicer, false));
  }
  EXPECT_GT(spliced_, 100);
}

TEST_F(Lz4SplicerTest, KeepsToTheRulesForABlocksEnd) {
  Lz4Splicer splicer;
  const std::string old(600, 'x');
  ListMatches(Compress(Compression::kLz4, old, scratch_), matches_);
  for (std::size_t size = old.size(); size > 0; --size) {
    splicer.Reuse(matches_, 0, 0, size);
    EXPECT_LE(CompressedSize(splicer, old.substr(0, size)), 16);
  }
}

}  // namespace
}  // namespace neap::table
