// host/forwarding.h: keeps a forwarded write from taking effect after its tenant was told that the
// outcome is unknown, when it could undo the tenant's next write.
//
// It is a lease in reverse. The forwarder echoes the time at which the primary sent its last Pong,
// with the write and in each Ping. The primary logs the write only within kLease of such a time.
// The forwarder gives up no sooner than kGrant after that Pong reached it.
#pragma once

#include "engine/engine.h"
#include "replication/links.h"
#include "replication/sessions.h"

namespace neap::host {

// On the primary.
class ForwardFence final : public engine::Fence {
 public:
  ForwardFence(const io::Runtime& runtime, const replication::Sessions& sessions,
               const rpc::Channel& channel, Uptime heard)
      : runtime_(runtime), sessions_(sessions), channel_(channel), heard_(heard) {}

  [[nodiscard]] Result<> Pass() override;
  // Whether it has refused the write. The forwarder may then send it again.
  [[nodiscard]] bool lapsed() const { return lapsed_; }

 private:
  [[nodiscard]] Uptime Deadline() const;

  const io::Runtime& runtime_;
  const replication::Sessions& sessions_;
  const rpc::Channel& channel_;
  Uptime heard_;
  bool lapsed_ = false;
};

// On the forwarder, as soon as it stops waiting for a reply: when the fence has surely closed.
// `last_pong` is the link's, as it was when the write was sent.
[[nodiscard]] Uptime FenceClosed(const replication::Link& link, Uptime last_pong);

}  // namespace neap::host
