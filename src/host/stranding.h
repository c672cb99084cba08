// host/stranding.h: has others lead for a host that can't reach the pool, if they can.
#pragma once

#include "replication/replicas.h"

namespace neap::host {

// Keeps Condition::stranded true. It never returns.
Task<> WatchForStranding(replication::Replicas& replicas);

}  // namespace neap::host
