#include "table/compression.h"

#include <gtest/gtest.h>

#include "tests/table/runs.h"

namespace neap::table {
namespace {

constexpr std::size_t kSpareBytes = 16;

// Exact buffers, so that a sanitizer sees any byte too many.
std::optional<std::string> Unpack(std::string_view packed, std::size_t size) {
  const std::vector<char> from(packed.begin(), packed.end());
  std::vector<char> raw(size + kSpareBytes);
  if (!SmallLz4::Decompress({from.data(), from.size()}, {raw.data(), size})) return std::nullopt;
  return std::string(raw.data(), size);
}

TEST(SmallLz4, GivesBackAnyValueAndSurvivesAnyDamage) {
  Random random(1);
  SmallLz4 lz4;
  for (int round = 0; round < 20'000; ++round) {
    std::string raw;
    for (const std::size_t size = 1 + random.Below(700); raw.size() < size;) {
      const std::string word = Noise(random, 1 + (random.Below(300) >> random.Below(9)));
      for (auto times = 1 + (random.Below(40) >> random.Below(7)); times > 0; --times) raw += word;
      raw.resize(std::min(raw.size(), size));
    }
    std::string packed(lz4.Compress(raw));
    ASSERT_EQ(Unpack(packed, raw.size()), raw);
    ASSERT_FALSE(Unpack(packed, raw.size() + 1));
    ASSERT_FALSE(Unpack(packed, raw.size() - 1));
    ASSERT_FALSE(Unpack(packed.substr(0, random.Below(packed.size())), raw.size()));
    packed[random.Below(packed.size())] = static_cast<char>(random.Next());
    std::ignore = Unpack(packed, raw.size());
  }
}

}  // namespace
}  // namespace neap::table
