// admin/partitions.h: lets an operation treat the partitions of a database as one.
//
// An ordinary database counts here as having one partition, itself. See catalog/partitions.h.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "admin/cluster.h"
#include "catalog/partitions.h"

namespace neap::admin {

// By number, and never empty. Some may be missing, even the first: see CheckComplete.
using Partitions = std::vector<catalog::Database>;

// Of the last database to have had the name, even if it was dropped.
Task<Result<Partitions>> FindLatestPartitions(Cluster& cluster, std::string name);
// Of a live database. With a name such as "big:3", only that one.
Task<Result<Partitions>> FindPartitions(Cluster& cluster, std::string name);

// Why a live database is not all there, as a clause with its remedy. Empty if it is. `present` are
// the numbers of its live records, and `lowest` the first of those.
[[nodiscard]] std::string WhyIncomplete(const catalog::Database& lowest,
                                        std::span<const std::uint32_t> present);
[[nodiscard]] Result<> CheckComplete(std::span<const catalog::Database> partitions);

// For an operation that knows nothing of partitions. `what` is its name, such as "a backup".
[[nodiscard]] Result<> CheckNotPartitioned(const catalog::Database& record, std::string_view what);

// Side by side, until one fails.
Task<Result<>> ForEachPartition(std::size_t count, std::function<Task<Result<>>(std::size_t)> step);

// Carries a change from the first's record to all others, and returns them.
Task<Result<Partitions>> Spread(Cluster& cluster, catalog::Database first);

}  // namespace neap::admin
