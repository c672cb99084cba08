#include "experiments.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <span>

#include "base/check.h"
#include "model/parse.h"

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
           run.scenario.IdealBytes();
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

Measure BeyondEdfOnReturn(std::size_t at) {
  return [=](const Run& run) {
    return Lateness(at, at + 1,
                    run.overdue_bytes / run.scenario.IdealBytes() / run.scenario.headroom)(run);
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

Json PowerLoss(double at, double down, double restart_within = 120.0 / 604800) {
  return {{"at", at}, {"kind", "power_loss"}, {"down", down}, {"restart_within", restart_within}};
}

Json Capacity(double at, double factor, double lasts) {
  return {{"at", at}, {"kind", "pool_capacity"}, {"factor", factor}, {"for", lasts}};
}

Json Pause(double at, double lasts) { return {{"at", at}, {"kind", "pool_pause"}, {"for", lasts}}; }

Json Bursts(double from) {
  return {{"at", from}, {"kind", "scattered_bursts"}, {"every", 1.5}, {"share", 1}};
}

Json Waves(double first, int times, double every = 1.5, double tenants = 0.3) {
  return {{"at", first}, {"kind", "wave"}, {"tenants", tenants},
          {"share", 1},  {"times", times}, {"every", every}};
}

Json With(Json json, const Json& changes) {
  json.merge_patch(changes);
  return json;
}

Json Events(std::initializer_list<Json> events) { return {{"events", std::vector(events)}}; }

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

// A power loss of a whole interval at 6, and then twelve of 0.01 during the catch-up.
Json RepeatedOutages() {
  std::vector<Json> events = {PowerLoss(6, 1)};
  for (int outage = 1; outage <= 12; ++outage) events.push_back(PowerLoss(7 + outage * 0.05, 0.01));
  return {{"events", events}};
}

// A search takes dozens of runs on a tight pool, so it and the experiments beside it use larger
// slices.
Json Coarse(Json changes) { return With(std::move(changes), {{"slice_bytes", 8 * kGiB}}); }

std::vector<Experiment> UnderWrites() {
  const Json clones = {{"slice_bytes", 28e9}, {"fleet", {{"clones", 8000}, {"templates", 6}}}};
  return {
      {"quiet",
       16,
       Json::object(),
       {{"converged peak/average", 1.08, PeakOverAverage(12, 16)},
        {"waste %, quiet", 0.5, WastePercent(12, 16)},
        {"lateness, quiet", 0.05, Lateness(0, 16)},
        {"switched on with ages spread: peak", 2, PeakOverIdeal(0, 4)}}},
      {"scattered",
       12,
       Coarse(Events({Bursts(0)})),
       {{"waste %, bursts every 1.5 intervals", 2, WastePercent(6, 12)},
        {"lateness, with those bursts", 0.05, Lateness(0, 12)}}},
      {"onset",
       10,
       Coarse(Events({Bursts(6)})),
       {{"waste %, as they begin on a converged fleet", 2, WastePercent(7, 10)}}},
      {"five-waves",
       12,
       Coarse(Events({Waves(4.5, 5)})),
       {{"waste %, five waves", 2, WastePercent(6, 12)}}},
      {"one-wave",
       14,
       Coarse(Events({Waves(6, 1)})),
       {{"peak from five to eight intervals after one wave", 1.15, PeakOverIdeal(11, 14)},
        {"waste %, over those eight", 2, WastePercent(6, 14)}}},
      {"charged-wave",
       14,
       Coarse(With(Events({Waves(6, 1)}), {{"charge_bursts", true}})),
       {{"the same peak, with the pool doing the bursts", 1.15, PeakOverIdeal(11, 14)},
        {"the same waste", 2, WastePercent(6, 14)}}},
      {"daily",
       14,
       Coarse(Events({Waves(6, 56, 1.0 / 7, 0.09 / 7)})),
       {{"peak under daily jobs", 1.15, PeakOverIdeal(7, 14)},
        {"waste %, daily jobs", 2, WastePercent(7, 14)}}},
      {"clones",
       11,
       clones,
       {{"peak, a third cloned from six templates", 1.2, PeakOverIdeal(8, 11)}}},
      {"lying",
       12,
       Coarse(With(Events({Bursts(0)}), {{"pool", {{"lying", 0.1}}}})),
       {{"waste %, a tenth of the workers lying", 3, WastePercent(6, 12)},
        {"lateness, with those lies", 0.05, Lateness(6, 12)}}},
      {"restarting",
       12,
       Coarse(With(Events({Bursts(0)}), {{"pool", {{"restarts", 1}}}})),
       {{"waste %, each restarting once an interval", 3, WastePercent(6, 12)}}},
      {"silent",
       12,
       Coarse(With(Events({Bursts(0)}), {{"pool", {{"silent", 1}}}})),
       {{"waste %, all of them silent", 2, WastePercent(6, 12)},
        {"lateness, in that silence", 0.05, Lateness(6, 12)}}},
      {"mixed",
       10,
       Coarse(With(Events({Waves(6, 2)}), {{"fleet", {{"intervals", {1, 1, 1, 0.5, 0.25}}}}})),
       {{"waste %, two waves on mixed intervals", 2, WastePercent(6, 10)},
        {"lateness, on those intervals", 0.05, Lateness(6, 10)}}},
      {"all-new",
       10,
       Coarse(Aged(0)),
       {{"intervals to converge, all new", 6, IntervalsToConverge}}},
      {"all-due",
       10,
       Coarse(Aged(0.99)),
       {{"intervals to converge, all due at once", 6, IntervalsToConverge}}},
  };
}

// Earliest-deadline-first is worked out for a perfectly flat fleet, which no real one beats. With a
// share f of a 2x pool for a time t, it is (1 - 2f) t late. With the interval cut to k, it is 1 -
// k. With a share s of the fleet back from an outage, it is s / 2. No rule that keeps the peak
// within 2 takes less than s / (1 + s), which is 0.081 more for 30%.
std::vector<Experiment> ThroughOutages() {
  const Json shorten = {{"at", 6}, {"kind", "set_interval"}, {"factor", 0.7}};
  const auto part = [](double hosts) { return With(PowerLoss(6, 1), {{"hosts", hosts}}); };
  return {
      {.name = "power-loss",
       .intervals = 10,
       .changes = Events({PowerLoss(5, 1)}),
       .figures = {{"all restart overdue: peak", 2, PeakOverIdeal(5, 10)},
                   {"all restart overdue: lateness", 0.6, Lateness(5, 10)}},
       .charted = true},
      {"slow-return",
       11,
       Coarse(SlowReturns(5, {0.05, 0.25})),
       {{"slow return, over up to 0.35: peak", 2, PeakOverIdeal(5, 11)},
        {"slow return: lateness", 0.6, Lateness(5, 11)}}},
      {"second-loss",
       8,
       Coarse(Events({PowerLoss(5, 1), PowerLoss(6.1, 0.1)})),
       {{"a second power loss during the catch-up: peak", 2, PeakOverIdeal(5, 8)}}},
      {"twelve-losses",
       10,
       Coarse(RepeatedOutages()),
       {{"twelve more during the catch-up: peak", 2, PeakOverIdeal(7, 10)}}},
      {"four-losses",
       14,
       Coarse(
           Events({PowerLoss(6, 0.02), PowerLoss(8, 0.1), PowerLoss(10, 0.3), PowerLoss(12, 0.7)})),
       {{"lateness after a power loss of 0.02", 0.08, Lateness(6, 8)},
        {"lateness after a power loss of 0.1", 0.2, Lateness(8, 10)},
        {"lateness after a power loss of 0.3", 0.5, Lateness(10, 12)},
        {"lateness after a power loss of 0.7", 0.6, Lateness(12, 14)},
        {"peak through those four", 2, PeakOverIdeal(6, 14)}}},
      {"part-overdue",
       8,
       Coarse(Events({part(0.1)})),
       {{"lateness beyond EDF, a tenth of the hosts overdue", 0.05, BeyondEdfOnReturn(7)}}},
      {"third-overdue",
       8,
       Coarse(Events({part(0.3)})),
       {{"lateness beyond EDF, 30% of the hosts overdue", 0.13, BeyondEdfOnReturn(7)}}},
      {"pause",
       8,
       Coarse(Events({Pause(6, 0.3)})),
       {{"lateness beyond EDF, pool paused for 0.3", 0.05, Lateness(6, 8, 0.3)},
        {"peak as it resumes", 2, PeakOverIdeal(6, 8)}}},
      {"other-pauses",
       13,
       Coarse(Events({Pause(6, 0.03), Pause(8, 0.5), Pause(10, 1)})),
       {{"peak after pauses of 0.03, 0.5 and 1", 2, PeakOverIdeal(6, 13)}}},
      {"dead-pool",
       11,
       Coarse(Events({Capacity(5.7, 0, 0.3), Capacity(9, 0.25, 1)})),
       {{"lateness beyond EDF, pool dead for 0.3", 0.05, Lateness(5, 9, 0.3)},
        {"lateness beyond EDF, a quarter of the pool for 1", 0.1, Lateness(9, 11, 0.5)},
        {"retries as the dead pool returns: peak/average", 3, RetryPeak(6)}}},
      {"shortened",
       15,
       Coarse(Events({shorten})),
       {{"lateness beyond EDF, interval x 0.7", 0.1, Lateness(6, 9, 0.3)},
        {"peak, interval x 0.7", 2, PeakOverIdeal(6, 15)}}},
  };
}

std::vector<Experiment> OnOtherPools() {
  const Json ample = Capacity(0, 2, 6);  // While a fleet converges.
  const Json same_tenants = With(Waves(6.2, 8, 1), {{"share", 0.3}, {"same_tenants", true}});
  const Json full_hosts = {{"pool", {{"headroom", 10}}},
                           {"fleet", {{"sigma", 1}}},
                           {"hosts", {{"bytes_per_s", std::round(2 * 2e15 / 1200 / 604800)}}}};
  const auto catch_up = [](int pool, double target) {
    return Experiment{fmt::format("catch-up-{}x", pool),
                      8,
                      Coarse(With(Events({PowerLoss(6, 1)}), {{"pool", {{"headroom", pool}}}})),
                      {{fmt::format("time to catch up, all overdue, on a pool of {}x", pool),
                        target, Lateness(7, 8)}}};
  };
  // It is judged from `goal.after` on. Where bursts make it a question, so is the waste.
  const auto size = [](std::string name, std::string_view what, std::optional<double> target,
                       int intervals, Json changes, model::SizingGoal goal,
                       bool with_waste = false) {
    Experiment experiment{"pool-" + name,
                          intervals,
                          Coarse(std::move(changes)),
                          {},
                          Sizing{fmt::format("smallest pool, {}", what), target, goal}};
    if (with_waste) {
      experiment.figures = {
          {fmt::format("waste % on that pool, {}", what), 2, WastePercent(goal.after, intervals)}};
    }
    return experiment;
  };
  return {
      catch_up(4, 0.3),
      catch_up(10, 0.15),
      {"full-hosts",
       8,
       Coarse(With(Events({PowerLoss(6, 1)}), full_hosts)),
       {{"the same, on hosts that take twice their usual rate", {}, Lateness(7, 8)}}},
      size("converged", "converged", 1.05, 9, Events({ample}), {.after = 6}),
      size("new", "a new fleet", 1.05, 4, Aged(0), {}),
      size("switch-on", "switched on with ages spread", 1.15, 4, Json::object(), {}),
      size("short-loss", "power loss of 0.1, for lateness 0.2", {}, 8,
           Events({ample, PowerLoss(6, 0.1)}), {.lateness = 0.2, .after = 6}),
      size("overdue", "all restart overdue, for lateness 0.6", 1.72, 9,
           Events({ample, PowerLoss(6, 1)}), {.lateness = 0.6, .after = 6, .at_least = 1.6}),
      size("scattered", "bursts every 1.5 intervals", {}, 10, Events({ample, Bursts(0)}),
           {.after = 6}, true),
      size("two-waves", "two waves", 1.65, 10, Events({ample, Waves(6, 2)}), {.after = 6}, true),
      size("charged", "two waves that the pool does", 1.5, 10,
           With(Events({ample, Waves(6, 2)}), {{"charge_bursts", true}}), {.after = 6}, true),
      // The promise is 2.6. That a pool of 2 is not enough is bug 10.61.
      size("five-waves", "five waves", 2.6, 12, Events({ample, Waves(4.5, 5)}), {.after = 6}, true),
      size("weekly", "weekly jobs on the same tenants", 1.3, 14, Events({ample, same_tenants}),
           {.after = 7}, true),
      size("office", "closed 10 hours a day", 1.85, 9,
           With(Events({ample}), {{"pool", {{"office_hours", {{"hours", "08:00-18:00"}}}}}}),
           {.after = 6, .at_least = 1.7}),
  };
}

}  // namespace

std::vector<Experiment> Experiments() {
  std::vector<Experiment> all = UnderWrites();
  std::ranges::move(ThroughOutages(), std::back_inserter(all));
  std::ranges::move(OnOtherPools(), std::back_inserter(all));
  return all;
}

Run Prepare(const Experiment& experiment, const Fleet& fleet, model::Rule rule) {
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
  if (Json& fleet_json = json["fleet"]; fleet_json.contains("clones")) {
    fleet_json["clones"] = static_cast<int>(fleet_json["clones"].get<int>() * scale);
  }
  if (json.contains("hosts")) json["hosts"]["count"] = std::max(1, fleet.databases / 20);
  Result<model::Scenario> scenario = model::ParseScenario(json.dump(), fleet.seed);
  NEAP_CHECK(scenario.has_value());

  return {.scenario = *std::move(scenario),
          .options = {.policy = {rule}, .seed = fleet.seed},
          .retries = std::vector<double>(experiment.intervals * kRetryBins)};
}

void Perform(Run& run) {
  model::Options watched = run.options;
  watched.on_ask = [&](Instant at, bool retry) {
    if (retry) ++run.retries[(at - StartOf(run.scenario)) / (run.scenario.interval / kRetryBins)];
  };
  watched.on_rewrite = [&](const model::Family&, const schedule::Rewrite& rewrite) {
    if (rewrite.purged_through + rewrite.interval < rewrite.in_service)
      run.overdue_bytes += static_cast<double>(rewrite.bytes);
  };
  run.outcome = Simulate(run.scenario, watched);
}

}  // namespace neap::targets
