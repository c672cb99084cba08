#include "host/forwarding.h"

#include <algorithm>

#include "base/rare.h"

namespace neap::host {
namespace {

using replication::kLease;

// Heartbeats keep the fence open no longer than this, since the forwarder's own patience ends.
constexpr Duration kLongestOpen = replication::kRequestLimit + kLease;

}  // namespace

Task<> ForwardFence::CallBack() {
  co_await Ask();
  asking_.Spawn(KeepAsking());
}

Task<> ForwardFence::Ask() {
  const Uptime asked = runtime_.Now();
  const Result<rpc::Done> answer = co_await channel_.Call(StillWaiting{}, kLease);
  if (answer || answer.error().kind == ErrorKind::kInvalid) heard_ = asked;
}

Task<> ForwardFence::KeepAsking() {
  while (true) {
    co_await io::Sleep(runtime_, kLease / 4);
    co_await Ask();
  }
}

Result<> ForwardFence::Pass() {
  lapsed_ = runtime_.Now() >= Deadline();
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

Uptime CallBacksLapsed(const replication::Link& link, Uptime now) {
  return (link.channel() == nullptr ? link.down_since() : now) + replication::AtMost(kLease);
}

}  // namespace neap::host
