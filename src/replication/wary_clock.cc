#include "replication/wary_clock.h"

#include "base/rare.h"
#include "replication/timing.h"

namespace neap::replication {
namespace {

constexpr Duration kLeastStep = 1s;
// A link that brings no newer reading for kSilence is dropped.
constexpr Duration kDoubt = 2 * kSilence;

}  // namespace

Instant WaryClock::Read() {
  const Uptime now = runtime_.Now();
  const Instant boot_time = BootTime();
  const bool same_step = doubted_ && std::chrono::abs(boot_time - doubted_->boot_time) < kLeastStep;
  if (boot_time < believed_ + kLeastStep || (same_step && now - doubted_->seen >= kDoubt)) {
    believed_ = boot_time;
    doubted_.reset();
  } else if (!same_step) {
    Rare<"replication: a step of the clock was doubted">();
    doubted_ = {boot_time, now};
  }
  return believed_ + now.time_since_epoch();
}

}  // namespace neap::replication
