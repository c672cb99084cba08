#include "model/sizing.h"

#include <algorithm>
#include <span>

namespace neap::model {

Result<double> SmallestHeadroom(Scenario scenario, const Options& options, const SizingGoal& goal,
                                const std::function<void(double, double)>& on_try) {
  if (goal.after >= scenario.intervals) {
    return Fail(ErrorKind::kInvalid, "no interval is left to judge after the first {} of {}",
                goal.after, scenario.intervals);
  }
  double lateness = 0;
  const auto enough = [&](int percent) {
    scenario.headroom = percent / 100.0;
    const Outcome outcome = Simulate(scenario, options);
    lateness = std::ranges::max(std::span(outcome.lateness).subspan(goal.after));
    on_try(scenario.headroom, lateness);
    return lateness <= goal.lateness;
  };

  // A pool below the average load is never worth having, and the answer is usually just above it.
  constexpr int kMostPercent = 10000;
  int too_small = 99;
  int step = 4;
  while (!enough(too_small + step)) {
    too_small += step;
    step *= 4;
    if (too_small + step > kMostPercent) {
      return Fail(ErrorKind::kInvalid,
                  "even a pool of {:.0f}x the average load leaves a lateness of {:.3f} intervals; "
                  "after an outage, slices wait up to 0.6 to be spread out, whatever the pool",
                  scenario.headroom, lateness);
    }
  }
  int sufficient = too_small + step;
  while (sufficient - too_small > std::max(1, sufficient / 100)) {
    const int middle = (too_small + sufficient) / 2;
    (enough(middle) ? sufficient : too_small) = middle;
  }
  return sufficient / 100.0;
}

}  // namespace neap::model
