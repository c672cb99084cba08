#include "clock/own_clock.h"

#include <algorithm>
#include <utility>

#include "base/rare.h"

namespace neap::clock {
namespace {

bool Agree(Instant a, Instant b) { return std::chrono::abs(a - b) < kTolerance; }

}  // namespace

Reading OwnClock::Read(Uptime now, Instant wall) {
  const Instant boot_time = wall - now.time_since_epoch();
  const bool same_step = doubted_ && Agree(boot_time, doubted_->boot_time);
  // After a pause, a small step back may be drift. Its old reading would draw lives out.
  const Duration unread = now - std::exchange(read_, now);
  const bool drifted =
      !doubted_ && boot_time < believed_ && believed_ - boot_time <= unread - AtLeast(unread);
  if (Agree(boot_time, believed_) || drifted || (same_step && now - doubted_->seen >= kDoubt)) {
    believed_ = boot_time;
    doubted_.reset();
  } else if (!same_step) {
    Rare<"clock: a step of the clock was doubted">();
    doubted_ = {boot_time, now};
  }
  const auto [earliest, latest] = std::minmax(believed_, boot_time);
  return {earliest + now.time_since_epoch(), latest + now.time_since_epoch()};
}

}  // namespace neap::clock
