#include "base/codec.h"

#include <gtest/gtest.h>

#include <limits>

#include "base/ids.h"
#include "base/time.h"

namespace neap {
namespace {

struct Nothing {
  bool operator==(const Nothing&) const = default;
};

struct Everything {
  bool flag = false;
  std::int64_t number = 0;
  double fraction = 0;
  Instant time{};
  std::string text;
  Bytes bytes;
  std::vector<FileInfo> files;
  std::optional<DbId> id;
  std::variant<Nothing, std::string> choice;

  bool operator==(const Everything&) const = default;
};

struct Earlier {
  bool flag = false;
};

struct Grown {
  static constexpr std::size_t kFieldsInV1 = 1;
  bool flag = false;
  std::vector<Earlier> list;
  Earlier nested;
  int rounds = 1;
};

struct GrownReport {
  static constexpr std::size_t kFieldsInV1 = 1;
  static constexpr bool kAdvisory = true;
  bool flag = false;
  int count = 0;
};

Everything Sample() {
  return {true,
          std::numeric_limits<std::int64_t>::min(),
          0.25,
          Instant(-5us),
          std::string("a\0b", 3),
          Bytes("bytes"),
          {{FileId{~0ULL}, 1, 2}},
          DbId{7},
          "chosen"};
}

TEST(Codec, RoundTrips) {
  EXPECT_TRUE(Decode<Everything>(Bytes(Encode(Sample()))).value() == Sample());
}

TEST(Codec, RejectsEveryTruncation) {
  const std::string whole = Encode(Sample());
  for (std::size_t size = 0; size < whole.size(); ++size) {
    EXPECT_FALSE(Decode<Everything>(Bytes(whole.substr(0, size)))) << size;
  }
}

TEST(Codec, ReadsAnEarlierVersionButNotALaterOne) {
  EXPECT_TRUE(Decode<Everything>(Bytes(Encode(Earlier{true}))).value() == Everything{.flag = true});
  EXPECT_FALSE(Decode<Earlier>(Bytes(Encode(Sample()))));
}

TEST(Codec, AGrownStructKeepsItsOldBytesUntilANewFieldIsSet) {
  EXPECT_EQ(Encode(Grown{true}), Encode(Earlier{true}));
  EXPECT_EQ(Encode(Grown{true}, Format::kV1), Encode(Earlier{true}));
  EXPECT_EQ(Decode<Grown>(Bytes(Encode(Grown{.list = {{}}}))).value().list.size(), 1);
  EXPECT_TRUE(Decode<Grown>(Bytes(Encode(Grown{.nested = {true}}))).value().nested.flag);
  EXPECT_EQ(Decode<Grown>(Bytes(Encode(Grown{.rounds = 0}))).value().rounds, 0);
}

TEST(Codec, FormatOneDropsOnlyWhatIsAdvisory) {
  EXPECT_EQ(Encode(GrownReport{true, 7}, Format::kV1), Encode(Earlier{true}));
  EXPECT_EQ(Decode<GrownReport>(Bytes(Encode(GrownReport{true, 7}))).value().count, 7);
  EXPECT_EQ(Encode(Grown{.rounds = 2}, Format::kV1), Encode(Grown{.rounds = 2}));
}

struct TwiceGrownReport {
  static constexpr std::size_t kFieldsInV1 = 1;
  static constexpr std::size_t kFieldsInV2 = 2;
  static constexpr bool kAdvisory = true;

  bool flag = false;
  int count = 0;
  int latest = 0;
};

struct LateGrower {
  static constexpr std::size_t kFieldsInV2 = 1;

  bool flag = false;
  int latest = 0;
};

TEST(Codec, EachFormatGetsTheFieldsThatItHad) {
  const TwiceGrownReport report{true, 7, 9};
  EXPECT_EQ(Encode(report, Format::kV1), Encode(Earlier{true}));
  EXPECT_EQ(Encode(report, Format::kV2), Encode(GrownReport{true, 7}));
  EXPECT_EQ(Decode<TwiceGrownReport>(Bytes(Encode(report))).value().latest, 9);
  EXPECT_EQ(Encode(LateGrower{true}), Encode(Earlier{true}));
  EXPECT_EQ(Decode<LateGrower>(Bytes(Encode(LateGrower{true, 9}))).value().latest, 9);
}

struct GrownInFormat6 {
  static constexpr std::size_t kFieldsInV5 = 1;

  bool flag = false;
  int latest = 0;
};

struct ReportGrownInFormat6 {
  static constexpr std::size_t kFieldsInV5 = 1;
  static constexpr bool kAdvisory = true;

  bool flag = false;
  int latest = 0;
};

// By this count the simulation tells that a field was set before the upgrade was finished.
TEST(Codec, CountsEachFieldOfFormat6ThatItWrites) {
  const std::uint64_t before = rare_count<"codec: a field of format 6">;
  EXPECT_EQ(Encode(GrownInFormat6{true}), Encode(Earlier{true}));
  EXPECT_EQ(Encode(ReportGrownInFormat6{true, 9}, Format::kV5), Encode(Earlier{true}));
  EXPECT_EQ(rare_count<"codec: a field of format 6">, before);
  EXPECT_NE(Encode(GrownInFormat6{true, 9}, Format::kV5), Encode(Earlier{true}));
  EXPECT_NE(Encode(ReportGrownInFormat6{true, 9}), Encode(Earlier{true}));
  EXPECT_EQ(rare_count<"codec: a field of format 6">, before + 2);
}

TEST(Codec, TellsALaterVersionFromDamage) {
  const std::string whole = Encode(Sample());
  EXPECT_EQ(DecodeSound<Earlier>(Bytes(whole)).error().kind, ErrorKind::kTooNew);
  EXPECT_EQ(DecodeSound<Everything>(Bytes(whole.substr(0, 5))).error().kind, ErrorKind::kDamaged);
}

}  // namespace
}  // namespace neap
