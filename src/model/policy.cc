#include "model/policy.h"

#include <bit>

#include "base/random.h"

namespace neap::model {
namespace {

constexpr double kJitter = 0.25;
constexpr double kFixedFraction = 0.33;

// Since `phase` of `period` last came round.
Duration Since(Instant time, Duration period, double phase) {
  return ((time.time_since_epoch() - Scale(period, phase)) % period + period) % period;
}

}  // namespace

std::string_view RuleName(Rule rule) {
  constexpr std::array<std::string_view, kRules.size()> kNames = {"steer", "none", "jitter",
                                                                  "fixed"};
  return kNames[static_cast<std::size_t>(rule)];
}

Instant Policy::Trigger(const schedule::Steering& steering, const schedule::SliceState& slice,
                        Instant anchor) const {
  if (rule == Rule::kSteer) return steering.Trigger(slice);
  const Instant deadline = steering.Deadline(slice);
  if (rule == Rule::kNone) return deadline;

  const Duration interval = deadline - slice.purged_through;
  const double phase = steering.SlicePhase(slice);
  if (rule == Rule::kJitter) {
    Random random(std::bit_cast<std::uint64_t>(phase) + deadline.time_since_epoch().count());
    return deadline - Scale(interval, fraction.value_or(kJitter) * random.Fraction());
  }
  if (deadline <= anchor) return anchor + interval / 4 - Since(anchor, interval / 4, phase);
  const Instant pulled =
      deadline - Scale(Since(deadline, interval, phase), fraction.value_or(kFixedFraction));
  return pulled >= anchor ? pulled : anchor + Scale(deadline - anchor, phase);
}

}  // namespace neap::model
