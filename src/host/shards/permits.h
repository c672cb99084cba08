// host/shards/permits.h: divides among a host's shards what bounds its work at any one time, such
// as elections, handovers and uploads to the archive.
#pragma once

#include <cstddef>
#include <vector>

#include "base/task.h"

namespace neap::host {

class ShardSet;

// The shards that are `busy` get equal parts of what the others leave. Each has at least one
// permit, so the parts pass the total only if that is under the number of shards.
[[nodiscard]] std::vector<std::size_t> DividePermits(std::size_t total,
                                                     const std::vector<bool>& busy);

// On the main loop, whose own permits are the host's totals, and have no other use.
Task<> KeepPermitsDivided(ShardSet& shards);

}  // namespace neap::host
