// host/routing/looks.h: keeps a look for a write's client from trusting clocks that stood still.
//
// A client's end counts only once its write is late: see host/write_order.h. After a machine was
// paused with its clocks, an old write seems young. So:
//
// - A write whose client has ended goes on only once another machine's clock has been heard. It
//   has its place by then, and the question travels while it queues. No other write asks.
// - A write that was passed starts again, if its look may have gone by such clocks.
//
// If the client has ended by the look, a newer write may have gone first already. Such a write is
// *on trust*: it runs only while it is young, or once a reply has shown that its client is there.
#pragma once

#include <string_view>

#include "host/routing/outcomes.h"
#include "replication/context.h"

namespace neap::host {

// Why a write must start again.
inline constexpr std::string_view kPassedUnseen = "it was passed while its primary stood still";

// Tells the client if peers' clocks have shown that this host's stood still while it waited.
void NoteStandstill(const replication::Context& context, redis::Caller& caller);

// On the primary: since when a forwarded write's client may have waited. See Router::Forward.
[[nodiscard]] Uptime ForwardedSince(replication::Context& context, Uptime heard, Duration began);

// Until then its end does not count.
[[nodiscard]] Uptime YoungUntil(redis::Caller& caller);

// Ask it at the look. An end that came behind unread input is a bulk load's.
[[nodiscard]] bool IsOnTrust(redis::Caller& caller);

// Waits for nothing.
void AskClocks(replication::Commons& commons);
// Returns once a clock that was asked after that time has been heard, or at the limit.
Task<> AwaitClocks(replication::Commons& commons, Uptime asked_after, Uptime limit);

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

// For a client of the primary's own host.
class LocalFence final : public KeepingFence {
 public:
  // `caller` may be null.
  LocalFence(replication::Replicas& replicas, WriteOrder::Place& place, const std::string& result,
             redis::Caller* caller)
      : KeepingFence(replicas, place, result), arrival_(replicas.context()), caller_(caller) {}

  void set_on_trust(bool on_trust) { on_trust_ = on_trust; }
  [[nodiscard]] Result<> Pass() override;
  // Whether it has refused the write until its client has been looked for again.
  [[nodiscard]] bool lapsed() const { return lapsed_; }

 private:
  [[nodiscard]] bool from_worker() const override {
    return caller_ != nullptr && caller_->is_worker();
  }

  Arrival arrival_;
  redis::Caller* caller_;
  bool on_trust_ = false;
  bool lapsed_ = false;
};

}  // namespace neap::host
