// pool/stats.h: what a worker reports about itself.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/histogram.h"
#include "io/credentials.h"
#include "pool/ledger.h"
#include "rpc/channel.h"
#include "schedule/load.h"

namespace neap::pool {

struct WorkerStats {
  static constexpr bool kAdvisory = true;

  // Now.
  std::uint64_t slots = 0;
  std::uint64_t running = 0;
  std::uint64_t queued = 0;
  std::uint64_t rate_bytes_per_s = 0;  // Zero means no cap.
  schedule::Load load;
  bool draining = false;

  // Since the worker started. Shares are those of schedule::Claim.
  std::uint64_t merges_finished = 0;
  std::uint64_t rewrites_finished = 0;
  std::uint64_t jobs_refused = 0;
  std::uint64_t jobs_failed = 0;  // Or abandoned by their hosts.
  // Bytes of run files, whatever it took to carry them.
  std::uint64_t merge_input_bytes = 0;
  std::uint64_t rewrite_input_bytes = 0;
  std::uint64_t output_bytes = 0;
  Histogram job_times;  // From taking a slot to finishing.

  // The input that it could take in a second with every slot busy, by its cap and its recent jobs.
  // Absent if it has no cap and has done too little to tell.
  std::optional<double> capacity_bytes_per_s;
  std::string version;
  Instant wall_time{};
  // Less than `running`, if jobs wait for their hosts.
  std::optional<double> slots_in_use;
  std::optional<double> job_bytes_per_s;  // As `capacity_bytes_per_s`, for one job alone.
  std::optional<Spending> spending;
  io::CredentialsReport credentials;
};

// Any member may call this at a worker's peer address.
struct GetStats {
  static constexpr rpc::Type kType = 30;
  using Reply = WorkerStats;
};

}  // namespace neap::pool
