// schedule/catch_up.h: the turns of slices whose triggers passed in an outage.
#pragma once

#include <optional>
#include <vector>

#include "base/time.h"
#include "schedule/pool_clock.h"

namespace neap::schedule {

// Slices whose triggers passed before `returned` ask within `window` after it.
struct CatchUp {
  static constexpr std::size_t kFieldsInV1 = 2;

  Instant returned{};
  Duration window{};  // By the Timeline.
  bool in_order =
      false;  // Oldest first, which takes knowing when the outage began. Otherwise by phase.

  bool operator==(const CatchUp&) const = default;
};

// The last is in force. If there is an earlier one, outages have interrupted it.
using CatchUps = std::vector<CatchUp>;

// In intervals: an outage shorter than this leaves too little to need spreading.
inline constexpr double kNegligibleOutage = 0.005;

// Plans for all that is missed by `now`. `catch_ups` is empty unless one is unfinished.
// `since_start` is the time since the database last returned.
void CatchUpOn(CatchUps& catch_ups, const Timeline& time, Instant now, Duration outage,
               Duration since_start);
[[nodiscard]] CatchUp CatchUpInOrder(const Timeline& time, Instant now, Duration outage);

[[nodiscard]] inline bool InOrder(const CatchUps& catch_ups) {
  return !catch_ups.empty() && catch_ups.back().in_order;
}
[[nodiscard]] inline bool Unfinished(const CatchUps& catch_ups, const Timeline& time, Instant at) {
  return !catch_ups.empty() &&
         time.In(catch_ups.back().returned) + catch_ups.back().window > time.In(at);
}
// Whether the outage was so long that any slice may have a turn that goes by its phase.
[[nodiscard]] bool IsLong(const CatchUp& catch_up, const Timeline& time);

// How long after the return a slice asks, if its phase and its trigger were so long before it.
[[nodiscard]] Duration Wait(const CatchUps& catch_ups, const Timeline& time, Duration since_phase,
                            Duration since_trigger);

// A cut interval leaves the pool little room, and gaps that follow from times. Going part of the
// way would fold slices onto each other, so each goes all of it, in a cycle drawn by lot. Returns
// the fraction, 0 or 1, of a slice that would reach its phase `to_phase` after the return; or
// nothing if no lots are being drawn.
[[nodiscard]] std::optional<double> ByLot(const CatchUps& catch_ups, const Timeline& time,
                                          Duration to_phase, double phase);

}  // namespace neap::schedule
