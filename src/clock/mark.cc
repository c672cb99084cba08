#include "clock/mark.h"

#include <algorithm>

namespace neap::clock {
namespace {

// A right clock differs from its machine's oscillator by less than one part in this many. Daemons
// slew at one in 2,000 or faster.
constexpr int kOscillatorParts = 5000;

}  // namespace

std::optional<Instant> Unstepped(const Mark& mark, const Mark& now) {
  if (mark.boot == 0 || mark.boot != now.boot || now.uptime < mark.uptime) return std::nullopt;
  const Duration passed = now.uptime - mark.uptime;
  if (mark.unadjusted == Duration::zero()) return mark.time + passed;
  // The time since boot is slewed with the clock, so it counts only as far as the oscillator
  // agrees.
  const Duration counted = std::max(now.unadjusted - mark.unadjusted, Duration::zero());
  const Duration play = counted / kOscillatorParts;
  return mark.time + std::clamp(passed, counted - play, counted + play);
}

}  // namespace neap::clock
