#include "catalog/sidelines.h"

#include <gtest/gtest.h>

#include "sim/world.h"

namespace neap::catalog {
namespace {

TEST(Sidelines, OnlyOneZoneSharesAPlaceAndOnlyIfItIsAMinority) {
  const auto needed = Sidelines::PlacesNeeded;
  Sidelines::Zones zones{{"a1", "a"}, {"a2", "a"}, {"b1", "b"}, {"b2", "b"}};
  EXPECT_EQ(needed({"a1", "a2"}, zones), 2);
  zones.insert({{"x", ""}, {"y", ""}});
  EXPECT_EQ(needed({"a1", "a2"}, zones), 1);
  EXPECT_EQ(needed({"a1", "a2", "b1", "b2"}, zones), 3);
  EXPECT_EQ(needed({"x", "y", "removed"}, zones), 3);
}

TEST(Sidelines, AHostThatIsRestingLosesItsPlaceToOneThatIsSlowNow) {
  sim::World world(1);
  sim::Machine& machine = world.AddMachine("machine");
  Sidelines one(machine.runtime(), machine.consensus(), "one");
  Sidelines other(machine.runtime(), machine.consensus(), "other");
  EXPECT_EQ(world.Run(one.Take(1)), true);
  EXPECT_EQ(world.Run(other.Take(1)), false);
  EXPECT_EQ(world.Run(one.Take(1, {}, /*resting=*/true)), true);
  EXPECT_EQ(world.Run(other.Take(1, {}, /*resting=*/true)), false);
  EXPECT_EQ(world.Run(other.Take(1)), true);
  EXPECT_EQ(world.Run(one.Take(1, {}, /*resting=*/true)), false);
  EXPECT_EQ(world.Run(one.Take(1)), false);
}

}  // namespace
}  // namespace neap::catalog
