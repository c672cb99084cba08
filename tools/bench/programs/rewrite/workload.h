// The data, options and report that Neap's side of the rewrite benchmark shares with RocksDB's.
//
// Round 0 writes every key. Each later round changes some, and is followed by one timed rewrite,
// whose output the next round starts from.
#pragma once

#include <cstdint>
#include <ctime>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"

namespace neap::rewrite_bench {

struct Workload {
  // With no value, the key is deleted.
  using Visit = std::function<void(std::string_view key, std::optional<std::string_view> value)>;

  // Exits on a wrong command line.
  static Workload FromFlags(int argc, char** argv);

  // Both go in key order.
  void Changes(int round, const Visit& visit) const;
  void Live(int round, const Visit& visit) const;

  std::filesystem::path folder;
  std::uint64_t seed = 1;
  std::uint64_t keys = 2'000'000;
  std::size_t value_bytes = 100;
  bool json = false;
  double changed = 0.1;
  bool contiguous = false;
  bool warm = false;
  bool busy = false;
  int rounds = 3;
  Compression compression = Compression::kLz4;
};

// What one rewrite cost.
struct Round {
  void Print() const;

  std::uint64_t input_bytes = 0;
  std::uint64_t output_bytes = 0;
  std::uint64_t network_bytes = 0;
  double rewriter_cpu_s = 0;
  double hosts_cpu_s = 0;  // Of all three. RocksDB has none besides its rewriter.
  double wall_s = 0;
  double packing_cpu_s = 0;  // Of the flush before it, on Neap's primary.
};

// Tells whether two sequences of keys and values are the same.
class Digest {
 public:
  void Add(std::string_view key, std::string_view value);
  // Exits unless it has been given what is live after the workload's last round.
  void Check(const Workload& workload) const;

 private:
  std::uint64_t hash_ = 0;
};

// By default, the user and system time of all of this process's threads.
double Seconds(clockid_t clock = CLOCK_PROCESS_CPUTIME_ID);

[[noreturn]] void Die(std::string_view why);

}  // namespace neap::rewrite_bench
