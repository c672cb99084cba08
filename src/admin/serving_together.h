// admin/serving_together.h: waits for many new databases, with one question to each host at a time.
#pragma once

#include <functional>
#include <vector>

#include "admin/cluster.h"

namespace neap::admin {

// Reports each that AwaitServing would return at once. None may be a copy. It judges no trouble:
// when the rest get no further, it leaves them to AwaitServing.
Task<> AwaitServingTogether(Cluster& cluster, std::vector<DbId> ids,
                            std::function<void(catalog::Database)> serves);

}  // namespace neap::admin
