// host/routing/cursor_search.h: fetches a SCAN cursor from the host that drew it.
//
// The primary has every cursor, but balancing may have changed the primary since.
#pragma once

#include <optional>

#include "host/shards/switchboard.h"
#include "redis/cursors.h"
#include "replication/context.h"

namespace neap::host {

// From format 6.
struct FindCursor {
  static constexpr rpc::Type kType = 230;
  using Reply = redis::Bookmark;
  DbId id{};
  FamilyIndex family = 0;
  std::uint64_t cursor = 0;
};

void ServeCursors(rpc::Handlers& handlers, redis::Cursors& cursors);
// Saves it in `cursors`, if it is found.
Task<> FetchCursor(replication::Context& context, Switchboard& switchboard, redis::Cursors& cursors,
                   FindCursor request);

}  // namespace neap::host
