// admin/backup.h: one moment of a database, copied to a folder on the operator's machine and back.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "admin/backup_index.h"
#include "admin/creating.h"
#include "admin/old_expiries.h"
#include "admin/restore_password.h"
#include "archive/source.h"
#include "io/disk.h"

namespace neap::admin {

struct BackupSummary {
  Instant moment{};
  std::uint64_t files = 0;
  std::uint64_t bytes = 0;
  std::uint64_t copied_files = 0;
  std::uint64_t copied_bytes = 0;
};

// Asks the operator whether to do `action`, and fails if not.
using AskOperator = std::function<Result<>(std::string_view action)>;

// Replaces the folder's backup of that database, if any, copying only the files that it lacks.
// It refuses a folder that holds any other database's, even one of the same name. `place` says
// where that is, for purges to name. If the new backup lacks most of what the earlier one holds, it
// asks first. With no for an answer, or nobody to ask, the folder stays as it was.
Task<Result<BackupSummary>> BackUp(Cluster& cluster, std::string name, io::Disk& folder,
                                   std::string place = "a folder", AskOperator ask = nullptr);

// Notes the operator's word that the backup in `place`, as purges name that, has been destroyed.
// The database may have been dropped.
Task<Result<>> ForgetBackup(Cluster& cluster, std::string name, std::string place);

struct Restored {
  Created copy;        // With the password, if that was generated.
  std::string source;  // The name of the database that was backed up.
  Instant moment{};
  PasswordFrom password_from = PasswordFrom::kGenerated;
};

// A backup, or a snapshot in the archive.
struct Restorable {
  BackupIndex index;
  std::vector<archive::Source*> files;  // Where each partition's are.
  std::optional<DbId> owner;
  std::string place;  // For purges to name. Empty for the archive, which answers for itself.
  std::optional<std::uint64_t> source;  // As for BeginCopy, if the index does not tell it apart.
  // The copy takes its passwords, its templates and its part in the archive.
  std::optional<catalog::Database> model;
};

// A new database with the backup's data, partitions, phases and settings. It reads the whole backup
// first, and changes nothing if any of it is damaged. It never takes the backup's password, which
// may have been replaced because it leaked.
Task<Result<Restored>> Restore(Cluster& cluster, std::string name, Restorable backup,
                               std::optional<std::string> password, AskAboutExpiries ask);
Task<Result<Restored>> Restore(Cluster& cluster, std::string name, io::Disk& folder,
                               std::optional<std::string> password, std::string place = "a folder",
                               AskAboutExpiries ask = CheckAnswered);

}  // namespace neap::admin
