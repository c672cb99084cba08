// admin/backup_owner.h: which database a backup belongs to. A name proves nothing, since it can be
// used again.
#pragma once

#include <optional>

#include "admin/backup_folder.h"
#include "admin/cluster.h"

namespace neap::admin {

// The one that the folder names. Version 0.1 named none, so then it is this cluster's database that
// the backup was made from, if that can be proved.
Task<Result<std::optional<DbId>>> FindOwner(Cluster& cluster, BackupFolder& folder,
                                            const BackupIndex& index);

// For a database that is restored from the backup in the place of its dropped owner. The id itself
// shows that, since a rebuilt catalog may remember neither the restore nor the drop.
[[nodiscard]] DbId MakeHeirId(const BackupIndex& index, Random& random);

// A rebuilt catalog can't tell a database that was dropped from one of another cluster.
enum class Ownership : std::uint8_t { kNo, kYes, kIfOriginalWasDropped };

// Whether `record` may replace the backup. `owner` is the one that the folder names.
Task<Result<Ownership>> Owns(Cluster& cluster, const catalog::Database& record,
                             const BackupIndex& index, std::optional<DbId> owner);

}  // namespace neap::admin
