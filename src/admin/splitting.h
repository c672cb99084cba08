// admin/splitting.h: giving a database more partitions while it serves.
//
// The command only records how many are wanted. The controller and the replicas do the rest, even
// if it is cut off. See docs/splitting.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "admin/partitions.h"

namespace neap::admin {

// What is absent stays as it is.
struct PartitionsChange {
  std::optional<std::uint32_t> count;
  std::optional<bool> automatic;
  std::optional<std::uint64_t> partition_bytes;

  bool operator==(const PartitionsChange&) const = default;
};

// Fails if the change could suit no database.
[[nodiscard]] Result<> CheckPartitionsChange(Cluster& cluster, const PartitionsChange& change);

// Fails if it does not suit this one, or its hosts lack room. It changes nothing.
Task<Result<>> CheckCanSplit(Cluster& cluster, catalog::Database first, PartitionsChange change);

// An ordinary database becomes a partitioned one. Returns once all that are wanted serve.
Task<Result<Partitions>> ChangePartitions(Cluster& cluster, std::string name,
                                          PartitionsChange change);

}  // namespace neap::admin
