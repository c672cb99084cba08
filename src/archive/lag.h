// archive/lag.h: how far one host is behind with its part of the archive.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>

#include "base/time.h"

namespace neap::archive {

struct Lag {
  // Of another of the host's shards.
  void Add(const Lag& more) {
    behind += more.behind;
    late += more.late;
    oldest_change = std::max(oldest_change, more.oldest_change);
    if (trouble.empty()) trouble = more.trouble;
    uploaded_bytes += more.uploaded_bytes;
    requests += more.requests;
  }

  std::uint64_t behind = 0;  // Databases with a change that should have been archived by now.
  std::uint64_t late = 0;    // Those with deleted data that should have left the archive by now.
  Duration oldest_change{};  // The age of the oldest change that is not archived.
  std::string trouble;       // Why one of its databases last failed.
  std::uint64_t uploaded_bytes = 0;
  std::uint64_t requests = 0;  // To the store.

  bool operator==(const Lag&) const = default;
};

}  // namespace neap::archive
