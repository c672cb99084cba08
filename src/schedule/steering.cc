#include "schedule/steering.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "base/check.h"
#include "base/checksum.h"
#include "base/random.h"

namespace neap::schedule {
namespace {

// Multiples of the golden ratio fill a circle evenly, however many there are.
constexpr double kGoldenStep = 0.6180339887498949;

// The share of its gap that a slice closes in one cycle. The way home is extra work, so a fleet
// that is spread takes it slowly, and more so as steering begins. Slices that were loaded together
// are a herd, which lands on the pool at one over its fraction.
constexpr double kUsualFraction = 0.6;
constexpr double kFirstFraction = 0.4;
constexpr double kNewFraction = 0.97;

// What SliceState::drifts becomes once a slice has taken its one step to flatten a herd. Version
// 0.1 stored 1 and 2.
constexpr std::uint8_t kFlattened = 3;
// Until then it counts its periodic rewrites, from the next number on, up to three.
constexpr std::uint8_t kLongAdrift = kFlattened + 3;
// In intervals: a slice that aims this near its phase has a place worth going back to.
constexpr double kNear = 0.05;
// The pool's clock rounds, so a slice that asks at its phase may seem to have just missed it.
constexpr Duration kRounding = 100us;

// New slices are a load, and not steady growth, if enough of a family is born within this share of
// an interval.
constexpr double kTogether = 0.05;
constexpr std::size_t kFewestInALoad = 4;
constexpr std::size_t kMostForEachInALoad = 8;
// A slice whose keys expire is taken to vanish within this many times what they have left.
constexpr double kLivesToVanish = 1.25;

double Wrap(double turns) { return turns - std::floor(turns); }

// How much earlier than in this cycle a slice with that gap goes in the next, if it is nearly
// there.
Duration LastStep(Duration gap, const Timeline& time) {
  return gap < Scale(time.cycle(), kNear) ? Scale(gap, kUsualFraction) : Duration{};
}

// Those that are left of a load have phases close together, so those can't spread them.
double Lot(double phase, Instant drawn) {
  return Random(std::bit_cast<std::uint64_t>(phase) ^ drawn.time_since_epoch().count()).Fraction();
}

}  // namespace

const CatchUp* DatabaseState::change() const {
  const bool kept = !catch_ups.empty() && catch_ups[0].in_order && catch_ups[0].returned == resumed;
  return kept ? catch_ups.data() : nullptr;
}

std::span<const CatchUp> DatabaseState::current() const {
  return std::span(catch_ups).subspan(change() != nullptr && catch_ups.size() > 1 ? 1 : 0);
}

double Phase(const Identity& identity, std::string_view family) {
  return Random(Checksum(family, identity.phase_seed)).Fraction();
}

SliceState FirstSlice(Instant oldest_write) {
  return {.purged_through = oldest_write, .born = oldest_write, .loaded = oldest_write};
}

std::vector<SliceState> SplitOff(SliceState first, std::size_t count,
                                 std::span<const SliceState> family, Duration interval,
                                 std::optional<Instant> gone_by) {
  const Instant now = first.born = first.purged_through;
  std::size_t births = count;
  std::vector<bool> used(family.size() + count);
  for (const SliceState& slice : family) {
    if (slice.number < used.size()) used[slice.number] = true;
    if (now - slice.born < Scale(interval, kTogether)) ++births;
  }
  const bool load = births >= std::max(kFewestInALoad, used.size() / kMostForEachInALoad);
  if (gone_by && *gone_by < now + interval) {
    // Files that expire whole need no rewrite, however many there are, so steering would be waste.
    // But new keys may keep the slices alive, so a load spreads over the time after that.
    const Duration after = interval - Scale(std::max(*gone_by - now, Duration{}), kLivesToVanish);
    first = {.purged_through = now,
             .credit = load ? std::max(after, Duration{}) : Duration{},
             .drifts = 1,
             .born = now};
  } else if (load) {
    first = {.purged_through = now, .born = now, .loaded = now};
  }
  // The lowest free numbers keep the fan even, however slices have come and gone.
  std::vector<SliceState> more;
  for (std::uint32_t number = 0; more.size() < count; ++number) {
    if (!used[number]) more.emplace_back(first).number = number;
  }
  return more;
}

Steering::Steering(const Identity& identity, std::string_view family, Duration interval,
                   DatabaseState database, const PoolClock* clock)
    : phase_(Phase(identity, family)),
      fan_turn_(Random(identity.copy_seed).Fraction()),
      band_(identity.band),
      time_(interval, clock, database.setback.offset),
      database_(std::move(database)) {
  NEAP_CHECK(interval > 0s);
}

double Steering::SlicePhase(const SliceState& slice) const {
  // Statements of their own, so that no compiler fuses them with the sum and rounds differently.
  const double in_band = band_ * fan_turn_;
  const double steps = slice.number * kGoldenStep;
  return Wrap(slice.number == 0 ? phase_ + in_band : phase_ + fan_turn_ + steps);
}

Duration Steering::Gap(const SliceState& slice, Instant time) const {
  const Duration gap =
      (time.time_since_epoch() - Scale(time_.cycle(), SlicePhase(slice))) % time_.cycle();
  return gap < 0s ? gap + time_.cycle() : gap;
}

Instant Steering::PhaseBefore(const SliceState& slice, Instant time) const {
  return time_.Out(time_.In(time) - Gap(slice, time_.In(time)));
}

bool Steering::IsNew(const SliceState& slice, Instant now) const {
  return slice.drifts == 0 && now - slice.loaded < time_.interval();
}

bool Steering::LeavesItsLoad(const SliceState& slice) const {
  const Duration room =
      time_.In(slice.purged_through) + time_.cycle() - time_.In(database_.resumed);
  // Version 0.1 stored another time as `born`. Its slices keep their triggers, or many would have
  // missed them.
  return room > Scale(time_.cycle(), kNewFraction) && IsNew(slice, slice.purged_through) &&
         slice.born == slice.loaded;
}

// If the interval changed before a load had left its common deadline, what the rest of it has to
// spread over. Otherwise zero or less.
Duration Steering::RoomAfterChange(const SliceState& slice) const {
  const CatchUp* change = database_.change();
  if (change == nullptr || !IsNew(slice, slice.purged_through) || LeavesItsLoad(slice)) return {};
  const Duration age = time_.In(change->returned) - time_.In(slice.purged_through);
  // An older one was never spread by its phase, so its deadline may be anywhere.
  if (change->attended > 0s && age > change->attended + Scale(time_.cycle(), 1 - kNewFraction))
    return {};
  const Duration left = time_.cycle() - age;
  return std::min(left + CutBy(*change), Scale(time_.cycle(), kNewFraction));
}

// Whether it is left of a load that was catching up when the interval grew. The triggers that had
// spread them are gone, and their common deadline comes too soon, so they share the window by lot.
bool Steering::Stranded(const SliceState& slice) const {
  const CatchUp* change = database_.change();
  if (change == nullptr || change->window > 0s) return false;
  const CatchUp& first = database_.current().front();
  if (first.returned >= change->returned || slice.purged_through >= first.returned) return false;
  if (RoomAfterChange(slice) > 0s) return Rest(first, time_, Deadline(slice)) > 0s;
  // Once that deadline has passed, only turns that go by the trigger are lost.
  return first.in_order && Deadline(slice) <= change->returned &&
         IsNew(slice, slice.purged_through);
}

// Whether it takes its turn by its trigger and then goes back there, rather than to its phase. That
// is for triggers that are known to be spread, and to lie beside their phases: slices that went to
// those would land on neighbours that missed nothing.
bool Steering::KeepsItsPlace(const SliceState& missed) const {
  const CatchUp& first = database_.current().front();
  const CatchUp& last = database_.catch_ups.back();
  // After an outage of a whole cycle there are no such neighbours.
  const bool partial = (IsLong(last, time_) ? last : first).attended > 0s;
  if (missed.drifts != 0) return false;
  const CatchUp* change = database_.change();
  if (change == nullptr || IsLong(*change, time_) ||
      (IsNew(missed, missed.purged_through) && RoomAfterChange(missed) <= 0s))
    return partial && Steered(missed) > database_.resumed &&
           Gap(missed, Aim(missed)) < Scale(time_.cycle(), kNear);
  return first.returned < database_.resumed || !IsLong(first, time_) || partial;
}

// The share of its gap that the slice closes in the cycle that ends at `end`.
double Steering::Fraction(const SliceState& slice, Instant end) const {
  // A slice that resumes with only part of its cycle left steers by only that part.
  const double cycles = ToSeconds(end - time_.In(database_.resumed)) / ToSeconds(time_.cycle());
  const double room = std::clamp(cycles, 0.0, 1.0);
  if (slice.drifts != 0)
    return room * std::min(ToSeconds(slice.credit) / ToSeconds(time_.cycle()), 1.0);
  if (LeavesItsLoad(slice)) return kNewFraction;
  const CatchUp* change = database_.change();
  if (change != nullptr && (change->window > 0s || !IsNew(slice, slice.purged_through))) {
    const Duration to_phase = end - Gap(slice, end) - time_.In(change->returned);
    if (const auto lot = ByLot(*change, time_, to_phase, SlicePhase(slice))) return *lot;
  }
  return room * (room < 1 ? kFirstFraction : kUsualFraction);
}

Instant Steering::Aim(const SliceState& slice) const {
  const Instant end = time_.In(slice.purged_through) + time_.cycle();
  if (const Duration room = RoomAfterChange(slice); room > 0s)
    return end - Scale(room, Lot(SlicePhase(slice), database_.resumed));
  const Duration delay = slice.drifts != 0 ? Duration{} : slice.credit;
  return end - (delay + Scale(Gap(slice, end - delay), Fraction(slice, end))) % time_.cycle();
}

Instant Steering::Steered(const SliceState& slice) const {
  return std::min(time_.Out(std::min(Aim(slice), time_.Limit(slice.purged_through))),
                  Deadline(slice));
}

bool Steering::Missed(const SliceState& slice) const {
  if (database_.catch_ups.empty()) return false;
  return Steered(slice) <= database_.catch_ups.back().returned || Stranded(slice);
}

Instant Steering::Due(const SliceState& slice) const {
  if (database_.catch_ups.empty() || database_.catch_ups.back().in_order) return Deadline(slice);
  return std::max(Deadline(slice), database_.catch_ups.back().returned);
}

Instant Steering::Trigger(const SliceState& slice) const {
  if (!Missed(slice)) return Steered(slice);
  // Its deadline does not cut the wait short: deadlines can lie far closer together than phases.
  const CatchUp& last = database_.catch_ups.back();
  const Instant from = time_.In(last.returned);
  if (Stranded(slice))
    return time_.Out(from + Scale(last.window, Lot(SlicePhase(slice), last.returned)));
  const Duration since_trigger = from - time_.In(Steered(slice));
  const Duration since_place = KeepsItsPlace(slice)
                                   ? since_trigger + LastStep(Gap(slice, Aim(slice)), time_)
                                   : Gap(slice, from);
  const Straggler straggler{since_place, since_trigger,
                            slice.drifts != 0 && slice.drifts != kFlattened};
  return time_.Out(from + Wait(database_.current(), time_, straggler));
}

Duration Steering::HeldUp(const SliceState& slice, Instant now) const {
  const Instant deadline = Deadline(slice);
  if (!Missed(slice)) return now - deadline;
  const Duration waited = now - std::max(deadline, Trigger(slice));
  const CatchUp& first = database_.current().front();
  if (IsLong(first, time_)) return waited;
  // A window is longer than its outage, so the slice was late before that began.
  const Duration before = time_.In(first.returned) - first.window - time_.In(deadline);
  return before > 0s ? before + std::max(waited, Duration{}) : waited;
}

Drift Steering::DriftOf(const SliceState& slice, Instant now, Cause cause) const {
  const bool displaced = cause != Cause::kPeriodic && !IsNew(slice, now);
  if (!displaced && slice.drifts == 0) return {};
  return {ToSeconds(Gap(slice, time_.In(now))) / ToSeconds(time_.cycle()), displaced};
}

SliceState Steering::Rewritten(std::span<const SliceState> inputs, Instant purged_through,
                               Cause cause, const Advice& advice) const {
  NEAP_CHECK(!inputs.empty());
  const SliceState& before = *std::ranges::min_element(inputs, {}, &SliceState::number);
  const double gap = DriftOf(before, purged_through, cause).gap;
  SliceState after = before;
  after.purged_through = purged_through;
  after.credit = {};
  if (cause != Cause::kPeriodic) {
    // It now lies at a time as good as any, and chasing its phase would be waste.
    if (IsNew(before, purged_through)) return after;
    after.drifts = 1;
    after.credit = Scale(time_.cycle(), advice.ForDisplaced(gap));
    return after;
  }

  after.loaded = {};
  // The trigger that it missed is no place to go back to.
  if (Stranded(before)) return after;
  const bool missed = Missed(before);
  const bool by_phase = missed && !database_.catch_ups.back().in_order && !KeepsItsPlace(before);
  // A trigger from before the phases moved may be one that the whole fleet shares.
  const bool placed = Steered(before) > database_.resumed;
  if (advice.home || (by_phase && IsLong(database_.current().front(), time_))) after.drifts = 0;
  const Instant now = time_.In(purged_through);
  if (after.drifts == kFlattened) {
    // It has a place now, so it takes a delay back, as far as its phase.
    const double delay = ToSeconds(now - Aim(before)) / ToSeconds(time_.cycle());
    after.credit =
        Scale(time_.cycle(), delay >= gap ? 1 : std::max(delay / (gap + 1e-9), advice.adrift));
  } else if (after.drifts != 0) {
    // If workers and host have all restarted, only the slice knows how long ago the bursts were.
    Advice heeded = advice;
    if (advice.unsure && after.drifts == kLongAdrift) heeded.flatten = 1;
    const int counted = std::clamp<int>(after.drifts + 1, kFlattened + 1, kLongAdrift);
    after.drifts = heeded.flatten > 0 ? kFlattened : static_cast<std::uint8_t>(counted);
    after.credit = Scale(time_.cycle(), heeded.flatten > 0 ? heeded.ToFlatten(gap) : advice.adrift);
  } else if (inputs.size() == 1 && (by_phase || before.drifts != 0)) {
    // It is part of a herd, or of a catch-up in the order of phases, which part of the way back
    // would fold onto itself.
    after.credit = Gap(after, now + kRounding) - kRounding;
    // One that was nearly there goes back to where it was, in step with those that missed nothing.
    const Duration short_by = Gap(before, Aim(before));
    if (before.drifts == 0 && placed &&
        short_by < std::min(Scale(time_.cycle(), kNear), after.credit))
      after.credit -= short_by;
  } else if (inputs.size() == 1 && (!missed || placed || !database_.current().front().in_order ||
                                    Gap(before, Aim(before)) < Scale(time_.cycle(), kNear))) {
    // It takes its delay back, unless a cut left it overdue and so with no place in this cycle.
    const Duration early = LastStep(Gap(before, Aim(before)), time_) + kRounding;
    after.credit = (now + early - Aim(before)) % time_.cycle() - early;
  }
  return after;
}

}  // namespace neap::schedule
