#include "base/slots.h"

#include <gtest/gtest.h>

namespace neap {
namespace {

TEST(Slots, AreThoseOfRedis) {
  EXPECT_EQ(SlotOf("123456789"), 0x31C3);
  EXPECT_EQ(SlotOf("foo"), 12182);
  EXPECT_EQ(SlotOf("somekey"), 11058);
  EXPECT_EQ(SlotOf("foo{hash_tag}"), 2515);
  EXPECT_EQ(SlotOf(""), 0);
  EXPECT_EQ(SlotOf("\xff"), 0x1EF0);
}

TEST(Slots, OnlyTheFirstTagCountsAndOnlyIfItHasSomethingInIt) {
  EXPECT_EQ(SlotOf("foo{bar}{zap}"), SlotOf("bar"));
  EXPECT_EQ(SlotOf("foo{{bar}}zap"), SlotOf("{bar"));
  EXPECT_EQ(SlotOf("}{bar}"), SlotOf("bar"));
  EXPECT_EQ(SlotOf("foo{}{bar}"), 8363);
}

TEST(Slots, EvenSharesCoverEachSlotOnce) {
  for (const std::size_t count : {1, 3, 1000, 1024}) {
    SlotSet all;
    for (std::size_t number = 0; number < count; ++number) {
      const SlotSet share = SlotSet::EvenShare(number, count);
      EXPECT_LE(share.Count() - (kHashSlots / count), 1);
      all.ranges.push_back(share.ranges.front());
    }
    EXPECT_TRUE(all.Sound());
    EXPECT_EQ(all.Count(), kHashSlots);
  }
}

TEST(Slots, ASetMayHaveGaps) {
  const SlotSet set{{{2, 3}, {7, 7}}};
  for (HashSlot slot = 0; slot < 10; ++slot)
    EXPECT_EQ(set.Contains(slot), slot == 2 || slot == 3 || slot == 7);
  EXPECT_FALSE((SlotSet{{{2, 7}, {7, 9}}}.Sound()));
  EXPECT_FALSE((SlotSet{{{3, 2}}}.Sound()));
  EXPECT_FALSE((SlotSet{{{0, kHashSlots}}}.Sound()));
}

}  // namespace
}  // namespace neap
