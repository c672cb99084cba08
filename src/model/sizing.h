// model/sizing.h: the smallest pool that keeps a fleet's deadlines.
#pragma once

#include <functional>

#include "base/result.h"
#include "model/simulation.h"

namespace neap::model {

struct SizingGoal {
  double lateness = schedule::kUsualLateness;  // The worst allowed, in intervals.
  std::uint32_t after = 0;                     // Intervals at the start that do not count.
  double at_least =
      1;  // No smaller headroom is tried. Less than the average load is never enough for long.
};

// The least headroom, in hundredths, at which the scenario meets the goal. It keeps the number of
// workers and changes their speed. `on_try` hears of each run. Fails if no pool is enough.
[[nodiscard]] Result<double> SmallestHeadroom(
    Scenario scenario, Options options, const SizingGoal& goal,
    const std::function<void(double headroom, double lateness)>& on_try);

}  // namespace neap::model
