#include "redis/attendance.h"

#include <algorithm>

#include "base/rare.h"
#include "redis/limits.h"

namespace neap::redis {
namespace {

constexpr Duration kPulse = kHeldUp / 4;
// What is read this soon after a stall may have lain in the kernel all through it.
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
  if (gap >= kHeldUp) ended_ = now;
  return ended_;
}

void Stalls::Pulse() {
  std::ignore = Ended();
  pulse_.Set(kPulse, [this] { Pulse(); });
}

void Attendance::OnIdle() {
  if (!idle_since_) idle_since_ = runtime_.Now();
}

void Attendance::OnInput(Uptime read_at, bool first) {
  last_input_ = read_at;
  const Duration idle =
      read_at - std::min(std::exchange(idle_since_, {}).value_or(read_at), read_at);
  since_ += idle;
  next_since_ += idle;
  if (!std::exchange(was_paused_, paused_) && first) next_since_ = read_at;
}

void Attendance::OnPause(bool paused) {
  paused_ = paused;
  was_paused_ = was_paused_ || paused;
}

// One that only stops sending does so with its last request. Of a later end, earlier replies say
// nothing.
void Attendance::OnEnd() {
  ended_ = true;
  if (runtime_.Now() - last_input_ >= kHeldUp) replied_ = Uptime::min();
  for (auto next = watchers_.begin(); next != watchers_.end();) (next++)->OnClientsEnd();
}

Uptime Attendance::waiting_since() {
  lost_time_ = std::max(lost_time_, stalls_.Ended());
  return since_ < lost_time_ + kBacklog ? std::min(since_, lost_time_ - kHeldUp) : since_;
}

bool Attendance::late() {
  const Uptime since = waiting_since();
  return runtime_.Now() - since >= kHeldUp;
}

bool Attendance::MayHaveGone() {
  if (gone_) return true;
  if (!late() || !stream_.hung_up()) return false;
  return stream_.broken() || replied_ < std::max(lost_time_, runtime_.Now() - kHeldUp);
}

Result<> Attendance::CheckPresent() {
  gone_ = MayHaveGone();
  return Presence();
}

bool Attendance::doubtful() { return !gone_ && !echoed_ && late() && stream_.hung_up(); }

Task<> Attendance::AwaitEcho() {
  if (MayHaveGone()) co_return;  // There was no reply to send.
  const Uptime deadline = runtime_.Now() + kEchoLimit;
  do {
    co_await io::Sleep(runtime_, kEchoPause);
  } while (!stream_.broken() && stream_.untaken_bytes() > 0 && runtime_.Now() < deadline);
  echoed_ = true;
  OnReply();
}

Result<> Attendance::Verify() {
  gone_ = gone_ || stream_.hung_up();
  return Presence();
}

Result<> Attendance::Presence() const {
  if (!gone_) return {};
  Rare<"redis: a write is dropped because its client has gone">();
  return Fail(ErrorKind::kUnavailable, "the client stopped sending while its command had to wait");
}

}  // namespace neap::redis
