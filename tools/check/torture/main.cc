// Runs whole-cluster simulations. docs/simulation.md explains them.
#include <CLI/CLI.hpp>
#include <cstdio>

#include "torture/setup.h"
#include "torture/sweep.h"
#include "torture/trial.h"

int main(int argc, char** argv) {
  namespace torture = neap::torture;
  CLI::App app("Runs a whole cluster in one thread, under faults drawn from a seed.");
  std::uint64_t seed = 0;
  std::vector<std::string> range;
  std::size_t jobs = 1;
  auto* which = app.add_option_group("Seeds")->require_option(1);
  which->add_option("--seed", seed, "Run one seed, and print what happens");
  which->add_option("--seeds", range, "Run the seeds A..B, and print those that fail")
      ->type_name("A..B")
      ->delimiter('.')
      ->expected(2)
      ->check(CLI::TypeValidator<std::uint64_t>());
  app.add_option("--jobs", jobs, "Seeds to run at once")->check(CLI::PositiveNumber);
  app.add_option("--shards", torture::Setup::most_shards_in_all,
                 "In every seed, each start of a host has from one to so many shards")
      ->check(CLI::Range(1, 16));
  CLI11_PARSE(app, argc, argv);

  if (!range.empty()) {
    return torture::Sweep(std::stoull(range[0]), std::stoull(range[1]), jobs) ? 0 : 1;
  }
  const auto totals = torture::RunTrial(seed, torture::Trace::kOn);
  std::puts(totals ? totals->Describe().c_str() : totals.error().message.c_str());
  return totals ? 0 : 1;
}
