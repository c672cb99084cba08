// control/starts.h: shows that what a host has said of its disk still holds.
//
// A host that starts again may be on an older disk, and may die before it answers anyone. So a
// figure is noted from memory only if the host's start is the one that was read before it spoke.
#pragma once

#include <optional>

#include "catalog/catalog.h"

namespace neap::control {

// Absent if the catalog does not answer soon.
Task<std::optional<catalog::Start>> ReadStart(io::Runtime& runtime, catalog::Catalog& catalog,
                                              NodeName host);

}  // namespace neap::control
