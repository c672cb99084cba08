// base/time.h: the two kinds of time, as types that cannot be mixed up.
#pragma once

#include <chrono>

namespace neap {

using namespace std::chrono_literals;

using Duration = std::chrono::microseconds;

// Wall time. It means the same on every host, but may step in either direction.
using Instant = std::chrono::sys_time<Duration>;

// One machine's clock that never steps and keeps counting while the machine is suspended.
// Leases and timeouts use it.
struct BootClock {};
using Uptime = std::chrono::time_point<BootClock, Duration>;

[[nodiscard]] constexpr double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

[[nodiscard]] constexpr double ToUnixSeconds(Instant instant) {
  return ToSeconds(instant.time_since_epoch());
}

[[nodiscard]] constexpr Duration Scale(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace neap
