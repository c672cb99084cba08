// schedule/attendance.h: when a database has to plan its schedule anew, and what it plans.
//
// A restart, a pause of the pool and a change of interval are all one thing: an absence, in which
// triggers passed unheeded. Engines and the simulator both decide with this, and with nothing else.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "schedule/steering.h"

namespace neap::schedule {

[[nodiscard]] Basis BasisOf(const Identity& identity, Duration interval, const PoolClock* clock,
                            Instant pool_resumed);

struct Absence {
  // The latest time at which the database is known to have been asking for its rewrites.
  Instant since{};
  // A trigger from before this may have passed in a pause, whatever `since` says.
  Instant paused_until{};
  // It began at exactly `since`, and for the whole fleet.
  bool witnessed = false;
  Duration cut{};              // From the interval. Negative if that grew.
  bool new_phases = false;     // For any other reason.
  std::optional<Basis> basis;  // To store.
};

// One for each spell as a database's primary.
class Attendance {
 public:
  struct Conditions {
    Basis basis;
    bool paused = false;
  };

  // `last_active` is the latest time at which the database is known to have been serving.
  explicit Attendance(Instant last_active) : since_(last_active) {}

  // Call at the start, and whenever the conditions may have changed. Returns an absence once it is
  // over, so never in a pause. Give that to Resume.
  [[nodiscard]] std::optional<Absence> Follow(const DatabaseState& stored, const Conditions& given,
                                              Instant now);

 private:
  std::optional<Basis> planned_;
  std::optional<Instant> since_;  // Of an absence that is not over.
  bool witnessed_ = false;
};

struct FamilySlices {
  std::string_view name;
  std::span<const SliceState> slices;
};

// If the result differs from `stored`, store it before asking for any periodic rewrite. After a
// brief absence it seldom does. Unless the phases have moved, only triggers that have passed do.
[[nodiscard]] DatabaseState Resume(const DatabaseState& stored, const Identity& identity,
                                   Duration interval, std::span<const FamilySlices> families,
                                   Instant now, const Absence& absence,
                                   const PoolClock* clock = nullptr);

}  // namespace neap::schedule
