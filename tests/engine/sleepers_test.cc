#include "engine/sleepers.h"

#include <gtest/gtest.h>

#include "sim/world.h"

namespace neap::engine {
namespace {

TEST(SleepersTest, WideWaitsThatLapseTogetherLeaveOneAtATime) {
  sim::World world(1);
  Sleepers sleepers(world.AddMachine("host").runtime());
  Lines::Client client{.role = Role::kReader};
  for (int key = 0; key < 16'384; ++key) client.keys.push_back(HashOf(0, std::to_string(key)));
  const Instant first{1s};
  const Instant second{2s};
  for (const Instant since : {first, second}) sleepers.OnVisit({since, client});

  ASSERT_TRUE(world.RunUntil([&] { return sleepers.lines().Find(first) == nullptr; }));
  EXPECT_NE(sleepers.lines().Find(second), nullptr);
  EXPECT_TRUE(world.RunUntil([&] { return sleepers.lines().empty(); }, 1ms));
}

}  // namespace
}  // namespace neap::engine
