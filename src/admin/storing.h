// admin/storing.h: making sure that a change outlasts the catalog.
//
// A lost catalog is put back from the hosts, so a change that no host has stored would be undone.
#pragma once

#include "admin/cluster.h"
#include "admin/database_view.h"

namespace neap::admin {

// Succeeds if a replica that a rebuild must hear from has stored that version of the record or, if
// the database is dropped, has erased itself. Otherwise it says to wait.
[[nodiscard]] Result<> CheckStored(const DatabaseView& view, std::uint64_t version);
Task<Result<>> AwaitStored(Cluster& cluster, catalog::Database record);

// Waits a few seconds for a host to store the node's drain, or its removal or the end of either.
Task<Result<>> AwaitNodeStored(Cluster& cluster, NodeName name);

// Fails while a rebuild has yet to hear from some host, whose settings a change would overrule.
Task<Result<>> CheckAllHeard(catalog::Catalog& catalog);

using SettingsWrite = std::function<Task<Result<catalog::ClusterSettings>>()>;

// Fails if some host may have later settings than the catalog, which was lost.
Task<Result<>> CheckSettingsNotLost(Cluster& cluster);

// Changes the cluster-wide settings by `write`, and waits a few seconds for a host to store them.
// Refuses if they may have been lost with the catalog: the hosts would take the change for all of
// them.
Task<Result<catalog::ClusterSettings>> StoreSettings(Cluster& cluster, SettingsWrite write);

}  // namespace neap::admin
