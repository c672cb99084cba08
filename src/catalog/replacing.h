// catalog/replacing.h: puts a copy in the place of a database, under its name. A rewind does this.
//
// One swap drops the original and names the copy as its replacement. That decides it, and anyone
// may then finish it. Both are first partitions, if they have any.
#pragma once

#include "catalog/catalog.h"
#include "catalog/partitions.h"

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

// The deciding swap, of `original` for `dropped`. It needs the copy's claim to that very record,
// and marks it as won, so that the copy's own hosts can prove the swap. It fails as SwapWhile does.
Task<Result<>> SwapForClaimant(Catalog& catalog, Database original, Database dropped, DbId copy_id,
                               std::function<Result<>(const Database&)> check);

// Gives the original's name to its replacement, and returns that. The original must no longer be
// able to serve. Any number of callers may do this at once.
Task<Result<Database>> PassNameOn(Catalog& catalog, DbId original);

// After a rebuild, which puts tombstones back without their names. It does nothing to a name that
// is taken.
Task<Result<>> KeepNameForHeir(Catalog& catalog, Database original);

// The database that a name stands for, even if that was dropped. From a rewind's deciding swap on,
// that is the copy, which for a moment has yet to get the name.
Task<Result<Database>> Resolve(Catalog& catalog, std::string name);
// The same, but kUnavailable for that moment.
Task<Result<Database>> ResolveOnceNamed(Catalog& catalog, std::string name);
[[nodiscard]] Failure AwaitsItsName(std::string_view name);

// Whether a partition was dropped in favour of a copy. Only the first names that, but all have had
// their writes stopped.
[[nodiscard]] inline bool WasReplaced(const Database& record) {
  return record.dropped && (record.archiving.replaced_by ||
                            (record.id != WholeId(record) && !record.archiving.stopped_by.empty()));
}

}  // namespace neap::catalog
