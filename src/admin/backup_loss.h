// admin/backup_loss.h: how much of a folder's backup the one that is to replace it lacks.
//
// Totals say nothing of that: deleted keys stay in files until a rewrite, and new data can take the
// place of what was lost. So both backups are read, and there is one rule. An *entry* is a string,
// or a member of a collection. It is kept only if the later backup has one of the same family, key,
// type and name, and then its bytes are kept up to that one's size.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "admin/backup_folder.h"
#include "admin/cluster.h"

namespace neap::admin {

struct Weight {
  std::uint64_t keys = 0;  // A key is lost if most of its entries are, or if it is gone.
  std::uint64_t entries = 0;
  std::uint64_t bytes = 0;  // Of the entries' names and values, uncompressed.

  bool operator==(const Weight&) const = default;
};

struct BackupLoss {
  // By the measure that gives most. From 0 to 1.
  [[nodiscard]] double share() const;

  std::string family;
  Weight held;  // By the earlier backup, less what has expired since.
  Weight lost;
};

// One for each family of the earlier backup. The folder has the files of both. kDamaged if one of
// them is missing or can't be read. It takes memory for each large collection, and for each member
// of one that is not stored as it was.
Task<Result<std::vector<BackupLoss>>> MeasureLoss(Cluster& cluster, BackupFolder& folder,
                                                  const BackupIndex& earlier,
                                                  const BackupIndex& later);

}  // namespace neap::admin
