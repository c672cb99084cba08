// replication/relayed_swap.h: a host that can't reach the catalog has a peer note what its disk
// has.
//
// The peer decides nothing. It makes the very swap that the host would have made, and only while
// that start of the host is the latest. So this is as safe as a call to the catalog that is
// delayed.
#pragma once

#include "replication/context.h"

namespace neap::replication {

struct RelayedSwap {
  static constexpr rpc::Type kType = 121;
  using Reply = catalog::Database;

  NodeName host;
  catalog::Start start;
  catalog::Database current;
  catalog::Database next;
};

// As Context::Swap, through one of the database's other holders.
Task<Result<catalog::Database>> SwapThroughPeer(Context& context, catalog::Database current,
                                                catalog::Database next);
Task<Result<catalog::Database>> SwapForPeer(Context& context, RelayedSwap swap);

}  // namespace neap::replication
