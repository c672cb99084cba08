#include "catalog/splits.h"

#include <gmock/gmock.h>

#include "catalog/partitions.h"

namespace neap::catalog {
namespace {

Database Child(std::uint32_t number, SlotRange slots) {
  return {.settings = {.first_slots = SlotSet{{slots}}}, .partition = Partition{.number = number}};
}

TEST(Splits, SetsOfSlotsAreCutAndJoined) {
  const SlotSet some{{{0, 9}, {20, 29}, {16380, 16383}}};
  EXPECT_EQ(some.Without({{{5, 22}, {25, 25}, {16383, 16383}}}),
            (SlotSet{{{0, 4}, {23, 24}, {26, 29}, {16380, 16382}}}));
  EXPECT_EQ(some.With({{{10, 19}}}), (SlotSet{{{0, 29}, {16380, 16383}}}));
  EXPECT_EQ(some.Last(6), (SlotSet{{{28, 29}, {16380, 16383}}}));
  EXPECT_EQ(some.Last(100), some);
  EXPECT_TRUE(SlotSet::All().Includes(some));
  EXPECT_FALSE(some.Includes({{{9, 10}}}));
}

TEST(Splits, OnePartitionBecomesAnyNumberOfEvenOnes) {
  for (const std::size_t wanted : {2, 3, 7, 16, 200}) {
    std::vector<SlotSet> all = {SlotSet::All()};
    std::vector<std::size_t> sizes = {kHashSlots};
    while (all.size() < wanted) {
      const std::vector<std::size_t> pieces = CountPieces(sizes, wanted);
      const std::size_t parent = std::ranges::max_element(pieces) - pieces.begin();
      all.push_back(SlotsToCede(all[parent], pieces[parent]));
      all[parent] = all[parent].Without(all.back());
      sizes[parent] = all[parent].Count();
      sizes.push_back(all.back().Count());
    }
    EXPECT_LE(std::ranges::max(sizes) - std::ranges::min(sizes), 1) << wanted;
  }
}

TEST(Splits, OneSlotIsNeverSplit) {
  const std::vector<std::size_t> sizes = {1, 2};
  EXPECT_THAT(CountPieces(sizes, 10), testing::ElementsAre(1, 2));
}

TEST(Splits, TheMapEndsTheSameWhateverTheOrderOfItsCorrections) {
  const Database child = Child(1, {8192, 16383});
  const Database grandchild = Child(2, {12288, 16383});
  for (const auto& order : {std::vector{child, grandchild, child}, {grandchild, child}}) {
    Partitioning map = EvenPartitioning(1);
    for (const Database& record : order) MapChild(map, record);
    EXPECT_THAT(map.slots, testing::ElementsAre(SlotSet{{{0, 8191}}}, SlotSet{{{8192, 12287}}},
                                                SlotSet{{{12288, 16383}}}));
  }
}

}  // namespace
}  // namespace neap::catalog
