// admin/lost_rewinds.h: the part of a rebuild that puts back what the catalog knew of rewinds.
#pragma once

#include <map>

#include "admin/strays.h"

namespace neap::admin {

// The tombstones of what rewinds have replaced, as their heirs' records prove them, that the
// catalog lacks. They are later than any record that a host has.
[[nodiscard]] std::map<DbId, catalog::Database> LostTombstones(const Survey& survey,
                                                               const Strays& strays, Instant now);

// For the record from a host that missed the rewind. It keeps its holders.
void TakeEndFrom(const catalog::Database& tombstone, catalog::Database& record);

// Once the records are back, lets each rewind that was decided go on to its end.
Task<Result<>> ResumeRewinds(Cluster& cluster, const Survey& survey);

}  // namespace neap::admin
