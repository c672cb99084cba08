// host/routing/forwarding.h: keeps a forwarded write from taking effect after its tenant was told
// that the outcome is unknown, when it could undo the tenant's next write.
//
// It is a lease in reverse. The forwarder echoes the time at which the primary sent its last Pong,
// with the write and in each Ping. The primary logs the write only within the write's window of
// such a time. The forwarder gives up no sooner than AtMost(window) after that Pong reached it.
//
// That keeps a write from coming late by the clock. A primary whose clock stood still is kept from
// logging it after a later request by host/routing/call_backs.h.
#pragma once

#include "host/routing/call_backs.h"
#include "host/routing/fences.h"
#include "replication/replicas.h"

namespace neap::host {

// On the primary.
class ForwardFence final : public KeepingFence {
 public:
  ForwardFence(replication::Replicas& replicas, CallBacks& call_backs, WriteOrder::Place& place,
               rpc::Channel& channel, Uptime heard, Duration window, WriteTag tag,
               const std::string& result)
      : KeepingFence(replicas, place, result, tag),
        runtime_(replicas.context().runtime),
        sessions_(replicas.sessions()),
        channel_(channel),
        heard_(heard),
        window_(window),
        unlogged_(std::in_place, call_backs, replicas.context().commons, place.db(), channel,
                  window, tag, place.late_at()) {}

  [[nodiscard]] Result<> Pass() override;
  // Null after Pass.
  [[nodiscard]] const CallBacks::Unlogged* unlogged() const {
    return unlogged_ ? &*unlogged_ : nullptr;
  }
  // Whether it has refused the write. The forwarder may then send it again.
  [[nodiscard]] bool lapsed() const { return lapsed_; }

 private:
  [[nodiscard]] Look look() const override {
    return unlogged_ ? unlogged_->look() : place().look();
  }
  [[nodiscard]] bool ended() const override { return !unlogged_ || unlogged_->deserted(); }
  [[nodiscard]] bool late() const override;
  [[nodiscard]] Uptime Deadline() const;

  io::Runtime& runtime_;
  const replication::Sessions& sessions_;
  rpc::Channel& channel_;
  Uptime heard_;
  Duration window_;
  std::optional<CallBacks::Unlogged> unlogged_;
  bool lapsed_ = false;
};

// On the forwarder. If the primary dies, the tenant waits for the window to pass, so a `hasty`
// write gets as short a one as the link allows. If that lapses, it is sent again with the longest.
[[nodiscard]] Duration ChooseWindow(const replication::Link& link, Uptime now, bool hasty);

// On the forwarder, as soon as it stops waiting for a reply: when the fence has surely closed.
// `last_pong` is the link's, as it was when the write was sent.
[[nodiscard]] Uptime FenceClosed(const replication::Link& link, Uptime last_pong, Duration window);

}  // namespace neap::host
