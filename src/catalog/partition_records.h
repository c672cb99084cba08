// catalog/partition_records.h: the records of one partitioned database, in the catalog.
//
// etcd takes 128 operations in a transaction, so no change covers all partitions at once. Each is
// decided in the first's record, and then carried to the others: see control/partition_keeper.h.
#pragma once

#include <string>
#include <vector>

#include "catalog/catalog.h"

namespace neap::catalog {

// `first`, and then those of its other partitions that have records, by number. For an ordinary
// database that is its own record alone.
Task<Result<std::vector<Database>>> ReadPartitions(Catalog& catalog, Database first);

// For a name that the catalog lacks: the partitions that a rebuild has put back without their
// first.
Task<Result<std::vector<Database>>> ReadLeftoverPartitions(Catalog& catalog, std::string name);

// Catalog::Create adds a new partition only between the creation of its first and this call, and
// never once the catalog has been lost. So none appears after a drop, or in place of a lost one.
Task<Result<>> EndCreation(Catalog& catalog, DbId first);

}  // namespace neap::catalog
