#include "redis/attendance.h"

#include <algorithm>

#include "base/rare.h"

namespace neap::redis {
namespace {

constexpr Duration kPulse = kLeastStall * 2 / 3;
// It looks this often for a reply to be taken or to bring a reset, but no longer than the second.
constexpr Duration kEchoPause = 20ms;
constexpr Duration kEchoLimit = 1s;
// An end that was behind a backlog comes within this of the reply that let reading go on.
constexpr Duration kEndFollows = 100ms;

}  // namespace

Uptime Stalls::Ended() {
  const Uptime now = runtime_.Now();
  const Instant wall = runtime_.WallTime();
  // A paused machine's time since boot may stand still.
  const Uptime began = std::exchange(awake_, now);
  const Duration gap = std::max(now - began, wall - std::exchange(awake_by_wall_, wall));
  if (gap >= kHeldUp) {
    ended_ = now;
  } else if (gap >= kLeastStall) {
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

void Attendance::OnIdle() {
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

// A reply says nothing of a later end. But the end of a bulk load waits with its sender, and comes
// as soon as reading has made room for it.
void Attendance::OnReply() {
  replied_after_end_ = ended_ || (was_paused_ && ended());
  // Even in the same instant, it follows any loss of time that is known by now.
  if (replied_after_end_ || was_paused_) replied_ = std::max(runtime_.Now(), lost_time_ + 1us);
  if (ended_ || !was_paused_) return;
  end_due_.Set(kEndFollows, [this] {
    if (!ended()) replied_ = Uptime::min();
  });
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

Uptime Attendance::waiting_since() {
  lost_time_ = std::max(lost_time_, stalls_.Ended());
  if (ended_ && !came_at_) came_at_ = dates_.CameAt(since_, runtime_.Now());
  const Uptime since =
      std::min(since_ - stalls_.Uncounted(since_), came_at_.value_or(since_)) - kLeastStall;
  return since_ < lost_time_ + kBacklog ? std::min(since, lost_time_ - kHeldUp) : since;
}

bool Attendance::late() {
  const Uptime since = waiting_since();
  return runtime_.Now() - since >= kHeldUp;
}

bool Attendance::Gone(Duration reply_lasts) {
  if (gone_) return true;
  if (!late() || !ended()) return false;
  const Uptime lapsed = runtime_.Now() - (replied_after_end_ ? reply_lasts : kHeldUp);
  return stream_.broken() || replied_ <= std::max(lost_time_, lapsed);
}

// This is asked about a write that has its place. It is enough that its client only stopped
// sending, however long ago a reply showed that.
bool Attendance::MayHaveGone() { return Gone(24h); }

Result<> Attendance::CheckPresent() {
  gone_ = Gone(kHeldUp);
  return Presence();
}

bool Attendance::doubtful() { return !gone_ && !echoed_ && late() && ended(); }

Task<> Attendance::AwaitEcho() {
  if (Gone(kHeldUp)) co_return;  // There was no reply to send.
  const Uptime deadline = runtime_.Now() + kEchoLimit;
  do {
    co_await io::Sleep(runtime_, kEchoPause);
  } while (!stream_.broken() && stream_.untaken_bytes() > 0 && runtime_.Now() < deadline);
  echoed_ = true;
  OnReply();
}

Result<> Attendance::Verify() {
  gone_ = gone_ || ended();
  return Presence();
}

Result<> Attendance::Presence() const {
  if (!gone_) return {};
  Rare<"redis: a write is dropped because its client has gone">();
  return Fail(ErrorKind::kUnavailable, "the client stopped sending while its command had to wait");
}

}  // namespace neap::redis
