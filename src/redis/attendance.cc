#include "redis/attendance.h"

#include <algorithm>

#include "base/rare.h"

namespace neap::redis {
namespace {

constexpr Duration kPulse = kLeastStall * 2 / 3;

}  // namespace

Uptime Stalls::Ended() {
  const Uptime now = runtime_.Now();
  const Instant wall = runtime_.WallTime();
  // A paused machine's time since boot may stand still.
  const Uptime began = std::exchange(awake_, now);
  const Duration gap = std::max(now - began, wall - std::exchange(awake_by_wall_, wall));
  if (gap >= kHeldUp) {
    ended_ = now;
  } else if (gap >= kLeastStall - kSpareMargin) {
    short_.push_back({began, now, gap});
  }
  return ended_;
}

// A stall leaves work in proportion to its length, behind which input stays unread.
Duration Stalls::Uncounted(Uptime read_at) const {
  if (read_at < ended_ + kBacklog) return kHeldUp;
  Duration sum{};
  for (const auto& [began, ended, length] : short_) {
    if (read_at >= ended + length * (kBacklog / kHeldUp)) continue;
    sum += read_at > began ? length : length - (ended - began);
  }
  return sum;
}

void Stalls::Pulse() {
  std::ignore = Ended();
  std::erase_if(short_,
                [this](const Stall& stall) { return awake_ - stall.ended > kBacklog + kHeldUp; });
  pulse_.Set(kPulse, [this] { Pulse(); });
}

void Attendance::OnIdle(bool whole) {
  if (whole && !was_paused_) pipelined_ = false;
  if (!idle_since_) idle_since_ = runtime_.Now();
}

void Attendance::OnInput(Uptime read_at, bool first) {
  const Duration idle =
      read_at - std::min(std::exchange(idle_since_, {}).value_or(read_at), read_at);
  since_ += idle;
  next_since_ += idle;
  if (!std::exchange(was_paused_, paused_) && first) next_since_ = read_at;
}

void Attendance::OnHeldUp(Duration length) {
  if (length >= kHeldUp) return OnLostTime();
  since_ -= length;
  next_since_ -= length;
}

void Attendance::OnPause(bool paused) {
  paused_ = paused;
  was_paused_ = was_paused_ || paused;
}

bool Attendance::ended() const {
  ended_ = ended_ || stream_.hung_up();
  return ended_;
}

void Attendance::WatchEnd(EndWatcher& watcher) {
  watchers_.push_back(watcher);
  if (ended_) watcher.OnClientsEnd();
}

void Attendance::OnEnd() {
  ended_ = true;
  for (auto next = watchers_.begin(); next != watchers_.end();) (next++)->OnClientsEnd();
}

void Attendance::OnClosed() {
  gone_ = true;
  OnEnd();
}

bool Attendance::dated() {
  lost_time_ = std::max(lost_time_, stalls_.Ended());
  return since_ >= lost_time_ + kBacklog;
}

Uptime Attendance::waiting_since() {
  const bool lost = !dated();
  if (ended_ && !came_at_) came_at_ = dates_.CameAt(since_, runtime_.Now());
  const Uptime since =
      std::min(since_ - stalls_.Uncounted(since_), came_at_.value_or(since_)) - kLeastStall;
  return lost ? std::min(since, lost_time_ - kHeldUp) : since;
}

bool Attendance::late() {
  const Uptime since = waiting_since();
  return runtime_.Now() - since >= kHeldUp;
}

// Only a pipeline can be late by its own doing, as a bulk load is. Any other write has most likely
// been given up, and in an overload it must buy no more work.
Result<> Attendance::CheckPresent() {
  if (gone_ || (late() && ended() && (!pipelined_ || blocking_ || stream_.broken())))
    return Dismiss();
  return {};
}

bool Attendance::may_bring_reset() {
  return pipelined_ && !awaited_reset_ && !gone_ && late() && ended();
}

Task<> Attendance::AwaitReset() {
  constexpr Duration kPause = 20ms;
  const Uptime deadline = runtime_.Now() + 1s;
  awaited_reset_ = true;
  do {
    co_await io::Sleep(runtime_, kPause);
  } while (!stream_.broken() && stream_.untaken_bytes() > 0 && runtime_.Now() < deadline);
}

Result<> Attendance::Verify() { return ended() ? Dismiss() : Result<>(); }

Failure Attendance::Dismiss() {
  gone_ = true;
  Rare<"redis: a write is dropped because its client has gone">();
  return Fail(ErrorKind::kUnavailable, "the client stopped sending while its command had to wait");
}

}  // namespace neap::redis
