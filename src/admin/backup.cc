#include "admin/backup.h"

#include <algorithm>

#include "admin/admitter.h"
#include "admin/backup_folder.h"
#include "admin/backup_loss.h"
#include "admin/barrier.h"
#include "admin/borrowed_files.h"
#include "admin/copying_partitions.h"
#include "admin/office_hours.h"
#include "admin/partitions.h"
#include "admin/upgrade.h"
#include "admin/uploading.h"
#include "base/units.h"
#include "catalog/backups.h"
#include "catalog/password.h"

namespace neap::admin {
namespace {

using catalog::Database;

constexpr std::size_t kFilesAtOnce = 8;
// They all share the operator's disk and link.
constexpr std::size_t kUploadsAtOnce = 16;
// A repeat that would destroy more than this share of the folder's data, or of a family's, asks
// first.
constexpr double kMostUnaskedLoss = 0.5;

// Whether a restore would refuse it.
Task<Result<bool>> IsDamaged(BackupFolder& folder, const BackupIndex& index) {
  for (const FileInfo& file : index.Files()) {
    const Result<> sound = co_await folder.Check(file);
    if (!sound && sound.error().kind == ErrorKind::kDamaged) co_return true;
    NEAP_CO_TRY(sound);
  }
  co_return false;
}

// The folder may have the only copy of what a mistake has deleted since.
Task<Result<>> CheckReplaceable(Cluster& cluster, BackupFolder& folder, const BackupIndex& earlier,
                                const BackupIndex& later, const AskOperator& ask) {
  if (!CheckRestorable(earlier) || earlier.Files() == later.Files()) co_return {};
  const Result<BackupLoss> loss = co_await MeasureLoss(cluster, folder, earlier, later);
  if (!loss && loss.error().kind == ErrorKind::kDamaged) {
    NEAP_CO_LET(const bool useless, co_await IsDamaged(folder, earlier));
    if (useless) co_return {};
  }
  if (loss && loss->share() <= kMostUnaskedLoss) co_return {};
  const std::string action =
      loss ? fmt::format(
                 "destroy the folder's backup of {}, though '{}' has since lost {:.0f}% of {} "
                 "({} of {} entries, {} of {}). To keep it, use another folder",
                 FormatTime(earlier.TimeOfDay()), later.first().name, 100 * loss->share(),
                 loss->family.empty() ? "that data" : fmt::format("its family '{}'", loss->family),
                 loss->lost.entries, loss->held.entries, FormatSize(loss->lost.bytes),
                 FormatSize(loss->held.bytes))
           : fmt::format(
                 "destroy the folder's backup of {}, which can't be compared with the new "
                 "one: {}",
                 FormatTime(earlier.TimeOfDay()), loss.error().message);
  if (!ask) co_return Fail(ErrorKind::kInvalid, "this would {}", action);
  co_return ask(action);
}

class Download {
 public:
  Download(Cluster& cluster, BackupFolder& folder, DbId id)
      : cluster_(cluster), folder_(folder), id_(id) {}

  Task<Result<BackupSummary>> Run(const std::optional<BackupIndex>& earlier,
                                  const AskOperator& ask) {
    NEAP_CO_LET(present_, co_await folder_.Prepare());
    NEAP_CO_LET(const BackupIndex index, co_await cluster_.Persevere([&] { return Attempt(); }));
    // The last backup goes only for one that a restore would take.
    NEAP_CO_TRY(CheckRestorable(index));
    if (earlier) {
      const Result<> agreed = co_await CheckReplaceable(cluster_, folder_, *earlier, index, ask);
      // Or a scheduled backup that nobody looks after would fill the disk.
      if (!agreed) (void)co_await folder_.Prune(*earlier);
      NEAP_CO_TRY(agreed);
    }
    NEAP_CO_TRY(co_await folder_.Commit(index));
    NEAP_CO_TRY(co_await folder_.Prune(index));
    co_return summary_;
  }

 private:
  // Each takes a new moment, and keeps the files of earlier attempts that are still part of it.
  Task<Result<BackupIndex>> Attempt() {
    NEAP_CO_LET(BackupIndex index, co_await CopyMoment());
    const std::vector<FileInfo> files = index.Files();
    NEAP_CO_TRY(co_await ForEach(files.size(), kFilesAtOnce,
                                 [&](std::size_t i) { return Recheck(files[i]); }));
    if (!std::ranges::all_of(files,
                             [&](const FileInfo& file) { return sound_.contains(file.id); })) {
      co_return NotYet("replacing damaged files of the last backup");
    }
    // An upgrade may have been finished since the command began.
    if (cluster_.runtime().format() < kNewestFormat) NEAP_CO_TRY(co_await cluster_.Connect());
    for (archive::Index& one : index.partitions) one.format = cluster_.runtime().format();
    co_return index;
  }

  // The loans end as it returns.
  Task<Result<BackupIndex>> CopyMoment() {
    NEAP_CO_LET(ExportedPartitions moment, co_await ExportWhole(cluster_, id_));
    std::vector<Exported>& lenders = moment.partitions;
    BorrowedFiles borrowed(lenders, [&](FileId file) { return present_.contains(file); });
    NEAP_CO_TRY(co_await ForEachPartition(lenders.size(), [&](std::size_t i) -> Task<Result<>> {
      co_await VouchForClock(cluster_, lenders[i]);
      co_return {};
    }));
    BackupIndex index{.partitioning = moment.partitioning};
    for (const auto& [record, image, channel] : lenders)
      index.partitions.push_back({record.name, WholeSettings(record), record.passwords, image});
    const std::vector<FileInfo>& files = borrowed.files();
    summary_.moment = index.TimeOfDay();
    summary_.files = files.size();
    summary_.bytes = borrowed.size_bytes();
    NEAP_CO_TRY(co_await ForEach(files.size(), kFilesAtOnce,
                                 [&](std::size_t i) { return Copy(borrowed, files[i]); }));
    co_return index;
  }

  Task<Result<>> Copy(BorrowedFiles& borrowed, FileInfo file) {
    if (present_.contains(file.id)) co_return {};
    const Result<> added = co_await folder_.Add(
        file, [&](std::uint64_t offset) { return Chunk(borrowed, file.id, offset); });
    if (!added && added.error().kind == ErrorKind::kSystem) co_return added;
    if (!added) {
      co_await borrowed.Doubt(file);
      if (added.error().kind == ErrorKind::kNotFound) {
        co_return NotYet("after {} files: one has been purged, or is being repaired",
                         summary_.copied_files);
      }
      co_return NotYet("after {} files: {}", summary_.copied_files, added.error().message);
    }
    borrowed.Return(file.id);
    present_.insert(file.id);
    sound_.insert(file.id);
    ++summary_.copied_files;
    co_return {};
  }

  Task<Result<Bytes>> Chunk(BorrowedFiles& borrowed, FileId file, std::uint64_t offset) {
    NEAP_CO_LET(Bytes chunk, co_await borrowed.ReadChunk(file, offset));
    summary_.copied_bytes += chunk.size();
    cluster_.Report(fmt::format("copied {} of at most {}", FormatSize(summary_.copied_bytes),
                                FormatSize(summary_.bytes)));
    co_return chunk;
  }

  // A file that has rotted since the last backup would spoil every later one.
  Task<Result<>> Recheck(FileInfo file) {
    if (sound_.contains(file.id)) co_return {};
    cluster_.Report(fmt::format("checked {} of {} files", sound_.size(), summary_.files));
    if (co_await folder_.Check(file)) {
      sound_.insert(file.id);
    } else {
      present_.erase(file.id);
    }
    co_return {};
  }

  Cluster& cluster_;
  BackupFolder& folder_;
  DbId id_;
  std::set<FileId> present_;
  std::set<FileId> sound_;
  BackupSummary summary_;
};

// Absent if this cluster has never had that database.
Task<Result<std::optional<Database>>> RecordOf(Cluster& cluster, std::optional<DbId> id) {
  if (!id) co_return std::nullopt;
  Result<Database> record = co_await cluster.Persevere([&] { return cluster.catalog().Get(*id); });
  if (!record && record.error().kind == ErrorKind::kNotFound) co_return std::nullopt;
  co_return record;
}

Task<Result<bool>> WasRewoundTo(Cluster& cluster, const Database& former, DbId heir) {
  std::optional<DbId> next = former.archiving.replaced_by;
  while (next && next != heir) {
    NEAP_CO_LET(const auto between, co_await RecordOf(cluster, next));
    next = between ? between->archiving.replaced_by : std::nullopt;
  }
  co_return next.has_value();
}

// Whether `record` may replace the backup. A name proves nothing, since it can be used again.
Task<Result<bool>> Owns(Cluster& cluster, const Database& record, const BackupIndex& index,
                        std::optional<DbId> owner) {
  if (owner == record.id) co_return true;
  if (index.first().name != record.name) co_return false;
  NEAP_CO_LET(const auto source,
              co_await cluster.Persevere([&] { return cluster.catalog().SourceOf(record.id); }));
  if (!owner) {
    // Salts are random, so only a copy can share a password's hash, and it is made later.
    co_return index.first().passwords == record.passwords &&
        (!source || record.created < index.TimeOfDay());
  }
  // One that was restored from it, in the place of the dropped owner, carries on from there.
  NEAP_CO_LET(const auto former, co_await RecordOf(cluster, owner));
  // So does one that was rewound, or restored from the owner's archive after the loss of its site.
  if (former && former->archiving.replaced_by)
    co_return co_await WasRewoundTo(cluster, *former, record.id);
  if (!former && source && archive::MomentIn(*source, *owner)) co_return true;
  co_return former && former->dropped&& source == Fingerprint(index);
}

// Whether a database that took over from the dropped one, by its name or from its backups, has had
// another password since. A restore has its phases. So have its clones, which take over nothing.
Task<Result<bool>> HeirHasOtherPassword(Cluster& cluster, const Database& dropped) {
  catalog::Catalog& catalog = cluster.catalog();
  NEAP_CO_LET(const auto all, co_await cluster.Persevere([&] { return catalog.List(); }));
  const auto last = catalog::LatestPassword(dropped.passwords);
  for (const Database& kin : all) {
    const bool related = kin.name == dropped.name ||
                         kin.settings.identity.phase_seed == dropped.settings.identity.phase_seed;
    // An unfinished copy with partitions has none.
    if (!related || kin.passwords.empty() || catalog::LatestPassword(kin.passwords) == last ||
        std::ranges::count(dropped.predecessors, kin.id) > 0)
      continue;
    NEAP_CO_LET(const auto source,
                co_await cluster.Persevere([&] { return catalog.SourceOf(kin.id); }));
    if (source != static_cast<std::uint64_t>(dropped.id)) co_return true;
  }
  co_return false;
}

struct ChosenPasswords {
  PasswordFrom from = PasswordFrom::kGenerated;
  std::vector<catalog::PasswordHash> hashes;
  std::string generated;
};

Task<Result<ChosenPasswords>> ChoosePasswords(Cluster& cluster, std::optional<DbId> owner,
                                              const std::optional<std::string>& given) {
  if (!given) {
    NEAP_CO_LET(const auto original, co_await RecordOf(cluster, owner));
    if (original && !original->dropped)
      co_return ChosenPasswords{PasswordFrom::kOriginal, original->passwords};
    if (const auto last = original ? catalog::LatestPassword(original->passwords) : std::nullopt) {
      NEAP_CO_LET(const bool replaced, co_await HeirHasOtherPassword(cluster, *original));
      if (!replaced) co_return ChosenPasswords{PasswordFrom::kDropped, {*last}};
    }
  }
  NEAP_CO_LET(Password made, MakePassword(given, cluster.runtime().random()));
  co_return ChosenPasswords{given ? PasswordFrom::kOperator : PasswordFrom::kGenerated,
                            {std::move(made.hash)},
                            std::move(made.generated)};
}

// So that purges name the folder, whoever wrote it, and a template's name what is restored from it.
Task<Result<>> NoteDescent(Cluster& cluster, std::optional<DbId> owner, Database& draft,
                           catalog::Backup note) {
  NEAP_CO_LET(const auto original, co_await RecordOf(cluster, owner));
  if (original) {
    draft.templates = original->templates;
  } else {
    catalog::Backup others = note;
    others.place = catalog::kUnknownPlaces;
    NEAP_CO_TRY(co_await cluster.Persevere(
        [&] { return NoteBackup(cluster.catalog().consensus(), others); }));
  }
  if (note.place.empty()) co_return {};
  co_return co_await cluster.Persevere(
      [&] { return NoteBackup(cluster.catalog().consensus(), note); });
}

Task<Result<>> CheckFiles(Cluster& cluster, const Restorable& backup) {
  std::vector<std::pair<archive::Source*, FileInfo>> files;
  std::map<FileId, archive::Source*> listed;
  for (std::size_t i = 0; i < backup.files.size(); ++i) {
    archive::Source* const source = backup.files[i];
    for (const FileInfo& file : engine::Files(backup.index.partitions[i].image.manifest)) {
      if (std::exchange(listed[file.id], source) != source) files.emplace_back(source, file);
    }
  }
  co_return co_await ForEach(files.size(), kFilesAtOnce, [&](std::size_t i) {
    cluster.Report(fmt::format("checking file {} of {}", i + 1, files.size()));
    return files[i].first->Check(files[i].second);
  });
}

Task<Result<>> Upload(Cluster& cluster, const Restorable& backup, std::size_t number, DbId id) {
  const archive::Index& index = backup.index.partitions[number];
  host::Image image = index.image;
  // Before format 3 a backup noted no clock, so it may have had one that nothing can check.
  if (index.format < Format::kV3) image.clock.emplace();
  return UploadImage(cluster, id, std::move(image),
                     std::bind_front(&archive::Source::Read, backup.files[number]),
                     backup.files[number]->log());
}

Task<Result<Created>> RestoreOrdinary(Cluster& cluster, const Restorable& backup, Database draft) {
  const archive::Index& index = backup.index.first();
  const std::uint64_t source = backup.source.value_or(Fingerprint(index));
  const std::vector<catalog::PasswordHash> passwords = draft.passwords;
  NEAP_CO_LET(Created copy, co_await BeginCopy(cluster, draft, source));
  if (copy.resumed && copy.record.config.in_sync.empty())
    NEAP_CO_TRY(co_await PassOnAnswers(cluster, draft, copy.record.id));
  NEAP_CO_TRY(co_await Upload(cluster, backup, 0, copy.record.id));
  const auto files = [&]() -> Task<Result<std::vector<FileInfo>>> {
    co_return engine::Files(index.image.manifest);
  };
  // If it had no data as this began, nobody has used it, though a rewrite may have changed its
  // files. But if the catalog has forgotten its source, its primary may have had another backup's.
  NEAP_CO_LET(const auto noted, co_await cluster.Persevere(
                                    [&] { return cluster.catalog().SourceOf(copy.record.id); }));
  const bool unused = copy.record.config.in_sync.empty() && noted == source;
  NEAP_CO_TRY(co_await FinishCopy(cluster, copy, unused ? nullptr : FilesOf(files), index.settings,
                                  passwords));
  if (copy.resumed && copy.existed && noted != source) {
    co_return Fail(ErrorKind::kInvalid,
                   "there is already a database named '{}', whose files are not this backup's. The "
                   "catalog has forgotten which one it came from. Drop it first",
                   copy.record.name);
  }
  // A second run may have taken this one for cut off, and finished first.
  if (!copy.resumed && copy.record.passwords != passwords) copy.existed = true;
  co_return copy;
}

Task<Result<Created>> RestorePartitions(Cluster& cluster, const Restorable& backup,
                                        Database draft) {
  const BackupIndex& index = backup.index;
  NEAP_CHECK(index.partitioning);
  PartitionedCopy copy{std::move(draft), backup.source.value_or(Fingerprint(index)),
                       *index.partitioning};
  for (const archive::Index& one : index.partitions) copy.originals.push_back(one.settings);
  copy.fill = [&](std::size_t number, DbId id) { return Upload(cluster, backup, number, id); };
  copy.fills_at_once = kUploadsAtOnce;
  co_return co_await CopyPartitions(cluster, std::move(copy), /*resume=*/true);
}

// A finished copy that refuses the operator's password is not what this run asks for.
Task<Result<>> CheckSamePassword(Cluster& cluster, std::string name, std::string password) {
  const Result<Database> existing =
      co_await cluster.Persevere([&] { return cluster.catalog().Find(name); });
  if (!existing && existing.error().kind == ErrorKind::kNotFound) co_return {};
  NEAP_CO_TRY(existing);
  if (existing->origin) co_return {};
  catalog::PasswordChecker checker(cluster.runtime());
  if (!co_await checker.Accepts(existing->passwords, password)) co_return Taken(name);
  co_return {};
}

}  // namespace

Task<Result<BackupSummary>> BackUp(Cluster& cluster, std::string name, io::Disk& folder,
                                   std::string place, AskOperator ask) {
  NEAP_CO_LET(const Database record, co_await cluster.Find(name));
  // An unfinished restore must not take over the folder that it has yet to read.
  if (record.partitioning && !record.partitioning->created)
    NEAP_CO_TRY(CheckComplete({&record, 1}));
  BackupFolder backup(folder);
  // An index that can't be read may be someone else's file, so it is not overwritten either.
  auto read = co_await backup.ReadIndex();
  if (!read) read.error().message += ". Remove that file, or use another folder";
  NEAP_CO_LET(const auto earlier, std::move(read));
  if (!earlier) NEAP_CO_TRY(co_await backup.CheckVacant());
  if (earlier) {
    NEAP_CO_LET(const auto owner, co_await backup.ReadOwner());
    NEAP_CO_LET(const bool owns, co_await Owns(cluster, record, *earlier, owner));
    if (!owns) {
      co_return Fail(
          ErrorKind::kInvalid,
          "that folder holds the backup of {} database, named '{}', as of {}. Give each its own",
          owner || earlier->first().name != name ? "another" : "what may be another",
          earlier->first().name, FormatTime(earlier->TimeOfDay()));
    }
  }
  // Until the earlier backup has gone, a later date would hide that it has what was deleted since.
  catalog::Backup note{record.settings.identity.phase_seed, name, std::move(place),
                       earlier ? earlier->TimeOfDay() : cluster.runtime().WallTime()};
  const auto store_note = [&] { return NoteBackup(cluster.catalog().consensus(), note); };
  NEAP_CO_TRY(co_await cluster.Persevere(store_note));
  NEAP_CO_TRY(co_await backup.SetOwner(record.id));
  Download download(cluster, backup, record.id);
  NEAP_CO_LET(const BackupSummary summary, co_await download.Run(earlier, ask));
  note.begun = summary.moment;
  // The backup is made, and purges name its folder, whether or not the catalog still answers.
  // This also undoes a --forget that came meanwhile.
  (void)co_await cluster.Persevere(store_note);
  co_return summary;
}

Task<Result<Restored>> Restore(Cluster& cluster, std::string name, io::Disk& folder,
                               std::optional<std::string> password, std::string place,
                               AskAboutExpiries ask) {
  BackupFolder backup(folder);
  NEAP_CO_LET(auto index, co_await backup.ReadIndex());
  if (!index)
    co_return Fail(ErrorKind::kNotFound,
                   "that folder is not a whole backup: its file index is missing");
  const Result<std::optional<DbId>> owner = co_await backup.ReadOwner();
  if (!password) NEAP_CO_TRY(owner);
  std::vector<archive::Source*> files(index->partitions.size(), &backup);
  Restorable restorable{*std::move(index), std::move(files), owner.value_or(std::nullopt),
                        std::move(place)};
  co_return co_await Restore(cluster, std::move(name), std::move(restorable), std::move(password),
                             std::move(ask));
}

Task<Result<>> ForgetBackup(Cluster& cluster, std::string name, std::string place) {
  NEAP_CO_TRY(RequireFormat(cluster, Format::kV4, "--forget"));
  NEAP_CO_LET(const Database record, co_await cluster.FindLatest(name));
  io::Consensus& consensus = cluster.catalog().consensus();
  NEAP_CO_LET(auto notes, co_await cluster.Persevere([&] {
    return catalog::ListBackups(consensus, record.settings.identity.phase_seed);
  }));
  std::erase_if(notes, [](const auto& note) { return note.place == catalog::kUnknownPlaces; });
  const auto note = std::ranges::find(notes, place, &catalog::Backup::place);
  if (note == notes.end()) {
    co_return Fail(ErrorKind::kNotFound, "no backup of '{}' is known at {}{}", name, place,
                   notes.empty() ? "" : ". One is at " + notes.front().place);
  }
  note->destroyed = true;
  co_return co_await cluster.Persevere([&] { return NoteBackup(consensus, *note); });
}

Task<Result<Restored>> Restore(Cluster& cluster, std::string name, Restorable backup,
                               std::optional<std::string> password, AskAboutExpiries ask) {
  NEAP_CHECK(!backup.files.empty() && backup.files.size() == backup.index.partitions.size());
  const archive::Index& first = backup.index.first();
  if (first.format > cluster.runtime().format()) {
    NEAP_CO_TRY(
        RequireFormat(cluster, first.format, "restoring a backup from an upgraded cluster"));
  }
  NEAP_CO_TRY(CheckRestorable(backup.index));
  NEAP_CO_TRY(CheckInterval(cluster.directory().settings().office_hours, first.settings.interval,
                            "the backup's database"));
  const Database model = backup.model.value_or(Database{});
  ChosenPasswords chosen{PasswordFrom::kOriginal, model.passwords};
  if (!backup.model) {
    NEAP_CO_LET(chosen, co_await ChoosePasswords(cluster, backup.owner, password));
  }
  Database draft{.name = std::move(name),
                 .settings = first.settings,
                 .passwords = chosen.hashes,
                 .origin = catalog::Origin{},
                 .templates = model.templates,
                 .archiving = model.archiving};
  NEAP_CO_LET(auto original, co_await RecordOf(cluster, backup.owner));
  NEAP_CO_TRY(co_await AskAboutBackup(cluster, first.format, std::move(original), draft, ask));
  const Instant moment = backup.index.TimeOfDay();
  catalog::Backup note{draft.settings.identity.phase_seed, first.name, backup.place, moment};
  NEAP_CO_TRY(co_await CheckFiles(cluster, backup));
  NEAP_CO_TRY(co_await NoteDescent(cluster, backup.owner, draft, std::move(note)));
  NEAP_CO_TRY(catalog::CheckName("database", draft.name));
  if (password) NEAP_CO_TRY(co_await CheckSamePassword(cluster, draft.name, *password));
  const auto restore = backup.index.partitioning ? RestorePartitions : RestoreOrdinary;
  NEAP_CO_LET(Created copy, co_await restore(cluster, backup, std::move(draft)));
  if (!copy.existed) copy.generated_password = chosen.generated;
  co_return Restored{std::move(copy), first.name, moment, chosen.from};
}

}  // namespace neap::admin
