// collections/reindexing.h: what must follow a salvage.
//
// A large sorted set has each member twice: in a page, and in its index. If a salvage has given up
// only the second, the member would be listed but not found, and adding it would list it twice.
#pragma once

#include "engine/engine.h"

namespace neap::collections {

// Goes through all of the database's sorted sets, in short transactions. It may be repeated.
Task<Result<>> ReindexSortedSets(io::Runtime& runtime, engine::Engine& engine);

}  // namespace neap::collections
