// admin/backup_loss.h: how much of a folder's backup the one that is to replace it lacks.
//
// Sizes of files say nothing of that: deleted keys stay in them until a rewrite, and new keys can
// take the place of lost ones. So both backups are read, key by key.
#pragma once

#include <cstdint>
#include <string>

#include "admin/backup_folder.h"
#include "admin/cluster.h"

namespace neap::admin {

// A large collection counts with all of the entries that its members take.
struct Weight {
  std::uint64_t entries = 0;
  std::uint64_t bytes = 0;  // Of keys and values, uncompressed.
};

struct BackupLoss {
  // By the measure that gives more. From 0 to 1.
  [[nodiscard]] double share() const;

  std::string family;  // Empty for the whole database.
  Weight held;         // By the earlier backup, less what has expired since.
  Weight lost;         // Of that: keys that are gone, and what the others have shrunk by.
};

// That of the whole database, or of one family that is not small if its share is greater. The
// folder has the files of both. kDamaged if one of them is missing or can't be read.
Task<Result<BackupLoss>> MeasureLoss(Cluster& cluster, BackupFolder& folder,
                                     const BackupIndex& earlier, const BackupIndex& later);

}  // namespace neap::admin
