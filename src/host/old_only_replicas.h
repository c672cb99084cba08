// host/old_only_replicas.h: keeps a database that had one replica from being upgraded on an old
// copy of its folder. Version 0.5 noted in the catalog how far such logs had got.
#pragma once

#include "replication/replicas.h"

namespace neap::host {

// Call it before the replicas follow the catalog, which it waits for. If one falls short of the
// note, all of the host's count as unsound. `opened` is set once the folders have been read. With
// `folder_missing`, a replica that is not found may lie there.
Task<> DisqualifyOldOnlyReplicas(replication::Replicas& replicas, Promise<bool> opened,
                                 bool folder_missing);

}  // namespace neap::host
