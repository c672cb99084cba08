#include "replication/store.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "base/rare.h"
#include "base/spare_buffers.h"
#include "purge/former_folders.h"
#include "purge/holders.h"

namespace neap::replication {
namespace {

constexpr std::uint8_t kFormatVersion = 1;

bool EditsDecode(const std::vector<Entry>& entries) {
  return std::ranges::all_of(entries, [](const Entry& entry) {
    return !entry.is_edit || Decode<engine::Edit>(entry.body).has_value();
  });
}

void AppendRecord(std::string& bytes, const auto& record, std::size_t entry_bytes) {
  // Growing by doubling would hold the entries three times over.
  if (entry_bytes > 0) bytes.reserve(entry_bytes + (entry_bytes / 8) + kKiB);
  Encoder encoder(bytes);
  encoder.Put(kFormatVersion);
  encoder.Put(record);
}

}  // namespace

Store::Store(Context& context, DbId id, std::function<void()> progressed)
    : context_(context),
      progressed_(std::move(progressed)),
      record_{.id = id},
      holdings_(context, record_, history_, [this] { progressed_(); }) {}

Result<> Store::Replay(const Bytes& bytes) {
  Decoder decoder(bytes);
  const auto version = decoder.Take<std::uint8_t>();
  auto record = decoder.Take<Record>();
  const auto understood = [](const auto& chosen) {
    if constexpr (requires { chosen.snapshot; }) return EditsDecode(chosen.snapshot.entries);
    if constexpr (requires { chosen.entries; }) return EditsDecode(chosen.entries);
    return true;
  };
  // The bytes have passed the log's checksum, so this is no damage.
  if (version != kFormatVersion || decoder.failed() || !std::visit(understood, record)) {
    return Fail(ErrorKind::kTooNew, "a later version of Neap wrote the log of database {:016x}",
                static_cast<std::uint64_t>(id()));
  }
  if (auto* whole = std::get_if<Whole>(&record)) {
    record_ = std::move(whole->record);
    standing_ = whole->witness ? Standing::kRestarted : Standing::kUnsound;
    history_ = History(std::move(whole->snapshot));
  } else if (auto* suffix = std::get_if<Suffix>(&record)) {
    // It can fail to fit only if the checkpoint is lost, which OnRecordsLost is about to hear.
    if (suffix->after > history_.last().index || suffix->after < history_.committed()) return {};
    history_.TruncateAfter(suffix->after);
    for (Entry& entry : suffix->entries) history_.Append(std::move(entry));
    history_.Commit(suffix->committed);
  } else if (auto* newer = std::get_if<catalog::Database>(&record)) {
    record_ = std::move(*newer);
  } else {
    standing_ = Standing::kRestarted;
  }
  return {};
}

void Store::OnRecordsLost() {
  Rare<"replication: a replica lost part of its log">();
  standing_ = Standing::kUnsound;
}

void Store::OnOpened(std::vector<files::FileRef> files) {
  member_ = IsMember(record_, context_.self);
  context_.load.Add(record_, context_.self);
  context_.commons.NoteRecord(record_);
  const auto holder = std::ranges::find(record_.holders, context_.self, &catalog::Holder::host);
  if (holder != record_.holders.end()) noted_on_disk_ = holder->purged_through;
  opened_beside_set_aside_ = context_.log.set_aside().any();
  persisted_ = durable_ = history_.last().index;
  results_.Reset(history_.last().index);
  results_.Recall(history_);  // It may lead only after its log has been flushed.
  stored_version_ = record_.version;
  recent_.OnReplaced();
  holdings_.Need(NeededFiles());
  holdings_.KeepFound(std::move(files));
  CountMemory();
}

log::Summary Store::Summarize() const {
  const bool witness = standing_ != Standing::kUnsound;
  return {[record = record_, witness, history = history_] {
            return Serialize(Whole{record, witness, history.ToSnapshot()}, history.memory_bytes());
          },
          OldestUnflushed()};
}

void Store::OnDurable() {
  while (!unsynced_.empty() && unsynced_.front().lsn <= context_.log.durable()) {
    durable_ = unsynced_.front().last;
    stored_version_ = unsynced_.front().version;
    NEAP_CHECK(durable_ <= persisted_ && persisted_ <= history_.last().index);
    unsynced_.pop_front();
  }
  progressed_();
}

std::optional<LogIndex> Store::FirstEditAdding(bool (Holdings::*such)(FileId) const) const {
  if (holdings_.missing_files() == 0) return std::nullopt;
  for (LogIndex index = history_.committed() + 1; index <= history_.last().index; ++index) {
    const Entry& entry = history_.at(index);
    if (!entry.is_edit) continue;
    for (const FileInfo& file : engine::NewFiles(EditOf(entry))) {
      if ((holdings_.*such)(file.id)) return index;
    }
  }
  return std::nullopt;
}

bool Store::complete() const {
  return holdings_.complete() ||
         std::cmp_equal(holdings_.missing_files(), std::ranges::count_if(lost_, [this](FileId id) {
                          return holdings_.missing(id);
                        }));
}

bool Store::sound() const {
  return standing_ == Standing::kCurrent && complete() && !stripped_ &&
         witness_lsn_ <= context_.log.durable();
}

purge::Places Store::Places() const {
  using enum purge::Place;
  if (context_.failure) return {{kFailedFolder, purge::kUnknown}};
  // The log no longer speaks for the files of its uncommitted edits, and they have yet to go.
  if (erasing_) return {{kDisk, purge::kUnknown}};
  // Its log is still being replayed, so its files may not have been found.
  if (!member_ && IsMember(record_, context_.self)) return {{kDisk, purge::kUnknown}};
  // Bytes of unknown age must not hide those that are known to be old.
  purge::Places places = KnownPlaces();
  const auto add_if_unknown = [&](purge::Place place, std::optional<Instant> through) {
    const purge::Bound unknown{place, purge::kUnknown};
    if (through == purge::kUnknown && std::ranges::count(places, unknown) == 0)
      places.push_back(unknown);
  };
  add_if_unknown(kLooseFiles, context_.files.Floor(id()));
  add_if_unknown(kLog, context_.log.OldestData(id()));
  const auto has_it_aside = [this](const Context* folder) {
    return folder->log.set_aside().MayHold(id()) &&
           (folder == &context_ || context_.commons.unfound.contains(id()));
  };
  if (std::ranges::any_of(context_.commons.folders, has_it_aside))
    places.push_back({kLogSetAside, purge::kUnknown});
  for (const auto& each : doubles_) {
    if (const auto other = each.lock())
      std::ranges::copy(other->Places(), std::back_inserter(places));
  }
  return places;
}

purge::Places Store::KnownPlaces() const {
  using enum purge::Place;
  purge::Places places;
  purge::Add(places, kSlices, engine::PurgedThrough(history_.manifest()));
  purge::Add(places, kLooseFiles, context_.files.KnownFloor(id()));
  purge::Add(places, kLog, context_.log.OldestKnownData(id()));
  return places;
}

// What is fetched comes from holders that the catalog answers for. But a file that was found at the
// start, and that no manifest names, is only known to be as clean as this disk had been noted to
// be.
std::optional<Instant> Store::VouchedThrough() const {
  purge::Places places = KnownPlaces();
  std::erase_if(places, [](const purge::Bound& bound) { return bound.through == purge::kUnknown; });
  if (holdings_.has_leftovers()) places.push_back({purge::Place::kLooseFiles, noted_on_disk_});
  if (opened_beside_set_aside_ && context_.log.set_aside().MayHold(id()))
    places.push_back({purge::Place::kLogSetAside, noted_on_disk_});
  for (const auto& each : doubles_) {
    if (const auto other = each.lock())
      purge::Add(places, purge::Place::kDisk, other->VouchedThrough());
  }
  return purge::Least(places);
}

std::optional<Instant> Store::OldestUnflushed() const {
  return history_.OldestWriteAfter(history_.base());
}

void Store::NoteHolders(catalog::Database& next) const {
  const io::Runtime& runtime = context_.runtime;
  if (record_.config.in_sync.empty()) purge::NoteBeginning(next, runtime.WallTime());
  const Instant slices = engine::PurgedThrough(history_.manifest()).value_or(runtime.WallTime());
  purge::NoteDepartures(record_, next, slices);
  purge::NoteSuperseded(next, context_.self, context_.id, runtime.WallTime());
}

void Store::SetRecord(catalog::Database record) {
  NEAP_CHECK(record.id == id() && record.version > record_.version);
  if (record.settings.interval < record_.settings.interval && context_.log.OldestData(id())) {
    context_.log.ShortenKeep(record.settings.interval / 4);
  }
  if (record.settings.interval < record_.settings.interval) {
    context_.files.Hasten(id(), files::Unhurried(record.settings.interval).free);
  }
  context_.load.Add(record, context_.self);
  context_.load.Remove(record_, context_.self);
  record_ = std::move(record);
  context_.commons.NoteRecord(record_);
  member_ = IsMember(record_, context_.self);
  if (member_ && !erasing_) Write(Serialize(record_));
}

void Store::Append(Entry entry) {
  if (entry.is_edit) holdings_.Need(engine::NewFiles(EditOf(entry)));
  if (entry.has_writes()) context_.files.errands().pace().OnTenant(entry.body.size(), id());
  results_.OnEntry(history_.last().index + 1, entry);
  history_.Append(std::move(entry));
  CountMemory();
}

void Store::TruncateAfter(LogIndex index) {
  if (index == history_.last().index) return;
  Rare<"replication: an uncommitted tail was dropped">();
  history_.TruncateAfter(index);
  results_.TruncateAfter(index);
  changed_ = true;
  persisted_ = std::min(persisted_, index);
  durable_ = std::min(durable_, index);
  for (Unsynced& unsynced : unsynced_) unsynced.last = std::min(unsynced.last, index);
  Retire(holdings_.NeedOnly(NeededFiles(), holdings_.ManifestFloor()));
  CountMemory();
}

void Store::Persist(LogIndex through) {
  NEAP_CHECK(through >= persisted_);
  if (persisted_ == through && !changed_) return;
  std::vector<Entry> entries = history_.After(persisted_, SIZE_MAX, through);
  const std::size_t entry_bytes = SumMemoryBytes(entries);
  const Record suffix = Suffix{persisted_, history_.committed(), std::move(entries)};
  const std::optional<Instant> data_from = history_.OldestWriteAfter(persisted_);
  if (data_from) context_.crowd.OnWrite(id(), context_.runtime.Now());
  persisted_ = through;
  changed_ = false;
  std::string bytes = TakeSpareBuffer();
  AppendRecord(bytes, suffix, entry_bytes);
  Write(bytes, data_from);
  GiveSpareBuffer(std::move(bytes));
}

void Store::Commit(LogIndex index, const std::function<void(const engine::Edit&)>& applied) {
  NEAP_CHECK(index <= persisted_);
  for (LogIndex next = history_.committed() + 1; next <= index; ++next) {
    const Entry& entry = history_.at(next);
    recent_.OnCommitted({entry.epoch, next});
    if (!entry.is_edit) continue;
    if (const std::optional<LogIndex> flushed = EditOf(entry).flushed_index) {
      const auto& archive = context_.directory.settings().archive;
      const bool keeps = archive && !archive->state.off_since && !record_.archiving.state.off_since;
      recent_.OnFlush(*flushed, keeps ? std::optional(context_.runtime.Now()) : std::nullopt);
    }
    const Instant floor = holdings_.ManifestFloor();
    const auto on_edit = [&](const engine::Edit& edit, const std::vector<FileId>& dropped) {
      Retire(holdings_.Release(dropped, floor));
      if (applied) applied(edit);
    };
    context_.reclaimer.Free(history_.Commit(next, on_edit));
    // After a crash the manifest must not go back to files that are gone, so they stay until the
    // commit is on disk. It also lets the log be rid of the writes that a flush covers.
    changed_ = true;
    Persist(persisted_);
  }
  history_.Commit(index);
  CountMemory();
}

void Store::Restore(Snapshot snapshot) {
  Replace(History(std::move(snapshot)));
  WriteWhole();
}

void Store::WriteWhole() {
  const log::Summary summary = Summarize();
  Write(summary.encode(), summary.data_from);
}

void Store::Replace(History history) {
  const Instant floor = holdings_.ManifestFloor();
  history_ = std::move(history);
  results_.Reset(history_.last().index);
  recent_.OnReplaced();
  Retire(holdings_.NeedOnly(NeededFiles(), floor));
  persisted_ = history_.last().index;
  durable_ = 0;
  for (Unsynced& unsynced : unsynced_) unsynced.last = 0;
  CountMemory();
}

void Store::MarkCurrent() {
  NEAP_CHECK(member_ && !erasing_);
  if (std::exchange(standing_, Standing::kCurrent) == Standing::kUnsound) {
    Write(Serialize(Witness{}));
    witness_lsn_ = last_lsn_;
  }
  holdings_.OnSound();
}

void Store::Disqualify() {
  standing_ = Standing::kUnsound;
  WriteWhole();
}

bool Store::awaits_replacement() const {
  if (!opened_beside_set_aside_ || forgoes_set_aside_) return false;
  return standing_ == Standing::kUnsound || witness_lsn_ > context_.log.durable();
}

void Store::SetStripped(bool stripped) {
  if (std::exchange(stripped_, stripped) != stripped) progressed_();
}

Task<Result<>> Store::Erase() {
  erasing_ = true;
  standing_ = Standing::kUnsound;
  // The files go last, so that a crash leaves no manifest without them.
  NEAP_CO_TRY(co_await context_.log.Erase(id()));
  Replace(History());
  ForgoSetAside();
  holdings_.Clear();
  unsynced_.clear();
  obsolete_.clear();
  erasing_ = false;
  if (member_) Write(Serialize(record_));
  co_await context_.files.WaitRemoved(id());
  co_return {};
}

Task<Result<>> Store::Discard() {
  context_.load.Remove(std::exchange(record_, {.id = id()}), context_.self);
  member_ = false;
  return Erase();
}

std::string Store::Serialize(const Record& record, std::size_t entry_bytes) {
  std::string bytes;
  AppendRecord(bytes, record, entry_bytes);
  return bytes;
}

void Store::Write(std::string_view record, std::optional<Instant> data_from) {
  NEAP_CHECK(!erasing_);
  if (context_.failure) return;
  last_lsn_ = context_.log.Append(id(), record, data_from, record_.settings.interval / 4,
                                  record_.settings.compression != Compression::kNone);
  context_.logged_bytes += record.size();
  unsynced_.push_back({last_lsn_, persisted_, std::exchange(obsolete_, {}), record_.version});
}

std::vector<FileInfo> Store::NeededFiles() const {
  std::vector<FileInfo> files = engine::Files(history_.manifest());
  for (const Entry& entry : history_.After(history_.committed())) {
    if (!entry.is_edit) continue;
    std::ranges::copy(engine::NewFiles(EditOf(entry)), std::back_inserter(files));
  }
  return files;
}

void Store::Retire(std::vector<files::FileRef> files) {
  std::ranges::move(files, std::back_inserter(obsolete_));
}

void Store::CountMemory() {
  context_.memory_bytes -= std::exchange(counted_bytes_, history_.memory_bytes());
  context_.memory_bytes += counted_bytes_;
}

}  // namespace neap::replication
