// base/histogram.h: how long something takes, in fixed buckets. A plain struct for base/codec.h.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "base/time.h"

namespace neap {

struct Histogram {
  static constexpr std::array<Duration, 16> kBounds = {100us, 250us,  500us, 1ms,   2500us, 5ms,
                                                       10ms,  25ms,   50ms,  100ms, 250ms,  500ms,
                                                       1s,    2500ms, 5s,    10s};

  void Add(Duration taken) {
    ++counts[std::ranges::lower_bound(kBounds, taken) - kBounds.begin()];
    sum += taken;
  }

  void Add(const Histogram& other) {
    std::ranges::transform(counts, other.counts, counts.begin(), std::plus());
    sum += other.sum;
  }

  // One for each bound, which it includes, and one for all that is longer.
  std::vector<std::uint64_t> counts = std::vector<std::uint64_t>(kBounds.size() + 1);
  Duration sum{};
};

}  // namespace neap
