// replication/counters.h: what a host's replicas have done since it started.
#pragma once

#include <cstdint>

namespace neap::replication {

struct Counters {
  std::uint64_t elections = 0;  // Times that this host took over a database.
  std::uint64_t handovers = 0;
  std::uint64_t evictions = 0;
  std::uint64_t admissions = 0;
  std::uint64_t snapshots_sent = 0;
  std::uint64_t files_repaired = 0;
  std::uint64_t malformed_messages = 0;  // From a peer with a bug.
};

}  // namespace neap::replication
