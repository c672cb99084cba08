// host/old_only_replicas.h: keeps a database that had one replica from being upgraded on an old
// copy of its folder. Version 0.5 noted in the catalog how far such logs had got.
#pragma once

#include "replication/replicas.h"

namespace neap::host {

// Call it before the replicas follow the catalog, which it waits for. One that falls short of the
// note then leads only by `db accept-loss`. `opened` is set once the folders have been read.
Task<> DisqualifyOldOnlyReplicas(replication::Replicas& replicas, Promise<bool> opened);

}  // namespace neap::host
