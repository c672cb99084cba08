#include "clock/database_time.h"

#include <gtest/gtest.h>

namespace neap::clock {
namespace {

// A lone replica, which is used once a second.
class ALoneHost : public ::testing::Test {
 protected:
  // The clock and the time since boot gain `slew` on the oscillator in each second.
  void Run(std::chrono::seconds length, Duration slew = {}) {
    for (; length > 0s; --length) {
      own_.unadjusted += 1s;
      own_.uptime += 1s + slew;
      own_.time += 1s + slew;
      const Look look{Source::kOneHost, own_, {own_.time, own_.time}, elsewhere_};
      time_.Advance(look.clocks, {});
      time_.Check(look);
      time_.Follow(look);
      time_.RunOn(look.clocks);
    }
  }
  void Restart() {
    time_ = {time_.record(), time_.setback(), time_.log_time(), Source::kOneHost, own_};
  }
  [[nodiscard]] Instant KeyTime() const { return time_.KeyTime(time_.log_time()); }

  Mark own_{.boot = 1, .uptime = Uptime(1h), .time = Instant(10'000h), .unadjusted = 1h};
  std::optional<Instant> elsewhere_;
  DatabaseTime time_{{}, {}, {}, Source::kOneHost, own_};
};

TEST_F(ALoneHost, WaitsOutAShortStepBack) {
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

TEST_F(ALoneHost, RunsOnAfterALongOneAndHoldsItsKeysUntilReleased) {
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

TEST_F(ALoneHost, DiscountsASlewButNotAnOscillatorsError) {
  Run(100'000s, -100us);
  EXPECT_EQ(time_.setback(), Setback{});
  const Instant stamp = time_.log_time();
  Run(100s, -80ms);
  EXPECT_LT(abs(time_.setback().Discount(stamp) - (stamp - 8s)), kLeastStep + 20ms);
}

TEST_F(ALoneHost, StillMeasuresAStepThatComesAfterAReboot) {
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

TEST_F(ALoneHost, KnowsNothingAfterARebootUnlessAnotherMachineAgreed) {
  for (const bool agreed : {true, false}) {
    elsewhere_ = agreed ? std::optional(own_.time + 1s) : std::nullopt;
    Run(1s);
    const Instant stamp = time_.log_time();
    Restart();
    Run(1s);
    EXPECT_EQ(time_.setback().Discount(stamp), stamp);
    elsewhere_ = agreed ? std::optional(own_.time + 1s) : std::nullopt;
    Run(1s);
    ++own_.boot;
    Restart();
    EXPECT_EQ(time_.setback().Discount(stamp), agreed ? stamp : Instant{});
  }
}

}  // namespace
}  // namespace neap::clock
