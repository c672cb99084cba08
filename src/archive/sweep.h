// archive/sweep.h: deletes those of a database's objects that archive/window.h finds due.
#pragma once

#include "archive/api.h"
#include "archive/vault.h"
#include "archive/window.h"

namespace neap::archive {

// Most requests that got no answer have arrived by then, so it is time to tidy up after them. No
// claim rests on that: see Vault::Put.
inline constexpr Duration kLatestArrival = 2min;

// The time of day, even if this host's clock is wrong.
using TellTime = std::function<Task<Instant>()>;

struct Swept {
  Contents contents;  // What is left.
  Holding holding;    // If it can't be shown what has gone, this says why, and claims nothing.
};

// Any host may do it at any time. `now` is a time of day. It fails only if there is no listing.
Task<Result<Swept>> Sweep(const Vault& vault, DbId db, Terms terms, Instant now);

}  // namespace neap::archive
