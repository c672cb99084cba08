#include "table/range_set.h"

#include <gtest/gtest.h>

#include "tests/table/runs.h"

namespace neap::table {
namespace {

constexpr std::uint64_t kKeys = 30;

KeyRange RandomRange(Random& random) {
  const std::uint64_t start = random.Below(kKeys);
  if (random.Chance(0.05)) return {Key(start), std::nullopt};
  return {Key(start), Key(start + random.Below(6))};
}

TEST(RangeSet, JoinsRangesThatTouch) {
  RangeSet set;
  set.Add({"c", "d"});
  set.Add({"a", "b"});
  set.Add({"z", "y"});
  EXPECT_FALSE(set.Covers("a", "c"));
  set.Add({"b", "c"});
  EXPECT_EQ(set.ranges(), (std::vector<KeyRange>{{"a", "d"}}));
  EXPECT_TRUE(set.Covers("a", "c"));
  EXPECT_FALSE(set.Covers("a", "d"));
}

TEST(RangeSet, MatchesAListOfRanges) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    Random random(seed);
    std::vector<KeyRange> added;
    RangeSet set;
    RangeSet other;
    for (std::uint64_t left = random.Below(12); left > 0; --left) {
      added.push_back(RandomRange(random));
      (random.Chance(0.5) ? set : other).Add(added.back());
    }
    set.Add(other);

    for (std::uint64_t number = 0; number < 2 * kKeys; ++number) {
      const std::string key = Key(number);
      const bool covered =
          std::ranges::any_of(added, [&](const KeyRange& range) { return range.Contains(key); });
      ASSERT_EQ(set.Covers(key), covered) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace neap::table
