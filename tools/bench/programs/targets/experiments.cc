#include "experiments.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <span>

#include "base/check.h"
#include "model/parse.h"
#include "model/sizing.h"

namespace neap::targets {
namespace {

using cli::Json;
using Measure = std::function<double(const Run&)>;

constexpr std::size_t kBins = schedule::kBinsPerInterval;
constexpr std::size_t kRetryBins = 1000;
constexpr double kNever = std::numeric_limits<double>::infinity();

// Ranges of intervals include `first` and exclude `end`.
std::span<const double> Part(const std::vector<double>& values, std::size_t first, std::size_t end,
                             std::size_t per_interval = 1) {
  return std::span(values).subspan(first * per_interval, (end - first) * per_interval);
}

Measure PeakOverAverage(std::size_t first, std::size_t end) {
  return [=](const Run& run) {
    return schedule::PeakOverAverage(Part(run.outcome.demand, first, end, kBins));
  };
}

Measure PeakOverIdeal(std::size_t first, std::size_t end) {
  return [=](const Run& run) {
    return std::ranges::max(Part(run.outcome.demand, first, end, kBins)) * kBins /
           run.scenario.FleetBytes();
  };
}

Measure WastePercent(std::size_t first, std::size_t end) {
  return [=](const Run& run) {
    const auto waste = Part(run.outcome.waste, first, end);
    return 100 * std::reduce(waste.begin(), waste.end()) / static_cast<double>(waste.size());
  };
}

Measure Lateness(std::size_t first, std::size_t end, double less = 0) {
  return [=](const Run& run) {
    return std::ranges::max(Part(run.outcome.lateness, first, end)) - less;
  };
}

// Until every later interval is flat and wastes little. At least three must be left to show it.
double IntervalsToConverge(const Run& run) {
  std::size_t first = run.scenario.intervals;
  while (first > 0 && PeakOverAverage(first - 1, first)(run) <= 1.15 &&
         WastePercent(first - 1, first)(run) < 2) {
    --first;
  }
  return first + 3 <= run.scenario.intervals ? static_cast<double>(first) : kNever;
}

Measure RetryPeak(std::size_t pool_returns) {
  return [=](const Run& run) {
    return schedule::PeakOverAverage(
        std::span(run.retries).subspan(pool_returns * kRetryBins, kRetryBins / 20));
  };
}

Measure SmallestPool(model::SizingGoal goal) {
  return [=](const Run& run) {
    return SmallestHeadroom(run.scenario, run.options, goal, [](double, double) {})
        .value_or(kNever);
  };
}

Json PowerLoss(double at, double down, double restart_within = 120.0 / 604800) {
  return {{"at", at}, {"kind", "power_loss"}, {"down", down}, {"restart_within", restart_within}};
}

Json Capacity(double at, double factor, double lasts) {
  return {{"at", at}, {"kind", "pool_capacity"}, {"factor", factor}, {"for", lasts}};
}

Json Bursts(double from) {
  return {{"at", from}, {"kind", "scattered_bursts"}, {"every", 1.5}, {"share", 1}};
}

Json Wave(double at) { return {{"at", at}, {"kind", "wave"}, {"tenants", 0.3}, {"share", 1}}; }

Json Events(std::initializer_list<Json> events) { return {{"events", std::vector(events)}}; }

// The pool does the rewrites that bursts cause, as a real one must.
Json Charged(Json changes) {
  changes["charge_bursts"] = true;
  return changes;
}

Json Aged(double age) { return {{"fleet", {{"age", age}}}}; }

// Power losses of a whole interval, three intervals apart. After each the workers return over its
// spread, and the databases over that and 0.1 more, since they take a while to serve.
Json SlowReturns(double first, std::initializer_list<double> spreads) {
  constexpr int kSteps = 5;
  std::vector<Json> events;
  for (double at = first; const double spread : spreads) {
    events.push_back(PowerLoss(at, 1, spread + 0.1));
    for (int step = 0; step < kSteps; ++step) {
      const double share = static_cast<double>(step) / kSteps;
      events.push_back(Capacity(at + 1 + share * spread, share, spread / kSteps));
    }
    at += 3;
  }
  return {{"events", events}};
}

// A search takes a dozen runs on a tight pool, so it uses larger slices.
Experiment Sizing(std::string label, int intervals, Json changes, model::SizingGoal goal) {
  changes["slice_bytes"] = 8 * kGiB;
  return {intervals, std::move(changes), {{std::move(label), {}, SmallestPool(goal)}}};
}

}  // namespace

// Earliest-deadline-first is worked out for a perfectly flat fleet, which no real one beats. With a
// share f of a 2x pool for a time t, it is (1 - 2f) t late. With the interval cut to k, it is 1 -
// k.
std::vector<Experiment> Experiments() {
  const Json shorten = {{"at", 6}, {"kind", "set_interval"}, {"factor", 0.7}};
  const Json ample = Capacity(0, 2, 6);  // While a fleet converges.
  return {
      {16,
       Json::object(),
       {{"converged peak/average", 1.08, PeakOverAverage(12, 16)},
        {"waste %, quiet", 0.5, WastePercent(12, 16)},
        {"lateness, quiet", 0.05, Lateness(0, 16)},
        {"switched on with ages spread: peak", 2, PeakOverIdeal(0, 4)}}},
      {12,
       Events({Bursts(0)}),
       {{"waste %, bursts every 1.5 intervals", 2, WastePercent(6, 12)},
        {"lateness, with those bursts", 0.05, Lateness(0, 12)}}},
      {10,
       Events({Bursts(6)}),
       {{"waste %, as they begin on a converged fleet", 2, WastePercent(7, 10)}}},
      {12,
       Events({Wave(4.5), Wave(6), Wave(7.5), Wave(9), Wave(10.5)}),
       {{"waste %, bursts on 30% of tenants at once", 2, WastePercent(6, 12)}}},
      {12, Aged(0), {{"intervals to converge, all new", 6, IntervalsToConverge}}},
      {12, Aged(0.99), {{"intervals to converge, all due at once", 6, IntervalsToConverge}}},
      {10,
       Events({PowerLoss(5, 1)}),
       {{"all restart overdue: peak", 2, PeakOverIdeal(5, 10)},
        {"all restart overdue: lateness", 0.6, Lateness(5, 10)}},
       /*charted=*/true},
      {11,
       SlowReturns(5, {0.05, 0.25}),
       {{"slow return, over up to 0.35: peak", 2, PeakOverIdeal(5, 11)},
        {"slow return: lateness", 0.6, Lateness(5, 11)}}},
      {8,
       Events({PowerLoss(5, 1), PowerLoss(6.1, 0.1)}),
       {{"a second power loss during the catch-up: peak", 2, PeakOverIdeal(5, 8)}}},
      {14,
       Events({PowerLoss(6, 0.02), PowerLoss(8, 0.1), PowerLoss(10, 0.3), PowerLoss(12, 0.7)}),
       {{"lateness after a power loss of 0.02", 0.08, Lateness(6, 8)},
        {"lateness after a power loss of 0.1", 0.2, Lateness(8, 10)},
        {"lateness after a power loss of 0.3", 0.5, Lateness(10, 12)},
        {"lateness after a power loss of 0.7", 0.6, Lateness(12, 14)},
        {"peak through those four", 2, PeakOverIdeal(6, 14)}}},
      {11,
       Events({Capacity(5.7, 0, 0.3), Capacity(9, 0.25, 1)}),
       {{"lateness beyond EDF, pool dead for 0.3", 0.1, Lateness(5, 9, 0.3)},
        {"lateness beyond EDF, a quarter of the pool for 1", 0.1, Lateness(9, 11, 0.5)},
        {"retries as the dead pool returns: peak/average", 3, RetryPeak(6)}}},
      {8, Events({shorten}), {{"lateness beyond EDF, interval x 0.7", 0.1, Lateness(6, 8, 0.3)}}},
      {9,
       Events({ample}),
       {{"smallest pool for a converged fleet", 1.05, SmallestPool({.after = 6})}}},
      Sizing("smallest pool, bursts every 1.5 intervals", 10, Events({ample, Bursts(0)}),
             {.after = 6}),
      Sizing("smallest pool, bursts on 30% of tenants at once", 10,
             Events({ample, Wave(6), Wave(7.5)}), {.after = 6}),
      Sizing("smallest pool, the same with the pool doing the bursts' rewrites", 10,
             Charged(Events({ample, Wave(6), Wave(7.5)})), {.after = 6}),
      Sizing("smallest pool, switched on with ages spread", 4, Json::object(), {}),
      Sizing("smallest pool, switched on all new", 4, Aged(0), {}),
      Sizing("smallest pool, power loss of 0.1, for lateness 0.2", 8,
             Events({ample, PowerLoss(6, 0.1)}), {.lateness = 0.2, .after = 6}),
      Sizing("smallest pool, all restart overdue, for lateness 0.6", 9,
             Events({ample, PowerLoss(6, 1)}), {.lateness = 0.6, .after = 6}),
  };
}

Run Perform(const Experiment& experiment, const Fleet& fleet, model::Rule rule) {
  const double scale = fleet.databases / 24000.0;
  Json json = {{"interval_s", 604800},
               {"intervals", experiment.intervals},
               {"pool", {{"workers", std::max(1, static_cast<int>(300 * scale))}, {"headroom", 2}}},
               {"fleet",
                {{"databases", fleet.databases},
                 {"families", 3},
                 {"bytes", 2e15 * scale},
                 {"sigma", fleet.sigma}}}};
  json.merge_patch(experiment.changes);
  Result<model::Scenario> scenario = model::ParseScenario(json.dump(), fleet.seed);
  NEAP_CHECK(scenario.has_value());

  Run run{.scenario = *std::move(scenario),
          .options = {.policy = {rule}, .seed = fleet.seed},
          .retries = std::vector<double>(experiment.intervals * kRetryBins)};
  model::Options watched = run.options;
  watched.on_ask = [&](Instant at, bool retry) {
    if (retry) ++run.retries[(at - StartOf(run.scenario)) / (run.scenario.interval / kRetryBins)];
  };
  run.outcome = Simulate(run.scenario, watched);
  return run;
}

}  // namespace neap::targets
