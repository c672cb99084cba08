// Random changes to each structure, against a model. Nothing may be left of what was removed.
#include <gmock/gmock.h>

#include <deque>
#include <set>

#include "collections/sorted_set.h"
#include "collections/table.h"
#include "sim/world.h"
#include "tests/redis/memory_backend.h"

namespace neap::collections {
namespace {

constexpr int kRounds = 3000;

class CollectionsTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  template <class T>
  T Must(Task<Result<T>> task) {
    return world_.Run(std::move(task)).value();
  }
  void Must(Task<Result<>> task) { NEAP_CHECK(world_.Run(std::move(task))); }
  template <class Kind>
  Kind Open(Type type) {
    transaction_.Commit();
    Kind collection(transaction_, {0, "key"}, type);
    NEAP_CHECK(collection.Load(Must(transaction_.Get(0, "key"))));
    return collection;
  }

  // Each is new, and now and then one is larger than a page.
  std::string Word() {
    return fmt::format("<{}>", ++words_) +
           std::string(random_.Below(random_.Chance(0.03) ? 3000 : 40), '.');
  }
  // It grows for the first half of the rounds, and then shrinks.
  bool Grows(int round) { return random_.Chance(round < kRounds / 2 ? 0.9 : 0.3); }
  Ranks SomeRanks(std::uint64_t size) {
    const std::uint64_t first = random_.Chance(0.3) ? 0 : random_.Below(size + 1);
    return {first, std::min(size, first + random_.Below(random_.Chance(0.02) ? 300 : 4))};
  }
  void ExpectGone(const std::string& word) {
    const std::string mark = word.substr(0, word.find('>') + 1);
    for (const auto& [key, value] : database_.values) {
      ASSERT_EQ(key.second.find(mark), std::string::npos);
      ASSERT_EQ(value.bytes.view().find(mark), std::string::npos);
    }
  }

  sim::World world_;
  Random random_{GetParam()};
  redis::MemoryDatabase database_;
  redis::MemoryTransaction transaction_{database_, Instant{1000s}};
  int words_ = 0;
};

TEST_P(CollectionsTest, AListIsASequence) {
  std::deque<std::string> model;
  for (int round = 0; round < kRounds; ++round) {
    auto list = Open<Tree>(Type::kList);
    ASSERT_EQ(list.size(), model.size());
    const Ranks ranks = SomeRanks(model.size());
    const auto first = model.begin() + static_cast<std::ptrdiff_t>(ranks.first);
    const auto end = model.begin() + static_cast<std::ptrdiff_t>(ranks.end);
    std::vector<std::string> read;
    Must(list.ForEach(ranks, Direction::kDown, [&](const Item& item) {
      read.emplace(read.begin(), item.value);
      return true;
    }));
    ASSERT_EQ(read, std::vector(first, end));
    if (!Grows(round)) {
      Must(list.Erase(ranks));
      model.erase(first, end);
    } else if (ranks.size() > 0 && random_.Chance(0.1)) {
      Must(list.Replace(ranks.first, *first = Word()));
    } else {
      for (std::uint64_t left = 1 + random_.Below(8); left > 0; --left) {
        const std::uint64_t rank = random_.Chance(0.3) ? model.size() : ranks.first;
        const auto place = model.begin() + static_cast<std::ptrdiff_t>(rank);
        Must(list.Insert(rank, {{}, *model.insert(place, Word())}));
      }
    }
    Must(list.Save());
  }
  auto list = Open<Tree>(Type::kList);
  Must(list.Erase({0, list.size()}));
  Must(list.Save());
  EXPECT_THAT(database_.values, testing::IsEmpty());
}

TEST_P(CollectionsTest, ASortedSetKeepsItsOrderAndNoRemovedName) {
  std::set<std::pair<double, std::string>> model;
  for (int round = 0; round < kRounds; ++round) {
    auto set = Open<SortedSet>(Type::kSortedSet);
    ASSERT_EQ(set.size(), model.size());
    const Ranks ranks = SomeRanks(model.size());
    const auto first = std::next(model.begin(), static_cast<std::ptrdiff_t>(ranks.first));
    const double score = static_cast<double>(random_.Below(200)) / 4 - 20;
    std::string removed;
    if (ranks.size() > 0) {
      ASSERT_EQ(Must(set.At(ranks.first)).member, first->second);
      ASSERT_EQ(Must(set.ScoreOf(first->second)), first->first);
      ASSERT_EQ(Must(set.RankOf({first->second, first->first})), ranks.first);
    }
    if (!Grows(round)) {
      if (ranks.size() > 0) removed = first->second;
      Must(set.Erase(ranks));
      model.erase(first, std::next(first, static_cast<std::ptrdiff_t>(ranks.size())));
    } else if (ranks.size() > 0 && random_.Chance(0.2)) {
      const auto [old, member] = model.extract(first).value();
      Must(set.Put({member, score}, old));
      model.emplace(score, member);
    } else {
      Must(set.Put({model.emplace(score, Word()).first->second, score}, std::nullopt));
    }
    Must(set.Save());
    if (!removed.empty()) ExpectGone(removed);
  }
  auto set = Open<SortedSet>(Type::kSortedSet);
  Must(set.Erase({0, set.size()}));
  Must(set.Save());
  EXPECT_THAT(database_.values, testing::IsEmpty());
}

TEST_P(CollectionsTest, ACursorMeetsEachLastingFieldOnce) {
  std::map<std::string, int> met;
  auto hash = Open<Table>(Type::kHash);
  for (int field = 0; field < 1000; ++field) {
    Must(hash.Put({Word() + "lasting", "v"}));
  }
  ASSERT_TRUE(hash.Save());
  std::uint64_t cursor = 0;
  do {
    auto again = Open<Table>(Type::kHash);
    cursor = Must(again.Scan(cursor, 7, [&](const Item& item) {
      if (item.key.ends_with("lasting")) ++met[std::string(item.key)];
      return true;
    }));
    Must(again.Put({Word(), "v"}));
    ASSERT_TRUE(again.Save());
  } while (cursor != 0);
  EXPECT_EQ(met.size(), 1000);
  EXPECT_THAT(met, testing::Each(testing::Pair(testing::_, 1)));
}

TEST_P(CollectionsTest, OneMemberCostsLittleAmongMany) {
  constexpr int kMembers = 50'000;
  auto set = Open<SortedSet>(Type::kSortedSet);
  for (int member = 0; member < kMembers; ++member) {
    Must(set.Put({std::to_string(member), random_.Fraction()}, std::nullopt));
  }
  Must(set.Save());
  database_.reads = 0;
  const std::size_t written = transaction_.written_bytes();
  auto again = Open<SortedSet>(Type::kSortedSet);
  Must(again.Put({"one more", 0.5}, std::nullopt));
  Must(again.Save());
  EXPECT_LE(database_.reads, 5);
  EXPECT_LT(transaction_.written_bytes() - written, 4 * kKiB);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CollectionsTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace neap::collections
