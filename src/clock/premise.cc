#include "clock/premise.h"

#include <algorithm>

namespace neap::clock {

Evidence Weigh(const Premise& premise, const Sample& sample, const Moment& now) {
  const Moment& came = premise.came;
  // A standstill only makes this host count less. Of its two clocks, it goes by the slower.
  const Duration counted = std::max(sample.asked - came.uptime, Duration::zero());
  const Duration gained = (now.uptime - came.uptime) - (now.wall - came.wall);
  const Duration passed = std::clamp(counted - gained, AtLeast(counted), counted);
  if (sample.clock.latest - passed <= premise.until) return Evidence::kFor;
  const Instant earliest = sample.clock.earliest - AtMost(sample.answered - came.uptime);
  return earliest > premise.until ? Evidence::kAgainst : Evidence::kVague;
}

}  // namespace neap::clock
