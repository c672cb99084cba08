#include "schedule/attendance.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/checksum.h"
#include "base/codec.h"

namespace neap::schedule {
namespace {

// Since the phases last moved, other than by a change of interval. Zero if that is long ago.
Duration SteeredFor(const DatabaseState& stored, const Timeline& time, Instant now) {
  const CatchUp* change = stored.change();
  if (change != nullptr && change->attended == 0s) return {};
  const Duration since = std::max<Duration>(time.In(now) - time.In(stored.resumed), 1us) +
                         (change != nullptr ? change->attended : Duration{});
  return since < 2 * time.cycle() ? since : Duration{};
}

bool AnyMissed(const DatabaseState& stored, const Identity& identity, Duration interval,
               std::span<const FamilySlices> families, const PoolClock* clock) {
  return std::ranges::any_of(families, [&](const FamilySlices& family) {
    const Steering steering(identity, family.name, interval, stored, clock);
    return std::ranges::any_of(family.slices, std::bind_front(&Steering::Missed, &steering));
  });
}

}  // namespace

Basis BasisOf(const Identity& identity, Duration interval, const PoolClock* clock,
              Instant pool_resumed) {
  const std::string hours = clock != nullptr ? Encode(clock->hours()) : "";
  return {interval, Checksum(Encode(identity) + hours), pool_resumed};
}

std::optional<Absence> Attendance::Follow(const DatabaseState& stored, const Conditions& given,
                                          Instant now) {
  const bool starting = !planned_;
  if (starting) planned_ = stored.basis.value_or(given.basis);
  if (given.paused) {
    if (!since_) witnessed_ = true;
    // Tenants write in a pause, so the log does not tell a new primary when it began.
    since_ = starting ? Instant{} : since_.value_or(now);
    return std::nullopt;
  }
  const Basis before = *std::exchange(planned_, given.basis);
  const std::optional<Instant> since = std::exchange(since_, {});
  if (!since && before == given.basis) return std::nullopt;

  const bool unseen_pause = starting && before.pool_resumed != given.basis.pool_resumed;
  const bool witnessed = std::exchange(witnessed_, false) || !since;
  return Absence{.since = unseen_pause ? Instant{} : since.value_or(now),
                 .paused_until = starting && !stored.basis ? given.basis.pool_resumed : Instant{},
                 .witnessed = witnessed,
                 .cut = before.interval - given.basis.interval,
                 .new_phases = before.phases != given.basis.phases,
                 .basis = given.basis};
}

DatabaseState Resume(const DatabaseState& stored, const Identity& identity, Duration interval,
                     std::span<const FamilySlices> families, Instant now, const Absence& absence,
                     const PoolClock* clock) {
  const auto earliest = [&](const DatabaseState& database, auto of) {
    Instant least = Instant::max();
    for (const FamilySlices& family : families) {
      const Steering steering(identity, family.name, interval, database, clock);
      for (const SliceState& slice : family.slices)
        least = std::min(least, std::invoke(of, steering, slice));
    }
    return least;
  };
  const Timeline time(interval, clock, stored.setback.offset);
  const Duration negligible = Scale(time.cycle(), kNegligibleOutage);

  // The database was away at least since its first missed trigger, unless it was there and refused.
  const Instant missed = std::min(earliest(stored, &Steering::Trigger), now);
  const bool witnessed = absence.witnessed && !absence.new_phases;
  const bool whole = absence.new_phases || missed < absence.paused_until;
  const Instant left = std::min(witnessed ? absence.since
                                : whole   ? missed
                                          : std::max(absence.since, missed),
                                now);
  const Duration outage = time.In(now) - time.In(left - std::max(absence.cut, Duration{}));

  DatabaseState next{stored.resumed, stored.catch_ups, absence.basis, stored.job_bytes_per_s,
                     stored.setback};
  CatchUps current(stored.current().begin(), stored.current().end());
  const bool moved = absence.cut != 0s || (absence.new_phases && outage > negligible);
  if (moved) next = {now, {}, absence.basis, stored.job_bytes_per_s, stored.setback};
  if (absence.cut != 0s && (absence.witnessed || absence.basis)) {
    next.catch_ups = {BeginChange(time, now, absence.cut)};
    if (absence.basis) next.catch_ups[0].attended = SteeredFor(stored, time, now);
  }

  const Instant first = earliest(next, &Steering::Steered);
  // A longer interval has put its triggers off by as much, and those of a load by more.
  const auto any_waits = [&] {
    return first + std::min(absence.cut, Duration{}) <= current.back().returned ||
           (absence.cut <= 0s && !absence.new_phases &&
            AnyMissed(stored, identity, interval + absence.cut, families, clock));
  };
  if (!current.empty() && Rest(current.back(), time, left) >= 0s && any_waits()) {
    CatchUpOn(current, time, left, now, outage);
  } else if (outage > negligible && (first < now || moved)) {
    std::optional<Duration> at_most;
    if (absence.basis && !moved) at_most = time.In(now) - time.In(std::min(absence.since, left));
    current = {BeginCatchUp(time, now, outage, witnessed, at_most)};
  } else {
    return next;
  }
  // Lots go on being drawn, whatever else is caught up meanwhile. A cut's catch-up stands for both.
  if (const CatchUp* change = next.change()) {
    const DatabaseState alone{next.resumed, current};
    if (current.size() > 1 || alone.change() == nullptr) current.insert(current.begin(), *change);
    current[0].attended = change->attended;
  }
  next.catch_ups = std::move(current);
  return next;
}

}  // namespace neap::schedule
