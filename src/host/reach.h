// host/reach.h: tries the catalog and some peers, for an operator who is looking for a fault.
#pragma once

#include "host/api.h"
#include "replication/context.h"

namespace neap::host {

Task<Result<Reach>> TryReach(replication::Context& context, CheckReach request);

}  // namespace neap::host
