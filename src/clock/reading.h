// clock/reading.h: what is known of a clock, and how far right clocks may differ.
#pragma once

#include "base/time.h"

namespace neap::clock {

// Right clocks differ by no more than this.
inline constexpr Duration kTolerance = 100ms;
// A smaller step is not told from the difference between right clocks.
inline constexpr Duration kLeastStep = 2 * kTolerance;
// Of two that differ by this much, one is surely wrong, however roughly they were read.
inline constexpr Duration kSlack = 1s;
// A life may start this long before the slowest right clock, and end this long ahead of the
// fastest. Without it, a primary could never go by its own clock. Expiries are whole milliseconds.
inline constexpr Duration kLeeway = 49ms;
static_assert(kTolerance + 2 * kLeeway + 1ms < 200ms, "docs/promises.md");
// The least by which two times differ.
inline constexpr Duration kInstant{1};

// While one machine's time since boot counts `time`, any other clock counts at least the first of
// these and at most the second.
constexpr Duration AtLeast(Duration time) { return time * 8 / 9; }
constexpr Duration AtMost(Duration time) { return time * 9 / 8 + kInstant; }

// A time lies between these.
struct Reading {
  // Whether this clock and one that reads `time` may both be right.
  [[nodiscard]] bool AgreesWith(Instant time) const {
    return time >= earliest - kTolerance && time <= latest + kTolerance;
  }

  Instant earliest{};
  Instant latest{};
};

}  // namespace neap::clock
