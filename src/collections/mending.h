// collections/mending.h: what must follow a salvage.
//
// A large collection is many entries that name and count each other. A salvage gives up some of
// them. This makes the rest a whole collection again, of the members that could be read.
#pragma once

#include <span>

#include "engine/engine.h"

namespace neap::collections {

// Call it before any of these files is given up. If they hold members, then until MendAll has
// finished, commands fail whose answers it could overturn.
Task<Result<>> AnnounceLoss(engine::Engine& engine, const engine::Manifest& manifest,
                            std::span<const FileId> files);

// Goes through all of the database's large collections, while they are in use. It may be repeated.
Task<Result<>> MendAll(io::Runtime& runtime, engine::Engine& engine);
// The same, if a loss has been announced and no MendAll has finished since.
Task<Result<>> MendIfAnnounced(io::Runtime& runtime, engine::Engine& engine);

}  // namespace neap::collections
