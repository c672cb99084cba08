// redis/statistics.h: what a host remembers of a tenant for INFO and SLOWLOG. It is only in memory.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "engine/transaction.h"
#include "redis/command_counts.h"

namespace neap::redis {

// From when a batch is sent to its primary until it is answered.
inline constexpr Duration kSlowBatch = 10ms;
inline constexpr std::size_t kSlowBatchesKept = 32;

struct SlowBatch {
  std::uint64_t number = 0;
  Instant ended{};
  Duration took{};
  std::vector<std::string> words;
  std::string client_name;
};

struct Statistics {
  struct Count {
    engine::Tally tally;
    Uptime made{};
  };

  std::uint64_t logins = 0;
  Uptime last_seen{};
  CommandCounts commands;
  std::uint64_t slow_batches = 0;
  std::vector<SlowBatch> slow_log;  // The latest is last.
  // The last of each family. Those of cluster clients, which cover only this host's partitions,
  // come second.
  std::array<std::map<FamilyIndex, Count>, 2> counts;
  std::optional<std::uint64_t> stored_bytes;
  Uptime next_measure{};
};

}  // namespace neap::redis
