// tests/host/shortest_interval.h: docs/promises.md keeps deadlines on slow disks and links from
// this interval up.
#pragma once

#include "base/time.h"

namespace neap::host {

inline constexpr Duration kShortestPromisedInterval = 20min;

}  // namespace neap::host
