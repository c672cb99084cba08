// liblzf is what Redis and Valkey use, so it is the judge.
#include "rdb/lzf.h"

#include <gtest/gtest.h>
#include <lzf.h>

#include "base/random.h"

namespace neap::rdb {
namespace {

std::string AnyText(Random& random) {
  const std::size_t size = 1 + random.Below(random.Chance(0.9) ? 200 : 20'000);
  const std::size_t letters = 1 + random.Below(random.Chance(0.5) ? 4 : 256);
  std::string text;
  while (text.size() < size) {
    text += static_cast<char>(random.Below(letters));
    if (random.Chance(0.02)) text += text.substr(random.Below(text.size()), random.Below(300));
  }
  return text;
}

std::optional<std::string> ByLibrary(const std::string& packed, std::size_t size) {
  std::string out(size, '\0');
  if (lzf_decompress(packed.data(), packed.size(), out.data(), size) != size) return std::nullopt;
  return out;
}

TEST(Lzf, UnpacksAndRefusesJustWhatTheLibraryDoes) {
  Random random(1);
  for (int round = 0; round < 3000; ++round) {
    const std::string text = AnyText(random);
    std::string packed((2 * text.size()) + 16, '\0');
    packed.resize(lzf_compress(text.data(), text.size(), packed.data(), packed.size()));
    ASSERT_EQ(UnpackLzf(packed, text.size()), text);

    for (int damage = 0; damage < 10; ++damage) {
      packed[random.Below(packed.size())] = static_cast<char>(random.Next());
      if (random.Chance(0.1)) packed.resize(1 + random.Below(packed.size()));
      const std::size_t size = random.Chance(0.8) ? text.size() : 1 + random.Below(2 * text.size());
      // Nothing follows it in memory, so a sanitizer sees any read past its end.
      const std::vector<char> exact(packed.begin(), packed.end());
      ASSERT_EQ(UnpackLzf({exact.data(), exact.size()}, size), ByLibrary(packed, size));
    }
  }
}

}  // namespace
}  // namespace neap::rdb
