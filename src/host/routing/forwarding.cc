#include "host/routing/forwarding.h"

#include <algorithm>

#include "base/rare.h"

namespace neap::host {
namespace {

using replication::kLease;

// Heartbeats keep the fence open no longer than this, since the forwarder's own patience ends.
constexpr Duration kLongestOpen = replication::kRequestLimit + kLease;

}  // namespace

Result<> ForwardFence::Pass() {
  lapsed_ = runtime_.Now() >= Deadline();
  const bool passed = !stayed() && place().passed();
  if (!unlogged_ || unlogged_->refused() ||
      (unlogged_->deserted() && (passed || MustHaveClient()))) {
    lapsed_ = true;
  }
  unlogged_.reset();
  if (passed && arrival_.StoodStillSince()) {
    Rare<"host: a forwarded write that was passed starts again">();
    lapsed_ = true;
    return Fail(ErrorKind::kUnavailable, "{}", kPassedUnseen);
  }
  if (!lapsed_) return {};
  Rare<"host: a forwarded write came too late">();
  return Fail(ErrorKind::kUnavailable, "the way to its primary is too slow");
}

Uptime ForwardFence::Deadline() const {
  const replication::Session* const session = sessions_.Find(channel_);
  const Uptime renewed = session == nullptr ? heard_ : session->heard().value_or(heard_);
  return std::min(std::max(heard_, renewed) + window_, heard_ + kLongestOpen);
}

Duration ChooseWindow(const replication::Link& link, Uptime now, bool hasty) {
  if (!hasty) return kLease;
  return std::clamp(now - link.last_pong() + (link.lease() / 2), link.lease(), kLease);
}

Uptime FenceClosed(const replication::Link& link, Uptime last_pong, Duration window) {
  return std::min(link.last_pong() + replication::AtMost(window),
                  last_pong + replication::AtMost(kLongestOpen));
}

}  // namespace neap::host
