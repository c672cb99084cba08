// host/health/scrub.h: reads what rewrites do not, about once an interval.
#pragma once

#include "replication/replicas.h"

namespace neap::host {

// For one shard's replicas, and its turn at the logs. Runs for ever.
Task<> Scrub(replication::Replicas& replicas);

}  // namespace neap::host
