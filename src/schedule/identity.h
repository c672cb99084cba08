// schedule/identity.h: what a database's phases are derived from.
#pragma once

#include <cstdint>

namespace neap::schedule {

// Stored with the data, so that it survives restart, failover, migration, backup and restore.
struct Identity {
  std::uint64_t phase_seed = 0;  // A clone keeps its source's.
  std::uint64_t copy_seed = 0;   // Each clone has its own, for retries and for fanning out slices.

  bool operator==(const Identity&) const = default;
};

}  // namespace neap::schedule
