#include "clock/leap.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "clock/reading.h"

namespace neap::clock {

Instant Discount(std::span<const Leap> leaps, Instant time) {
  for (const auto& [from, length, until] : leaps | std::views::reverse) {
    if (time > from && time <= until.value_or(time)) time = std::max(from, time - length);
  }
  return time;
}

bool SameSteps(std::span<const Leap> one, std::span<const Leap> other) {
  const auto near = [](Duration left, Duration right) { return abs(left - right) < kTolerance; };
  return std::ranges::equal(one, other, near, &Leap::length, &Leap::length);
}

bool Leaps::Note(Uptime now, Instant wall) {
  const Instant before = std::exchange(read, wall);
  Duration step = (wall - before) - (now - std::exchange(read_at, now));
  if (step >= kTolerance) {
    steps.push_back({before, step});
    return true;
  }
  if (step > -kTolerance || steps.empty()) return false;
  while (step < Duration::zero() && !steps.empty()) {
    step = steps.back().length += step;
    if (step < kTolerance) steps.pop_back();
  }
  return true;
}

}  // namespace neap::clock
