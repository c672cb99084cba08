// schedule/catch_up.h: the turns of slices whose triggers passed in an outage.
#pragma once

#include <optional>
#include <span>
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

// One catch-up: as it was first planned, and then as it stands, if outages have interrupted it.
using CatchUps = std::vector<CatchUp>;

// In intervals: an outage shorter than this leaves too little to need spreading.
inline constexpr double kNegligibleOutage = 0.005;

// Plans for all that is missed by `now`.
[[nodiscard]] CatchUp BeginCatchUp(const Timeline& time, Instant now, Duration outage,
                                   bool in_order);
// Likewise, if `catch_ups` was unfinished when the database went away at `left`.
void CatchUpOn(CatchUps& catch_ups, const Timeline& time, Instant left, Instant now,
               Duration outage);

// What was left of its window at that time. It is negative afterwards.
[[nodiscard]] inline Duration Rest(const CatchUp& catch_up, const Timeline& time, Instant at) {
  return time.In(catch_up.returned) + catch_up.window - time.In(at);
}
// Whether the outage was so long that any slice may have a turn that goes by its phase.
[[nodiscard]] bool IsLong(const CatchUp& catch_up, const Timeline& time);

// How long after the return a slice asks, if its phase and its trigger were so long before it.
[[nodiscard]] Duration Wait(std::span<const CatchUp> catch_ups, const Timeline& time,
                            Duration since_phase, Duration since_trigger);

// A cut interval leaves the pool little room, and gaps that follow from times. Going part of the
// way would fold slices onto each other, so each goes all of it, in a cycle drawn by lot. Returns
// the fraction, 0 or 1, of a slice that would reach its phase `to_phase` after the cut; or nothing
// once all lots are drawn.
[[nodiscard]] std::optional<double> ByLot(const CatchUp& cut, const Timeline& time,
                                          Duration to_phase, double phase);

}  // namespace neap::schedule
