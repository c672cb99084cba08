// catalog/replacing.h: puts a copy in the place of a database, under its name. A rewind does this.
//
// One swap drops the original and names the copy as its replacement. That decides it, and anyone
// may then finish it. Both are first partitions, if they have any.
#pragma once

#include "catalog/catalog.h"

namespace neap::catalog {

// What the copy is called until then.
[[nodiscard]] std::string NameOfReplacement(DbId original);

// Ends a rewind's stop of one partition's writes, unless the database has been dropped. Returns
// whether it did. The first partition's stop ends first, so that this rewind can no longer drop it.
Task<Result<bool>> ResumeWrites(Catalog& catalog, Database partition, std::uint64_t rewind);

// As Catalog::Swap, but only while the record of `other` passes `check`. kUnavailable if either
// record has changed.
Task<Result<>> SwapWhile(Catalog& catalog, Database current, Database next, DbId other,
                         std::function<Result<>(const Database&)> check);

// Gives the original's name to its replacement, and returns that. The original must no longer be
// able to serve. Any number of callers may do this at once.
Task<Result<Database>> PassNameOn(Catalog& catalog, DbId original);

// Each partition of the databases that this one has replaced, directly or not. A rebuilt catalog
// may have forgotten them.
Task<Result<std::vector<Database>>> ReadReplaced(Catalog& catalog, Database record);

}  // namespace neap::catalog
