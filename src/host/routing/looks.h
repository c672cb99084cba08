// host/routing/looks.h: keeps a look for a write's client from trusting clocks that stood still.
//
// A client's end counts only once its write is late: see host/write_order.h. After a machine was
// paused with its clocks, an old write seems young. So:
//
// - A write whose client has ended goes on only once another machine's clock has been heard. It
//   has its place by then, and the question travels while it queues. No other write asks.
// - A write counts as late if its primary has stood still since it came.
#pragma once

#include "redis/backend.h"
#include "replication/context.h"

namespace neap::host {

// Tells the client if peers' clocks have shown that this host's stood still while it waited.
void NoteStandstill(const replication::Context& context, redis::Caller& caller);

// On the primary: since when a forwarded write's client may have waited. See Router::Forward.
[[nodiscard]] Uptime ForwardedSince(replication::Context& context, Uptime heard, Duration began);

// Until then its end does not count.
[[nodiscard]] Uptime YoungUntil(redis::Caller& caller);

// As Caller::dated, by what peers' clocks have shown too.
[[nodiscard]] bool IsDated(const replication::Context& context, redis::Caller& caller);

// Waits for nothing.
void AskClocks(replication::Commons& commons);
// Returns true once a clock that was asked after that time has been heard, or false at the limit.
Task<bool> AwaitClocks(replication::Commons& commons, Uptime asked_after, Uptime limit);
// A link dates a write only from its first answer. So before a young one takes a link that may have
// come up while it waited, older links must show whether this host stood still meanwhile.
Task<> DateByOlderLinks(replication::Context& context, redis::Caller& caller);

// The moment at which a write came to its primary.
class Arrival {
 public:
  explicit Arrival(const replication::Context& context)
      : context_(context), at_(context.runtime.Now()), by_wall_(context.runtime.WallTime()) {}

  // As far as is known. A clock's step forward looks the same.
  [[nodiscard]] bool StoodStillSince() const;

 private:
  const replication::Context& context_;
  Uptime at_;
  Instant by_wall_;
};

}  // namespace neap::host
