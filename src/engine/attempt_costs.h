// engine/attempt_costs.h: what both an Attempt's reads and its scans pay for putting keys in order.
#pragma once

#include <cstddef>

#include "base/ids.h"
#include "base/meter.h"

namespace neap::engine {

// What the smallest writes take up when indexing them is a tenth of a millisecond of work.
inline constexpr std::size_t kUnindexedBytes = 8 * kKiB;

inline Task<> PayForOrdering(Meter& meter) {
  meter.Spend(100 * kOperationCost);
  if (meter.ShouldRest()) co_await meter.Rest();
}

}  // namespace neap::engine
