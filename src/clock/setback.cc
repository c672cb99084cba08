#include "clock/setback.h"

namespace neap::clock {

Setback Setback::With(Setback step) const {
  Setback both = *this;
  both.until = std::max(step.until, until);
  both.error = step.error + std::max(error, offset);
  if (!measured() && step.measured() && step.until > until) {
    // Or one reboot would make every later step an unknown one.
    both.unknown_until = until;
    both.error = step.error + offset;
  } else if (!step.measured() || (!measured() && until > Instant{})) {
    both.error = both.until.time_since_epoch();
  }
  both.error = std::min(both.error, both.until.time_since_epoch());
  return both;
}

}  // namespace neap::clock
