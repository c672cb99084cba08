#include <gtest/gtest.h>

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "base/pages.h"

namespace neap {
namespace {

std::ptrdiff_t CountHugePages(std::size_t buffers, std::size_t size_bytes) {
  std::vector<std::shared_ptr<char>> held(buffers);
  for (auto& buffer : held) buffer = AllocatePages(size_bytes);
  return std::ranges::count_if(held, [](const auto& buffer) {
    return reinterpret_cast<std::uintptr_t>(buffer.get()) % kHugePageBytes == 0;
  });
}

// Bug 17.120. An ordinary buffer may be aligned like one by chance.
TEST(HugePages, OnlyAFewAreHeldMostlyEmpty) {
  EXPECT_LT(CountHugePages(200, 520 * kKiB), 50);
  EXPECT_EQ(CountHugePages(8, 520 * kKiB), 8);
  EXPECT_EQ(CountHugePages(64, kHugePageBytes), 64);
}

}  // namespace
}  // namespace neap
