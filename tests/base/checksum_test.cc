#include "base/checksum.h"

#include <gtest/gtest.h>
#include <xxhash.h>

#include <string>

namespace neap {
namespace {

// Short input is hashed by a copy of the library's code.
TEST(Checksum, IsTheLibrarysAtEverySize) {
  for (std::string bytes; bytes.size() < 600; bytes += static_cast<char>(bytes.size() * 7)) {
    for (const std::uint64_t seed : {std::uint64_t{0}, std::uint64_t{1}, ~std::uint64_t{0}}) {
      EXPECT_EQ(Checksum(bytes, seed), XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed));
    }
    RunningChecksum running;
    running.Add(bytes);
    EXPECT_EQ(running.value(), Checksum(bytes));
  }
}

}  // namespace
}  // namespace neap
