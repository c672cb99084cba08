#include "tenancy/demands.h"

#include <gtest/gtest.h>

namespace neap::tenancy {
namespace {

constexpr Uptime kStart{1h};

TEST(Demands, SmallOnesAreMetAndLargeOnesAreCutToOneLevel) {
  Demands demands;
  EXPECT_EQ(demands.Share(1000, DbId{1}, 100, kStart), 1000);
  EXPECT_EQ(demands.Share(1000, DbId{2}, 5000, kStart), 900);
  EXPECT_EQ(demands.Share(1000, DbId{3}, 600, kStart), 450);
  EXPECT_EQ(demands.Share(1000, DbId{2}, 5000, kStart), 450);
  EXPECT_EQ(demands.Share(1000, DbId{1}, 100, kStart), 100);
  EXPECT_EQ(demands.Share(1000, DbId{1}, 100, kStart + Demands::kLease), 1000);
}

TEST(Demands, WhatNobodyWantsIsSharedOutToo) {
  Demands demands;
  std::ignore = demands.Share(1000, DbId{1}, 150, kStart);
  EXPECT_EQ(demands.Share(1000, DbId{2}, 50, kStart), 350);
  EXPECT_EQ(demands.Share(1000, DbId{1}, 150, kStart), 650);
}

}  // namespace
}  // namespace neap::tenancy
