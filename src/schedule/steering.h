// schedule/steering.h: when a slice's next rewrite starts. docs/scheduler.md explains the rule.
//
// Pure functions, so a simulation can cover a year without waiting. An engine stores the two state
// structs in its manifest without looking inside, except at `purged_through` and `number`.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "clock/setback.h"
#include "schedule/advice.h"
#include "schedule/catch_up.h"
#include "schedule/identity.h"
#include "schedule/pool_clock.h"

namespace neap::schedule {

// Stored with each slice.
struct SliceState {
  // Its place in the family's fan. Unique among the family's live slices, and reused afterwards.
  std::uint32_t number = 0;
  Instant purged_through{};
  // While it steers, how long after its aim the last rewrite came, which the next takes back. While
  // it drifts, the advised fraction, as a share of the interval.
  Duration credit{};
  std::uint8_t drifts = 0;  // Not zero if writes displaced it, and may again.
  Instant born{};
  Instant loaded{};  // When a load began that it is part of, until its first periodic rewrite.

  bool operator==(const SliceState&) const = default;
};

// What a schedule was planned for. It lets a new primary tell what changed before it came.
struct Basis {
  Duration interval{};
  std::uint64_t phases = 0;  // A hash of all else that places them: the identity, and office hours.
  Instant pool_resumed{};    // It names the last pause. By the operator's clock, so it is no time.

  bool operator==(const Basis&) const = default;
};

// Stored once for each database. A new database has the default.
struct DatabaseState {
  static constexpr std::size_t kFieldsInV2 = 2;

  // The catch-up that began when the interval changed, if slices go to their new phases by lot. Its
  // window is empty unless that was a cut.
  [[nodiscard]] const CatchUp* change() const;
  // The latest catch-up, finished or not.
  [[nodiscard]] std::span<const CatchUp> current() const;

  Instant resumed{};   // When the phases last moved. Steering reaches back no further.
  CatchUps catch_ups;  // The change, if there is one, and then the current, unless it is the same.
  std::optional<Basis> basis;         // From format 3.
  std::uint64_t job_bytes_per_s = 0;  // From format 3: see JobSize::measured_bytes_per_s.
  clock::Setback setback;             // From format 3.

  bool operator==(const DatabaseState&) const = default;
};

enum class Cause : std::uint8_t {
  kPeriodic,  // Its trigger came.
  kWrites,    // It outgrew its size limit, or is mostly dead.
  kErasure,   // An operator asked.
};

// The point in the interval, in [0, 1), that a family's first slice steers to.
[[nodiscard]] double Phase(const Identity& identity, std::string_view family);

// The state of a family's first slice.
[[nodiscard]] SliceState FirstSlice(Instant oldest_write);

// States for `count` more slices, cut from the same output as `first`. `family` has all of the
// family's slices that remain, `first` among them, in any order. `gone_by` is when all of their
// keys will have expired, if they will.
[[nodiscard]] std::vector<SliceState> SplitOff(SliceState first, std::size_t count,
                                               std::span<const SliceState> family,
                                               Duration interval,
                                               std::optional<Instant> gone_by = {});

// One family's schedule. Cheap to make; make another when any argument changes.
class Steering {
 public:
  Steering(const Identity& identity, std::string_view family, Duration interval,
           DatabaseState database, const PoolClock* clock = nullptr);

  [[nodiscard]] Instant Deadline(const SliceState& slice) const {
    return slice.purged_through + time_.interval();
  }
  // When its lateness starts to count, which is what the pool orders rewrites by.
  [[nodiscard]] Instant Due(const SliceState& slice) const;
  // The point in the interval, in [0, 1), that the slice steers to.
  [[nodiscard]] double SlicePhase(const SliceState& slice) const;
  // When that last comes round before `time`.
  [[nodiscard]] Instant PhaseBefore(const SliceState& slice, Instant time) const;
  // Where steering alone puts the next rewrite: after `purged_through`, and by the deadline.
  [[nodiscard]] Instant Steered(const SliceState& slice) const;
  // Whether that passed in an outage, so that the slice has a turn in a catch-up.
  [[nodiscard]] bool Missed(const SliceState& slice) const;
  // When to first ask the pool. It may have passed. It is after the deadline only for a slice that
  // has a turn in a catch-up.
  [[nodiscard]] Instant Trigger(const SliceState& slice) const;
  // How long it is past both its deadline and its turn. An outage excuses only what it caused.
  [[nodiscard]] Duration HeldUp(const SliceState& slice, Instant now) const;

  // What to tell the worker of a rewrite that takes its inputs at `now`.
  [[nodiscard]] Drift DriftOf(const SliceState& slice, Instant now, Cause cause) const;
  // The state of a rewrite's first output. There are several inputs when slices join.
  [[nodiscard]] SliceState Rewritten(std::span<const SliceState> inputs, Instant purged_through,
                                     Cause cause, const Advice& advice) const;

  [[nodiscard]] const Timeline& time() const { return time_; }

 private:
  // These go by `time_`. The gap is from when the slice's phase last came round until `time`.
  [[nodiscard]] Duration Gap(const SliceState& slice, Instant time) const;
  [[nodiscard]] double Fraction(const SliceState& slice, Instant end) const;
  [[nodiscard]] Instant Aim(const SliceState& slice) const;
  [[nodiscard]] bool IsNew(const SliceState& slice, Instant now) const;
  [[nodiscard]] bool LeavesItsLoad(const SliceState& slice) const;
  [[nodiscard]] Duration RoomAfterChange(const SliceState& slice) const;
  [[nodiscard]] bool Stranded(const SliceState& slice) const;
  [[nodiscard]] bool KeepsItsPlace(const SliceState& missed) const;

  double phase_;
  double fan_turn_;
  double band_;
  Timeline time_;
  DatabaseState database_;
};

}  // namespace neap::schedule
