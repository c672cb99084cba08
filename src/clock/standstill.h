// clock/standstill.h: tells from one peer's answers whether this machine was paused with its clocks
// standing still.
#pragma once

#include <optional>

#include "clock/own_clock.h"

namespace neap::clock {

class StandstillWatch {
 public:
  struct Answer {
    Uptime asked;     // By this machine's count,
    Uptime answered;  // and by the peer's.
    Reading clock;    // The peer's.
  };

  // Whether they may have stood still since the last answer. `now` and `wall` are this machine's.
  [[nodiscard]] bool Suspects(const Answer& answer, Uptime now, Instant wall, OwnClock& own);

 private:
  std::optional<Answer> last_;
  Duration lead_{};  // Of the peer's wall clock over this machine's, then.
};

}  // namespace neap::clock
