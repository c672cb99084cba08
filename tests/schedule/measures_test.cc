#include "schedule/measures.h"

#include <gmock/gmock.h>

namespace neap::schedule {
namespace {

using testing::DoubleEq;
using testing::DoubleNear;
using testing::ElementsAre;
using testing::Pointwise;

constexpr Instant kStart{1000s};
constexpr Measures::Span kSpan{kStart, 100s, 2, 2};

TEST(Measures, DemandIsLaidOutFromTheFirstAskAtOneWorkersSpeed) {
  Measures measures(kSpan, 10);
  measures.Add({.bytes = 900, .asked = kStart + 40s, .started = kStart + 190s, .interval = 100s});
  measures.AddDemand(kStart - 70s, 720);
  measures.AddDemand(kStart + 199s, 5000);
  EXPECT_THAT(measures.demand(), Pointwise(DoubleNear(1e-6), {120, 500, 300, 10}));
  EXPECT_NEAR(PeakOverAverage(measures.demand()), 500 / 232.5, 1e-9);
}

TEST(Measures, WithNoSpeedEachJobFallsInOneBin) {
  Measures measures(kSpan, 0);
  measures.AddDemand(kStart + 60s, 900);
  measures.AddDemand(kStart - 1s, 900);
  EXPECT_THAT(measures.demand(), ElementsAre(0, 900, 0, 0));
}

TEST(Measures, WasteIsWeightedByBytesAndLatenessCountsFromTheReturnToService) {
  Measures measures(kSpan, 10);
  measures.Add({.bytes = 1,
                .purged_through = kStart - 10s,
                .started = kStart + 50s,
                .finished = kStart + 51s,
                .interval = 100s});
  measures.Add({.bytes = 3,
                .purged_through = kStart - 500s,
                .started = kStart + 99s,
                .finished = kStart + 110s,
                .interval = 100s,
                .in_service = kStart + 80s});
  EXPECT_THAT(measures.waste(), ElementsAre(DoubleEq(0.1), 0));
  EXPECT_THAT(measures.lateness(), ElementsAre(0, DoubleEq(0.3)));
}

TEST(Csv, KeepsNamesAsText) {
  std::string out;
  AppendCsvRow(out, "=1+1", "a,\"b\"",
               {7, 4096, kStart, kStart + 1s, kStart + 1500ms, kStart + 2s, 3});
  EXPECT_EQ(out, R"('=1+1,"a,""b""",7,4096,1000.000000,1001.000000,1001.500000,1002.000000,3)"
                 "\n");
}

}  // namespace
}  // namespace neap::schedule
