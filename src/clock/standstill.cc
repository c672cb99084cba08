#include "clock/standstill.h"

#include <algorithm>
#include <utility>

namespace neap::clock {
namespace {

// Clocks that stood still for less keep a key's life within its promised error.
constexpr Duration kLeastStandstill = 10ms;

}  // namespace

bool StandstillWatch::Suspects(const Answer& answer, Uptime now, Instant wall, OwnClock& own) {
  const std::optional<Answer> before = std::exchange(last_, answer);
  const Duration lead_before =
      std::exchange(lead_, std::max(answer.clock.earliest - wall, Duration::zero()));
  if (before) {
    // The time between two answers lies within that from the first question to the second answer.
    const Duration slack = AtMost(now - before->asked) - (answer.answered - before->answered);
    if (slack < -kLeastStandstill) return true;
    if (slack < kTolerance) return false;
  }
  // The counts prove nothing after a silence, or if the peer's stood still too. The wall clock has
  // then run on without the time since boot, or else has fallen behind the peer's.
  own.Read(now, wall);
  const std::optional<Uptime> leapt = own.leapt();
  return (leapt && (!before || *leapt >= before->asked)) ||
         answer.clock.latest - wall > lead_before + kTolerance;
}

}  // namespace neap::clock
