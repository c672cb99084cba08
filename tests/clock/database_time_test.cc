#include "clock/database_time.h"

#include <gtest/gtest.h>

namespace neap::clock {
namespace {

// A database on one machine, which is used once a second.
class OneClock : public ::testing::Test {
 protected:
  // The clock and the time since boot gain `slew` on the oscillator in each second.
  void Run(std::chrono::seconds length, Duration slew = {}) {
    for (; length > 0s; --length) {
      own_.unadjusted += 1s;
      own_.uptime += 1s + slew;
      own_.time += 1s + slew;
      const Look look{source_, own_, {own_.time, own_.time}};
      time_.Advance(look.clocks, {});
      time_.Check(look);
      time_.Follow(look);
      time_.RunOn(look.clocks);
    }
  }
  void Restart() { time_ = {time_.record(), time_.setback(), time_.log_time(), source_, own_}; }
  [[nodiscard]] Instant KeyTime() const { return time_.KeyTime(time_.log_time()); }

  Mark own_{.boot = 1, .uptime = Uptime(1h), .time = Instant(10'000h), .unadjusted = 1h};
  Source source_ = Source::kOneMachine;
  DatabaseTime time_{{}, {}, {}, source_, own_};
};

TEST_F(OneClock, WaitsOutAShortStepBack) {
  Run(1s);
  const Instant stamp = time_.log_time();
  own_.time -= 5s;
  Run(1s);
  EXPECT_EQ(time_.log_time(), stamp);
  EXPECT_EQ(time_.Lag({own_.time, own_.time}), -4s);
  EXPECT_EQ(time_.setback().Discount(stamp), stamp - 5s);
  Run(10s);
  EXPECT_EQ(time_.log_time(), own_.time);
}

TEST_F(OneClock, RunsOnAfterALongOneAndHoldsItsKeysUntilReleased) {
  Run(1s);
  const Instant reached = KeyTime();
  own_.time -= 1h;
  Run(1s);
  const Instant stamp = time_.log_time();
  Run(10s);
  EXPECT_EQ(time_.log_time(), stamp + 10s);
  EXPECT_EQ(time_.setback().Discount(time_.log_time()), own_.time);
  Restart();
  EXPECT_EQ(KeyTime(), reached);
  time_.Release();
  EXPECT_EQ(KeyTime(), own_.time);
}

TEST_F(OneClock, DiscountsASlewButNotAnOscillatorsError) {
  Run(100'000s, -100us);
  EXPECT_EQ(time_.setback(), Setback{});
  const Instant stamp = time_.log_time();
  Run(100s, -80ms);
  EXPECT_LT(abs(time_.setback().Discount(stamp) - (stamp - 8s)), kLeastStep + 20ms);
}

TEST_F(OneClock, StillMeasuresAStepThatComesAfterAReboot) {
  Run(1s);
  const Instant before = time_.log_time();
  ++own_.boot;
  Restart();
  Run(10s);
  const Instant after = time_.log_time();
  own_.time -= 3s;
  Run(1s);
  EXPECT_EQ(time_.setback().Discount(before), Instant{});
  EXPECT_EQ(time_.setback().Discount(after), after - 3s);
}

TEST_F(OneClock, KnowsNothingAfterAReboot) {
  Run(1s);
  const Instant stamp = time_.log_time();
  Restart();
  Run(1s);
  EXPECT_EQ(time_.setback().Discount(stamp), stamp);
  ++own_.boot;
  Restart();
  EXPECT_EQ(time_.setback().Discount(stamp), Instant{});
}

TEST_F(OneClock, NorOfTimesFromFormat3WhichNotedNoClock) {
  Run(1s);
  const Instant stamp = time_.log_time();
  time_ = {Record{}, time_.setback(), stamp, source_, own_};
  EXPECT_EQ(time_.setback().Discount(stamp), Instant{});
}

TEST_F(OneClock, NorOnceThereIsASecondMachineButThenKeepsItsTimesThroughReboots) {
  for (const bool stopped : {false, true}) {
    source_ = Source::kOneMachine;
    Run(2s);
    const Instant before = time_.log_time();
    source_ = Source::kSeveralMachines;
    if (stopped) Restart();
    Run(2s);
    const Instant after = time_.log_time();
    ++own_.boot;
    Restart();
    EXPECT_EQ(time_.setback().Discount(before), Instant{});
    EXPECT_EQ(time_.setback().Discount(after), after);
  }
}

}  // namespace
}  // namespace neap::clock
