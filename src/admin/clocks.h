// admin/clocks.h: the time, for a command whose own clock may be the one that is wrong.
//
// Each machine's clock has one vote. The command's has none, since it may run beside any host.
#pragma once

#include <vector>

#include "admin/cluster.h"

namespace neap::admin {

// The middle of three clocks, or the later of two that agree. It asks the hosts in `first`, and
// then any others that it needs.
Task<Result<Instant>> CommonTime(Cluster& cluster, std::vector<NodeName> first = {});

}  // namespace neap::admin
