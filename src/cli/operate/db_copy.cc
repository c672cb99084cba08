// cli/operate/db_copy.cc: `neap db clone`, `backup` and `restore`.
#include <filesystem>

#include "admin/archive_restore.h"
#include "admin/backup.h"
#include "admin/creating.h"
#include "catalog/partitions.h"
#include "cli/commands.h"
#include "cli/moment.h"
#include "cli/operate/old_expiries.h"
#include "cli/operate/operating.h"
#include "cli/stores.h"
#include "os/disk.h"

namespace neap::cli {
namespace {

constexpr const char* kOvertaken = "Another command has given it a password since";

struct CloneOptions : OperatingOptions {
  std::string source;
  std::string copy;

  [[nodiscard]] Result<> Check() const {
    if (copy == source) return Fail(ErrorKind::kInvalid, "the copy needs a name of its own");
    return catalog::CheckName("database", copy);
  }
};

// A copy from an earlier run is an error, or a script would take it for one of the present.
Task<Result<Outcome>> Copied(admin::Cluster& cluster, admin::Created copy, std::string source,
                             std::string done) {
  if (copy.existed && !copy.overtaken) {
    co_return Fail(ErrorKind::kInvalid,
                   "there is already a database named '{}': a whole copy of {}, begun at {}. For a "
                   "fresh one, drop it first",
                   copy.record.name, source, FormatTime(copy.record.created));
  }
  co_return co_await Done(cluster, std::move(copy.record), std::move(done));
}

Task<Result<Outcome>> Clone(admin::Cluster& cluster, const CloneOptions& options) {
  NEAP_CO_LET(auto copy, co_await admin::CloneDatabase(cluster, options.source, options.copy));
  std::string done =
      fmt::format("Cloned {} as {}, with the same phases{}.", options.source, options.copy,
                  copy.overtaken ? fmt::format(". {}", kOvertaken) : " and password");
  co_return co_await Copied(cluster, std::move(copy), options.source, std::move(done));
}

struct FolderOptions : OperatingOptions {
  std::string name;
  std::string folder;
  std::optional<std::string> password;
  bool yes = false;
  OldExpiriesFlag old_expiries;
  std::optional<std::string> archived;
  std::optional<std::string> at;
  std::optional<std::string> forget;
  std::string_view required;  // The flags of which it needs one.

  [[nodiscard]] Result<> Check() const {
    NEAP_TRY(catalog::CheckName("database", catalog::WholeName(name)));
    if (folder.empty() && !archived && !forget)
      return Fail(ErrorKind::kInvalid, "{} is required", required);
    if (at) NEAP_TRY(CheckMoment(*at));
    return admin::CheckPassword(password);
  }
};

Result<std::unique_ptr<io::Disk>> OpenFolder(admin::Cluster& cluster, const std::string& folder) {
  return os::OpenDisk(dynamic_cast<os::Runtime&>(cluster.runtime()), folder);
}

Task<Result<Outcome>> Forget(admin::Cluster& cluster, std::string name, std::string folder) {
  const std::filesystem::path path = (std::filesystem::absolute(folder) / "").parent_path();
  // An export or a backup, each whole or begun, or a lost site's archive.
  for (const char* const ending : {"", kDraftEnding, "/index", "/owner", "/label"}) {
    if (std::error_code error; std::filesystem::is_regular_file(path.native() + ending, error))
      co_return Fail(ErrorKind::kInvalid,
                     "{} still holds a backup, or part of one: {}{}. Destroy it first", folder,
                     path.native(), ending);
  }
  // One on another machine is given as purges name it.
  const std::string place = folder.starts_with('"') || IsBucket(folder) ? folder : PlaceOf(path);
  NEAP_CO_TRY(co_await admin::ForgetBackup(cluster, name, place));
  co_return Outcome{
      {{"name", name}, {"place", place}},
      fmt::format("Noted that the backup of {} at {} has been destroyed.\n", name, place)};
}

Task<Result<Outcome>> BackUp(admin::Cluster& cluster, const FolderOptions& options) {
  if (options.forget) co_return co_await Forget(cluster, options.name, *options.forget);
  NEAP_CO_TRY(co_await cluster.Find(options.name));  // So that a mistyped name leaves no folder.
  NEAP_CO_LET(const auto folder, OpenFolder(cluster, options.folder));
  const auto ask = [&](std::string_view action) { return Confirm(action, options.yes); };
  NEAP_CO_LET(const admin::BackupSummary backup,
              co_await admin::BackUp(cluster, options.name, *folder, PlaceOf(options.folder), ask));
  co_return Outcome{
      {{"name", options.name},
       {"moment", TimeJson(backup.moment)},
       {"files", backup.files},
       {"bytes", backup.bytes},
       {"copied_files", backup.copied_files},
       {"copied_bytes", backup.copied_bytes}},
      fmt::format("Backed up {} as of {}: {} in {}. Copied {} in {}.\n", options.name,
                  FormatTime(backup.moment), FormatSize(backup.bytes), Count(backup.files, "file"),
                  FormatSize(backup.copied_bytes), Count(backup.copied_files, "new file"))};
}

// A word for scripts, and a sentence.
std::pair<std::string, std::string> DescribePassword(const admin::Restored& restored) {
  if (restored.copy.overtaken) return {"other", fmt::format("{}.", kOvertaken)};
  switch (restored.password_from) {
    case admin::PasswordFrom::kOperator:
      return {"flag", "It has the password that you gave."};
    case admin::PasswordFrom::kOriginal:
      return {"original", fmt::format("It has the password that {} has today.", restored.source)};
    case admin::PasswordFrom::kDropped:
      return {"dropped",
              fmt::format("It has the password that {} had when it was dropped.", restored.source)};
    case admin::PasswordFrom::kGenerated:
      break;
  }
  return {"generated",
          fmt::format("This cluster does not know the latest password of {}, so it has a new one, "
                      "which is shown only now: {}",
                      restored.source, restored.copy.generated_password)};
}

Task<Result<admin::Restored>> RestoreFromEither(admin::Cluster& cluster,
                                                const FolderOptions& options) {
  if (options.archived) {
    admin::ArchiveRestore request{options.name, *options.archived, {}, options.password};
    if (options.at) {
      NEAP_CO_LET(request.at, ParseMoment(*options.at, cluster.runtime().WallTime()));
    }
    co_return co_await admin::RestoreFromArchive(
        cluster, RealStores(dynamic_cast<os::Runtime&>(cluster.runtime())), std::move(request),
        AnswerWith(options.old_expiries));
  }
  if (std::error_code error; !std::filesystem::is_directory(options.folder, error)) {
    co_return Fail(ErrorKind::kNotFound, "there is no folder {}", options.folder);
  }
  NEAP_CO_LET(const auto folder, OpenFolder(cluster, options.folder));
  co_return co_await admin::Restore(cluster, options.name, *folder, options.password,
                                    PlaceOf(options.folder), AnswerWith(options.old_expiries));
}

Task<Result<Outcome>> Restore(admin::Cluster& cluster, const FolderOptions& options) {
  NEAP_CO_LET(admin::Restored restored, co_await RestoreFromEither(cluster, options));
  const std::string from =
      options.archived ? "the archive of " + *options.archived : options.folder;
  const std::string moment =
      (options.archived ? archive::FormatMoment : FormatTime)(restored.moment);
  const auto [password_from, sentence] = DescribePassword(restored);
  const std::string generated = restored.copy.overtaken ? "" : restored.copy.generated_password;
  NEAP_CO_LET(Outcome outcome, co_await Copied(cluster, std::move(restored.copy), from,
                                               fmt::format("Restored {} from {}, as of {}. {}",
                                                           options.name, from, moment, sentence)));
  outcome.json["moment"] = TimeJson(restored.moment);
  outcome.json["password_from"] = password_from;
  outcome.json["password"] = generated.empty() ? Json() : Json(generated);
  co_return outcome;
}

}  // namespace

void AddDbCopyCommands(CLI::App& db) {
  auto clone = AddOperation(
      db, "clone", "Make an independent copy, with the source's phases and password", Clone);
  clone.command.add_option("SOURCE", clone.options.source, "The database to copy")->required();
  clone.command.add_option("COPY", clone.options.copy, "The copy's name")->required();
  AddTimeoutFlag(clone.command, clone.options);

  auto backup = AddOperation(db, "backup", "Copy one moment of a database to a folder", BackUp);
  backup.command.add_option("NAME", backup.options.name, "The database")->required();
  AddPath(backup.command, "--to", backup.options.folder,
          "A folder for this database alone; a repeat copies only new files")
      ->type_name("DIR");
  backup.options.required = "--to";
  AddParsed(backup.command, "--forget", backup.options.forget, ParsePlace,
            "Make none, and give your word that the one in this folder has been destroyed")
      ->type_name("DIR")
      ->excludes("--to");
  AddYesFlag(backup.command, backup.options.yes);
  AddTimeoutFlag(backup.command, backup.options);

  auto restore =
      AddOperation(db, "restore", "Create a database from a backup or the archive", Restore);
  restore.command.add_option("NAME", restore.options.name, "A name that is not in use")->required();
  AddPath(restore.command, "--from", restore.options.folder, "The backup's folder")
      ->type_name("DIR");
  restore.options.required = "--from or --from-archive";
  restore.command
      .add_option("--from-archive", restore.options.archived,
                  "An archived database, even if dropped")
      ->type_name("NAME")
      ->excludes("--from");
  restore.command
      .add_option("--at", restore.options.at,
                  "A time, Unix seconds, or a duration ago; otherwise the newest moment")
      ->type_name("TIME")
      ->needs("--from-archive");
  restore.command.add_option(
      "--password", restore.options.password,
      "Otherwise the original's latest, or a generated one if this cluster does not know that");
  AddOldExpiriesFlag(restore.command, restore.options.old_expiries);
  AddTimeoutFlag(restore.command, restore.options);
}

}  // namespace neap::cli
