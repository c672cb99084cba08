// clock/estimate.h: what a primary knows of the true time, given that at most one wall
// clock is wrong.
//
// Three clocks settle it among themselves. Two that differ can't, so it also reckons, from what it
// knew a while ago and the time since boot, which never steps. A clock that falls outside the
// reckoning is the wrong one, and the other is believed.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "clock/reading.h"

namespace neap::clock {

class Estimate {
 public:
  // `passed` is a time that is known to have passed.
  Estimate(Instant passed, Uptime now) : earliest_(passed), reckoned_(now) {}

  // The true time lies between the two that it returns. The first may fall, if two clocks do.
  Reading Hear(Uptime now, const Reading& own, std::span<const Reading> peers);
  // The machine has been paused with its clocks, so more time has passed than it has counted. Each
  // time that this is found has a higher `number`.
  void OnStoodStill(std::uint64_t number) {
    if (number <= standstill_) return;
    standstill_ = number;
    latest_.reset();
  }

 private:
  [[nodiscard]] bool Behind(const Reading& clock) const;
  [[nodiscard]] bool Ahead(const Reading& clock) const;
  [[nodiscard]] Reading Compare(const Reading& own, std::span<const Reading> peers) const;

  Instant earliest_;
  std::optional<Instant> latest_;
  Uptime reckoned_;
  std::uint64_t standstill_ = 0;
};

}  // namespace neap::clock
