// admin/set_aside.h: replicas of databases that a rebuilt catalog does not know.
//
// A host that was away during a drop may be the last to remember that database. Nothing proves such
// a replica dead, so it is kept, without serving, until an operator drops it.
#pragma once

#include <string>
#include <vector>

#include "admin/survey.h"

namespace neap::admin {

// A host that did not answer may know of later versions and epochs, but not of this many.
inline constexpr std::uint64_t kLeap = 1'000'000;

// Fails if there are none of this name, or if the catalog was lost and has yet to be rebuilt.
Task<Result<std::vector<DatabaseView>>> FindSetAside(Cluster& cluster, std::string name);

// Gives it the tombstone that has its holders erase it, and frees its name. Returns as DropDatabase
// does.
Task<Result<DatabaseView>> DropSetAside(Cluster& cluster, catalog::Database record);

}  // namespace neap::admin
