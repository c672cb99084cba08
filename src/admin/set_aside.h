// admin/set_aside.h: replicas of databases that a rebuilt catalog does not know.
//
// A host that was away during a drop may be the last to remember that database. Nothing proves such
// a replica dead, so it is kept, without serving, until an operator drops it.
#pragma once

#include <string>
#include <vector>

#include "admin/ending.h"
#include "admin/survey.h"

namespace neap::admin {

// Fails if there are none of this name, or if the catalog was lost and has yet to be rebuilt. It
// leaves out any that is only frozen: see Strays::SetAside. Those whose drop is proved say so.
Task<Result<std::vector<DatabaseView>>> FindSetAside(Cluster& cluster, std::string name);

// Gives it the tombstone that has its holders erase it, if it is still set aside, and frees its
// name unless another may need that. Returns once the holders that can be reached have erased it.
Task<Result<DatabaseView>> DropSetAside(Cluster& cluster, catalog::Database record,
                                        InArchive archive = InArchive::kKept);

}  // namespace neap::admin
