// cli/simulate.cc: `neap simulate`.
#include <algorithm>
#include <cmath>

#include "cli/commands.h"
#include "cli/export.h"
#include "cli/output.h"
#include "model/chart.h"
#include "model/parse.h"
#include "model/sizing.h"
#include "os/files.h"

namespace neap::cli {
namespace {

struct SimulateOptions {
  std::string scenario;
  model::Policy policy;
  std::uint64_t seed = 1;
  bool json = false;
  std::string plot;
  std::string events;
  std::string asks;
  bool smallest_pool = false;
  model::SizingGoal goal;

  [[nodiscard]] Result<> Check() const {
    if (!policy.fraction || policy.rule == model::Rule::kJitter ||
        policy.rule == model::Rule::kFixed)
      return {};
    return Fail(ErrorKind::kInvalid, "--fraction needs --policy jitter or --policy fixed");
  }
};

std::string Describe(const SimulateOptions& options, const model::Scenario& scenario) {
  return fmt::format("{}: {}, {}; {} at {:g}x the ideal load", RuleName(options.policy.rule),
                     Count(scenario.databases.size(), "database"),
                     FormatSize(static_cast<std::uint64_t>(scenario.FleetBytes())),
                     Count(scenario.workers, "worker"), scenario.headroom);
}

void PrintSummary(const model::Scenario& scenario, const model::Outcome& outcome) {
  constexpr std::size_t kBins = schedule::kBinsPerInterval;
  constexpr std::size_t kMostRows = 24;
  const std::size_t intervals = scenario.intervals;
  const std::size_t step = (intervals + kMostRows - 1) / kMostRows;
  Table table({"interval", "peak demand", "waste", "worst lateness"});
  for (std::size_t first = 0; first < intervals; first += step) {
    const std::size_t count = std::min(step, intervals - first);
    const auto worst = [&](std::span<const double> values, std::size_t per_interval) {
      return std::ranges::max(values.subspan(first * per_interval, count * per_interval));
    };
    const double lateness = worst(outcome.lateness, 1);
    table.Add(
        {fmt::format("{}-{}", first, first + count),
         fmt::format("{:.2f}x", worst(outcome.demand, kBins) * kBins / scenario.IdealBytes()),
         fmt::format("{:.1f}%", worst(outcome.waste, 1) * 100),
         fmt::format("{:.3f} ({})", lateness, FormatDuration(Scale(scenario.interval, lateness)))});
  }
  const std::size_t last = std::min<std::size_t>(intervals, 3);
  fmt::print("\n{}\nPeak/average over the last {}: {:.2f}\n{}, {}, {} still late at the end\n",
             table.Text(), Count(last, "interval"),
             schedule::PeakOverAverage(std::span(outcome.demand).last(last * kBins)),
             Count(outcome.rewrites, "rewrite"), Count(outcome.refusals, "refusal"),
             Count(outcome.still_late, "slice"));
  if (outcome.merge_bytes == 0) return;
  const double ideal = scenario.IdealBytes() * scenario.intervals;
  fmt::print(
      "Steady writes added {:.2f}x the ideal load in merges, and {:.2f}x in rewrites for dead "
      "space\n",
      outcome.merge_bytes / ideal, outcome.burst_bytes / ideal);
}

Result<model::Outcome> RunAndExport(const SimulateOptions& options,
                                    const model::Scenario& scenario) {
  Export events;
  Export asks;
  Export plot;
  NEAP_TRY(events.Open(options.events));
  NEAP_TRY(asks.Open(options.asks));
  NEAP_TRY(plot.Open(options.plot));

  const Instant start = StartOf(scenario);
  std::string row;
  model::Options run{.policy = options.policy, .seed = options.seed};
  if (events.wanted()) {
    events.Write(schedule::kCsvHeader);
    run.on_rewrite = [&](const model::Family& family, const schedule::Rewrite& rewrite) {
      row.clear();
      AppendCsvRow(row, scenario.databases[family.db].name, family.name, rewrite, start,
                   scenario.interval);
      events.Write(row);
    };
  }
  if (asks.wanted()) {
    run.on_ask = [&](Instant at, bool /*retry*/) {
      asks.Write(fmt::format("{:.6f}\n", ToSeconds(at - start) / ToSeconds(scenario.interval)));
    };
  }
  model::Outcome outcome = Simulate(scenario, run);
  plot.Write(model::DrawChart(
      Describe(options, scenario), scenario,
      {DemandPanel(scenario, outcome), WastePanel(outcome), LatenessPanel(outcome)}));
  for (Export* file : {&events, &asks, &plot}) NEAP_TRY(file->Close());
  return outcome;
}

Result<> RunScenario(const SimulateOptions& options) {
  const model::Rule rule = options.policy.rule;
  NEAP_LET(const std::string text, os::ReadFile(options.scenario));
  Result<model::Scenario> scenario = model::ParseScenario(text, options.seed);
  if (!scenario) {
    return Fail(ErrorKind::kInvalid, "{}: {}", options.scenario, scenario.error().message);
  }
  if (options.smallest_pool) {
    const auto report = [](double headroom, double lateness) {
      fmt::print(stderr, "A pool of {:.2f}x: lateness {:.3f}\n", headroom, lateness);
    };
    NEAP_LET(scenario->headroom,
             SmallestHeadroom(*scenario, {options.policy, options.seed}, options.goal, report));
  }
  NEAP_LET(const model::Outcome outcome, RunAndExport(options, *scenario));

  if (options.json) {
    PrintJson({{"policy", RuleName(rule)},
               {"seed", options.seed},
               {"fleet_bytes", scenario->FleetBytes()},
               {"headroom", scenario->headroom},
               {"worker_bytes_per_s", scenario->WorkerBytesPerSecond()},
               {"rewrites", outcome.rewrites},
               {"refusals", outcome.refusals},
               {"still_late", outcome.still_late},
               {"burst_bytes", outcome.burst_bytes},
               {"merge_bytes", outcome.merge_bytes},
               {"burst_wait", outcome.burst_wait},
               {"waste", outcome.waste},
               {"lateness", outcome.lateness},
               {"demand", outcome.demand}});
    return {};
  }
  fmt::print("{}\n", Describe(options, *scenario));
  PrintSummary(*scenario, outcome);
  if (options.smallest_pool) {
    fmt::print("The smallest pool for a lateness of {:g} is {:.2f}x: {} at {}/s each\n",
               options.goal.lateness, scenario->headroom, Count(scenario->workers, "worker"),
               FormatSize(static_cast<std::uint64_t>(std::ceil(scenario->WorkerBytesPerSecond()))));
  }
  return {};
}

Result<model::Rule> ParseRule(std::string_view name) {
  for (const model::Rule rule : model::kRules) {
    if (RuleName(rule) == name) return rule;
  }
  return Fail(ErrorKind::kInvalid, "'{}' is not steer, none, jitter or fixed", name);
}

}  // namespace

void AddSimulateCommand(CLI::App& neap) {
  auto [command, options] =
      AddCommand(neap, "simulate", "Run the scheduler on a simulated fleet", RunScenario);
  AddPath(command, "scenario", options.scenario, "A JSON file, such as examples/harbor.json")
      ->required();
  AddParsed(command, "--policy", options.policy.rule, ParseRule,
            "steer is Neap's; the others are for comparison")
      ->type_name("steer|none|jitter|fixed");
  command
      .add_option("--fraction", options.policy.fraction,
                  "How early jitter may be (0.25), or how much of the gap fixed closes (0.33)")
      ->check(CLI::Range(0.0, 1.0));
  command.add_option("--seed", options.seed, "The same seed gives the same run")
      ->capture_default_str();
  AddJsonFlag(command, options.json);
  AddPath(command, "--plot", options.plot, "Draw demand, waste and lateness")
      ->type_name("FILE.svg");
  AddPath(command, "--events", options.events, "Write a row for each periodic rewrite")
      ->type_name("FILE.csv");
  AddPath(command, "--asks", options.asks, "Write the time of every ask, retries too")
      ->type_name("FILE.csv");
  CLI::Option* sizing = command.add_flag("--smallest-pool", options.smallest_pool,
                                         "Find the least headroom that keeps the deadlines");
  command.add_option("--lateness", options.goal.lateness, "The worst allowed, in intervals")
      ->check(CLI::PositiveNumber)
      ->capture_default_str()
      ->needs(sizing);
  command.add_option("--after", options.goal.after, "Do not judge this many first intervals")
      ->needs(sizing);
}

}  // namespace neap::cli
