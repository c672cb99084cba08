// admin/placing.h: moving databases between hosts, and taking hosts out of the cluster.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "admin/cluster.h"

namespace neap::admin {

// Returns when `host` is the primary, and serves. Balancing will leave it there.
Task<Result<catalog::Database>> MoveDatabase(Cluster& cluster, std::string name, NodeName host);

// An operator's word that a host's disk has been wiped or destroyed.
enum class Wiped : bool { kNo, kYes };

// Returns when the host has no replica and, if it is up, no data. It takes none until Undrain.
// Fails, changing nothing, if the other hosts are too few. Fails too if it may have a database that
// the catalog lacks.
Task<Result<>> Drain(Cluster& cluster, NodeName host);
// The same for several. All are closed first, so that no replica moves twice.
Task<Result<>> DrainAll(Cluster& cluster, std::vector<NodeName> hosts);
Task<Result<>> Undrain(Cluster& cluster, NodeName host);

// Fails with kNotFound if there are none.
[[nodiscard]] Result<std::vector<NodeName>> HostsInZone(Cluster& cluster, std::string_view zone);
// How many databases would have to keep more copies in one zone than now, without these hosts.
Task<Result<std::size_t>> CountSqueezed(Cluster& cluster, std::vector<NodeName> hosts);
// How many have two copies in one zone.
Task<Result<std::size_t>> CountDoubled(Cluster& cluster);

// Fails with kNotFound unless the catalog, the seeds or some database's record names the node. A
// rebuilt catalog may know of one in no other way.
Task<Result<>> CheckRemovable(Cluster& cluster, NodeName host);

// Drains a host, or forgets a worker. A host that is down stops holding back its databases' purges,
// but they name it until it has been wiped. It can be repeated, to say so.
Task<Result<>> RemoveNode(Cluster& cluster, NodeName name, Wiped wiped = Wiped::kNo);

}  // namespace neap::admin
