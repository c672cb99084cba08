// targets/experiments.h: the scenarios that the scheduler is judged on, and what each must show.
#pragma once

#include <functional>
#include <optional>
#include <string>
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

struct Fleet {
  int databases = 0;  // The bytes and workers are in proportion to Harbor's.
  double sigma = 0;
  std::uint64_t seed = 0;
};

[[nodiscard]] Run Prepare(const Experiment& experiment, const Fleet& fleet, model::Rule rule);
void Perform(Run& run);

}  // namespace neap::targets
