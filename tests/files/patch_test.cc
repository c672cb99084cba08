#include "files/patch.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/random.h"

namespace neap::files {
namespace {

TEST(Patch, MakesWhatWasAppendedAndBorrowed) {
  Random random(1);
  std::vector<Bytes> inputs;
  for (int i = 0; i < 3; ++i) {
    std::string bytes(kMiB, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random.Next());
    inputs.emplace_back(std::move(bytes));
  }
  for (int trial = 0; trial < 200; ++trial) {
    PatchBuilder builder;
    std::string expected;
    std::vector<std::uint64_t> offsets(inputs.size());
    for (std::uint64_t steps = random.Below(50); steps > 0; --steps) {
      const std::string fresh(random.Below(3) * random.Below(9), 'n');
      const std::uint32_t input = random.Below(inputs.size());
      const std::size_t size = 1 + random.Below(500);
      // Now and then it goes back.
      const std::uint64_t offset =
          (offsets[input] + (random.Below(2) * random.Below(100 * kKiB))) % (kMiB - size);
      offsets[input] = offset + size;
      builder.Append(fresh);
      builder.Borrow({input, static_cast<std::uint32_t>(offset / (256 * kKiB)), offset}, size);
      expected.append(fresh).append(inputs[input].view().substr(offset, size));
    }
    const Patch patch = builder.Take();
    std::vector<Bytes> excerpts;
    excerpts.reserve(patch.excerpts.size());
    for (const auto& [input, offset, size] : patch.excerpts) {
      excerpts.push_back(inputs[input].Share(inputs[input].view().substr(offset, size)));
    }
    ASSERT_TRUE(CheckLimits(patch));
    ASSERT_TRUE(Apply(patch, excerpts).value().view() == expected) << trial;
  }
}

TEST(Patch, ReadsThroughShortGapsButNotLongOnes) {
  PatchBuilder builder;
  for (const std::uint64_t offset : {0 * kKiB, 1 * kKiB, 8 * kKiB, kMiB}) {
    builder.Borrow({.offset = offset}, kKiB);
  }
  const Patch patch = builder.Take();
  ASSERT_EQ(patch.excerpts.size(), 2);
  EXPECT_EQ(patch.excerpts[0].size_bytes, 9 * kKiB);
  EXPECT_EQ(patch.excerpts[1].size_bytes, kKiB);
}

TEST(Patch, RefusesStepsThatReachOutside) {
  const Bytes excerpt(std::string("0123456789"));
  const auto apply = [&](std::size_t size, const std::vector<std::uint64_t>& numbers) {
    std::string steps;
    for (const std::uint64_t number : numbers) steps += Encode(number);
    return Apply({size, Bytes("<|>"), Bytes(steps)}, {&excerpt, 1});
  };
  EXPECT_EQ(apply(8, {1, 0, 1, 2, 1, 0, 4, 3}).value().view(), "<12|789>");
  EXPECT_FALSE(apply(9, {1, 0, 1, 2, 1, 0, 4, 3}));
  EXPECT_FALSE(apply(7, {1, 0, 1, 2, 1, 0, 4, 3}));
  EXPECT_FALSE(apply(4, {0, 1, 0, 1}));
  EXPECT_FALSE(apply(6, {0, 0, 8, 3}));
  EXPECT_FALSE(apply(5, {0, 0, ~std::uint64_t{0}, 2}));
  EXPECT_FALSE(apply(4, {4, 0, 0, 0}));
  EXPECT_FALSE(apply(3, {1, 0}));
  EXPECT_FALSE(CheckLimits({.size_bytes = 1}));
  EXPECT_FALSE(CheckLimits({.excerpts = {{.size_bytes = kMaxPatchBytes}, {.size_bytes = 1}}}));
}

}  // namespace
}  // namespace neap::files
