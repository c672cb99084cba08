// collections/mending.h: what must follow a salvage.
//
// A large collection is many entries that name and count each other. A salvage gives up some of
// them. This makes the rest a whole collection again, of the members that could be read.
#pragma once

#include "engine/engine.h"

namespace neap::collections {

// Goes through all of the database's large collections, while they are in use. It may be repeated.
Task<Result<>> MendAll(io::Runtime& runtime, engine::Engine& engine);

}  // namespace neap::collections
