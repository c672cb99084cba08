// schedule/job_size.h: keeps a rewrite short enough for its deadline, on workers with a rate cap.
//
// One job runs on one worker, so more workers can't shorten it. Pure functions.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace neap::schedule {

struct JobSize {
  // What rewrites cut their output to.
  [[nodiscard]] std::uint64_t CutBytes() const;
  // Whether writes have made a slice too long a job to wait for its next rewrite.
  [[nodiscard]] bool Outgrown(std::uint64_t bytes, std::uint64_t oldest_run_bytes) const;
  // How long a job may take on a worker that it shares. Zero with no cap.
  [[nodiscard]] Duration Takes(std::uint64_t bytes) const;
  // How long before its deadline a slice must ask, if it has yet to be cut. Otherwise zero.
  [[nodiscard]] Duration HeadStart(std::uint64_t bytes) const;

  std::uint64_t slice_bytes = 0;  // The database's setting.
  Duration interval{};
  std::uint64_t worker_bytes_per_s = 0;  // Zero means no cap.
};

}  // namespace neap::schedule
