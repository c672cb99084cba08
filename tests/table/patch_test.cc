#include "table/patch.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "tests/table/runs.h"

namespace neap::table {
namespace {

TEST(PatchTest, DrawsOnNoMoreThanItsLimitAndSendsTheRest) {
  Random random(1);
  const Bytes input(Noise(random, 2 * kMaxExcerptBytes));
  std::string bytes;
  std::vector<Loan> loans;
  for (std::size_t offset = 0; offset < input.size(); offset += kMiB) {
    loans.push_back({bytes.size(), kKiB, {.offset = offset}});
    bytes += input.view().substr(offset, kKiB);
    bytes += "new";
  }
  const Patch patch = MakePatch(bytes, loans);
  ASSERT_EQ(patch.excerpts.size(), 1);
  EXPECT_EQ(patch.excerpts[0].size_bytes, (3 * kMiB) + kKiB);
  const Bytes excerpt = input.Share(input.view().substr(0, patch.excerpts[0].size_bytes));
  EXPECT_EQ(ApplyPatch(patch.steps, {&excerpt, 1}).value().view(), bytes);
}

TEST(PatchTest, RefusesStepsThatReachOutsideOrLendTwice) {
  const Bytes excerpt(std::string("0123456789"));
  const auto apply = [&](const std::vector<std::array<std::uint64_t, 3>>& copies) {
    std::string steps = Encode(std::string_view("<"));
    for (const auto& copy : copies) {
      for (const std::uint64_t number : copy) steps += Encode(number);
      steps += Encode(std::string_view(">"));
    }
    return ApplyPatch(Bytes(steps), {&excerpt, 1});
  };
  EXPECT_EQ(apply({{0, 1, 2}, {0, 7, 3}}).value().view(), "<12>789>");
  EXPECT_FALSE(apply({{1, 0, 1}}));
  EXPECT_FALSE(apply({{0, 8, 3}}));
  EXPECT_FALSE(apply({{0, ~std::uint64_t{0}, 2}}));
  EXPECT_FALSE(apply({{0, 0, 6}, {0, 0, 6}}));
  EXPECT_FALSE(ApplyPatch(Bytes(), {}));
}

}  // namespace
}  // namespace neap::table
