#include "schedule/job_size.h"

#include <algorithm>

#include "base/ids.h"
#include "schedule/measures.h"

namespace neap::schedule {
namespace {

// This leaves time to wait for a slot, to share the worker, and for the slice to grow.
constexpr double kJobsInAllowance = 6;
// Below this, a file costs more than its bytes do.
constexpr double kLeastCutBytes = kMiB;

// A slice of values that expire swings between one and two times its live bytes.
constexpr std::uint64_t kMostCuts = 3;

// A long job shares its worker with the many short ones that its neighbours have become.
constexpr double kSharing = 3;
// Longer than any interval, and short enough for a Duration.
constexpr double kNeverS = 1e12;
// In intervals. A pool that is slower still was throttled on purpose, and asking early won't help.
constexpr double kMostHeadStart = 0.4;

}  // namespace

std::uint64_t JobSize::CutBytes() const {
  const double job_s = ToSeconds(Allowance(interval)) / kJobsInAllowance;
  const double fits = std::max(job_s * static_cast<double>(worker_bytes_per_s), kLeastCutBytes);
  const bool cuts = worker_bytes_per_s > 0 && fits < static_cast<double>(slice_bytes);
  return cuts ? static_cast<std::uint64_t>(fits) : slice_bytes;
}

// One that was already large is left for its turn, or lowering the cap would split the whole fleet.
bool JobSize::Outgrown(std::uint64_t bytes, std::uint64_t oldest_run_bytes) const {
  return bytes / kMostCuts >= CutBytes() && bytes / 2 >= oldest_run_bytes;
}

Duration JobSize::Takes(std::uint64_t bytes) const {
  if (worker_bytes_per_s == 0) return {};
  const double alone_s = static_cast<double>(bytes) / static_cast<double>(worker_bytes_per_s);
  return Scale(1s, std::min(kSharing * alone_s, kNeverS));
}

Duration JobSize::HeadStart(std::uint64_t bytes) const {
  if (CutBytes() == slice_bytes || bytes / 2 < CutBytes()) return {};
  if (Takes(bytes) > Scale(interval, kSharing * kMostHeadStart)) return {};
  return std::clamp(Takes(bytes) - Allowance(interval), Duration::zero(),
                    Scale(interval, kMostHeadStart));
}

}  // namespace neap::schedule
