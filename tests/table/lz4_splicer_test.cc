#include "table/lz4_splicer.h"

#include <gtest/gtest.h>

#include "table/compression.h"
#include "table/keys.h"
#include "tests/table/runs.h"

namespace neap::table {
namespace {

class Lz4SplicerTest : public testing::Test {
 protected:
  std::string Value() { return Echo(random_, words_); }

  void SetOrigin(const std::string& old) {
    origin_.emplace(Compression::kLz4,
                    Bytes(std::string(Compress(Compression::kLz4, old, scratch_))), Place{});
    stretches_.clear();
  }

  // Checks that the library reads it back, and that what it borrowed is there.
  std::size_t CompressedSize(Lz4Splicer& splicer, const std::string& raw) {
    const std::string padded = raw + std::string(kStrideBytes, '\0');
    std::vector<Loan> loans;
    const std::string_view packed =
        splicer.Compress({padded.data(), raw.size()}, stretches_, scratch_, loans);
    std::string unpacked(raw.size(), '\0');
    EXPECT_TRUE(Decompress(Compression::kLz4, packed, unpacked) && unpacked == raw);
    for (const auto& [at, size, from] : loans) {
      EXPECT_EQ(packed.substr(at, size), origin_->stored().view().substr(from.offset, size));
    }
    std::string searched;
    if (packed != Compress(Compression::kLz4, raw, searched)) ++spliced_;
    return packed.size();
  }

  // Drops and replaces some of an old input's values.
  std::string Edit() {
    std::vector<std::string> values(1 + random_.Below(80));
    std::string old;
    for (std::string& value : values) old += value = Value();
    SetOrigin(old);

    std::string raw;
    std::size_t from = 0;
    bool unbroken = false;
    for (const std::string& value : values) {
      if (random_.Chance(0.1)) {
        raw += Value();
        unbroken = false;
      }
      const bool kept = random_.Chance(0.9);
      if (kept) {
        if (!unbroken) stretches_.push_back({&*origin_, from, raw.size()});
        stretches_.back().size += value.size();
        raw += value;
      }
      unbroken = kept;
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
      const std::string raw = Edit();
      ours += CompressedSize(splicer, raw);
      theirs += Compress(Compression::kLz4, raw, scratch_).size();
    }
    return static_cast<double>(ours) / static_cast<double>(theirs);
  }

  Random random_{1};
  std::size_t words_ = 1;
  std::optional<Origin> origin_;
  std::vector<Stretch> stretches_;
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

// Matches overlap themselves, cross the cuts, and reach into what is dropped.
TEST_F(Lz4SplicerTest, StretchesMayBeCutAnywhere) {
  for (int trial = 0; trial < 2000; ++trial) {
    const std::string word = Noise(random_, 1 + random_.Below(100));
    std::string old;
    while (old.size() < 3000) {
      old += Noise(random_, random_.Below(60));
      for (auto left = random_.Below(4); left > 0; --left) old += word;
    }
    Lz4Splicer splicer;
    SetOrigin(old);
    stretches_ = {{&*origin_, 0, 0, old.size()}};
    CompressedSize(splicer, old);  // It earns trust.

    SetOrigin(old);
    std::string raw;
    for (std::size_t at = random_.Below(9); at < old.size(); at += random_.Below(40)) {
      const std::string kept = old.substr(at, 1 + random_.Below(600));
      stretches_.push_back({&*origin_, at, raw.size(), kept.size()});
      raw += kept + word.substr(0, random_.Below(3) * random_.Below(10));
      at += kept.size();
    }
    CompressedSize(splicer, raw);
  }
  EXPECT_GT(spliced_, 1000);
}

TEST_F(Lz4SplicerTest, KeepsToTheRulesForABlocksEnd) {
  const auto cut_short = [&](const std::string& old, std::size_t most_bytes) {
    Lz4Splicer splicer;
    for (std::size_t size = old.size(); size > 0; --size) {
      SetOrigin(old);
      stretches_ = {{&*origin_, 0, 0, size}};
      EXPECT_LE(CompressedSize(splicer, old.substr(0, size)), most_bytes);
    }
  };
  cut_short(std::string(600, 'x'), 16);
  cut_short(std::string(300, 'x') + "abcdeabcde" + std::string(300, 'y'), 32);
}

}  // namespace
}  // namespace neap::table
