// catalog/forerunners.h: what a database's own record says of those that rewinds have replaced.
//
// Commands and hosts follow a rewind through the tombstone of its original, which only the catalog
// keeps. So the heir's record, which its hosts store, has enough to make those again: a rebuild
// does that, and nothing else need know that the catalog was lost.
#pragma once

#include <span>

#include "catalog/catalog.h"

namespace neap::catalog {

// Each is some 40 bytes in every copy of the record, and in every object of its archive.
inline constexpr std::size_t kMostForerunners = 64;

[[nodiscard]] inline bool HasReplaced(const Database& heir, DbId id) {
  return !heir.archiving.replaces &&
         std::ranges::count(heir.archiving.forerunners, id, &Forerunner::id) > 0;
}

// The deciding swap sets this bit in the version of the copy's claim. No record's version has it.
inline constexpr std::uint64_t kClaimWon = std::uint64_t{1} << 63;

[[nodiscard]] inline bool WasWon(const NameClaim& claim) { return claim.version >= kClaimWon; }
[[nodiscard]] inline std::uint64_t ClaimedVersion(const NameClaim& claim) {
  return claim.version & ~kClaimWon;
}

// The first partitions of the databases that this one has replaced, directly or not, as far as the
// catalog has them. The latest comes first.
Task<Result<std::vector<Database>>> ReadForerunners(Catalog& catalog, Database record);

// When the tenant's database was created, before any rewind.
Task<Result<Instant>> FirstCreated(Catalog& catalog, Database record);

// `dropped` is what the original's record is about to become, still with its present version, and
// `earlier` are its own forerunners. It yields to another run of the rewind that has got further.
void ClaimName(Database& copy, const Database& dropped, std::span<const Database> earlier);
// Gives their lists to the heirs of rewinds from before format 7, which must be in force.
Task<Result<>> ListOldForerunners(Catalog& catalog);
// Takes back a claim to its name that can no longer succeed, lest a rebuild honour it.
Task<Result<>> WithdrawClaim(Catalog& catalog, Database original);

// For each partition of each that the heir lists. They name no hosts, and have no version.
[[nodiscard]] std::vector<Database> TombstonesOfForerunners(const Database& heir);

// Each partition of the databases that this one has replaced, or may have. Where a rebuild has left
// no tombstone, it gives one that any folder may have held.
Task<Result<std::vector<Database>>> ReadReplaced(Catalog& catalog, Database record);

}  // namespace neap::catalog
