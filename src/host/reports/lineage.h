// host/reports/lineage.h: sheets that say which database a copy carries on, as after a rewind.
//
// A host that only forwards knows no more than the copy's id, so usage is counted by that. These
// sheets are kept as the counts are, and so outlast the catalog and the site as those do.
#pragma once

#include <limits>

#include "host/reports/usage_api.h"

namespace neap::host {

// They are of no day, and are kept for good. Each has one row: the earlier database's id and name.
inline constexpr Day kLineageDay = std::numeric_limits<Day>::max();

[[nodiscard]] inline SheetId LineageOf(DbId copy) {
  return {.day = kLineageDay, .author = static_cast<std::uint64_t>(copy)};
}

}  // namespace neap::host
