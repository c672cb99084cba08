// targets/experiments.h: the scenarios that the scheduler is judged on, and what each must show.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cli/output.h"
#include "model/simulation.h"

namespace neap::targets {

struct Run {
  model::Scenario scenario;
  model::Options options;
  model::Outcome outcome;
  std::vector<double> retries;  // In each thousandth of an interval.
};

// For every figure, less is better.
struct Figure {
  std::string label;
  std::optional<double> target;
  std::function<double(const Run&)> measure;
};

struct Experiment {
  int intervals = 0;
  cli::Json changes;  // To Harbor's scenario, as a merge patch.
  std::vector<Figure> figures;
  bool charted = false;
};

[[nodiscard]] std::vector<Experiment> Experiments();

struct Fleet {
  int databases = 0;  // The bytes and workers are in proportion to Harbor's.
  double sigma = 0;
  std::uint64_t seed = 0;
};

[[nodiscard]] Run Perform(const Experiment& experiment, const Fleet& fleet, model::Rule rule);

}  // namespace neap::targets
