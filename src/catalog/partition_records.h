// catalog/partition_records.h: the records of one partitioned database, in the catalog.
//
// etcd takes 128 operations in a transaction, so no change covers all partitions at once. Each is
// decided in the first's record, and then carried to the others: see control/partition_keeper.h.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "catalog/catalog.h"

namespace neap::catalog {

// `first`, and then those of its other partitions that have records, by number. For an ordinary
// database that is its own record alone.
Task<Result<std::vector<Database>>> ReadPartitions(Catalog& catalog, Database first);

// Does `step` for every partition, and returns their records as it has left them. A child that is
// added meanwhile may copy a parent that has yet to have its turn, so `step` is then called again
// with the new ones, until there are none. Any later child copies a parent that has had it.
using PartitionsStep = std::function<Task<Result<>>(std::span<Database>)>;
Task<Result<std::vector<Database>>> CoverPartitions(Catalog& catalog, Database first,
                                                    PartitionsStep step);

// For a name that the catalog lacks: the partitions that a rebuild has put back without their
// first.
Task<Result<std::vector<Database>>> ReadLeftoverPartitions(Catalog& catalog, std::string name);

// Catalog::Create adds a new partition only between the creation of its first and this call, and
// never once the catalog has been lost. So none appears after a drop, or in place of a lost one.
Task<Result<>> EndCreation(Catalog& catalog, DbId first);

}  // namespace neap::catalog
