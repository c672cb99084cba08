#include "redis/staffing.h"

#include <gtest/gtest.h>

namespace neap::redis {
namespace {

constexpr Workload kBusyLoop{.loop_cores = 0.9, .commands_per_s = 100'000, .connections = 100};

std::size_t After(int periods, Staffing& staffing, const Workload& workload) {
  for (int i = 0; i < periods; ++i) staffing.Review(workload);
  return staffing.desks();
}

// Desks that have `cores` of work between them, and can do a core's worth each.
std::size_t Settle(Staffing& staffing, double cores) {
  Workload workload = kBusyLoop;
  for (int i = 0; i < 200; ++i) {
    workload.desks_cores = std::min(cores, static_cast<double>(staffing.desks()));
    staffing.Review(workload);
  }
  return staffing.desks();
}

TEST(Staffing, OnlyALoopThatIsBusyWithManySmallRequestsGetsADesk) {
  Staffing staffing(8);
  EXPECT_EQ(After(100, staffing, {0.3, 0, 100'000, 100}), 0);
  EXPECT_EQ(After(100, staffing, {1.0, 0, 2'000, 100}), 0);
  EXPECT_EQ(After(100, staffing, {1.0, 0, 500'000, 2}), 0);
  EXPECT_EQ(After(1, staffing, kBusyLoop), 0);
  EXPECT_EQ(After(100, staffing, kBusyLoop), 1);
}

TEST(Staffing, DesksFollowTheirWorkBothWays) {
  Staffing staffing(8);
  EXPECT_EQ(Settle(staffing, 2), 4);
  EXPECT_EQ(Settle(staffing, 20), 8);
  EXPECT_EQ(Settle(staffing, 1), 3);
  EXPECT_EQ(Settle(staffing, 0.1), 1);
  EXPECT_EQ(After(5, staffing, {}), 1);
  EXPECT_EQ(After(100, staffing, {}), 0);
}

TEST(Staffing, DesksThatQueueForCoresAreClosedUntilThereIsRoomAgain) {
  Staffing staffing(8);
  ASSERT_EQ(Settle(staffing, 20), 8);
  EXPECT_EQ(After(30, staffing, {0.9, 4, 1e6, 100, 0.5}), 8);
  EXPECT_EQ(After(30, staffing, {0.9, 4, 1e6, 100, 3}), 2);
  EXPECT_EQ(After(30, staffing, {0.9, 2, 1e6, 100, 0}), 2);
  EXPECT_EQ(Settle(staffing, 20), 8);
}

TEST(Staffing, RecentCrowdingDoesNotDelayTheFirstDesks) {
  Staffing staffing(3);
  ASSERT_EQ(Settle(staffing, 20), 3);
  ASSERT_EQ(After(3, staffing, {0.9, 2, 1e6, 100, 1}), 2);
  ASSERT_EQ(After(25, staffing, {}), 0);
  EXPECT_EQ(After(2, staffing, kBusyLoop), 1);
}

TEST(Staffing, ThereAreNoMoreDesksThanConnections) {
  Staffing staffing(32);
  ASSERT_EQ(After(2, staffing, kBusyLoop), 1);
  EXPECT_EQ(After(100, staffing, {0, 32, 1e6, 5}), 5);
}

}  // namespace
}  // namespace neap::redis
