#include "pool/memory.h"

#include <gtest/gtest.h>

#include <optional>

#include "sim/world.h"

namespace neap::pool {
namespace {

TEST(Memory, OnlyTheOldestJobAndSmallOnesGoPastTheBudget) {
  sim::World world;
  Memory memory(100 * kMiB);
  std::optional<Memory::Holding> oldest(std::in_place, memory);
  Memory::Holding second(memory);
  Memory::Holding small(memory);
  world.Run(second.Grow(60 * kMiB));
  world.Run(oldest->Grow(200 * kMiB));
  world.Run(small.Grow(kMiB));

  Scope scope;
  scope.Spawn(second.Grow(60 * kMiB));
  world.RunFor(1s);
  EXPECT_EQ(memory.held_bytes(), 261 * kMiB);
  oldest.reset();
  world.RunFor(1s);
  EXPECT_EQ(memory.held_bytes(), 121 * kMiB);
}

}  // namespace
}  // namespace neap::pool
