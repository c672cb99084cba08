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
  static constexpr std::size_t kFieldsInV2 = 3;

  Instant returned{};
  Duration window{};  // By the Timeline.
  bool in_order =
      false;  // Oldest first, which takes knowing when the outage began. Otherwise by phase.
  // How much of the last cycle the database steered for, if only a part: before a long outage, or,
  // for a change of interval, since the phases had last moved otherwise. From format 3.
  Duration attended{};

  bool operator==(const CatchUp&) const = default;
};

// One catch-up: as it was first planned, and then as it stands, if outages have interrupted it.
using CatchUps = std::vector<CatchUp>;

// In intervals: an outage shorter than this leaves too little to need spreading.
inline constexpr double kNegligibleOutage = 0.005;

// Plans for all that is missed by `now`. An idle database knows only that its outage lasted between
// `outage` and `at_most`.
[[nodiscard]] CatchUp BeginCatchUp(const Timeline& time, Instant now, Duration outage,
                                   bool in_order, std::optional<Duration> at_most);
// For a change of interval. Only a cut leaves anything to catch up.
[[nodiscard]] CatchUp BeginChange(const Timeline& time, Instant now, Duration cut);
// What that took off the cycle, up to about half of the new one.
[[nodiscard]] Duration CutBy(const CatchUp& change);
// Likewise, if `catch_ups` was unfinished when the database went away at `left`.
void CatchUpOn(CatchUps& catch_ups, const Timeline& time, Instant left, Instant now,
               Duration outage);

// What was left of its window at that time. It is negative afterwards.
[[nodiscard]] inline Duration Rest(const CatchUp& catch_up, const Timeline& time, Instant at) {
  return time.In(catch_up.returned) + catch_up.window - time.In(at);
}
// Whether the outage was so long that any slice may have a turn that goes by its phase.
[[nodiscard]] bool IsLong(const CatchUp& catch_up, const Timeline& time);

// A slice that missed its trigger. The times are until the return.
struct Straggler {
  Duration since_place{};  // Its phase, or wherever else in the cycle it will settle.
  Duration since_trigger{};
  bool adrift = false;  // Its trigger had nothing to do with that place.
};

// How long after the return it asks.
[[nodiscard]] Duration Wait(std::span<const CatchUp> catch_ups, const Timeline& time,
                            Straggler slice);

// A change of interval leaves gaps that follow from times. Going part of the way would fold slices
// onto each other, so each goes all of it, in a cycle drawn by lot. Returns the fraction, 0 or 1,
// of a slice that would reach its phase `to_phase` after the change; or nothing once all lots are
// drawn.
[[nodiscard]] std::optional<double> ByLot(const CatchUp& change, const Timeline& time,
                                          Duration to_phase, double phase);

}  // namespace neap::schedule
