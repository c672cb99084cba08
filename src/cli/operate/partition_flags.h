// cli/operate/partition_flags.h: --partitions and --partition-size, for `db create` and `db set`.
#pragma once

#include <string>

#include "admin/splitting.h"
#include "cli/command.h"

namespace neap::cli {

void AddPartitionFlags(CLI::App& command, admin::PartitionsChange& change);

// Checks that the change can be made, and asks before an ordinary database is given partitions.
Task<Result<>> AgreeToSplit(admin::Cluster& cluster, std::string name,
                            admin::PartitionsChange change, bool yes);

// For a new database.
[[nodiscard]] Result<> CheckFlags(const admin::PartitionsChange& given);

}  // namespace neap::cli
