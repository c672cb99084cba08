// engine/lapsed.h: runs whose values have all expired leave with no job, if they hide nothing.
#pragma once

#include "engine/context.h"
#include "engine/editor.h"
#include "engine/tree.h"

namespace neap::engine {

// Drops those that can go now. Returns when the next run lapses, or Expiry::max() if none will.
Task<Expiry> DropLapsedRuns(const Context& context, const Tree& tree, Editor& editor);

}  // namespace neap::engine
