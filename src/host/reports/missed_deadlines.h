// host/reports/missed_deadlines.h: records that a replica on this host was past its purge deadline.
//
// A rewrite's lateness counts from its database's return to service, and says nothing of a replica
// that was away. Without these rows, a missed deadline would leave no trace once it was made good.
#pragma once

#include "host/reports/rewrite_log.h"
#include "replication/replicas.h"

namespace neap::host {

// Runs for ever. Start it as soon as the replicas are open, before they have caught up.
Task<> RecordMissedDeadlines(replication::Replicas& replicas,
                             std::function<void(RecordedRewrite)> record_row);

}  // namespace neap::host
