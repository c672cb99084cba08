// schedule/steering.h: when a slice's next rewrite starts. docs/scheduler.md explains the rule.
//
// Pure functions, so a simulation can cover a year without waiting. An engine stores the two state
// structs in its manifest without looking inside, except at `purged_through` and `number`.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "schedule/identity.h"
#include "schedule/load.h"

namespace neap::schedule {

// Stored with each slice.
struct SliceState {
  // Its place in the family's fan. Unique among the family's live slices, and reused afterwards.
  std::uint32_t number = 0;
  Instant purged_through{};
  bool eager = true;

  bool operator==(const SliceState&) const = default;
};

// Stored once for each database. A new database has the default.
struct DatabaseState {
  Instant returned{};

  bool operator==(const DatabaseState&) const = default;
};

enum class Cause : std::uint8_t {
  kPeriodic,  // Its trigger came.
  kWrites,    // It outgrew its size limit.
  kErasure,   // An operator asked.
};

// What the pool replied to one job.
struct Replies {
  std::uint32_t refusals = 0;  // Failed attempts count too.
  Load load;                   // From the worker that ran it.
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
           const DatabaseState& database);

  [[nodiscard]] Instant Deadline(const SliceState& slice) const;

  // When to first ask the pool. It may have passed.
  [[nodiscard]] Instant Trigger(const SliceState& slice) const;

  // The state of a rewrite's first output. There are several inputs when slices join.
  [[nodiscard]] SliceState Rewritten(std::span<const SliceState> inputs, Instant purged_through,
                                     Cause cause, const Replies& replies) const;

 private:
  [[nodiscard]] Instant Steered(const SliceState& slice) const;
  [[nodiscard]] double SlicePhase(const SliceState& slice) const;

  Identity identity_;
  double phase_;
  Duration interval_;
  DatabaseState database_;
};

struct FamilySlices {
  std::string_view name;
  std::span<const SliceState> slices;
};

// Call when the database returns to service, and when its interval changes. If the result differs
// from `stored`, store it before asking for any periodic rewrite. It rarely differs unless
// something is overdue.
[[nodiscard]] DatabaseState Resume(const DatabaseState& stored, const Identity& identity,
                                   Duration interval, std::span<const FamilySlices> families,
                                   Instant now);

}  // namespace neap::schedule
