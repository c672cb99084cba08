#include "replication/wary_clock.h"

#include <algorithm>

#include "base/rare.h"
#include "replication/timing.h"

namespace neap::replication {
namespace {

// A link that brings no newer reading for kSilence is dropped.
constexpr Duration kDoubt = 2 * kSilence;

bool Agree(Instant a, Instant b) { return std::chrono::abs(a - b) < kClockTolerance; }

}  // namespace

Reading WaryClock::Read() {
  const Uptime now = runtime_.Now();
  const Instant boot_time = BootTime();
  const bool same_step = doubted_ && Agree(boot_time, doubted_->boot_time);
  if (Agree(boot_time, believed_) || (same_step && now - doubted_->seen >= kDoubt)) {
    if (!Agree(boot_time, believed_)) error_ += boot_time - believed_;
    believed_ = boot_time;
    doubted_.reset();
  } else if (!same_step) {
    Rare<"replication: a step of the clock was doubted">();
    doubted_ = {boot_time, now};
  }
  const auto [earliest, latest] = std::minmax(believed_, boot_time);
  return {earliest + now.time_since_epoch(), latest + now.time_since_epoch()};
}

void WaryClock::Compare(std::span<const Reading> others) {
  const Instant own = Read().earliest;
  if (doubted_ || others.empty()) return;
  const auto agrees = [own](const Reading& other) {
    return own >= other.earliest - kClockTolerance && own <= other.latest + kClockTolerance;
  };
  if (std::ranges::any_of(others, agrees)) {
    seconded_ = true;
    error_ = {};
  } else if (!seconded_) {
    error_ = own - others.front().earliest;
  }
}

}  // namespace neap::replication
