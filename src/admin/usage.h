// admin/usage.h: what tenants are doing now, and what they have used, summed over the hosts.
#pragma once

#include "admin/cluster.h"
#include "host/reports/usage_api.h"

namespace neap::admin {

// For a command that may have no catalog. It learns the hosts and their format from themselves.
Task<Result<>> MeetHosts(Cluster& cluster);

struct Top {
  Duration time{};  // That the counts are for.
  // The busiest first.
  std::vector<host::NamedTraffic> databases;
  std::vector<host::NamedTraffic> hosts;
  std::vector<NodeName> missing_hosts;
};

Task<Result<Top>> WatchTop(Cluster& cluster, Duration time, std::uint32_t most_databases);

// Absent if nothing was timed. Within its bucket it is an estimate.
[[nodiscard]] std::optional<Duration> Percentile(const Histogram& times, double share);

struct FleetUsage {
  std::vector<host::UsageRow> rows;  // By name. Dropped databases have theirs too.
  std::vector<NodeName> missing_hosts;
  bool checked = false;              // Against the catalog's index of sheets.
  std::vector<host::Day> lost_days;  // Those of which a part was left out, by accepting a loss.
};

// Gives it to three hosts, or to all that answer. They pass it on to those that should keep it.
Task<Result<>> StoreSheet(Cluster& cluster, host::Sheet sheet);
// From now on the copy's usage goes in the row of `earlier`, whose place it takes.
Task<Result<>> NoteLineage(Cluster& cluster, DbId copy, const catalog::Database& earlier);

// The id that stands for a database all its life: the one that it had before any rewind, and at
// any site that it was restored from.
Task<Result<DbId>> TenantId(Cluster& cluster, catalog::Database record);

// Of the days from `first` up to `end`, which is excluded. It fails rather than leave out more than
// the last moments of a host that does not answer, unless it is to accept a loss.
Task<Result<FleetUsage>> SumUsage(Cluster& cluster, host::Day first, host::Day end,
                                  bool accept_loss = false);

// For a host that is draining, and runs that version.
Task<Result<>> CheckUsageHasLeft(Cluster& cluster, NodeName host, std::string version);

}  // namespace neap::admin
