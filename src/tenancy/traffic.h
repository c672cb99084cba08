// tenancy/traffic.h: what one tenant has asked of one host. It holds no key and no value.
#pragma once

#include <cstdint>

#include "base/histogram.h"

namespace neap::tenancy {

// All but the work is counted on the host that the client is connected to, so sums over hosts count
// nothing twice.
struct Traffic {
  void Add(const Traffic& more);
  [[nodiscard]] Traffic Since(const Traffic& earlier) const;

  std::uint64_t requests = 0;
  std::uint64_t received_bytes = 0;
  std::uint64_t sent_bytes = 0;
  std::uint64_t refusals = 0;
  std::uint64_t work_ns = 0;  // As estimated for its turns on the loop, and measured on desks.
  Histogram read_times;       // Of batches.
  Histogram write_times;
};

// What a tenant is billed for. Stored: see docs/formats/usage.md.
struct BilledUsage {
  void Add(const BilledUsage& more);

  std::uint64_t requests = 0;
  std::uint64_t received_bytes = 0;
  std::uint64_t sent_bytes = 0;
  double stored_byte_hours = 0;  // Of one replica.
  std::uint64_t pool_bytes = 0;  // The input of its jobs.

  bool operator==(const BilledUsage&) const = default;
};

}  // namespace neap::tenancy
