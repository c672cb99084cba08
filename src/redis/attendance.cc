#include "redis/attendance.h"

#include <algorithm>

#include "base/rare.h"
#include "redis/limits.h"

namespace neap::redis {
namespace {

constexpr Duration kPulse = kStall / 4;
// What is read this soon after a wait may have lain in the kernel all through it. And a client
// whose end is queued behind much input shows that it has gone only once it is sent a reply.
constexpr Duration kBacklog = 1s;
// It looks this often for a reply to be taken or to bring a reset, but no longer than the second.
constexpr Duration kEchoPause = 20ms;
constexpr Duration kEchoLimit = 1s;

}  // namespace

Uptime Stalls::Ended() {
  const Uptime now = runtime_.Now();
  const Instant wall = runtime_.WallTime();
  // A paused machine's time since boot may stand still.
  const Duration gap =
      std::max(now - std::exchange(awake_, now), wall - std::exchange(awake_by_wall_, wall));
  if (gap >= kStall) ended_ = now;
  return ended_;
}

void Stalls::Pulse() {
  std::ignore = Ended();
  pulse_.Set(kPulse, [this] { Pulse(); });
}

Result<> Attendance::CheckPresent() {
  if (!gone_ && std::max(held_up_, stalls_.Ended()) + kBacklog <= seen_) return {};
  return Verify();
}

bool Attendance::doubtful() const { return !gone_ && answered_slowly_ + kBacklog > seen_; }

Task<> Attendance::AwaitEcho() {
  if (!stream_.hung_up()) {
    seen_ = runtime_.Now();
    co_return;
  }
  const Uptime deadline = runtime_.Now() + kEchoLimit;
  do {
    co_await io::Sleep(runtime_, kEchoPause);
  } while (!stream_.broken() && stream_.untaken_bytes() > 0 && runtime_.Now() < deadline);
  gone_ = stream_.broken();
  answered_slowly_ = Uptime::min();
}

Result<> Attendance::Verify() {
  gone_ = gone_ || stream_.hung_up();
  seen_ = runtime_.Now();
  if (!gone_) return {};
  Rare<"redis: a write is dropped because its client has gone">();
  return Fail(ErrorKind::kUnavailable, "the client stopped sending while its command had to wait");
}

}  // namespace neap::redis
