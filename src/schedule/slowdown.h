// schedule/slowdown.h: a size of slice that is on time even if workers have just become very slow.
//
// Nothing foretells that, so rewrites cut for it ahead. See journal/bugs/8.52-long-jobs.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/ids.h"
#include "schedule/measures.h"

namespace neap::schedule {

// A database prepares for jobs that get only the average speed that its own rewrites need, which is
// the least that one worker must do for the pool to be large enough. That makes about thirty
// slices.
struct Slowdown {
  // A slice of the default size needs no more than this at the default interval, so those stay
  // whole.
  static constexpr double kLeastBytesPerS = 64 * kKiB;
  // Below this, a file costs more than its bytes do.
  static constexpr double kLeastCutBytes = kMiB;
  // The share of the allowed lateness that a slice takes when it has just been cut.
  static constexpr double kCutShare = 2.0 / 3;

  [[nodiscard]] double BytesPerS() const {
    return std::max({static_cast<double>(database_bytes) / ToSeconds(interval + 1us),
                     kLeastBytesPerS,
                     kLeastCutBytes / ToSeconds(Scale(Allowance(interval), kCutShare))});
  }

  [[nodiscard]] std::uint64_t BytesWithin(Duration time) const {
    return static_cast<std::uint64_t>(std::max(ToSeconds(time), 0.0) * BytesPerS());
  }

  [[nodiscard]] std::uint64_t CutBytes() const {
    return BytesWithin(Scale(Allowance(interval), kCutShare));
  }

  // Whether a slice has done more than swing about that size, as overwrites and expiry make it.
  [[nodiscard]] bool Outgrown(std::uint64_t bytes) const { return bytes / 3 >= CutBytes(); }

  // How long before its deadline such a slice must be split. Zero for any other.
  [[nodiscard]] Duration HeadStart(std::uint64_t bytes) const {
    if (!Outgrown(bytes)) return {};
    return Scale(1s, static_cast<double>(bytes - CutBytes()) / BytesPerS());
  }

  std::uint64_t database_bytes = 0;
  Duration interval{};
};

}  // namespace neap::schedule
