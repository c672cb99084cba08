// A walk meets every collection that lasts from its start to its end, and ends.
#include "engine/id_walk.h"

#include <gmock/gmock.h>

#include <set>

#include "base/random.h"

namespace neap::engine {
namespace {

TEST(IdWalk, MissesNoneAndEndsThoughEachLookBringsNewCollections) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    Random random(seed);
    std::set<std::string> keys{"a", "m", "mzz", "script"};
    std::uint64_t greatest = random.Next() >> (1 + random.Below(63));
    const auto add = [&](std::uint64_t step) {
      keys.insert(PrefixOf(CollectionId{greatest += step}) + (random.Chance(0.5) ? "" : "field"));
    };
    for (std::uint64_t left = 1 + random.Below(300); left > 0; --left) {
      add(1 + (random.Next() >> (20 + random.Below(44))));
    }
    const auto any_key = [&] {
      return *std::next(keys.begin(), static_cast<std::ptrdiff_t>(random.Below(keys.size())));
    };
    KeyRange range;
    if (random.Chance(0.5)) range.start = any_key();
    if (random.Chance(0.3)) range.end = any_key();
    const auto within = [](const KeyRange& bounds, const std::string& key) {
      return key >= bounds.start && bounds.EndsAfter(key);
    };
    std::set<CollectionId> unmet;
    for (const std::string& key : keys) {
      if (const auto id = IdOfMember(key); id && within(range, key)) unmet.insert(*id);
    }

    std::size_t looks = 0;
    const auto scan = [&](KeyRange rest) -> Task<Result<Page>> {
      if (++looks > 2000) co_return Fail(ErrorKind::kUnknown, "it does not end");
      add(1);
      add(1 + random.Below(1000));
      const auto first = keys.lower_bound(rest.start);
      Page page;
      if (first == keys.end() || !within(rest, *first)) co_return page;
      page.next = *first;
      if (random.Chance(0.8)) page.items.push_back({.key = Bytes(*first)});
      co_return page;
    };
    for (IdWalk walk(range, scan);;) {
      const Result<std::optional<CollectionId>> id = walk.Next().RunAtOnce().value();
      ASSERT_TRUE(id) << "seed " << seed;
      if (!*id) break;
      unmet.erase(**id);
    }
    ASSERT_THAT(unmet, testing::IsEmpty()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace neap::engine
