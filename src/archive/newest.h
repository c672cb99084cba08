// archive/newest.h: notes that name a database's newest objects, which no later object does.
//
// There is one for each kind of object, put after the object itself. A note that is late, lost or
// damaged shows less, but never that something is missing which is not.
#pragma once

#include "archive/route.h"

namespace neap::archive {

// Such a note has none of a tenant's data, and each put replaces the last.
[[nodiscard]] bool IsNoteOfNewest(std::string_view name);

// `object` is the name of a snapshot, a segment or a mark that has been stored.
Task<Result<>> NoteNewest(const Vault& vault, DbId db, std::string object);

// For routes that lead to the newest moment that is listed, or fall short of `at`. It fails with
// kDamaged if a later one was stored, and names the object.
Task<Result<>> CheckNewestIsThere(const Vault& vault, const Routes& routes,
                                  std::optional<Instant> at);

}  // namespace neap::archive
