// admin/rewrites.h: the fleet's record of recent periodic rewrites, gathered from every host.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "admin/cluster.h"
#include "host/api.h"

namespace neap::admin {

// Shows `visit` each rewrite of the database, or of all if `db` is empty, in no order. Returns the
// hosts whose part is missing, and fails if that is all of them. The cluster must have been
// connected or surveyed.
Task<Result<std::vector<NodeName>>> VisitRewrites(
    Cluster& cluster, std::string db, std::function<void(const host::RecordedRewrite&)> visit);

}  // namespace neap::admin
