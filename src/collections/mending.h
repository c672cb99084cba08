// collections/mending.h: what must follow a salvage.
//
// A large collection is many entries that name and count each other. A salvage gives up some of
// them. This makes the rest a whole collection again, of the members that could be read.
#pragma once

#include <span>

#include "engine/engine.h"
#include "engine/members.h"

namespace neap::collections {

// Call it before any of these files is given up. If they hold members, then until MendAll has
// finished, commands fail whose answers it could overturn. Returns those that do.
Task<Result<std::vector<FileId>>> AnnounceLoss(engine::Engine& engine,
                                               const engine::Manifest& manifest,
                                               std::span<const FileId> files);

// Absent unless that collection is alive. The name serves if the id's first entry has been lost,
// and is otherwise replaced by the one there.
Task<Result<std::optional<engine::Value>>> FindHead(engine::Transaction& transaction,
                                                    engine::CollectionId id, FamilyIndex& family,
                                                    std::string& key);

// Goes through all of the database's large collections, while they are in use. It may be repeated.
// Returns the bytes of the sound members that it could not keep.
Task<Result<std::uint64_t>> MendAll(io::Runtime& runtime, engine::Engine& engine);
// The same, if a loss has been announced and no MendAll has finished since.
Task<Result<>> MendIfAnnounced(io::Runtime& runtime, engine::Engine& engine);

}  // namespace neap::collections
