// host/custody/better_copy.h: the proof that a replica which is no longer wanted may erase itself.
#pragma once

#include "replication/replica.h"

namespace neap::host {

// Whether `host`, of the record's in-sync set, has stored that record, and has all of its files and
// a log that is current or goes at least as far. Its copy of each file at stake that it still needs
// must also be read. One that does not answer, or does not finish, has shown nothing.
Task<bool> HasBetterCopy(const replication::Replica& leaver, NodeName host,
                         replication::Stake stake);

}  // namespace neap::host
