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

Reading Estimate::Hear(Uptime now, const Reading& own, std::span<const Reading> peers) {
  const Duration elapsed = now - std::exchange(reckoned_, now);
  earliest_ += AtLeast(elapsed);
  if (latest_) *latest_ += AtMost(elapsed);
  if (peers.empty()) return {earliest_, latest_.value_or(std::max(earliest_, own.latest))};

  // Two clocks outvote the reckoning.
  const auto outvoted = [&](bool (Estimate::*outside)(const Reading&) const) {
    const auto disagrees = std::bind_front(outside, this);
    return std::ranges::count_if(peers, disagrees) + (disagrees(own) ? 1 : 0) >= 2;
  };
  const Reading heard = Compare(own, peers);
  if (outvoted(&Estimate::Ahead)) latest_.reset();
  earliest_ = outvoted(&Estimate::Behind) ? heard.earliest : std::max(earliest_, heard.earliest);
  latest_ = std::max(earliest_, std::min(latest_.value_or(heard.latest), heard.latest));
  return {earliest_, *latest_};
}

bool Estimate::Behind(const Reading& clock) const { return clock.latest + kSlack < earliest_; }

bool Estimate::Ahead(const Reading& clock) const {
  return latest_ && clock.earliest - kSlack > *latest_;
}

// The earliest is this host's time if a second clock agrees, but no more than the leeway past that.
// Otherwise it is the latest that two clocks have passed.
Reading Estimate::Compare(const Reading& own, std::span<const Reading> peers) const {
  const auto [first, second] = Highest(peers, &Reading::earliest);
  const auto [first_late, second_late] = Highest(peers, &Reading::latest);
  const bool seconded = own.earliest <= first + kTolerance;
  const Instant agreed = seconded ? std::clamp(own.earliest, second, first + kLeeway) : first;
  if (peers.size() > 1) return {agreed, std::clamp(own.latest, second_late, first_late)};

  const bool own_wrong = Behind(own) || Ahead(own);
  if (own_wrong == (Behind(peers[0]) || Ahead(peers[0]))) {
    return {agreed, std::max(own.latest, first_late)};
  }
  Rare<"clock: the time since boot decided between two clocks">();
  return own_wrong ? peers[0] : own;
}

}  // namespace neap::clock
