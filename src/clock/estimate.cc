#include "clock/estimate.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/rare.h"

namespace neap::clock {
namespace {

// The highest two of the clocks' readings, at one of their ends.
std::pair<Instant, Instant> Highest(std::span<const Reading> clocks, Instant Reading::* end) {
  std::pair highest(Instant::min(), Instant::min());
  for (const Reading& clock : clocks) {
    highest.second = std::max(highest.second, std::min(highest.first, clock.*end));
    highest.first = std::max(highest.first, clock.*end);
  }
  return highest;
}

}  // namespace

Reading Estimate::Hear(Uptime now, const Reading& own, std::span<const Reading> peers,
                       Instant passed) {
  const Duration elapsed = now - std::exchange(reckoned_, now);
  earliest_ += AtLeast(elapsed);
  if (peers.empty()) {
    earliest_ = std::max(earliest_, passed);
    return {earliest_, std::max(earliest_, own.latest)};
  }

  // Two clocks outvote the reckoning.
  const auto behind = std::bind_front(&Estimate::Behind, this);
  const bool outvoted = std::ranges::count_if(peers, behind) + (behind(own) ? 1 : 0) >= 2;
  const Reading heard = Compare(own, peers);
  split_ = peers.size() == 1 && Behind(own) == Behind(peers[0]) &&
           abs(own.latest - peers[0].latest) > kSlack;
  known_ = known_ || !split_;
  earliest_ = outvoted ? heard.earliest : std::max(earliest_, heard.earliest);
  return {earliest_, std::max(earliest_, heard.latest)};
}

bool Estimate::Behind(const Reading& clock) const { return clock.latest + kSlack < earliest_; }

// The earliest is this host's time if a second clock agrees, but no more than the leeway past that.
// Otherwise it is the latest that two clocks have passed.
Reading Estimate::Compare(const Reading& own, std::span<const Reading> peers) const {
  const auto [first, second] = Highest(peers, &Reading::earliest);
  const auto [first_late, second_late] = Highest(peers, &Reading::latest);
  const bool seconded = own.earliest <= first + kTolerance;
  const Instant agreed = seconded ? std::clamp(own.earliest, second, first + kLeeway) : first;
  if (peers.size() > 1) return {agreed, std::clamp(own.latest, second_late, first_late)};

  const bool own_wrong = Behind(own);
  if (own_wrong == Behind(peers[0])) return {agreed, std::max(own.latest, first_late)};
  Rare<"clock: the time since boot decided between two clocks">();
  return own_wrong ? peers[0] : own;
}

}  // namespace neap::clock
