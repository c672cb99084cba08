#include "catalog/common_drag.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace neap::catalog {
namespace {

class CommonDragTest : public testing::Test {
 protected:
  // Host i is in zone i % `count`.
  void MakeFleet(int hosts, int count) {
    for (int host = 0; host < hosts; ++host)
      zones[std::to_string(host)] = count > 0 ? std::to_string(host % count) : "";
  }
  bool Add(int host, Duration drag) {
    return CommonDrag::Add({std::to_string(host), drag, now}, reports, zones);
  }
  [[nodiscard]] Duration Common() const { return CommonDrag::Of(reports, zones, now); }

  Instant now = Instant{} + 24h;
  Sidelines::Zones zones;
  std::vector<CommonDrag::Report> reports;
};

TEST_F(CommonDragTest, IsThatOfMoreThanATenthOfTheHostsAndFades) {
  MakeFleet(100, 0);
  for (int host = 0; host < 10; ++host) Add(host, 500ms);
  Add(0, 900ms);
  EXPECT_EQ(Common(), 0s);
  Add(10, 100ms);
  EXPECT_EQ(Common(), 100ms);
  EXPECT_FALSE(Add(11, 110ms));
  EXPECT_TRUE(Add(11, 200ms));
  EXPECT_EQ(Common(), 200ms);
  now += CommonDrag::kMemory / 2;
  EXPECT_EQ(Common(), 100ms);
  now += CommonDrag::kMemory / 2;
  EXPECT_EQ(Common(), 0s);
}

TEST_F(CommonDragTest, AFewHostsOfASmallClusterAreNoCrowd) {
  MakeFleet(10, 0);
  for (int host = 0; host < 7; ++host) Add(host, 500ms);
  EXPECT_EQ(Common(), 0s);
}

TEST_F(CommonDragTest, NorAreThoseOfOneZoneOfThree) {
  MakeFleet(300, 3);
  for (int host = 0; host < 300; host += 3) Add(host, 500ms);
  EXPECT_EQ(Common(), 0s);
  for (int host = 1; host < 300; host += 3) Add(host, 60ms);
  EXPECT_EQ(Common(), 60ms);
}

TEST_F(CommonDragTest, ReportsMadeByAClockThatIsFarAheadCountForNothing) {
  MakeFleet(100, 0);
  for (int host = 0; host < 20; ++host) Add(host, 500ms);
  now -= 1h;
  EXPECT_EQ(Common(), 0s);
}

TEST_F(CommonDragTest, ALargeFleetThatLimpsAllOverStoresFewReportsAndSeldom) {
  MakeFleet(1200, 3);
  Random random(1);
  int stored = 0;
  for (int second = 0; second < 120; ++second, now += 1s) {
    for (int each = 0; each < 20; ++each) {
      const bool added = Add(static_cast<int>(random.Below(1200)), random.Between(40ms, 400ms));
      stored += added && second >= 60 ? 1 : 0;
    }
  }
  EXPECT_LE(reports.size(), 242);
  EXPECT_LT(stored, 5 * 60);
  EXPECT_GT(Common(), 200ms);
}

}  // namespace
}  // namespace neap::catalog
