// targets/experiments.h: the scenarios that the scheduler is judged on, and what each must show.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cli/output.h"
#include "model/sizing.h"

namespace neap::targets {

struct Run {
  model::Scenario scenario;
  model::Options options;
  model::Outcome outcome;
  std::vector<double> retries;  // In each thousandth of an interval.
  double overdue_bytes = 0;     // When their databases returned to service.
};

// For every figure, less is better.
struct Figure {
  std::string label;
  std::optional<double> target;
  std::function<double(const Run&)> measure;
};

// The smallest pool that meets the goal for every seed.
struct Sizing {
  std::string label;
  std::optional<double> target;
  model::SizingGoal goal;
};

struct Experiment {
  std::string name;
  int intervals = 0;
  cli::Json changes;  // To Harbor's scenario, as a merge patch.
  std::vector<Figure> figures;
  std::optional<Sizing> sizing;  // Then the figures are taken on that pool.
  bool charted = false;
};

[[nodiscard]] std::vector<Experiment> Experiments();

// A figure that is known to miss its target, with why. One that gets worse is a new miss.
// Each bug is in the README, with an expected failure in test_schedule_limits.py.
struct KnownMiss {
  std::string_view label;
  double at_most = 0;
  std::string_view why;
};

inline constexpr std::array<KnownMiss, 5> kKnownMisses = {{
    {"waste %, two waves on mixed intervals", 2.15,
     "bug 10.60: the span holds both waves and the way home"},
    {"waste %, over those eight", 2.25, "bug 10.60: the wave may hold well over 30% of the bytes"},
    {"the same waste", 2.2, "bug 10.60: likewise"},
    {"smallest pool, two waves", 1.75, "bug 10.60: likewise"},
    {"lateness beyond EDF, a tenth of the hosts overdue", 0.08,
     "bug 10.62: the rules that were tried need a peak over 2"},
}};

struct Fleet {
  int databases = 0;  // The bytes and workers are in proportion to Harbor's.
  double sigma = 0;
  std::uint64_t seed = 0;
};

[[nodiscard]] Run Prepare(const Experiment& experiment, const Fleet& fleet, model::Rule rule);
void Perform(Run& run);

}  // namespace neap::targets
