// tenancy/shortage.h: a record that a tenant was held back, for `neap why` and `neap doctor`.
#pragma once

#include <cstdint>
#include <string>

#include "base/time.h"

namespace neap::tenancy {

// Sent between nodes: add at the end.
enum class Want : std::uint8_t {
  kMemory,       // It has used up its share.
  kHostsMemory,  // Other tenants have left too little.
  kConnections,  // It has as many as it may.
  kTime,         // It asks for more than its share of the host's time.
  kOperations,   // It is at its own limit, --max-ops.
};

// A shortage is reported until it has not happened for this long.
inline constexpr Duration kShortageMemory = 1min;

struct Shortage {
  std::string tenant;
  Want want{};
  std::uint64_t waits = 0;
  std::uint64_t refusals = 0;
  Duration ago{};                // Since the last of either.
  std::uint64_t held_bytes = 0;  // Of the host's memory for requests, now.
};

}  // namespace neap::tenancy
