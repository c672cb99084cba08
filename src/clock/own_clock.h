// clock/own_clock.h: a host's wall clock, as a witness to a database's time.
//
// A primary knows a peer's clock only as of the last heartbeat. So a clock that was wrong a moment
// ago could seem to agree with one that went wrong just now, and together they would expire keys
// for good. After a step this one gives both readings, until any such memory has faded.
#pragma once

#include <optional>

#include "clock/reading.h"

namespace neap::clock {

// How long both readings are given.
inline constexpr Duration kDoubt = 2s;

class OwnClock {
 public:
  // Each call is given the time since boot, and what the wall clock reads.
  OwnClock(Uptime now, Instant wall) : believed_(wall - now.time_since_epoch()), read_(now) {}

  // It can't know of a step that is undone between two calls, so call it with every heartbeat.
  Reading Read(Uptime now, Instant wall);

 private:
  struct Step {
    Instant boot_time;
    Uptime seen;
  };

  Instant believed_;  // What the clock read at boot. It changes only when the clock steps.
  Uptime read_;
  std::optional<Step> doubted_;
};

}  // namespace neap::clock
