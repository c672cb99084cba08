// clock/premise.h: what a request took the time to be, and whether a clock bears that out. No I/O.
//
// A machine may have been paused with its clocks, so nothing that it knew before a request came
// shows how late it is. Only a clock that is read afterwards does, and of any two, one is right.
#pragma once

#include "clock/reading.h"

namespace neap::clock {

// This host's two clocks, read together.
struct Moment {
  Uptime uptime;
  Instant wall{};
};

// A request's answer is right if the request came by `until`.
struct Premise {
  Moment came;  // Or any later moment.
  Instant until = Instant::max();
};

// A clock that was read between two of this host's times since boot.
struct Sample {
  Uptime asked;
  Uptime answered;
  Reading clock;
};

// The sample must have been asked for after the request came. One that was read late may not.
[[nodiscard]] bool BearsOut(const Sample& sample, const Premise& premise, const Moment& now);

}  // namespace neap::clock
