// admin/copying_partitions.h: a new database with partitions, from one moment of another.
//
// Clones and restores differ only in where each partition gets its files. The copy has no password
// until all of them serve, so nobody can have used an unfinished one.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "admin/creating.h"
#include "catalog/partitions.h"

namespace neap::admin {

struct PartitionedCopy {
  // As for an ordinary database: its name, passwords, templates, and the settings of the whole.
  catalog::Database draft;
  std::uint64_t source = 0;  // As for BeginCopy.
  catalog::Partitioning partitioning;
  // By number. Each partition takes its phases, and its request for a purge, from these.
  std::vector<engine::Settings> originals;
  // Succeeds once that partition's data is safe on its in-sync replicas.
  std::function<Task<Result<>>(std::size_t number, DbId id)> fill;
  std::size_t fills_at_once = catalog::kPartitionsAtOnce;
  PasswordsOf today;  // Asked once they all serve. Without it, the draft's passwords stand.
};

// The first partition of the copy of `source` that has that name, if the name is in use. Fails if
// any other database has it.
Task<Result<std::optional<catalog::Database>>> FindCopy(Cluster& cluster, std::string name,
                                                        std::uint64_t source);

// As FindCopy, but it drops an unfinished one, for a source whose moment can't be had again.
Task<Result<std::optional<catalog::Database>>> DropUnfinishedCopy(Cluster& cluster,
                                                                  std::string name,
                                                                  std::uint64_t source);

// It goes on with an unfinished copy only if `resume`, for which `source` must stand for one
// moment. A copy that was finished earlier `existed`.
Task<Result<Created>> CopyPartitions(Cluster& cluster, PartitionedCopy copy, bool resume);

}  // namespace neap::admin
