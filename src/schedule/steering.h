// schedule/steering.h: when a slice's next rewrite starts. docs/scheduler.md explains the rule.
//
// Pure functions, so a simulation can cover a year without waiting. An engine stores the two state
// structs in its manifest without looking inside, except at `purged_through` and `number`.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "schedule/identity.h"
#include "schedule/load.h"

namespace neap::schedule {

enum class Pace : std::uint8_t {
  kSteering,  // It closes most of its gap in each cycle.
  kDrifting,  // Writes displaced it and may again, so it closes only what it has saved for.
  kRestless,  // They did so more than once. It drifts, and is slower to stop.
};

// Stored with each slice.
struct SliceState {
  // Its place in the family's fan. Unique among the family's live slices, and reused afterwards.
  std::uint32_t number = 0;
  Instant purged_through{};
  // Time that it may go early by. While it steers, this is how long after its aim the last rewrite
  // came (negative if the clock went back), and the next trigger takes all of it back. While it
  // drifts, this is what it has saved up.
  Duration credit{};
  Pace pace = Pace::kSteering;
  Instant displaced{};  // When writes or an erasure last had it rewritten.
  Instant family_created{};

  bool operator==(const SliceState&) const = default;
};

// Slices whose triggers passed before `returned` ask within `window` after it.
struct CatchUp {
  [[nodiscard]] Instant end() const { return returned + window; }

  Instant returned{};
  Duration window{};

  bool operator==(const CatchUp&) const = default;
};

// Stored once for each database. A new database has the default.
struct DatabaseState {
  Instant resumed{};               // Steering reaches back no further than this.
  std::vector<CatchUp> catch_ups;  // The last is in force. It interrupted the others.

  bool operator==(const DatabaseState&) const = default;
};

enum class Cause : std::uint8_t {
  kPeriodic,  // Its trigger came.
  kWrites,    // It outgrew its size limit.
  kErasure,   // An operator asked.
};

// The point in the interval, in [0, 1), that a family's first slice steers to.
[[nodiscard]] double Phase(const Identity& identity, std::string_view family);

// The state of a family's first slice.
[[nodiscard]] SliceState FirstSlice(Instant oldest_write);

// States for `count` more slices, cut from the same output as `first`. `taken` has the numbers of
// all of the family's slices that remain, `first` among them, in any order.
[[nodiscard]] std::vector<SliceState> SplitOff(const SliceState& first, std::size_t count,
                                               std::span<const std::uint32_t> taken);

// One family's schedule. Cheap to make; make another when any argument changes.
class Steering {
 public:
  Steering(const Identity& identity, std::string_view family, Duration interval,
           DatabaseState database);

  [[nodiscard]] Instant Deadline(const SliceState& slice) const {
    return slice.purged_through + interval_;
  }

  // When its lateness starts to count, which is what the pool orders rewrites by.
  [[nodiscard]] Instant Due(const SliceState& slice) const {
    return std::max(Deadline(slice), Returned());
  }

  // The point in the interval, in [0, 1), that the slice steers to.
  [[nodiscard]] double SlicePhase(const SliceState& slice) const;

  // Where steering alone puts the next rewrite: after `purged_through`, and by the deadline.
  [[nodiscard]] Instant Steered(const SliceState& slice) const;

  // When to first ask the pool. It may have passed. It is after the deadline only for a slice that
  // was overdue when its database returned to service.
  [[nodiscard]] Instant Trigger(const SliceState& slice) const;

  // The state of a rewrite's first output. There are several inputs when slices join. `load`
  // is from the worker that ran it.
  [[nodiscard]] SliceState Rewritten(std::span<const SliceState> inputs, Instant purged_through,
                                     Cause cause, const Load& load) const;

 private:
  // When the latest catch-up began, if there is one.
  [[nodiscard]] Instant Returned() const {
    return database_.catch_ups.empty() ? Instant::min() : database_.catch_ups.back().returned;
  }
  // From the last time that the slice's phase came round until `time`.
  [[nodiscard]] Duration Gap(const SliceState& slice, Instant time) const;
  // What a drifting slice's next trigger takes from its savings.
  [[nodiscard]] Duration Spending(const SliceState& slice) const;
  [[nodiscard]] Instant Aim(const SliceState& slice) const;
  [[nodiscard]] SliceState Displaced(SliceState slice) const;
  [[nodiscard]] bool LeftInHerd(const SliceState& slice, const Load& load) const;
  [[nodiscard]] bool IsLongest(const CatchUp& catch_up) const;
  [[nodiscard]] Duration Wait(const SliceState& slice) const;

  double phase_;
  double fan_turn_;
  Duration interval_;
  DatabaseState database_;
};

struct FamilySlices {
  std::string_view name;
  std::span<const SliceState> slices;
};

// Call when the database returns to service. `last_active` is the latest time at which it is known
// to have been serving. If the result differs from `stored`, store it before asking for any
// periodic rewrite. After a brief absence it seldom does.
[[nodiscard]] DatabaseState Resume(const DatabaseState& stored, const Identity& identity,
                                   Duration interval, std::span<const FamilySlices> families,
                                   Instant now, Instant last_active);

// The state to store when the interval changes.
[[nodiscard]] inline DatabaseState Retimed(Instant now) { return {.resumed = now}; }

}  // namespace neap::schedule
