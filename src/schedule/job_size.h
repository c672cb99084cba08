// schedule/job_size.h: keeps a rewrite short enough for its deadline, however slow the workers are.
//
// One job runs on one worker, so more workers can't shorten it. Pure functions.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace neap::schedule {

// Of a job that has finished.
struct Timing {
  Duration worked{};  // By its worker.
  Duration held{};    // By its host's disk and pacing, had it had that host to itself.
};

struct JobSize {
  // What rewrites cut their output to.
  [[nodiscard]] std::uint64_t CutBytes() const;
  // Whether writes have made a slice too long a job to wait for its next rewrite.
  [[nodiscard]] bool Outgrown(std::uint64_t bytes, std::uint64_t oldest_run_bytes) const;
  // Whether a slice might take too long, and no job has shown yet that it would not.
  [[nodiscard]] bool InDoubt(std::uint64_t bytes) const;
  // How long the cap may make a job take, on a worker that it shares. Zero with no cap.
  [[nodiscard]] Duration Takes(std::uint64_t bytes) const;
  // The largest job that can be counted on to take no longer than that.
  [[nodiscard]] std::uint64_t BytesWithin(Duration time) const;
  // How long before its deadline a slice must ask, if it has yet to be cut. Otherwise zero.
  [[nodiscard]] Duration HeadStart(std::uint64_t bytes) const;
  // What `measured_bytes_per_s` becomes after a job, in a database whose slices have `usual_bytes`.
  [[nodiscard]] std::uint64_t Measure(std::uint64_t bytes, Timing timing,
                                      std::uint64_t usual_bytes) const;

  bool operator==(const JobSize&) const = default;

  std::uint64_t slice_bytes = 0;  // The database's setting.
  Duration interval{};
  std::uint64_t worker_bytes_per_s = 0;    // Zero means no cap.
  std::uint64_t measured_bytes_per_s = 0;  // Of this database's jobs. Zero if none has told.
};

// The lowest cap under which a slice of this size is on time, if it asks at its deadline.
[[nodiscard]] double LeastBytesPerS(std::uint64_t bytes, Duration interval);

}  // namespace neap::schedule
