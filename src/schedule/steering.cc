#include "schedule/steering.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"
#include "base/checksum.h"
#include "base/random.h"

namespace neap::schedule {
namespace {

constexpr double kGoldenStep = 0.6180339887498949;
constexpr double kEagerFraction = 0.5;
constexpr double kLazyFraction = 0.025;
constexpr double kLongestCatchUp = 0.56;

double Wrap(double turns) { return turns - std::floor(turns); }

}  // namespace

double Phase(const Identity& identity, std::string_view family) {
  return Random(Checksum(family, identity.phase_seed)).Fraction();
}

SliceState FirstSlice(Instant oldest_write) { return {.purged_through = oldest_write}; }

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
                   const DatabaseState& database)
    : identity_(identity),
      phase_(Phase(identity, family)),
      interval_(interval),
      database_(database) {
  NEAP_CHECK(interval > 0s);
}

Instant Steering::Deadline(const SliceState& slice) const {
  return slice.purged_through + interval_;
}

double Steering::SlicePhase(const SliceState& slice) const {
  if (slice.number == 0) return phase_;
  return Wrap(phase_ + Random(identity_.copy_seed).Fraction() + slice.number * kGoldenStep);
}

Instant Steering::Steered(const SliceState& slice) const {
  const double position =
      ToSeconds(slice.purged_through.time_since_epoch() % interval_) / ToSeconds(interval_);
  const double gap = Wrap(position - SlicePhase(slice));
  return Deadline(slice) - Scale(interval_, gap * (slice.eager ? kEagerFraction : kLazyFraction));
}

Instant Steering::Trigger(const SliceState& slice) const {
  const Duration overdue = database_.returned - Deadline(slice);
  if (overdue <= 0s) return Steered(slice);
  const Duration window = std::min(overdue, Scale(interval_, kLongestCatchUp));
  return database_.returned + Scale(window, SlicePhase(slice));
}

SliceState Steering::Rewritten(std::span<const SliceState> inputs, Instant purged_through,
                               Cause cause, const Replies& replies) const {
  NEAP_CHECK(!inputs.empty());
  const SliceState& heir = *std::ranges::min_element(inputs, {}, &SliceState::number);
  const bool eager = cause == Cause::kPeriodic ? heir.eager : replies.refusals > 0;
  return {.number = heir.number, .purged_through = purged_through, .eager = eager};
}

DatabaseState Resume(const DatabaseState& stored, const Identity& identity, Duration interval,
                     std::span<const FamilySlices> families, Instant now) {
  if (now < stored.returned + Scale(interval, kLongestCatchUp)) return stored;
  for (const FamilySlices& family : families) {
    const Steering steering(identity, family.name, interval, stored);
    for (const SliceState& slice : family.slices) {
      if (steering.Deadline(slice) < now) return {.returned = now};
    }
  }
  return stored;
}

}  // namespace neap::schedule
