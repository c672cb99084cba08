// control/replacement.h: the drop of a database takes the copy that a rewind was making of it.
#pragma once

#include <optional>

#include "catalog/catalog.h"

namespace neap::control {

// The copy has the database's data, and may be about to take its name. It leaves the archive if
// `dropped` does. Returns it, if there is one.
Task<Result<std::optional<catalog::Database>>> DropReplacement(io::Runtime& runtime,
                                                               catalog::Catalog& catalog,
                                                               catalog::Database dropped);

}  // namespace neap::control
