#include "catalog/sidelines.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace neap::catalog
