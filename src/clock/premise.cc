#include "clock/premise.h"

#include <algorithm>

namespace neap::clock {

bool BearsOut(const Sample& sample, const Premise& premise, const Moment& now) {
  const Moment& came = premise.came;
  // A standstill only makes this host count less. Of its two clocks, it goes by the slower.
  const Duration counted = std::max(sample.asked - came.uptime, Duration::zero());
  const Duration gained = (now.uptime - came.uptime) - (now.wall - came.wall);
  const Duration passed = std::clamp(counted - gained, AtLeast(counted), counted);
  return sample.clock.latest - passed <= premise.until;
}

}  // namespace neap::clock
