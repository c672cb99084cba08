// host/better_copy.h: the proof that a replica which is no longer wanted may erase itself.
#pragma once

#include "replication/context.h"

namespace neap::host {

// Whether another host of the record's in-sync set has stored that record, and has all of its files
// and a log that is current or goes at least as far as `last`. One that does not answer has shown
// nothing. A replica that was away may have the last sound copy of a file, so that host then reads
// its own first.
Task<bool> HasBetterCopy(replication::Context& context, catalog::Database record,
                         replication::Position last, std::optional<Instant> away_since);

}  // namespace neap::host
