#include "schedule/steering.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

#include "base/check.h"
#include "base/checksum.h"
#include "base/random.h"

namespace neap::schedule {
namespace {

// Multiples of the golden ratio fill a circle evenly, however many there are.
constexpr double kGoldenStep = 0.6180339887498949;

// The share of its gap that a slice closes in one cycle. Closing more would crowd the pool when
// steering begins.
constexpr double kSteerFraction = 0.6;
constexpr double kCrampedFraction = 0.45;

// In intervals: what a drifting slice saves in each cycle, and the most that it keeps. Gaps average
// a half, so it wastes half of what it spends. That must stay under 2%, even while bursts that have
// just begun are using up a whole fleet's savings.
constexpr double kSavedPerCycle = 0.03;
constexpr double kMostSaved = 0.075;

// In intervals: how long the pool must have been calm before a drifting slice steers again.
// Steering home costs half a rewrite, which is 2% of the long patience.
constexpr double kShortPatience = 2.5;
constexpr double kLongPatience = 25;

// A pool of twice the average load clears a whole fleet in half an interval. This leaves it room.
constexpr double kLongestWait = 0.57;
// A catch-up's window, in intervals, grows with the outage.
constexpr double kShortestWindow = 0.03;
constexpr double kWindowPerOutage = 1.5;
// A backlog shorter than this needs no spreading.
constexpr double kNegligible = 0.005;
// Outages can put a slice off no more often than this.
constexpr std::size_t kMostCatchUps = 3;

double Wrap(double turns) { return turns - std::floor(turns); }

bool Drifts(const SliceState& slice) { return slice.pace != Pace::kSteering; }

// Plans for all that is missed by `now`. `catch_ups` has those that are still unfinished.
void CatchUpOn(std::vector<CatchUp>& catch_ups, Duration interval, Instant now, Duration outage) {
  const Duration window =
      std::min(Scale(interval, kShortestWindow) + Scale(outage, kWindowPerOutage),
               Scale(interval, kLongestWait));
  if (catch_ups.empty()) return catch_ups.push_back({now, window});
  const Duration rest = catch_ups.back().end() - now;
  if (outage > Scale(interval, kNegligible) && catch_ups.size() < kMostCatchUps) {
    // The earlier window stood still while the database was away.
    catch_ups.push_back({now, std::max(window, rest + outage)});
  } else if (rest > 0s) {
    // This puts nothing off, so it need not count.
    if (catch_ups.size() > 1) catch_ups.pop_back();
    catch_ups.push_back({now, rest});
  }
}

// The least that `of` gives for any slice.
template <class Of>
auto Least(const DatabaseState& database, const Identity& identity, Duration interval,
           std::span<const FamilySlices> families, Of of) {
  auto least = std::invoke_result_t<Of, Steering, SliceState>::max();
  for (const FamilySlices& family : families) {
    const Steering steering(identity, family.name, interval, database);
    for (const SliceState& slice : family.slices) {
      least = std::min(least, std::invoke(of, steering, slice));
    }
  }
  return least;
}

}  // namespace

double Phase(const Identity& identity, std::string_view family) {
  return Random(Checksum(family, identity.phase_seed)).Fraction();
}

SliceState FirstSlice(Instant oldest_write) {
  return {.purged_through = oldest_write, .family_created = oldest_write};
}

std::vector<SliceState> SplitOff(const SliceState& first, std::size_t count,
                                 std::span<const std::uint32_t> taken) {
  // The lowest free numbers keep the fan even, however slices have come and gone.
  std::vector<bool> used(taken.size() + count);
  for (const std::uint32_t number : taken) {
    if (number < used.size()) used[number] = true;
  }
  std::vector<SliceState> more;
  for (std::uint32_t number = 0; more.size() < count; ++number) {
    if (!used[number]) more.emplace_back(first).number = number;
  }
  return more;
}

Steering::Steering(const Identity& identity, std::string_view family, Duration interval,
                   DatabaseState database)
    : phase_(Phase(identity, family)),
      fan_turn_(Random(identity.copy_seed).Fraction()),
      interval_(interval),
      database_(std::move(database)) {
  NEAP_CHECK(interval > 0s);
}

double Steering::SlicePhase(const SliceState& slice) const {
  if (slice.number == 0) return phase_;
  // A statement of its own, so that no compiler fuses it with the sum and rounds differently.
  const double steps = slice.number * kGoldenStep;
  return Wrap(phase_ + fan_turn_ + steps);
}

Duration Steering::Gap(const SliceState& slice, Instant time) const {
  const Duration gap = (time.time_since_epoch() - Scale(interval_, SlicePhase(slice))) % interval_;
  return gap < 0s ? gap + interval_ : gap;
}

// A burst may have hit many tenants at once, so the cycle after one is where spreading pays. In any
// other it spends only what it could not keep.
Duration Steering::Spending(const SliceState& slice) const {
  const Duration most = Scale(interval_, kMostSaved);
  if (slice.displaced == slice.purged_through) return std::min(slice.credit, most);
  return std::clamp(slice.credit - most, Duration{}, Scale(interval_, kSavedPerCycle));
}

Instant Steering::Aim(const SliceState& slice) const {
  const Instant deadline = Deadline(slice);
  // A slice that resumes with only part of its cycle left steers by only that part, and more
  // gently: all that resumed with it are reaching back into the same short stretch.
  const double room =
      std::clamp(ToSeconds(deadline - database_.resumed) / ToSeconds(interval_), 0.0, 1.0);
  if (Drifts(slice)) {
    const double fraction = ToSeconds(Spending(slice)) / ToSeconds(interval_);
    return deadline - Scale(Gap(slice, slice.purged_through), fraction * room);
  }
  const double fraction = std::lerp(kCrampedFraction, kSteerFraction, room);
  const Duration step = Scale(Gap(slice, slice.purged_through - slice.credit), fraction * room);
  return deadline - (slice.credit + step) % interval_;
}

Instant Steering::Steered(const SliceState& slice) const {
  return std::min(Aim(slice), Deadline(slice));
}

bool Steering::IsLongest(const CatchUp& catch_up) const {
  return catch_up.window >= Scale(interval_, kLongestWait);
}

// A slice whose phase comes round soon enough just waits for it. The others missed theirs lately,
// and mirror that into the same stretch. Since phases are even, so are the waits.
Duration Steering::Wait(const SliceState& slice) const {
  const CatchUp& catch_up = database_.catch_ups.back();
  const Duration missed = Gap(slice, catch_up.returned);
  Duration wait = interval_ - missed;
  // What an interrupted catch-up left may lie anywhere, and only the longest window mirrors it all.
  if (database_.catch_ups.size() == 1 || IsLongest(catch_up)) {
    wait = std::min(wait, Scale(missed, kLongestWait / (1 - kLongestWait)));
  }
  if (wait <= catch_up.window) return wait;
  return Scale(catch_up.window, Random(missed.count()).Fraction());
}

Instant Steering::Trigger(const SliceState& slice) const {
  const Instant steered = Steered(slice);
  if (steered > Returned()) return steered;
  const Instant turn = Returned() + Wait(slice);
  return Deadline(slice) > Returned() ? std::min(turn, Deadline(slice)) : turn;
}

// The slice now lies at a time as good as any, and chasing its phase would be waste.
SliceState Steering::Displaced(SliceState slice) const {
  // But a fleet's first load comes all at once, and its slices must not stay together.
  if (slice.purged_through - slice.family_created < interval_) {
    slice.credit = {};
    return slice;
  }
  if (!Drifts(slice)) slice.credit = Scale(interval_, kMostSaved);
  const Duration undisturbed = slice.purged_through - slice.displaced;
  if (undisturbed > interval_ || !Drifts(slice)) {
    slice.pace = undisturbed < Scale(interval_, kLongPatience) ? Pace::kRestless : Pace::kDrifting;
  }
  slice.displaced = slice.purged_through;
  return slice;
}

// Whether the writes that displaced it also flooded the pool, and seem to be over.
bool Steering::LeftInHerd(const SliceState& slice, const Load& load) const {
  const double patience = slice.pace == Pace::kRestless ? kLongPatience : kShortPatience;
  return load.since_flood && *load.since_flood > Scale(interval_, patience) &&
         *load.since_flood < slice.purged_through - slice.displaced;
}

SliceState Steering::Rewritten(std::span<const SliceState> inputs, Instant purged_through,
                               Cause cause, const Load& load) const {
  NEAP_CHECK(!inputs.empty());
  const SliceState& before = *std::ranges::min_element(inputs, {}, &SliceState::number);
  SliceState after = before;
  after.purged_through = purged_through;
  if (cause != Cause::kPeriodic) return Displaced(after);

  const bool caught_up = Trigger(before) != Steered(before);
  const bool long_outage =
      caught_up && std::ranges::any_of(database_.catch_ups,
                                       [&](const CatchUp& each) { return IsLongest(each); });
  if (long_outage || LeftInHerd(after, load)) after.pace = Pace::kSteering;
  if (Drifts(after)) {
    const Duration kept = std::min(before.credit - Spending(before), Scale(interval_, kMostSaved));
    after.credit = kept + Scale(interval_, kSavedPerCycle);
  } else if (inputs.size() > 1) {
    after.credit = {};
  } else if (caught_up || Drifts(before)) {
    // A catch-up orders slices by phase, so part of the way back would fold them onto each other.
    after.credit = Gap(after, purged_through);
  } else {
    after.credit = purged_through - Aim(before);
  }
  return after;
}

DatabaseState Resume(const DatabaseState& stored, const Identity& identity, Duration interval,
                     std::span<const FamilySlices> families, Instant now, Instant last_active) {
  const auto least = [&](const DatabaseState& database, auto of) {
    return Least(database, identity, interval, families, of);
  };
  // The database was away at least since its first missed trigger, unless it was there and refused.
  const Instant left = std::max(least(stored, &Steering::Trigger), last_active);
  const Duration outage = now - std::min(left, now);
  const Duration negligible = Scale(interval, kNegligible);
  const auto lag = [](const Steering& steering, const SliceState& slice) {
    return steering.Steered(slice) - steering.Deadline(slice);
  };
  const bool begins = stored.resumed == Instant{} && least(stored, lag) < -negligible;
  const bool interrupted =
      outage > 0s && !stored.catch_ups.empty() && stored.catch_ups.back().end() > now;
  if (outage <= negligible && !begins && !interrupted) return stored;

  DatabaseState next{.resumed = now, .catch_ups = stored.catch_ups};
  const Instant first = least(next, &Steering::Steered);
  std::erase_if(next.catch_ups, [&](const CatchUp& earlier) { return earlier.returned < first; });
  if (first <= now) CatchUpOn(next.catch_ups, interval, now, outage);
  return next;
}

}  // namespace neap::schedule
