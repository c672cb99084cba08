// admin/archiving.h: setting up the archive, asking what it holds, and erasing from it now.
//
// All of this goes through the hosts, so the operator's machine need not reach the store.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "admin/survey.h"
#include "archive/api.h"
#include "purge/elsewhere.h"

namespace neap::admin {

// What is absent stays as it is.
struct ArchiveChange {
  std::optional<catalog::ArchiveStore> store;  // Giving it turns the archive on.
  std::string key;                             // Goes with `store`.
  std::optional<Duration> keep;
  std::optional<Duration> every;
  bool off = false;
  bool emptied = false;  // The operator's word that all that `store` had is destroyed.
};

[[nodiscard]] Result<> CheckChange(Cluster& cluster, const ArchiveChange& change);

struct ArchivePlan {
  catalog::ClusterSettings before;
  catalog::ClusterSettings after;
};

// Fails unless every host that answers can use the store. It changes no setting.
Task<Result<ArchivePlan>> PlanArchive(Cluster& cluster, ArchiveChange change);
Task<Result<catalog::ClusterSettings>> StoreArchive(Cluster& cluster, ArchivePlan plan);
// Both.
Task<Result<catalog::ClusterSettings>> SetArchive(Cluster& cluster, ArchiveChange change);

[[nodiscard]] Result<catalog::Archive> RequireArchive(const catalog::ClusterSettings& settings);

enum class Evidence : std::uint8_t {
  kPrimariesWord,  // The store is listed only for databases that no primary speaks for.
  kListing,
};

// One for each record. It claims nothing where there is no answer.
using Holdings = std::map<DbId, archive::Holding>;
Task<Holdings> AskArchive(Cluster& cluster, catalog::Archive archive,
                          std::vector<catalog::Database> records, Evidence evidence);

// Of all databases in the survey, those that have been erased too.
[[nodiscard]] std::vector<catalog::Database> AllRecords(const Survey& survey);

// Adds what the archive has of every database, or else of that one and its kin.
Task<> AddArchived(Cluster& cluster, const Survey& survey, purge::Kinship& kinship,
                   const catalog::Database* only = nullptr);

// Gives up the moments that may have anything deleted before that, by the database's time, and
// returns once they are gone. The database must be purged that far, or dropped.
Task<Result<>> EraseFromArchive(Cluster& cluster, DbId id, Instant before);
// The same for all that is left of the dropped databases that have had that name.
Task<Result<>> EraseDroppedFromArchive(Cluster& cluster, std::string name);
// Only stores that wish, which the controller carries out. Returns the databases.
Task<Result<std::vector<DbId>>> AskToEraseDropped(Cluster& cluster, std::string name);

// One try at having a whole database archived up to now. Returns a moment that stands for that.
// Each try begins afresh, so a slow store needs one that may take `longer`.
Task<Result<Instant>> ArchivePresent(Cluster& cluster, DbId first, Duration longer = {});
// Before a drop or a split, after which the last writes could not be restored. It does not wait
// long.
Task<> ArchiveLastWrites(Cluster& cluster, DbId first);

}  // namespace neap::admin
