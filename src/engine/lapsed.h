// engine/lapsed.h: runs whose values have all expired leave with no job, if they hide nothing.
#pragma once

#include "engine/context.h"
#include "engine/editor.h"
#include "engine/tree.h"
#include "schedule/measures.h"

namespace neap::engine {

// A smaller database is not searched for them or for dead space, unless it is short of room.
[[nodiscard]] inline std::size_t LeastBytesToSearch(const Context& context) {
  return context.shared.memory.limits().flush_bytes / 8;
}

// A run may leave this long after its deadline, so that keys that live for just an interval need no
// rewrite.
[[nodiscard]] inline Duration LapseSlack(const Context& context) {
  return schedule::Allowance(context.settings.interval) / 4;
}

// How far the slice's `purged_through` will get with no job, as its runs expire and leave in time.
// Instant::max() if all of them will.
[[nodiscard]] Instant PurgedByExpiry(const Context& context, const Tree& tree,
                                     const LiveSlice& slice);

// Drops those that can go now. Returns when the next run lapses, or Expiry::max() if none will.
Task<Expiry> DropLapsedRuns(const Context& context, const Tree& tree, Editor& editor);

}  // namespace neap::engine
