// admin/archive_restore.h: a new database from a moment in the archive.
#pragma once

#include "admin/backup.h"
#include "archive/route.h"

namespace neap::admin {

struct ArchiveRestore {
  std::string name;
  // It may have been dropped. Of several that have had this name, it is the one that had it `at`.
  std::string source;
  std::optional<Instant> at;
  std::optional<std::string> password;
};

// As Restore, of that time, or else of the newest moment that the archive has.
Task<Result<Restored>> RestoreFromArchive(Cluster& cluster, archive::OpenStore open_store,
                                          ArchiveRestore request,
                                          AskAboutExpiries ask = CheckAnswered);

// ---- Its steps, which rewinds and the restore of a site share.

// Whether it is a copy that has yet to get its data.
[[nodiscard]] bool NeverServed(const catalog::Database& copy);
Task<Result<archive::Vault>> OpenOwnArchive(Cluster& cluster, archive::OpenStore open_store);
// The records that have had its name since that time, the latest first.
Task<Result<std::vector<catalog::Database>>> BearersSince(Cluster& cluster,
                                                          catalog::Database latest,
                                                          std::optional<Instant> at);
// If the archive has yet to reach that time, the database's primary is asked to catch up.
Task<Result<archive::Routes>> FindMoment(Cluster& cluster, const archive::Vault& vault,
                                         catalog::Database source, std::optional<Instant> at);
// The moment that `copy` was restored to, if that was from the archive of `source`.
Task<Result<std::optional<Instant>>> RestoredMoment(Cluster& cluster, DbId copy, DbId source);

struct RestoreTarget {
  std::string name;
  std::optional<std::string> password;
  // If given, the copy has its settings and passwords, and its part in the archive.
  std::optional<catalog::Database> model;
  std::string place;  // See Restorable.
};
Task<Result<Restored>> RestoreMoment(Cluster& cluster, const archive::Vault& vault,
                                     archive::Routes routes, RestoreTarget target,
                                     AskAboutExpiries ask = CheckAnswered);

}  // namespace neap::admin
