#include "tenancy/rations.h"

#include <gtest/gtest.h>

namespace neap::tenancy {
namespace {

constexpr DbId kDb{1};
constexpr Uptime kStart{1h};

TEST(Rations, ABurstGoesAtOnceAndTheNextWaitsAndTheRestIsRefused) {
  Rations rations;
  EXPECT_LE(rations.Spend(kDb, 100, 75, kStart).value(), 0s);
  EXPECT_EQ(rations.Spend(kDb, 100, 50, kStart).value(), 250ms);
  EXPECT_FALSE(rations.Spend(kDb, 100, 1, kStart));
  EXPECT_LE(rations.Spend(kDb, 200, 1, kStart).value(), 0s);
}

TEST(Rations, LargeValuesCountAsManyOperations) {
  Rations rations;
  ASSERT_TRUE(rations.Spend(kDb, 100, 50, kStart));
  rations.Settle(kDb, 50, {.read_bytes = 50 * kKiB});
  EXPECT_EQ(rations.Spend(kDb, 100, 1, kStart).value(), 0s);
  rations.Settle(kDb, 1, {.read_bytes = 400 * kKiB});
  EXPECT_EQ(rations.Spend(kDb, 100, 1, kStart).value(), 250ms);
}

TEST(Rations, IdleDatabasesAreForgottenButDebtsAreNot) {
  Rations rations;
  ASSERT_TRUE(rations.Spend(kDb, 1, 1000, kStart));
  for (std::uint64_t id = 2; id < 100; ++id) ASSERT_TRUE(rations.Spend(DbId{id}, 10, 1, kStart));
  EXPECT_FALSE(rations.Spend(kDb, 1, 1, kStart + 10min));
  EXPECT_EQ(rations.size(), 1);
}

// Bug 25.33.
TEST(Rations, OneHeavyRequestIsOnCreditUntilUnusedOperationsHavePaidForIt) {
  Rations rations;
  const auto run_heavy = [&](Uptime now) {
    ASSERT_TRUE(rations.Spend(kDb, 1000, 1, now));
    rations.Settle(kDb, 1, {.keys = std::size_t{14'000} * 300});
  };
  run_heavy(kStart);
  EXPECT_LE(rations.Spend(kDb, 1000, 1, kStart).value(), 0s);
  run_heavy(kStart + 6s);
  EXPECT_LE(rations.Spend(kDb, 1000, 1, kStart + 6s).value(), 0s);
  run_heavy(kStart + 7s);
  EXPECT_FALSE(rations.Spend(kDb, 1000, 1, kStart + 10s));
  EXPECT_TRUE(rations.Spend(kDb, 1000, 1, kStart + 12s));
}

TEST(Rations, AShareThatChangesForgivesNothing) {
  Rations rations;
  ASSERT_TRUE(rations.Spend(kDb, 100, 150, kStart));
  rations.ChangeRate(kDb, 200, kStart);
  EXPECT_EQ(rations.Spend(kDb, 200, 1, kStart).value(), 250ms);
}

}  // namespace
}  // namespace neap::tenancy
