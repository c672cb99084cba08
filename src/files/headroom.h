// files/headroom.h: how much a data folder can take before it is nearly full.
#pragma once

#include <algorithm>
#include <cstdint>

#include "files/space.h"

namespace neap::files {

// With none, a folder sheds replicas and is given no more. That is before any write is refused.
[[nodiscard]] inline std::uint64_t HeadroomBytes(const Space& space) {
  constexpr std::uint64_t kLeastSpareShare = 25;
  const std::uint64_t spare = space.low() ? 0 : space.spare_bytes();
  return spare - std::min(spare, space.measured().total_bytes / kLeastSpareShare);
}

}  // namespace neap::files
