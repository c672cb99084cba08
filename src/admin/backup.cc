#include "admin/backup.h"

#include <algorithm>

#include "admin/backup_folder.h"
#include "admin/backup_loss.h"
#include "admin/backup_owner.h"
#include "admin/clocks.h"
#include "admin/exporting.h"
#include "admin/office_hours.h"
#include "admin/restore_password.h"
#include "admin/upgrade.h"
#include "admin/waiting.h"
#include "base/units.h"
#include "catalog/backups.h"
#include "catalog/password.h"
#include "files/fetcher.h"
#include "host/image_clock.h"
#include "host/sealing.h"

namespace neap::admin {
namespace {

using catalog::Database;

constexpr std::size_t kFilesAtOnce = 8;
constexpr Duration kChunkLimit = 30s;
// A repeat that would destroy more than this share of a family's data asks first.
constexpr double kMostUnaskedLoss = 0.5;

std::uint64_t TotalBytes(const std::vector<FileInfo>& files) {
  std::uint64_t bytes = 0;
  for (const FileInfo& file : files) bytes += file.size_bytes;
  return bytes;
}

Result<> CheckRestorable(const BackupIndex& index) {
  const engine::Manifest& manifest = index.image.manifest;
  return engine::CheckManifest(manifest, index.settings.all_families(), manifest.flushed_index);
}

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
  if (engine::Files(earlier.image.manifest) == engine::Files(later.image.manifest)) co_return {};
  const Result<BackupLoss> loss = co_await WorstLoss(cluster, folder, earlier, later);
  if (loss && loss->share() <= kMostUnaskedLoss) co_return {};
  const std::string action =
      loss ? fmt::format(
                 "destroy the folder's backup of {}, though '{}' has since lost {:.0f}% of its "
                 "family '{}' ({} of {} entries, {} of {}, {} of {} keys). To keep it, use another "
                 "folder",
                 FormatTime(earlier.image.TimeOfDay()), later.name, 100 * loss->share(),
                 loss->family, loss->lost.entries, loss->held.entries, FormatSize(loss->lost.bytes),
                 FormatSize(loss->held.bytes), loss->lost.keys, loss->held.keys)
           : fmt::format(
                 "destroy the folder's backup of {}, which can't be compared with the new "
                 "one: {}",
                 FormatTime(earlier.image.TimeOfDay()), loss.error().message);
  co_return GetConsent(ask, action);
}

class Download {
 public:
  Download(Cluster& cluster, BackupFolder& folder, DbId id)
      : cluster_(cluster), folder_(folder), id_(id) {}

  Task<Result<BackupSummary>> Run(const std::optional<BackupIndex>& earlier,
                                  const AskOperator& ask) {
    if (earlier) earlier_files_ = engine::Files(earlier->image.manifest);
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
    NEAP_CO_TRY(co_await folder_.Prune(engine::Files(index.image.manifest)));
    co_return summary_;
  }

 private:
  // Each takes a new moment, and keeps the files of earlier attempts that are still part of it.
  Task<Result<BackupIndex>> Attempt() {
    const Format format = cluster_.runtime().format();
    NEAP_CO_LET(Exported exported, co_await Export(cluster_, id_));
    auto& [record, image, channel] = exported;
    // The settings must be from after the format rose, and the files from before it rises again.
    if (format < kNewestFormat) NEAP_CO_TRY(co_await cluster_.Connect());
    if (cluster_.runtime().format() != format) co_return NotYet("an upgrade has been finished");
    std::vector<FileInfo> files;
    for (const auto& [file, floor] : engine::OldestFirst(image.manifest)) files.push_back(file);
    summary_.moment = image.TimeOfDay();
    summary_.files = files.size();
    summary_.bytes = TotalBytes(files);
    // The host keeps these files for it until they are due to be purged.
    chunk_time_ = files::Unhurried(record.settings.interval).copy /
                  static_cast<std::int64_t>(1 + (summary_.bytes / files::kChunkBytes));
    {
      host::Borrower borrower(*channel, image);
      NEAP_CO_TRY(co_await MakeRoom(files));
      for (const FileId file : present_) borrower.Have(file);
      NEAP_CO_TRY(co_await ForEach(files.size(), kFilesAtOnce, [&](std::size_t i) {
        return Copy(*channel, borrower, files[i]);
      }));
    }
    channel.reset();
    NEAP_CO_TRY(co_await ForEach(files.size(), kFilesAtOnce,
                                 [&](std::size_t i) { return Recheck(files[i]); }));
    if (!std::ranges::all_of(files,
                             [&](const FileInfo& file) { return sound_.contains(file.id); })) {
      co_return NotYet("replacing damaged files of the last backup");
    }
    co_return BackupIndex{record.name, record.settings, record.passwords, std::move(image), format};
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

  Task<Result<>> Copy(rpc::Channel& channel, host::Borrower& borrower, FileInfo file) {
    if (present_.contains(file.id)) co_return {};
    const Result<> added = co_await folder_.Add(
        file, [&](std::uint64_t offset) { return Chunk(borrower, file.id, offset); });
    if (!added && added.error().kind == ErrorKind::kSystem) co_return added;
    if (!added) {
      // If the primary's copy is at fault, this has it repaired.
      (void)co_await channel.Call(files::DoubtFile{id_, file}, kQuickCall);
      if (added.error().kind == ErrorKind::kNotFound) {
        co_return NotYet("after {} files: one has been purged, or is being repaired",
                         summary_.copied_files);
      }
      co_return NotYet("after {} files: {}", summary_.copied_files, added.error().message);
    }
    borrower.Have(file.id);
    rotten_.erase(file.id);
    sound_.insert(file.id);
    ++summary_.copied_files;
    co_return {};
  }

  Task<Result<Bytes>> Chunk(host::Borrower& borrower, FileId file, std::uint64_t offset) {
    NEAP_CO_LET(Bytes chunk, co_await borrower.Read({id_, file, offset, chunk_time_}, kChunkLimit));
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
  Duration chunk_time_{};
  BackupSummary summary_;
};

class Upload {
 public:
  Upload(Cluster& cluster, BackupFolder& folder, host::Image image, RestorePassword& password)
      : cluster_(cluster),
        folder_(folder),
        password_(password),
        image_(std::move(image)),
        files_(engine::Files(image_.manifest)),
        total_bytes_(TotalBytes(files_)) {
    handlers_.On<files::ReadChunk>(
        [this](rpc::Channel&, files::ReadChunk request) { return Send(request); });
  }

  [[nodiscard]] const std::vector<FileInfo>& files() const { return files_; }

  Task<Result<>> Check() {
    co_return co_await ForEach(files_.size(), kFilesAtOnce, [&](std::size_t i) {
      cluster_.Report(fmt::format("checking file {} of {}", i + 1, files_.size()));
      return folder_.Check(files_[i]);
    });
  }

  // Succeeds once the data is safe on the database's in-sync replicas.
  // `asked` is whether old expiries were, if need be.
  Task<Result<>> Attempt(DbId id, bool asked) {
    id_ = id;
    asked_ = asked;
    NEAP_CO_LET(const DatabaseView view, co_await ViewNow(cluster_, id));
    NEAP_CO_TRY(StillThere(view.record));
    if (!view.record.config.in_sync.empty()) co_return {};
    if (view.primary() == nullptr) NEAP_CO_TRY(co_await SendToAMember(view));
    co_return NotYet("{}: {}", view.record.name, Outstanding(view));
  }

 private:
  Task<Result<Bytes>> Send(files::ReadChunk request) {
    const std::size_t size_bytes = std::min(request.size_bytes, files::kChunkBytes);
    NEAP_CO_LET(Bytes chunk, co_await folder_.Read(request.file, request.offset, size_bytes));
    // A part may be asked for twice.
    std::uint64_t& reached = sent_[request.file];
    const std::uint64_t end =
        chunk.empty() ? reached : std::max(reached, request.offset + chunk.size());
    sent_bytes_ += end - std::exchange(reached, end);
    cluster_.Report(
        fmt::format("sent {} of {}", FormatSize(sent_bytes_), FormatSize(total_bytes_)));
    // With this it can serve, whatever becomes of the command.
    if (sent_bytes_ == total_bytes_) NEAP_CO_TRY(co_await password_.Renew(id_));
    co_return chunk;
  }

  // To the first whose disk takes it. If that one does not come to lead, the next has a turn.
  Task<Result<>> SendToAMember(const DatabaseView& view) {
    constexpr Duration kTurn = 5s;
    NEAP_CO_TRY(co_await password_.Renew(id_));
    const host::Import import{id_, image_, asked_ ? id_ : DbId{}};
    Result<> refused;
    if (turn_ends_ && cluster_.runtime().Now() >= *turn_ends_) {
      turn_ends_.reset();
      ++turns_;
    }
    const std::vector<NodeName>& members = view.record.wanted;
    for (std::size_t i = 0; i < members.size(); ++i) {
      const NodeName& member = members[(turns_ + i) % members.size()];
      if (view.Unseen(member)) continue;
      NEAP_CO_LET(const auto channel, co_await Dial(cluster_, member, &handlers_));
      sent_.clear();
      sent_bytes_ = 0;
      const Result<rpc::Done> taken =
          co_await WhileAlive(cluster_, member, channel->Call(import, kLongCall));
      if (taken) {
        if (!turn_ends_) turn_ends_ = cluster_.runtime().Now() + kTurn;
        co_return {};
      }
      if (taken.error().kind != ErrorKind::kSystem) co_return Failure(taken.error());
      if (refused) refused = Failure(taken.error());
    }
    co_return refused;
  }

  Cluster& cluster_;
  BackupFolder& folder_;
  RestorePassword& password_;
  host::Image image_;
  std::vector<FileInfo> files_;
  std::uint64_t total_bytes_;
  DbId id_{};
  bool asked_ = false;
  std::size_t turns_ = 0;
  std::optional<Uptime> turn_ends_;
  std::map<FileId, std::uint64_t> sent_;  // How far into each.
  std::uint64_t sent_bytes_ = 0;
  rpc::Handlers handlers_;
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
  co_return co_await cluster.Persevere(
      [&] { return NoteBackup(cluster.catalog().consensus(), note); });
}

}  // namespace

Task<Result<BackupSummary>> BackUp(Cluster& cluster, std::string name, io::Disk& folder,
                                   std::string place, AskOperator ask) {
  NEAP_CO_LET(const Database record, co_await cluster.Find(name));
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
          owner || earlier->name != name ? "another" : "what may be another", earlier->name,
          FormatTime(earlier->image.TimeOfDay()));
    }
  }
  // Until the earlier backup has gone, a later date would hide that it has what was deleted since.
  catalog::Backup note{record.settings.identity.phase_seed, name, std::move(place),
                       earlier ? earlier->image.TimeOfDay() : cluster.runtime().WallTime()};
  const auto store_note = [&] { return NoteBackup(cluster.catalog().consensus(), note); };
  NEAP_CO_TRY(co_await cluster.Persevere(store_note));
  if (!earlier) NEAP_CO_TRY(co_await backup.SetOwner(record.id));
  Download download(cluster, backup, record.id);
  NEAP_CO_LET(const BackupSummary summary, co_await download.Run(earlier, ask));
  note.begun = summary.moment;
  // The backup is made, and purges name its folder, whether or not the catalog still answers.
  if (earlier) (void)co_await cluster.Persevere(store_note);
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
  if (index->format > cluster.runtime().format()) {
    NEAP_CO_TRY(
        RequireFormat(cluster, index->format, "restoring a backup from an upgraded cluster"));
  }
  NEAP_CO_TRY(CheckRestorable(*index));
  NEAP_CO_TRY(CheckInterval(cluster.directory().settings().office_hours, index->settings.interval,
                            "the backup's database"));
  const Result<std::optional<DbId>> found = co_await FindOwner(cluster, backup, *index);
  if (!password) NEAP_CO_TRY(found);
  const std::optional<DbId> owner = found.value_or(std::nullopt);
  RestorePassword chosen(cluster, name, password ? std::nullopt : owner, password);
  NEAP_CO_LET(const Passwords passwords, co_await chosen.Today());
  Database draft{.name = std::move(name),
                 .settings = index->settings,
                 .passwords = passwords,
                 .origin = catalog::Origin{}};
  NEAP_CO_LET(const auto original, co_await RecordOf(cluster, owner));
  if (original && original->dropped && draft.name == index->name)
    draft.id = MakeHeirId(*index, cluster.runtime().random());
  // Before format 4 the question is left to `upgrade --finish`, which may not wait for the record.
  bool asked = cluster.runtime().format() >= Format::kV4;
  NEAP_CO_TRY(co_await AskAboutBackup(cluster, index->format, original, draft, ask));
  Restored restored{.source = index->name, .moment = index->image.TimeOfDay()};
  const std::uint64_t source = Fingerprint(*index);
  catalog::Backup note{draft.settings.identity.phase_seed, index->name, std::move(place),
                       index->image.TimeOfDay()};
  // Before format 3 a backup noted no clock, so it may have had one that nothing can check.
  if (index->format < Format::kV3) index->image.clock.emplace();
  Upload upload(cluster, backup, std::move(index->image), chosen);
  NEAP_CO_TRY(co_await upload.Check());
  NEAP_CO_TRY(co_await NoteDescent(cluster, owner, draft, std::move(note)));
  NEAP_CO_LET(Created copy, co_await BeginCopy(cluster, draft, source));
  if (!asked && cluster.runtime().format() >= Format::kV4) {
    asked = true;
    NEAP_CO_TRY(co_await AskAboutBackup(cluster, index->format, original, draft, ask));
  }
  if (!copy.existed) NEAP_CO_TRY(co_await PassOnAnswers(cluster, draft, copy.record));
  if (copy.existed && password) {
    catalog::PasswordChecker checker(cluster.runtime());
    if (!co_await checker.Accepts(copy.record.passwords, *password)) {
      co_return Fail(ErrorKind::kInvalid,
                     "there is already a database named '{}': a whole copy of this backup, with "
                     "another password. For a fresh one, drop it first",
                     copy.record.name);
    }
  }
  NEAP_CO_TRY(co_await cluster.Persevere([&] { return upload.Attempt(copy.record.id, asked); }));
  const auto files = [&]() -> Task<Result<std::vector<FileInfo>>> { co_return upload.files(); };
  // If it had no data as this began, nobody has used it, though a rewrite may have changed its
  // files. But if the catalog has forgotten its source, its primary may have had another backup's.
  NEAP_CO_LET(const auto noted, co_await cluster.Persevere(
                                    [&] { return cluster.catalog().SourceOf(copy.record.id); }));
  const bool unused = copy.record.config.in_sync.empty() && noted == source;
  NEAP_CO_TRY(co_await FinishCopy(cluster, copy, unused ? nullptr : FilesOf(files), draft.settings,
                                  [&] { return chosen.Today(); }));
  if (copy.resumed && copy.existed && noted != source) {
    co_return Fail(ErrorKind::kInvalid,
                   "there is already a database named '{}', whose files are not this backup's. The "
                   "catalog has forgotten which one it came from. Drop it first",
                   copy.record.name);
  }
  if (!copy.existed) copy.generated_password = chosen.generated();
  restored.password_from = chosen.from();
  restored.copy = std::move(copy);
  co_return restored;
}

}  // namespace neap::admin
