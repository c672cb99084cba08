// schedule/slowdown.h: a size of slice that is on time even if workers have just become very slow.
//
// Nothing foretells that, so rewrites cut for it ahead. See journal/bugs/8.52-long-jobs.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/ids.h"
#include "schedule/measures.h"

namespace neap::schedule {

// A job must get 1 MiB/s, or the average speed that its database's rewrites need if that is more.
// So this alone cuts no database into more than about thirty slices.
struct Slowdown {
  [[nodiscard]] double BytesPerS() const {
    return std::max<double>(static_cast<double>(database_bytes) / ToSeconds(interval + 1us), kMiB);
  }

  [[nodiscard]] std::uint64_t BytesWithin(Duration time) const {
    return static_cast<std::uint64_t>(std::max(ToSeconds(time), 0.0) * BytesPerS());
  }

  [[nodiscard]] std::uint64_t CutBytes() const { return BytesWithin(Allowance(interval) * 2 / 3); }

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
