// admin/backup.h: one moment of a database, copied to a folder on the operator's machine and back.
#pragma once

#include <optional>
#include <string>

#include "admin/creating.h"
#include "io/disk.h"

namespace neap::admin {

struct BackupSummary {
  Instant moment{};
  std::uint64_t files = 0;
  std::uint64_t bytes = 0;
  std::uint64_t copied_files = 0;
  std::uint64_t copied_bytes = 0;
};

// Replaces the folder's backup of that database, if any, copying only the files that it lacks.
// It refuses a folder that holds any other database's, even one of the same name. `place` says
// where that is, for purges to name.
Task<Result<BackupSummary>> BackUp(Cluster& cluster, std::string name, io::Disk& folder,
                                   std::string place = "a folder");

enum class PasswordFrom : std::uint8_t {
  kOperator,
  kOriginal,  // The database that was backed up is still here, and this is its password today.
  kBackup,
};

struct Restored {
  Created copy;
  std::string source;  // The name of the database that was backed up.
  Instant moment{};
  PasswordFrom password_from = PasswordFrom::kBackup;
};

// A new database with the backup's data, phases and settings. It reads the whole backup first, and
// changes nothing if any of it is damaged.
Task<Result<Restored>> Restore(Cluster& cluster, std::string name, io::Disk& folder,
                               std::optional<std::string> password, std::string place = "a folder");

}  // namespace neap::admin
