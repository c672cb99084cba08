// clock/leap.h: how far a clock has been set forward, with no other machine's to say that it
// should.
//
// It may be fast by that much, and may then stand still until it is right, which nothing shows.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace neap::clock {

struct Leap {
  // A true time that had come when the clock read `time`, if it was right before.
  [[nodiscard]] Instant Discount(Instant time) const {
    return time <= from ? time : std::max(from, time - length);
  }

  Instant from{};  // What it last read before.
  Duration length{};
};

}  // namespace neap::clock
