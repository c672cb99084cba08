#include "host/routing/forwarding.h"

#include <algorithm>

#include "base/rare.h"
#include "redis/attendance.h"

namespace neap::host {
namespace {

using replication::kLease;

// Heartbeats keep the fence open no longer than this, since the forwarder's own patience ends.
constexpr Duration kLongestOpen = replication::kRequestLimit + kLease;

}  // namespace

Result<> ForwardFence::Pass() {
  lapsed_ = runtime_.Now() >= Deadline();
  const bool refused = !unlogged_ || unlogged_->refused();
  const Verdict verdict = refused ? Verdict::kLog : Judge();
  lapsed_ = lapsed_ || refused || verdict != Verdict::kLog;
  unlogged_.reset();
  if (verdict == Verdict::kLookAgain) {
    Rare<"host: a forwarded write that was passed starts again">();
    const std::string_view why = place().held() ? kPassedUndeclared : kPassed;
    return Fail(ErrorKind::kUnavailable, "{}", arrival().StoodStillSince() ? kPassedUnseen : why);
  }
  if (verdict == Verdict::kDrop) return Fail(ErrorKind::kUnavailable, "{}", kClientEnded);
  if (!lapsed_) return {};
  Rare<"host: a forwarded write came too late">();
  return Fail(ErrorKind::kUnavailable, "the way to its primary is too slow");
}

// To send a write back is dear, so that is left until it may really be as old as is promised.
bool ForwardFence::late() const { return place().late(/*by=*/redis::kSpareMargin); }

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
