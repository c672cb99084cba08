// host/better_copy.h: the proof that a replica which is no longer wanted may erase itself.
#pragma once

#include "replication/context.h"

namespace neap::host {

// Whether `host`, of the record's in-sync set, has stored that record, and has all of its files and
// a log that is current or goes at least as far. It must also read its copy of each file at stake
// that it still needs. One that does not answer, or does not finish, has shown nothing.
Task<bool> HasBetterCopy(replication::Context& context, NodeName host, replication::Stake stake);

}  // namespace neap::host
