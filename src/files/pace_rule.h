// files/pace_rule.h: how fast background work may go, from what tenants have had to wait for.
//
// Time is cut into short windows. A window's tail is the p99 of the waits in it, and the calm tail
// is the mean of those of windows with next to no background work. After each window with such
// work,
//
//   speed *= exp(gain * (1 - tail / (tolerance * calm tail)))
//
// So the speed settles where the tail is the tolerated multiple of the calm one, on any hardware.
// Each kind of wait has a speed of its own, and the lowest counts. It does no I/O.
// journal/pace-by-feedback.md has the figures.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.h"

namespace neap::files {

// How much tenants may be asked to feel the work.
enum class Priority : std::uint8_t {
  kRoutine,  // Flushes, merges, rewrites and checks.
  kCopy,     // A move, a clone, a backup or a restore.
  kRepair,   // A database is a copy short until it is done.
};
inline constexpr std::size_t kPriorities = 3;

// What tenants' requests wait for, and background work can hold up.
enum class Wait : std::uint8_t {
  kCommit,     // The log's write and sync.
  kRead,       // From the device.
  kRoundTrip,  // To a peer: the network, and both hosts' loops.
};
inline constexpr std::size_t kWaits = 3;

// Speeds are multiples of the base pace, and work is in the time that it takes at that pace.
class PaceRule {
 public:
  static constexpr Duration kWindow = 100ms;

  void OnWait(Wait wait, Duration taken);
  void OnWork(Priority priority, Duration work);
  // `rested` says that all the work was held back that could be, so that the window counts as calm.
  void EndWindow(bool rested);

  [[nodiscard]] double speed(Priority priority) const {
    return speeds_.at(static_cast<std::size_t>(priority));
  }
  // Whether anything has been waited for lately.
  [[nodiscard]] bool watching() const;

 private:
  using Speeds = std::array<double, kPriorities>;
  struct Watch {
    // In seconds. Absent if the window had no waits.
    std::optional<double> TakeTail();
    void LearnCalm(double tail);

    std::vector<Duration> waits;
    double calm_tail = 0;
    int calm_windows = 0;
    int windows_left = 0;  // It counts for so many more, if there are no waits.
    Speeds speeds{};
  };

  void Adjust(Watch& watch, double tail) const;

  std::array<Watch, kWaits> watches_;
  Speeds used_{};           // In this window.
  Speeds speeds_{1, 2, 4};  // To start with.
};

}  // namespace neap::files
