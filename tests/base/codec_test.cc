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

}  // namespace
}  // namespace neap
