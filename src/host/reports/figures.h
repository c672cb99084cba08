// host/reports/figures.h: sums over a host's databases, so that what leaves it doesn't grow with
// them. Each lets tenants in between.
#pragma once

#include "host/api.h"
#include "host/reports/rewrite_log.h"
#include "host/reports/slices.h"
#include "replication/replicas.h"

namespace neap::host {

// All but the first are of the databases that the host leads.
struct Census {
  std::uint64_t waiting_replicas = 0;  // They neither serve nor back a primary.
  std::uint64_t degraded = 0;
  std::uint64_t slowed = 0;
  std::uint64_t late = 0;
  std::uint64_t bytes = 0;
  std::uint64_t due_bytes = 0;
  std::uint64_t catch_up_bytes = 0;
  double oldest_purge = 0;  // The age of the least purged slice, in intervals.
};

Task<> VisitReplicas(replication::Replicas& replicas,
                     std::function<void(const replication::Replica&)> visit);

// Of all shards. The next two are of one.
Task<Census> TakeCensus(replication::Replicas& replicas);

Task<Result<Outlook>> LookAhead(replication::Replicas& replicas, Forecast request);
Task<Result<std::vector<ListedFamily>>> ListFamilies(replication::Replicas& replicas);
Task<Result<Review>> LookBack(RewriteLog& log, ReviewRewrites request);

}  // namespace neap::host
