#include "clock/outvoted.h"

#include <algorithm>

namespace neap::clock {
namespace {

Duration Doubt(const Outvoted& clock) { return clock.most_error - clock.least_error; }

bool Agree(const Outvoted& one, const Outvoted& other) {
  return one.least_error <= other.most_error + kTolerance &&
         other.least_error <= one.most_error + kTolerance;
}

}  // namespace

bool Outvoted::Holds(const Mark& now) const {
  const std::optional<Instant> unstepped = Unstepped(mark, now);
  return unstepped && abs(*unstepped - now.time) < kTolerance;
}

std::optional<Outvoted> Judge(std::optional<Outvoted> before, const Mark& mark,
                              const Reading& clock, std::span<const Reading> others) {
  if (before && !before->Holds(mark)) before.reset();
  if (others.empty()) return before;
  const auto may_second = [&](const Reading& other) {
    return clock.earliest <= other.latest + kTolerance;
  };
  if (std::ranges::any_of(others, may_second)) return std::nullopt;

  const Reading sharpest = std::ranges::min(
      others, {}, [](const Reading& other) { return other.latest - other.earliest; });
  const Outvoted found{mark, clock.earliest - sharpest.latest, clock.latest - sharpest.earliest};
  if (before && !Agree(*before, found)) before.reset();
  if (others.size() >= 2 && (!before || Doubt(found) < Doubt(*before) + kLeeway)) return found;
  if (before) before->mark = mark;
  return before;
}

}  // namespace neap::clock
