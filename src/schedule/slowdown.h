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

  [[nodiscard]] std::uint64_t CutBytes() const {
    constexpr double kShareOfAllowance = 2.0 / 3;
    return static_cast<std::uint64_t>(kShareOfAllowance * ToSeconds(Allowance(interval)) *
                                      BytesPerS());
  }

  // How long before its deadline a slice must be split. Zero for one that has only swung about
  // that size, as overwrites and expiry make it.
  [[nodiscard]] Duration HeadStart(std::uint64_t bytes) const {
    constexpr std::uint64_t kMostCuts = 3;
    if (bytes / kMostCuts < CutBytes()) return {};
    return Scale(1s, static_cast<double>(bytes - CutBytes()) / BytesPerS());
  }

  std::uint64_t database_bytes = 0;
  Duration interval{};
};

}  // namespace neap::schedule
