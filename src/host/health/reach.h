// host/health/reach.h: tries the catalog and some peers, to find where a fault lies.
#pragma once

#include "host/api.h"
#include "replication/context.h"

namespace neap::host {

// Those of the nodes that don't answer within CheckReach::kLimit, in order.
Task<std::vector<NodeName>> FindSilent(replication::Context& context, rpc::Dialer& dialer,
                                       std::vector<NodeName> peers);
Task<Result<Reach>> TryReach(replication::Context& context, CheckReach request);

}  // namespace neap::host
