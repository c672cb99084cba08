// admin/placing.h: moving databases between hosts, and taking hosts out of the cluster.
#pragma once

#include <string>

#include "admin/cluster.h"

namespace neap::admin {

// Returns when `host` is the primary, and serves. Balancing will leave it there.
Task<Result<catalog::Database>> MoveDatabase(Cluster& cluster, std::string name, NodeName host);

// Returns when the host has no replica and, if it is up, no data. It takes none until Undrain.
// Fails, changing nothing, if the other hosts are too few.
Task<Result<>> Drain(Cluster& cluster, NodeName host);
Task<Result<>> Undrain(Cluster& cluster, NodeName host);

// Drains a host, or forgets a worker. If a host is down, this is the operator's word that its disk
// is destroyed: it no longer counts as holding old data.
Task<Result<>> RemoveNode(Cluster& cluster, NodeName name);

}  // namespace neap::admin
