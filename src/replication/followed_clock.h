// replication/followed_clock.h: the clock that a database's time has gone by, as any of its
// replicas has seen it. It runs on by the time since boot, so it shows a step back even after the
// clock has caught up, and to a primary that was not the one at the step.
#pragma once

#include <algorithm>
#include <optional>

#include "replication/wary_clock.h"

namespace neap::replication {

// A smaller step is not told from the difference between right clocks.
inline constexpr Duration kLeastStep = 2 * kClockTolerance;

class FollowedClock {
 public:
  explicit FollowedClock(const io::Runtime& runtime) : runtime_(runtime) {}

  // What it read when this machine booted.
  [[nodiscard]] std::optional<Instant> boot_time() const { return boot_time_; }
  // What it reads, if this host's clock has been set back from that.
  [[nodiscard]] std::optional<Instant> Unstepped() const {
    if (!boot_time_) return std::nullopt;
    // In this order, a pause between the two readings does not look like a step.
    const Instant reading = *boot_time_ + runtime_.Now().time_since_epoch();
    return reading > runtime_.WallTime() + kLeastStep ? std::optional(reading) : std::nullopt;
  }
  // For how long Tick has found it so, while a primary could have dealt with that.
  [[nodiscard]] Duration unheeded_for() const {
    return stepped_since_ ? runtime_.Now() - *stepped_since_ : Duration::zero();
  }

  // The database's time has reached `time` by now.
  void Follow(Instant time) {
    boot_time_ =
        std::max(boot_time_.value_or(Instant::min()), time - runtime_.Now().time_since_epoch());
  }
  // Any step so far has been allowed for.
  void Settle() {
    const Duration uptime = runtime_.Now().time_since_epoch();
    if (boot_time_) boot_time_ = std::min(*boot_time_, runtime_.WallTime() - uptime);
    stepped_since_.reset();
  }
  void Forget() {
    boot_time_.reset();
    stepped_since_.reset();
  }
  // Call it often. It returns whether the clock has been set back.
  bool Tick(bool led) {
    // By then the primary has stored the step, or found that only this host's clock is wrong.
    constexpr Duration kPatience = 10s;
    const bool stepped = Unstepped().has_value();
    if (!stepped || unheeded_for() >= kPatience) {
      Settle();  // Or drift would add up to a step.
    } else {
      stepped_since_ = led ? std::optional(stepped_since_.value_or(runtime_.Now())) : std::nullopt;
    }
    return stepped;
  }

 private:
  const io::Runtime& runtime_;
  std::optional<Instant> boot_time_;
  std::optional<Uptime> stepped_since_;
};

}  // namespace neap::replication
