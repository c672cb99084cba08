// replication/wary_clock.h: a host's wall clock, as a witness to a database's time.
//
// A primary knows a peer's clock only as of the last heartbeat. So a clock that was wrong a moment
// ago could seem to agree with one that went wrong just now, and together they would expire keys
// for good. After a step this one gives both readings, until any such memory has faded.
#pragma once

#include <optional>
#include <span>

#include "io/runtime.h"

namespace neap::replication {

// Right clocks differ by no more than this.
inline constexpr Duration kClockTolerance = 100ms;
// Of two that differ by this much, one is surely wrong, however roughly they were read.
inline constexpr Duration kClockSlack = 1s;

// The least by which two times differ.
inline constexpr Duration kInstant{1};

struct Reading {
  Instant earliest{};
  Instant latest{};
};

class WaryClock {
 public:
  explicit WaryClock(const io::Runtime& runtime) : runtime_(runtime), believed_(BootTime()) {}

  // It can't know of a step that is undone between two calls, so call it with every heartbeat.
  Reading Read();

  // Call it with the clocks of other machines, for as long as any can be read.
  void Compare(std::span<const Reading> others);
  // How far ahead it may be: by its steps since another clock last agreed with it, or if none ever
  // has, by the one that contradicted it.
  [[nodiscard]] Duration error() const { return error_; }

 private:
  struct Step {
    Instant boot_time;
    Uptime seen;
  };

  // It changes only when the wall clock steps.
  [[nodiscard]] Instant BootTime() const {
    return runtime_.WallTime() - runtime_.Now().time_since_epoch();
  }

  const io::Runtime& runtime_;
  Instant believed_;
  std::optional<Step> doubted_;
  bool seconded_ = false;
  Duration error_{};
};

}  // namespace neap::replication
