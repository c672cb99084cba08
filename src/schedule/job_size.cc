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
constexpr double kUsualSharing = 1.5;
// Longer than any interval, and short enough for a Duration.
constexpr double kNeverS = 1e12;
// In intervals. A pool that is slower still was throttled on purpose, and asking early won't help.
constexpr double kMostHeadStart = 0.4;
// One that is slow by itself gets all the time that there is.
constexpr double kMostHeadStartUncapped = 0.9;

// No job is counted on to be faster, since each replica's disk must still take all of its output.
constexpr std::uint64_t kFastestBytesPerS = 100 * kMiB;
// Until a job has been timed, a slice is trusted only if it would be on time at this speed.
constexpr double kSlowestBytesPerS = kMiB;
// A shorter job, in those of the size that is aimed at, may be all round trips or pacing.
constexpr double kLongJob = 2;
// The cap explains a job that gets this share of it.
constexpr double kLeastShareOfCap = 1.0 / 8;
// Slices are joined again on this many times the evidence that cuts them.
constexpr double kSlowerToRise = 8;

double JobSeconds(Duration interval) { return ToSeconds(Allowance(interval)) / kJobsInAllowance; }

std::uint64_t Whole(double bytes_per_s) {
  return static_cast<std::uint64_t>(std::clamp<double>(bytes_per_s, 1, kFastestBytesPerS));
}

std::uint64_t Measured(const JobSize& size) {
  const std::uint64_t measured = size.measured_bytes_per_s;
  return measured > 0 ? std::min(measured, kFastestBytesPerS) : kFastestBytesPerS;
}

bool Capped(const JobSize& size) {
  return size.worker_bytes_per_s > 0 && size.worker_bytes_per_s <= Measured(size);
}

std::uint64_t BytesPerS(const JobSize& size) {
  return Capped(size) ? size.worker_bytes_per_s : Measured(size);
}

Duration SharedTime(std::uint64_t bytes, std::uint64_t bytes_per_s) {
  const double alone_s = static_cast<double>(bytes) / static_cast<double>(bytes_per_s);
  return Scale(1s, std::min(kSharing * alone_s, kNeverS));
}

}  // namespace

std::uint64_t JobSize::CutBytes() const {
  const double fits =
      std::max(JobSeconds(interval) * static_cast<double>(BytesPerS(*this)), kLeastCutBytes);
  return fits < static_cast<double>(slice_bytes) ? static_cast<std::uint64_t>(fits) : slice_bytes;
}

// One that was already large is left for its turn, or lowering the cap would split the whole fleet.
bool JobSize::Outgrown(std::uint64_t bytes, std::uint64_t oldest_run_bytes) const {
  return bytes / kMostCuts >= CutBytes() && bytes / 2 >= oldest_run_bytes;
}

bool JobSize::InDoubt(std::uint64_t bytes) const {
  return measured_bytes_per_s == 0 && !Capped(*this) &&
         static_cast<double>(bytes) > ToSeconds(Allowance(interval)) * kSlowestBytesPerS;
}

Duration JobSize::Takes(std::uint64_t bytes) const {
  return worker_bytes_per_s > 0 ? SharedTime(bytes, worker_bytes_per_s) : Duration{};
}

std::uint64_t JobSize::BytesWithin(Duration time) const {
  const bool untimed = measured_bytes_per_s == 0 && !Capped(*this);
  const double bytes_per_s =
      untimed ? kSlowestBytesPerS : static_cast<double>(BytesPerS(*this)) / kUsualSharing;
  return static_cast<std::uint64_t>(std::max(ToSeconds(time), 0.0) * bytes_per_s);
}

Duration JobSize::HeadStart(std::uint64_t bytes) const {
  if (CutBytes() == slice_bytes || bytes / 2 < CutBytes()) return {};
  const Duration takes = SharedTime(bytes, BytesPerS(*this));
  if (Capped(*this) && takes > Scale(interval, kSharing * kMostHeadStart)) return {};
  return std::clamp(takes - Allowance(interval), Duration::zero(),
                    Scale(interval, Capped(*this) ? kMostHeadStart : kMostHeadStartUncapped));
}

// A mean of the time for each byte, in which all earlier jobs weigh as much as one slice. So one
// slow rewrite tells, and a small merge that met a stall does not.
std::uint64_t JobSize::Measure(std::uint64_t bytes, Timing timing,
                               std::uint64_t usual_bytes) const {
  const auto size = static_cast<double>(bytes);
  const auto before = static_cast<double>(Measured(*this));
  const double seconds = ToSeconds(timing.worked + timing.held + 1us);
  const bool slower = size / seconds < before;
  const bool by_cap = worker_bytes_per_s > 0 &&
                      size / seconds >= kLeastShareOfCap * static_cast<double>(worker_bytes_per_s);
  const bool slow =
      slower && !by_cap && size >= kLeastCutBytes && seconds > kLongJob * JobSeconds(interval);
  if (measured_bytes_per_s == 0) {
    if (!InDoubt(bytes) && !(slow && bytes >= usual_bytes / 2)) return 0;
    return Whole(size / (slow ? seconds : ToSeconds(timing.worked + 1us)));
  }
  if (slower && !slow) return measured_bytes_per_s;
  const double weight = static_cast<double>(usual_bytes) * (slow ? 1 : kSlowerToRise);
  return Whole((weight + size) / ((weight / before) + seconds));
}

double LeastBytesPerS(std::uint64_t bytes, Duration interval) {
  return kSharing * static_cast<double>(bytes) / ToSeconds(Allowance(interval));
}

}  // namespace neap::schedule
