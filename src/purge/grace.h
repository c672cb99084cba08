// purge/grace.h: from when a database answers for the deletions that it began with.
#pragma once

#include <algorithm>

#include "catalog/records.h"

namespace neap::purge {

// Earlier deletions count as made at this time. A copy brings its source's, and has an interval of
// its own to purge them in. That of a rewind has not: it was told to erase what was overdue, and
// the rest keep their deadlines. See admin/inheritance.h.
[[nodiscard]] inline Instant GraceFrom(const catalog::Database& record) {
  const Instant erased = record.archiving.erase_before;
  return erased == Instant{} ? record.created : std::min(record.created, erased);
}

}  // namespace neap::purge
