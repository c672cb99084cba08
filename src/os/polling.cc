#include "os/polling.h"

#include <sched.h>

#include <algorithm>
#include <utility>

#include "os/clocks.h"

namespace neap::os {
namespace {

// One long wait outweighs so many short ones, so a host with time to spare sleeps.
constexpr int kLongWaitWeight = 64;
constexpr int kShortWaitsToPoll = 2 * kLongWaitWeight;
constexpr int kMostShortWaits = 2 * kShortWaitsToPoll;

// A sleeper would have interrupted a thread that keeps the core for so long.
constexpr Duration kDisplaced = 1ms;
// So under a hundredth of the time is lost in that way.
constexpr int kRestPerLoss = 128;
constexpr Duration kLongestRest = 2s;

// Few turns of a loop are longer, however busy it is.
constexpr Duration kLongestForRunning = 2ms;

Uptime Now() { return Uptime(ReadClock(CLOCK_BOOTTIME)); }

}  // namespace

bool PollingRule::Pays(Uptime now) const {
  return short_waits_ >= kShortWaitsToPoll && now >= crowded_until_;
}

void PollingRule::OnWaited(Duration waited) {
  short_waits_ =
      std::clamp(short_waits_ + (waited < kLongest ? 1 : -kLongWaitWeight), 0, kMostShortWaits);
}

void PollingRule::OnYielded(Uptime now, Duration away) {
  if (away >= kDisplaced) crowded_until_ = now + std::min(kRestPerLoss * away, kLongestRest);
}

bool Polling::Until(absl::FunctionRef<bool()> ready) {
  Uptime now = began_ = Now();
  if (!rule_.Pays(now)) return false;
  const bool found = Poll(now, PollingRule::kLongest, ready);
  if (found) rule_.OnWaited(now - began_);
  return found;
}

void Polling::ForRunningThread(absl::FunctionRef<bool()> ready) {
  if (Uptime now = Now(); !rule_.Crowded(now)) Poll(now, kLongestForRunning, ready);
}

bool Polling::Poll(Uptime& now, Duration longest, absl::FunctionRef<bool()> ready) {
  if (ready()) return true;
  const Duration worked = ReadClock(CLOCK_THREAD_CPUTIME_ID);
  bool found = false;
  for (const Uptime until = now + longest; !found && now < until; found = ready()) {
    sched_yield();
    const Uptime left = std::exchange(now, Now());
    rule_.OnYielded(now, now - left);
  }
  spent_ += ReadClock(CLOCK_THREAD_CPUTIME_ID) - worked;
  return found;
}

void Polling::OnWoken() { rule_.OnWaited(Now() - began_); }

}  // namespace neap::os
