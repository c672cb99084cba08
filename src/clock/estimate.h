// clock/estimate.h: what a primary knows of the true time, given that at most one wall
// clock is wrong.
//
// Three clocks settle it among themselves. Two that differ can't, so it also reckons, from what it
// knew a while ago and the time since boot. A clock that falls behind the reckoning is the wrong
// one, and the other is believed. One that runs ahead of it may be right, since the time since boot
// may have stood still.
//
// For the same reason, peers' readings may be too early. See premise.h.
#pragma once

#include <span>

#include "clock/reading.h"

namespace neap::clock {

class Estimate {
 public:
  // `passed` is a time that is known to have passed.
  Estimate(Instant passed, Uptime now) : earliest_(passed), reckoned_(now) {}

  // The true time lies between the two that it returns. The first may fall, if two clocks do.
  // With no peers the first is its reckoning, or `passed` if that is later.
  Reading Hear(Uptime now, const Reading& own, std::span<const Reading> peers, Instant passed);
  // Whether one clock has run ahead of the only other since the time was last known. Its owner may
  // have stepped, or the other's have stood still.
  [[nodiscard]] bool contested() const { return known_ && split_; }

 private:
  [[nodiscard]] bool Behind(const Reading& clock) const;
  [[nodiscard]] Reading Compare(const Reading& own, std::span<const Reading> peers) const;

  Instant earliest_;
  Uptime reckoned_;
  bool split_ = false;  // Two clocks were last heard, and nothing decided between them.
  bool known_ = false;  // That has not always been so.
};

}  // namespace neap::clock
