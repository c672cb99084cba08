// targets/main.cc: prints the scheduler's targets beside what each policy achieves on Harbor's
// fleet, the worst of several seeds. Exits with 1 if the shipped policy misses one,
// unless that miss is known.
#include <CLI/CLI.hpp>
#include <atomic>
#include <cmath>
#include <fstream>
#include <mutex>
#include <regex>
#include <thread>

#include "experiments.h"
#include "model/chart.h"

namespace neap::targets {
namespace {

using model::kRules;

constexpr double kLargestPool = 100;

struct Options {
  int databases = 24000;
  std::uint64_t first_seed = 501;
  int seeds = 10;
  std::string only = ".*";
  std::vector<model::Rule> rules = {model::Rule::kSteer, model::Rule::kFixed};
  unsigned jobs = std::thread::hardware_concurrency();
  std::string chart;
};

class Report {
 public:
  explicit Report(Options options) : options_(std::move(options)) {
    const std::regex wanted(options_.only);
    std::erase_if(experiments_,
                  [&](const Experiment& each) { return !std::regex_match(each.name, wanted); });
  }

  void Fill() {
    std::vector<std::function<void()>> tasks;
    for (const Experiment& experiment : experiments_) {
      for (const model::Rule rule : options_.rules) {
        if (experiment.sizing) {
          tasks.emplace_back([this, &experiment, rule] { Size(experiment, rule); });
          continue;
        }
        for (int seed = 0; seed < options_.seeds; ++seed) {
          tasks.emplace_back(
              [this, &experiment, rule, seed] { Measure(experiment, rule, seed, {}); });
        }
      }
    }
    std::atomic<std::size_t> next = 0;
    std::vector<std::jthread> threads(options_.jobs);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        // From the end, where the longest are.
        for (std::size_t index = next++; index < tasks.size(); index = next++) {
          tasks[tasks.size() - 1 - index]();
          const std::scoped_lock lock(mutex_);
          progress_.Show(fmt::format("{} of {} done", ++done_, tasks.size()));
        }
      });
    }
  }

  // Returns whether every target was met, or missed no worse than is known.
  bool Print() {
    progress_.Clear();
    cli::Table::Row header = {"experiment", "", "target"};
    for (const model::Rule rule : options_.rules) header.emplace_back(RuleName(rule));
    cli::Table table(std::move(header));
    bool met = true;
    std::string notes = "! misses the target\n";
    for (const Experiment& experiment : experiments_) {
      const auto add = [&](const std::string& label, std::optional<double> target) {
        cli::Table::Row row = {experiment.name, label, target ? fmt::format("{:g}", *target) : ""};
        for (const model::Rule rule : options_.rules) {
          const double worst = worst_.at({label, rule});
          row.push_back(std::isinf(worst) ? "never" : fmt::format("{:.3f}", worst));
          if (worst <= target.value_or(worst)) continue;
          const auto* const miss = std::ranges::find(kKnownMisses, label, &KnownMiss::label);
          const bool shipped = rule == model::Rule::kSteer;
          const bool known = shipped && miss != kKnownMisses.end() && worst <= miss->at_most;
          row.back() += known ? " ~" : " !";
          if (known) notes += fmt::format("~ is a known miss. {}: {}\n", label, miss->why);
          met = met && (known || !shipped);
        }
        table.Add(std::move(row));
      };
      if (experiment.sizing) add(experiment.sizing->label, experiment.sizing->target);
      for (const Figure& figure : experiment.figures) add(figure.label, figure.target);
    }
    fmt::print("{}\n{}", table.Text(), notes);
    return met;
  }

  [[nodiscard]] std::string Chart() const {
    std::vector<model::Panel> panels;
    panels.reserve(options_.rules.size());
    for (const model::Rule rule : options_.rules)
      panels.push_back(panels_[static_cast<std::size_t>(rule)]);
    return model::DrawChart("Demand on the pool through a power loss, as a multiple of the ideal",
                            charted_, panels);
  }

 private:
  // Skews run from 1.5 to 2.5, and the first is in the middle.
  [[nodiscard]] Run PrepareSeed(const Experiment& experiment, model::Rule rule, int seed) const {
    const double sigma = 1.5 + 0.25 * ((seed + 2) % 5);
    return Prepare(experiment, {options_.databases, sigma, options_.first_seed + seed}, rule);
  }

  // Each seed's search starts from the pool that those before it need, so most take one run.
  void Size(const Experiment& experiment, model::Rule rule) {
    model::SizingGoal goal = experiment.sizing->goal;
    for (int seed = 0; seed < options_.seeds && std::isfinite(goal.at_least); ++seed) {
      Run run = PrepareSeed(experiment, rule, seed);
      goal.at_least =
          SmallestHeadroom(std::move(run.scenario), run.options, goal, [](double, double) {
          }).value_or(std::numeric_limits<double>::infinity());
    }
    Note(experiment.sizing->label, rule, goal.at_least);
    for (int seed = 0; seed < options_.seeds && !experiment.figures.empty(); ++seed) {
      Measure(experiment, rule, seed, std::min(goal.at_least, kLargestPool));
    }
  }

  void Measure(const Experiment& experiment, model::Rule rule, int seed,
               std::optional<double> pool) {
    Run run = PrepareSeed(experiment, rule, seed);
    run.scenario.headroom = pool.value_or(run.scenario.headroom);
    Perform(run);
    for (const Figure& figure : experiment.figures) Note(figure.label, rule, figure.measure(run));
    const std::scoped_lock lock(mutex_);
    if (experiment.charted && seed == 0) KeepPanel(run, rule);
  }

  void Note(const std::string& label, model::Rule rule, double value) {
    const std::scoped_lock lock(mutex_);
    double& worst = worst_.try_emplace({label, rule}, value).first->second;
    worst = std::max(worst, value);
  }

  void KeepPanel(const Run& run, model::Rule rule) {
    constexpr std::array<std::string_view, kRules.size()> kTitles = {
        "Neap", "No spreading", "Jitter: up to 25% early in every cycle", "RocksDB's phase rule"};
    const auto index = static_cast<std::size_t>(rule);
    panels_[index] = DemandPanel(run.scenario, run.outcome);
    panels_[index].title = fmt::format("{} (waste at the end: {:.1f}%)", kTitles[index],
                                       run.outcome.waste.back() * 100);
    if (rule != model::Rule::kSteer) panels_[index].colour = "#777";
    charted_ = run.scenario;
  }

  Options options_;
  std::vector<Experiment> experiments_ = Experiments();
  std::mutex mutex_;  // For all that follows.
  std::map<std::pair<std::string, model::Rule>, double> worst_;
  std::array<model::Panel, kRules.size()> panels_;
  model::Scenario charted_;
  cli::ProgressLine progress_;
  std::size_t done_ = 0;
};

int Main(int argc, char** argv) {
  Options options;
  CLI::App app("Measures the scheduler against its targets and against other policies.");
  app.option_defaults()->always_capture_default();
  app.add_option("--databases", options.databases, "Fewer run faster, and are lumpier")
      ->check(CLI::Range(1, 240000));
  app.add_option("--first-seed", options.first_seed);
  app.add_option("--seeds", options.seeds)->check(CLI::PositiveNumber);
  app.add_option("--only", options.only, "A regular expression for the experiments' names");
  std::map<std::string, model::Rule> rules;
  for (const model::Rule rule : kRules) rules.emplace(RuleName(rule), rule);
  app.add_option("--policies", options.rules)
      ->delimiter(',')
      ->transform(CLI::CheckedTransformer(rules))
      ->default_str("steer,fixed");
  app.add_option("--jobs", options.jobs, "Runs at once")->check(CLI::PositiveNumber);
  app.add_option("--chart", options.chart, "Draw the power loss under each policy, as SVG");
  CLI11_PARSE(app, argc, argv);

  Report report(options);
  report.Fill();
  const bool met = report.Print();
  if (!options.chart.empty() && !(std::ofstream(options.chart) << report.Chart())) {
    fmt::print(stderr, "cannot write {}\n", options.chart);
    return 1;
  }
  return met ? 0 : 1;
}

}  // namespace
}  // namespace neap::targets

int main(int argc, char** argv) { return neap::targets::Main(argc, argv); }
