#include "admin/backup.h"

#include <algorithm>

#include "admin/backup_folder.h"
#include "admin/backup_loss.h"
#include "admin/backup_owner.h"
#include "admin/barrier.h"
#include "admin/borrowed_files.h"
#include "admin/copying_partitions.h"
#include "admin/inheritance.h"
#include "admin/office_hours.h"
#include "admin/partitions.h"
#include "admin/unsaid_expiries.h"
#include "admin/upgrade.h"
#include "admin/uploading.h"
#include "admin/usage.h"
#include "base/units.h"
#include "catalog/backups.h"
#include "catalog/password.h"

namespace neap::admin {
namespace {

using catalog::Database;

constexpr std::size_t kFilesAtOnce = 8;
// They all share the operator's disk and link.
constexpr std::size_t kUploadsAtOnce = 16;
// A repeat that would destroy more than this share of a family's data asks first.
constexpr double kMostUnaskedLoss = 0.5;

Task<Result<BackupLoss>> WorstLoss(Cluster& cluster, BackupFolder& folder,
                                   const BackupIndex& earlier, const BackupIndex& later) {
  NEAP_CO_TRY(CheckRestorable(earlier));
  NEAP_CO_LET(const auto losses, co_await MeasureLoss(cluster, folder, earlier, later));
  co_return losses.empty() ? BackupLoss{} : std::ranges::max(losses, {}, &BackupLoss::share);
}

Result<> GetConsent(const AskOperator& ask, const std::string& action) {
  if (!ask) return Fail(ErrorKind::kInvalid, "this would {}", action);
  return ask(action);
}

// The folder may have the only copy of what a mistake has deleted since. So may one that is
// damaged.
Task<Result<>> CheckReplaceable(Cluster& cluster, BackupFolder& folder, const BackupIndex& earlier,
                                const BackupIndex& later, const AskOperator& ask) {
  if (earlier.Files() == later.Files()) co_return {};
  const Result<BackupLoss> loss = co_await WorstLoss(cluster, folder, earlier, later);
  if (loss && loss->share() <= kMostUnaskedLoss) co_return {};
  const std::string action =
      loss ? fmt::format(
                 "destroy the folder's backup of {}, though '{}' has since lost {:.0f}% of its "
                 "family '{}' ({} of {} entries, {} of {}, {} of {} keys). To keep it, use another "
                 "folder",
                 FormatTime(earlier.TimeOfDay()), later.first().name, 100 * loss->share(),
                 loss->family, loss->lost.entries, loss->held.entries, FormatSize(loss->lost.bytes),
                 FormatSize(loss->held.bytes), loss->lost.keys, loss->held.keys)
           : fmt::format(
                 "destroy the folder's backup of {}, which can't be compared with the new "
                 "one: {}",
                 FormatTime(earlier.TimeOfDay()), loss.error().message);
  co_return GetConsent(ask, action);
}

class Download {
 public:
  Download(Cluster& cluster, BackupFolder& folder, DbId id)
      : cluster_(cluster), folder_(folder), id_(id) {}

  Task<Result<BackupSummary>> Run(const std::optional<BackupIndex>& earlier,
                                  const AskOperator& ask) {
    if (earlier) earlier_files_ = earlier->Files();
    NEAP_CO_LET(const BackupIndex index, co_await cluster_.Persevere([&] { return Attempt(); }));
    // The last backup goes only for one that a restore would take.
    NEAP_CO_TRY(CheckRestorable(index));
    if (earlier) {
      const Result<> agreed = co_await CheckReplaceable(cluster_, folder_, *earlier, index, ask);
      // Or a scheduled backup that nobody looks after would fill the disk.
      if (!agreed) (void)co_await folder_.Prune(earlier_files_);
      NEAP_CO_TRY(agreed);
    }
    // An heir takes the folder over only once it has something to put there.
    if (earlier) NEAP_CO_TRY(co_await folder_.SetOwner(id_));
    NEAP_CO_TRY(co_await folder_.Commit(index));
    NEAP_CO_TRY(co_await folder_.Prune(index.Files()));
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
    co_return index;
  }

  // The loans end as it returns.
  Task<Result<BackupIndex>> CopyMoment() {
    const Format format = cluster_.runtime().format();
    NEAP_CO_LET(ExportedPartitions moment, co_await ExportWhole(cluster_, id_));
    std::vector<Exported>& lenders = moment.partitions;
    BorrowedFiles borrowed(lenders, [](FileId /*file*/) { return false; });
    // The settings must be from after the format rose, and the files from before it rises again.
    if (format < kNewestFormat) NEAP_CO_TRY(co_await cluster_.Connect());
    if (cluster_.runtime().format() != format) co_return NotYet("an upgrade has been finished");
    BackupIndex index{.partitioning = moment.partitioning};
    for (const auto& [record, image, channel] : lenders)
      index.partitions.push_back(
          {record.name, WholeSettings(record), record.passwords, image, format});
    const std::vector<FileInfo>& files = borrowed.files();
    summary_.moment = index.TimeOfDay();
    summary_.files = files.size();
    summary_.bytes = borrowed.size_bytes();
    NEAP_CO_TRY(co_await MakeRoom(files));
    for (const FileInfo& file : files) {
      if (present_.contains(file.id)) borrowed.Return(file.id);
    }
    NEAP_CO_TRY(co_await ForEach(files.size(), kFilesAtOnce,
                                 [&](std::size_t i) { return Copy(borrowed, files[i]); }));
    co_return index;
  }

  // Attempts and runs that were cut off have left files, which rewrites may since have replaced.
  Task<Result<>> MakeRoom(std::vector<FileInfo> needed) {
    needed.insert(needed.end(), earlier_files_.begin(), earlier_files_.end());
    NEAP_CO_TRY(co_await folder_.Prune(std::move(needed)));
    NEAP_CO_LET(present_, co_await folder_.Prepare());
    std::erase_if(sound_, [this](FileId file) { return !present_.contains(file); });
    for (const FileId file : rotten_) present_.erase(file);
    co_return {};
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
    rotten_.erase(file.id);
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
      rotten_.insert(file.id);
    }
    co_return {};
  }

  Cluster& cluster_;
  BackupFolder& folder_;
  DbId id_;
  std::vector<FileInfo> earlier_files_;
  std::set<FileId> present_;  // As the attempt began, less the rotten.
  std::set<FileId> rotten_;
  std::set<FileId> sound_;
  BackupSummary summary_;
};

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

// One run of Restore, once the backup is known to be whole.
class Restoration {
 public:
  Restoration(Cluster& cluster, const Restorable& backup, std::string name,
              std::optional<std::string> password, AskAboutExpiries ask)
      : cluster_(cluster),
        backup_(backup),
        source_(backup.source.value_or(Fingerprint(backup.index))),
        given_(std::move(password)),
        ask_(std::move(ask)),
        chosen_(cluster, name, given_ ? std::nullopt : backup.owner, given_),
        draft_{.name = std::move(name), .settings = first().settings, .origin = catalog::Origin{}} {
  }

  Task<Result<Restored>> Run() {
    NEAP_CO_LET(draft_.passwords, co_await Today());
    if (backup_.model) DraftHeir(draft_, *backup_.model);
    NEAP_CO_LET(original_, co_await RecordOf(cluster_, backup_.owner));
    if (original_ && !backup_.model) KeepReplicas(cluster_, draft_, *original_);
    if (original_ && original_->dropped && draft_.name == first().name && !backup_.source)
      draft_.id = MakeHeirId(backup_.index, cluster_.runtime().random());
    const Result<AskAboutExpiries> ask = co_await AskOnlyAboutUnsaid(backup_, ask_);
    if (!ask) NEAP_CO_TRY(co_await CheckFiles(cluster_, backup_));  // Which names the file.
    NEAP_CO_TRY(ask);
    NEAP_CO_TRY(co_await AskAboutBackup(cluster_, first().format, original_, draft_, *ask));
    const Instant moment = backup_.index.TimeOfDay();
    catalog::Backup note{draft_.settings.identity.phase_seed, first().name, backup_.place, moment};
    NEAP_CO_TRY(co_await CheckFiles(cluster_, backup_));
    NEAP_CO_TRY(co_await NoteDescent(cluster_, backup_.owner, draft_, std::move(note)));
    NEAP_CO_LET(Created copy, co_await (backup_.index.partitioning ? CopyAll() : CopyOne()));
    if (!copy.existed) copy.generated_password = chosen_.generated();
    co_return Restored{std::move(copy), first().name, moment,
                       backup_.model ? PasswordFrom::kOriginal : chosen_.from()};
  }

 private:
  [[nodiscard]] const archive::Index& first() const { return backup_.index.first(); }

  Task<Result<Passwords>> Today() {
    if (backup_.model) co_return backup_.model->passwords;
    co_return co_await chosen_.Today();
  }

  // A finished copy that refuses the operator's password is not what this run asks for.
  Task<Result<>> CheckSamePassword(const Database& finished) {
    catalog::PasswordChecker checker(cluster_.runtime());
    if (!given_ || co_await checker.Accepts(finished.passwords, *given_)) co_return {};
    co_return Fail(ErrorKind::kInvalid,
                   "there is already a database named '{}': a whole copy of this backup, with "
                   "another password. For a fresh one, drop it first",
                   finished.name);
  }

  Task<Result<>> Upload(std::size_t number, DbId id) {
    if (backup_.model && number == 0)
      NEAP_CO_TRY(co_await NoteLineage(cluster_, id, *backup_.model));
    const archive::Index& index = backup_.index.partitions[number];
    host::Image image = index.image;
    // Before format 3 a backup noted no clock, so it may have had one that nothing can check.
    if (index.format < Format::kV3) image.clock.emplace();
    UploadTerms terms{.log = backup_.files[number]->log()};
    // Partitions have no password until they all serve.
    if (!backup_.index.partitioning)
      terms.before_serving = [this, id] { return chosen_.Renew(id); };
    co_return co_await UploadImage(cluster_, id, std::move(image),
                                   std::bind_front(&archive::Source::Read, backup_.files[number]),
                                   std::move(terms));
  }

  Task<Result<Created>> CopyOne() {
    NEAP_CO_LET(Created copy, co_await BeginCopy(cluster_, draft_, source_));
    NEAP_CO_TRY(co_await (copy.existed ? CheckSamePassword(copy.record)
                                       : PassOnAnswers(cluster_, draft_, copy.record)));
    NEAP_CO_TRY(co_await Upload(0, copy.record.id));
    const auto files = [&]() -> Task<Result<std::vector<FileInfo>>> {
      co_return engine::Files(first().image.manifest);
    };
    // If it had no data as this began, nobody has used it, though a rewrite may have changed its
    // files. But if the catalog has forgotten its source, its primary may have had another
    // backup's.
    NEAP_CO_LET(const auto noted, co_await cluster_.Persevere(
                                      [&] { return cluster_.catalog().SourceOf(copy.record.id); }));
    const bool unused = copy.record.config.in_sync.empty() && noted == source_;
    NEAP_CO_TRY(co_await FinishCopy(cluster_, copy, unused ? nullptr : FilesOf(files),
                                    draft_.settings, [this] { return Today(); }));
    if (copy.resumed && copy.existed && noted != source_) {
      co_return Fail(
          ErrorKind::kInvalid,
          "there is already a database named '{}', whose files are not this backup's. The "
          "catalog has forgotten which one it came from. Drop it first",
          copy.record.name);
    }
    co_return copy;
  }

  Task<Result<Created>> CopyAll() {
    NEAP_CHECK(backup_.index.partitioning);
    PartitionedCopy all{draft_, source_, *backup_.index.partitioning};
    for (const archive::Index& one : backup_.index.partitions)
      all.originals.push_back(one.settings);
    all.fill = std::bind_front(&Restoration::Upload, this);
    all.fills_at_once = kUploadsAtOnce;
    all.today = [this] { return Today(); };
    NEAP_CO_LET(Created copy, co_await CopyPartitions(cluster_, std::move(all), /*resume=*/true));
    if (copy.existed && !copy.resumed && !copy.overtaken)
      NEAP_CO_TRY(co_await CheckSamePassword(copy.record));
    co_return copy;
  }

  Cluster& cluster_;
  const Restorable& backup_;
  const std::uint64_t source_;
  const std::optional<std::string> given_;
  const AskAboutExpiries ask_;
  RestorePassword chosen_;
  Database draft_;
  std::optional<Database> original_;
};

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
    NEAP_CO_LET(const Ownership owns, co_await Owns(cluster, record, *earlier, owner));
    if (owns == Ownership::kIfOriginalWasDropped) {
      NEAP_CO_TRY(GetConsent(
          ask, fmt::format(
                   "replace the backup that '{}' was restored from. The catalog has been rebuilt, "
                   "and can't tell whether the original was dropped or is in another cluster",
                   name)));
    } else if (owns == Ownership::kNo) {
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
  if (!earlier) NEAP_CO_TRY(co_await backup.SetOwner(record.id));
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
  const Result<std::optional<DbId>> owner = co_await FindOwner(cluster, backup, *index);
  if (!password) NEAP_CO_TRY(owner);
  std::vector<archive::Source*> files(index->partitions.size(), &backup);
  Restorable restorable{*std::move(index), std::move(files), owner.value_or(std::nullopt),
                        std::move(place)};
  co_return co_await Restore(cluster, std::move(name), std::move(restorable), std::move(password),
                             std::move(ask));
}

Task<Result<>> ForgetBackup(Cluster& cluster, std::string name, std::string place) {
  NEAP_CO_TRY(RequireFormat(cluster, Format::kV6, "--forget"));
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
  Restoration restoration(cluster, backup, std::move(name), std::move(password), std::move(ask));
  co_return co_await restoration.Run();
}

}  // namespace neap::admin
