// What both sides of the write amplification benchmark are given, and how each is measured.
#pragma once

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/ids.h"
#include "base/random.h"

namespace neap::write_amp {

using Batch = std::vector<std::pair<std::string, std::string>>;

// Both sides store without compression, and finish their background work between batches: falling
// behind would make either look better.
class Store {
 public:
  struct State {
    std::uint64_t written_bytes = 0;  // To files other than the log, so far.
    std::uint64_t stored_bytes = 0;
    double runs = 0;  // That a lookup of an absent key has to ask.
  };

  virtual ~Store() = default;
  virtual void Write(const Batch& batch) = 0;
  virtual std::optional<std::string> Get(const std::string& key) = 0;
  virtual State Measure() = 0;
};

struct Workload {
  static constexpr std::size_t kBatchWrites = 64;
  static constexpr std::size_t kValueBytes = 100;
  static constexpr std::uint64_t kPrime = 2'654'435'761;
  static constexpr std::uint64_t kSamples = 100;

  Workload(int argc, char** argv) {
    CLI::App app(
        "Loads every key once, then overwrites them, and prints the bytes written as JSON");
    app.add_option("folder", folder, "An empty folder")->required();
    app.add_option("--seed", seed);
    app.add_option("--keys", keys)->check(CLI::Range(std::uint64_t{10'000}, kPrime - 1));
    app.add_option("--passes", passes, "Overwrites, in multiples of the keys");
    app.add_option("--skew", skew, "Zipf's exponent")->check(CLI::Range(0.0, 0.999));
    app.add_flag("--ordered", ordered, "Load keys in order, and make the hot ones adjacent");
    app.add_option("--memtable-bytes", memtable_bytes);
    try {
      app.parse(argc, argv);
    } catch (const CLI::ParseError& error) {
      std::exit(app.exit(error));  // NOLINT(concurrency-mt-unsafe): one thread
    }
  }

  [[nodiscard]] std::string Key(std::uint64_t rank) const {
    return fmt::format("key:{:012}", ordered ? rank : rank * kPrime % keys);
  }

  static std::string Value(std::uint64_t rank, std::uint32_t version) {
    return fmt::format("{:>{}}", fmt::format("{}.{}", rank, version), kValueBytes);
  }

  std::uint64_t Draw(Random& random) const {
    const double top = std::pow(static_cast<double>(keys), 1 - skew);
    return static_cast<std::uint64_t>(std::pow(1 + (top - 1) * random.Fraction(), 1 / (1 - skew))) -
           1;
  }

  void Run(Store& store) const {
    Random random(seed);
    std::vector<std::uint32_t> versions(keys);
    Batch batch;
    const auto write = [&](std::uint64_t rank) {
      batch.emplace_back(Key(rank), Value(rank, ++versions[rank]));
      if (batch.size() == kBatchWrites) store.Write(std::exchange(batch, {}));
    };
    const auto live_bytes = static_cast<double>(keys * (Key(0).size() + kValueBytes));

    for (std::uint64_t rank = 0; rank < keys; ++rank) write(rank);
    const Store::State loaded = store.Measure();
    double runs = 0;
    double stored_bytes = 0;
    Store::State last;
    for (std::uint64_t sample = 0; sample < kSamples; ++sample) {
      for (std::uint64_t i = 0; i < keys * passes / kSamples; ++i) write(Draw(random));
      last = store.Measure();
      runs += last.runs / kSamples;
      stored_bytes += static_cast<double>(last.stored_bytes) / kSamples;
    }
    if (!batch.empty()) store.Write(batch);

    for (int i = 0; i < 20'000; ++i) {
      const std::uint64_t rank = i % 2 == 0 ? Draw(random) : random.Below(keys);
      NEAP_CHECK(store.Get(Key(rank)) == Value(rank, versions[rank]));
    }
    const auto overwritten = static_cast<double>(last.written_bytes - loaded.written_bytes);
    fmt::print(R"({{"load": {:.3f}, "overwrite": {:.3f}, "space": {:.3f}, "runs": {:.2f}}})"
               "\n",
               static_cast<double>(loaded.written_bytes) / live_bytes,
               overwritten / live_bytes / static_cast<double>(passes), stored_bytes / live_bytes,
               runs);
  }

  std::string folder;
  std::uint64_t seed = 1;
  std::uint64_t keys = 4'000'000;
  std::uint64_t passes = 4;
  double skew = 0.99;
  bool ordered = false;
  // An eighth of both sides' default. All their other sizes are scaled with it.
  std::size_t memtable_bytes = 8 * kMiB;
};

}  // namespace neap::write_amp
