// admin/rdb_export.h: one moment of a database, as a snapshot that Redis and Valkey load.
#pragma once

#include "admin/cluster.h"
#include "transfer/scratch.h"

namespace neap::admin {

// Both calls may block.
struct ExportTarget {
  std::string place;  // For purges to name.
  std::function<Result<>(std::string_view)> append;
  // Makes the bytes durable, in place of whatever was there.
  std::function<Result<>()> commit = [] { return Result<>(); };
  bool for_valkey = false;  // Whose form to use where Redis and Valkey differ.
};

struct ExportSummary {
  Instant moment{};
  std::uint64_t keys = 0;
  std::uint64_t bytes = 0;
  std::vector<std::string> needs;  // Sentences on what it takes to load it, beyond the usual.
};

// It copies the moment's files to the scratch first, so the hosts do no more than for a backup.
Task<Result<ExportSummary>> ExportRdb(Cluster& cluster, std::string name, ExportTarget target,
                                      transfer::Scratch& scratch);

}  // namespace neap::admin
