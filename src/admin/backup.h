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
Task<Result<BackupSummary>> BackUp(Cluster& cluster, std::string name, io::Disk& folder);

// A new database with the backup's data, phases, settings and, unless one is given, passwords.
// It reads the whole backup first, and changes nothing if any of it is damaged.
Task<Result<Created>> Restore(Cluster& cluster, std::string name, io::Disk& folder,
                              std::optional<std::string> password);

}  // namespace neap::admin
