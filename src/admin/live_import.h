// admin/live_import.h: a new database from a running Redis or Valkey, which it may go on following.
//
// The command connects as a replica. It imports the snapshot as it would a file, and meanwhile
// keeps the commands that follow, since the source would not. It relays those, and then the
// database's primary connects to the source itself: see feed/importer.h.
#pragma once

#include "admin/rdb_import.h"

namespace neap::admin {

struct ServerImported {
  catalog::Database record;
  std::optional<Imported> copied;   // Absent if an earlier run had done the copying.
  std::uint64_t backlog_bytes = 0;  // What the source keeps for a replica that has lost touch.
  // A sentence for each thing that the tenant may rely on there, and that does not come along.
  std::vector<std::string> warnings;
};

// With `follow` it returns once the primary has reached the source. If it is cut off it can be
// run again, unless it has partitions.
Task<Result<ServerImported>> ImportServer(Cluster& cluster, ImportRequest request,
                                          catalog::SourceServer server, bool follow,
                                          std::shared_ptr<transfer::Scratch> scratch);

// Waits until the database has all that the source has, and lets tenants write. It fails, changing
// nothing, if the source is still being written or the import has stopped. With `as_it_is` it asks
// the source nothing. It does no harm to a database that follows none.
Task<Result<catalog::Database>> FinishImport(Cluster& cluster, catalog::Database record,
                                             bool as_it_is);

// "follows 10.0.0.9:6379, and is read-only", or what is wrong.
[[nodiscard]] std::string DescribeImport(const catalog::LiveImport& live);

}  // namespace neap::admin
