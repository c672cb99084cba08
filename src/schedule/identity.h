// schedule/identity.h: what a database's phases are derived from.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/checksum.h"

namespace neap::schedule {

// Stored with the data, so that it survives restart, failover, migration, backup and restore.
struct Identity {
  std::uint64_t phase_seed = 0;  // A clone keeps its source's.
  std::uint64_t copy_seed = 0;   // Each clone has its own, for retries and for fanning out slices.

  bool operator==(const Identity&) const = default;
};

// For a new database. The simulator gives one of that name the same, so its forecasts are exact.
[[nodiscard]] inline Identity IdentityOf(std::string_view name) {
  return {.phase_seed = Checksum(name), .copy_seed = Checksum(name, 1)};
}

}  // namespace neap::schedule
