// targets/main.cc: prints the scheduler's targets beside what each policy achieves on Harbor's
// fleet, the worst of several seeds. Exits with 1 if the shipped policy misses one.
#include <CLI/CLI.hpp>
#include <atomic>
#include <cmath>
#include <fstream>
#include <mutex>
#include <thread>

#include "experiments.h"
#include "model/chart.h"

namespace neap::targets {
namespace {

using model::kRules;

struct Options {
  int databases = 24000;
  std::uint64_t first_seed = 201;
  int seeds = 5;
  unsigned jobs = std::thread::hardware_concurrency();
  std::string chart;
};

class Report {
 public:
  explicit Report(Options options) : options_(std::move(options)) {}

  void Fill() {
    const std::size_t runs = experiments_.size() * kRules.size() * options_.seeds;
    std::atomic<std::size_t> next = 0;
    std::vector<std::jthread> threads(options_.jobs);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        for (std::size_t index = next++; index < runs; index = next++) Measure(index, runs);
      });
    }
  }

  // Returns whether every target was met.
  bool Print() {
    progress_.Clear();
    cli::Table table({"", "target", "steer", "none", "jitter", "fixed"});
    bool met = true;
    for (const Experiment& experiment : experiments_) {
      for (const Figure& figure : experiment.figures) {
        cli::Table::Row row = {figure.label,
                               figure.target ? fmt::format("{:g}", *figure.target) : ""};
        for (const model::Rule rule : kRules) {
          const double worst = worst_.at({figure.label, rule});
          row.push_back(std::isinf(worst) ? "never" : fmt::format("{:.3f}", worst));
          if (worst <= figure.target.value_or(worst)) continue;
          row.back() += " !";
          met = met && rule != model::Rule::kSteer;
        }
        table.Add(std::move(row));
      }
    }
    fmt::print("{}\n! misses the target\n", table.Text());
    return met;
  }

  [[nodiscard]] std::string Chart() const {
    return model::DrawChart("Demand on the pool through a power loss, as a multiple of the ideal",
                            charted_, {panels_.begin(), panels_.end()});
  }

 private:
  void Measure(std::size_t index, std::size_t runs) {
    const model::Rule rule = kRules[index % kRules.size()];
    const int seed = static_cast<int>(index / kRules.size() % options_.seeds);
    const Experiment& experiment = experiments_[index / kRules.size() / options_.seeds];
    // Skews run from 1.5 to 2.5, and the first is in the middle.
    const double sigma = 1.5 + 0.25 * ((seed + 2) % 5);
    const Run run =
        Perform(experiment, {options_.databases, sigma, options_.first_seed + seed}, rule);
    for (const Figure& figure : experiment.figures) {
      const double value = figure.measure(run);
      const std::scoped_lock lock(mutex_);
      double& worst = worst_.try_emplace({figure.label, rule}, value).first->second;
      worst = std::max(worst, value);
    }
    const std::scoped_lock lock(mutex_);
    if (experiment.charted && seed == 0) KeepPanel(run, rule);
    progress_.Show(fmt::format("{} of {} runs", ++done_, runs));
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
  CLI::App app("Measures the scheduler against its targets and against three other policies.");
  app.option_defaults()->always_capture_default();
  app.add_option("--databases", options.databases, "Fewer run faster, and are lumpier")
      ->check(CLI::Range(1, 240000));
  app.add_option("--first-seed", options.first_seed);
  app.add_option("--seeds", options.seeds)->check(CLI::PositiveNumber);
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
