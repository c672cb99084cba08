// host/health/stranding.h: has others lead for a host that can't reach the pool or the catalog, if
// they can.
#pragma once

#include "replication/replicas.h"

namespace neap::host {

// Keeps Condition::stranded true. It never returns.
Task<> WatchForStranding(replication::Replicas& replicas);
// Without the catalog a replica hears of no purge or move, and a primary can't hand over. So a
// follower asks its primary for the record, and a primary asks to be deposed. It never returns.
Task<> WatchForDeafness(replication::Replicas& replicas);

}  // namespace neap::host
