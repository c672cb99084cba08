// tools/check/torture/setup.h: the cluster, load and faults of one trial, all drawn from its seed.
//
// Each trial leaves out many kinds of fault altogether. That way the rest come thick enough to
// pile up, and no kind hides another.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "base/random.h"
#include "catalog/records.h"

namespace neap::torture {

// No right clock is further than this from the truth, so that two are nearly the 100 ms apart that
// docs/promises.md allows.
inline constexpr Duration kClockError = 48ms;

struct Setup {
  static Setup Draw(Random& random);
  [[nodiscard]] std::string Describe() const;
  // Each start of a host has a number of its own.
  [[nodiscard]] std::uint32_t ShardsAt(const NodeName& host, std::uint64_t start) const;

  // In place of `most_shards`, in every trial of this process.
  static inline std::optional<std::uint32_t> most_shards_in_all;

  std::size_t hosts = 0;
  std::size_t workers = 0;
  std::size_t databases = 0;
  std::uint32_t families = 0;  // Not counting the one for FLUSHDB.
  catalog::ClusterSettings cluster;
  Format first_format = kNewestFormat;
  std::optional<Duration> upgrade_after;
  double two_folder_share = 0;  // Of the hosts.
  bool tended = false;          // In the storm, an operator restarts hosts for their folders.
  std::size_t memory_bytes = 0;
  std::size_t cache_bytes = 0;
  std::size_t piece_bytes = 0;  // Small ones have its files paced and cut as large ones are.
  std::size_t cores = 1;  // With more, its connections keep moving between its loop and desks.
  std::uint32_t most_shards = 1;
  std::uint64_t shards_seed = 0;
  bool reads_by_lease = false;  // No clock then stands still.

  std::size_t clients = 0;
  std::size_t chasers = 0;
  std::size_t keys = 0;
  std::size_t value_bytes = 0;
  Duration think{};

  Duration storm{};  // How long the faults go on.
  Duration fault_gap{};
  double fault_share = 0;  // The chance that each kind of fault is in use.
  double chore_share = 0;  // And each of the operators' commands.
};

}  // namespace neap::torture
