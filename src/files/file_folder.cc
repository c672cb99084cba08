#include "files/file_folder.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/rare.h"
#include "files/common.h"

namespace neap::files {
namespace {

// A file is closed once it has gone unread for between one and two of these.
constexpr Duration kIdleLimit = 5s;

constexpr std::size_t kLinksAtOnce = 16;
constexpr std::size_t kRemovalsAtOnce = 2;
// A slow disk would otherwise keep old files for ever longer, and the deleted data in them.
constexpr std::size_t kOverdueRemovalsAtOnce = 16;
constexpr Duration kLongestRemovalWait = 250ms;

// Nobody waits for a removal as they wait for a new file, so it waits for that one's folder sync.
constexpr Duration kRemovalSyncDelay = 20ms;

// Files that somebody waits for are due within this many times what the base pace needs.
constexpr int kAwaitedSlack = 2;
constexpr Duration kAwaitedPause = 1s;

}  // namespace

FileFolder::FileFolder(io::Runtime& runtime, Errands& errands, std::string path,
                       std::size_t max_open_files)
    : runtime_(runtime),
      errands_(errands),
      disk_(errands.disk()),
      path_(std::move(path)),
      max_open_files_(max_open_files),
      close_idle_(runtime),
      removing_(kRemovalsAtOnce) {}

FileFolder::~FileFolder() {
  while (!open_.empty()) Close(open_.front());
  for (const auto& [key, file] : files_) file->folder_ = nullptr;
}

Task<Result<std::vector<Listed>>> FileFolder::List() {
  NEAP_CO_LET(const std::vector<io::FolderEntry> entries, co_await OpenFolder(disk_, path_));
  std::vector<Listed> files;
  for (const io::FolderEntry& entry : entries) {
    if (const auto name = ParseName<2>(entry.name))
      files.push_back({DbId{name->front()}, FileId{name->back()}, entry.size_bytes});
  }
  co_return files;
}

std::vector<FileRef> FileFolder::Adopt(const std::vector<Listed>& files, Stretch own) {
  own_ = own;
  std::vector<FileRef> found;
  for (const Listed& file : files) {
    found.push_back(Add(file.db, file.id, Instant{}));
    found.back()->copies_ = 1;
    MarkSound(*found.back(), file.size_bytes);
  }
  return found;
}

std::string FileFolder::PathOf(DbId db, FileId id) const {
  return path_ + "/" + NameOf<2>({static_cast<std::uint64_t>(db), static_cast<std::uint64_t>(id)});
}

FileRef FileFolder::Find(DbId db, FileId id) const {
  FileRef file = FindEvenIfDamaged(db, id);
  return file && !IsDamaged(*file) ? file : nullptr;
}

FileRef FileFolder::FindEvenIfDamaged(DbId db, FileId id) const {
  const auto found = files_.find({db, id});
  if (found == files_.end() || found->second->state_ == StoredFile::State::kAbsent) return nullptr;
  return found->second->ref_.lock();
}

Task<FileRef> FileFolder::Claim(DbId db, FileId id, Instant floor) {
  for (;;) {
    const auto found = files_.find({db, id});
    if (found == files_.end()) co_return Add(db, id, floor);
    if (FileRef file = found->second->ref_.lock()) co_return file;
    Rare<"files: wanted while being removed">();
    co_await removed_.Wait();
  }
}

// The folder owns the StoredFile until it is off the disk. Refs have a count of their own.
FileRef FileFolder::Add(DbId db, FileId id, Instant floor) {
  NEAP_CHECK(Owns(db));  // Letting go of it would remove another shard's file.
  auto file = std::make_shared<StoredFile>(*this, db, id, floor);
  files_.emplace(Key(db, id), file);
  MoveFloor(db, std::nullopt, floor);
  FileRef ref(file.get(), [owned = file](StoredFile* released) mutable {
    if (released->folder_ != nullptr) released->folder_->Release(*released);
    owned.reset();  // The file's weak pointer keeps this deleter alive.
  });
  file->ref_ = ref;
  return ref;
}

std::optional<Instant> FileFolder::Floor(DbId db) const {
  NEAP_CHECK(Owns(db));
  const auto least = floors_.lower_bound({db, Instant::min()});
  if (least == floors_.end() || least->first != db) return std::nullopt;
  return least->second;
}

std::optional<Instant> FileFolder::KnownFloor(DbId db) const {
  auto least = floors_.lower_bound({db, Instant::min()});
  if (least != floors_.end() && *least == std::pair(db, Instant{}))
    least = floors_.upper_bound(*least);
  if (least == floors_.end() || least->first != db) return std::nullopt;
  return least->second;
}

void FileFolder::RaiseFloor(DbId db, FileId id, Instant floor) {
  const auto found = files_.find({db, id});
  if (found != files_.end()) found->second->RaiseFloor(floor);
}

void FileFolder::MoveFloor(DbId db, std::optional<Instant> from, std::optional<Instant> to) {
  if (from) NEAP_CHECK(!floors_.extract({db, *from}).empty());
  if (to) floors_.emplace(db, *to);
}

std::size_t FileFolder::CountSound(DbId db) const {
  return std::count_if(
      files_.lower_bound({db, FileId{}}), files_.upper_bound({db, FileId{UINT64_MAX}}),
      [](const auto& entry) { return entry.second->state_ == StoredFile::State::kSound; });
}

void FileFolder::Release(StoredFile& file) {
  Close(file);
  ++removals_[file.db_];
  scope_.Spawn(RemoveFile({file.db_, file.id_}));
}

Task<> FileFolder::RemoveFile(Key key) {
  StoredFile& file = *files_.at(key);
  while (file.InUse()) {
    Rare<"files: removed but still in use">();
    co_await io::Sleep(runtime_, kRemovalSyncDelay);
  }
  if (file.copies_ > 0)
    co_await RemoveDurably(PathOf(key.first, key.second), file.size_bytes_, file);
  file.passage_.Set(0);
  file.set_floor(std::nullopt);
  files_.erase(key);
  EndRemoval(key.first);
}

void FileFolder::Drop(std::shared_ptr<Draft> draft) {
  FileFolder* folder = draft->file->folder_;
  if (folder == nullptr || !draft->started || draft->named) return;
  ++folder->removals_[draft->file->db_];
  folder->scope_.Spawn(folder->RemoveDraft(std::move(draft)));
}

Task<> FileFolder::RemoveDraft(std::shared_ptr<Draft> draft) {
  Rare<"files: abandoned">();
  ++mishaps_;
  while (draft->busy) co_await draft->idle.Wait();
  draft->descriptor.reset();
  if (!draft->named) co_await RemoveDurably(draft->path, draft->size_bytes, *draft->file);
  const DbId db = draft->file->db_;
  draft->file.reset();  // First, in case it starts another removal.
  EndRemoval(db);
}

Task<Result<>> FileFolder::RemoveSmall(std::string path) {
  const Uptime due = runtime_.Now() + kLongestRemovalWait;
  Semaphore::Permit permit = co_await removing_.Acquire();
  removing_.SetPermits(runtime_.Now() > due ? kOverdueRemovalsAtOnce : kRemovalsAtOnce);
  NEAP_CO_TRY(co_await RemoveIfThere(disk_, std::move(path)));
  permit.reset();
  const std::uint64_t needed = syncs_begun_ + 1;
  co_await io::Sleep(runtime_, kRemovalSyncDelay);
  if (last_good_sync_ >= needed) co_return {};
  co_return co_await Sync();
}

Task<> FileFolder::RemoveDurably(std::string path, std::uint64_t size_bytes,
                                 const StoredFile& file) {
  Shredder& shredder = errands_.shredder();
  for (;;) {
    const Result<> removed =
        co_await (shredder.Worthwhile(size_bytes)
                      ? shredder.Remove(path, size_bytes, file.free_within_, file.db_)
                      : RemoveSmall(path));
    // If the folder itself has vanished, so has the file.
    if (removed || removed.error().kind == ErrorKind::kNotFound) co_return;
    Rare<"files: removal retried">();
    ++mishaps_;
    spdlog::warn("cannot remove {} yet: {}", path, removed.error().message);
    co_await io::Sleep(runtime_, kDiskRetryDelay);
  }
}

void FileFolder::EndRemoval(DbId db) {
  if (--removals_.at(db) == 0) removals_.erase(db);
  removed_.NotifyAll();
}

void FileFolder::Hasten(DbId db, Duration within) {
  for (auto at = files_.lower_bound({db, FileId{}}); at != files_.end() && at->first.first == db;
       ++at) {
    at->second->free_within_ = std::min(at->second->free_within_, within);
  }
  errands_.Hasten(db, within);
}

// They go ahead of other databases' files, but no faster than tenants can bear.
Task<> FileFolder::WaitRemoved(DbId db) {
  Shredder& shredder = errands_.shredder();
  while (removals_.contains(db)) {
    const Duration base_time = errands_.pace().BaseTime(Work::kFree, shredder.BytesToGo(db));
    shredder.Hasten(db, kAwaitedPause + (kAwaitedSlack * base_time));
    co_await io::WaitAtMost(runtime_, kAwaitedPause, removed_);
  }
}

// One sync serves everybody who asked before it began.
Task<Result<>> FileFolder::Sync() {
  const std::uint64_t needed = syncs_begun_ + 1;
  const Semaphore::Permit permit = co_await syncing_.Acquire();
  if (last_good_sync_ >= needed) co_return {};
  ++syncs_begun_;
  NEAP_CO_TRY(co_await disk_.SyncFolder(path_));
  last_good_sync_ = syncs_begun_;
  co_return {};
}

std::shared_ptr<FileFolder::Draft> FileFolder::NewDraft(FileRef file) {
  auto draft = std::make_shared<Draft>();
  draft->path = fmt::format("{}-{}{}", PathOf(file->db_, file->id_),
                            NameOf<1>({runtime_.random().Next()}), kPartSuffix);
  draft->file = std::move(file);
  return draft;
}

Task<Result<>> FileFolder::Create(std::shared_ptr<Draft> draft) {
  Task<Result<>> work = CreateDraft(*draft);
  return Shield(std::move(draft), std::move(work));
}

Task<Result<>> FileFolder::Name(std::shared_ptr<Draft> draft, std::uint64_t size_bytes) {
  Task<Result<>> work = NameDraft(*draft, size_bytes);
  return Shield(std::move(draft), std::move(work));
}

// `work` runs to its end even if the caller is cancelled.
Task<Result<>> FileFolder::Shield(std::shared_ptr<Draft> draft, Task<Result<>> work) {
  const auto run = [](std::shared_ptr<Draft> kept, Task<Result<>> task,
                      Promise<Result<>> promise) -> Task<> {
    promise.Set(co_await task);
    kept->busy = false;
    kept->idle.NotifyAll();
  };
  const Promise<Result<>> outcome;
  draft->busy = draft->started = true;
  scope_.Spawn(run(std::move(draft), std::move(work), outcome));
  co_return co_await outcome.Get();
}

Task<Result<>> FileFolder::CreateDraft(Draft& draft) {
  NEAP_CO_LET(draft.descriptor, co_await disk_.Create(draft.path));
  draft.file->Track(draft.descriptor);
  co_return {};
}

Task<Result<>> FileFolder::NameDraft(Draft& draft, std::uint64_t size_bytes) {
  StoredFile& file = *draft.file;
  const Result<> renamed = co_await disk_.Rename(draft.path, PathOf(file.db_, file.id_));
  ++file.copies_;
  file.bad_sectors_.clear();
  Close(file);  // It may be open on a damaged copy.
  NEAP_CO_TRY(renamed);
  NEAP_CO_TRY(co_await Sync());
  draft.named = true;
  if (draft.damaged) {
    file.size_bytes_ = size_bytes;
    file.state_ = StoredFile::State::kDamaged;
  } else {
    MarkSound(file, size_bytes);
  }
  co_return {};
}

Task<std::vector<FileRef>> FileFolder::Link(std::vector<LinkSource> sources, DbId into,
                                            Instant floor) {
  // A second try at a name would fail, and its caller then copy the file.
  while (!linking_.insert(into).second) co_await linked_.Wait();
  const Promise<std::vector<FileRef>> outcome;
  scope_.Spawn(LinkAll(std::move(sources), into, floor, outcome));
  co_return co_await outcome.Get();
}

Task<> FileFolder::LinkAll(std::vector<LinkSource> sources, DbId into, Instant floor,
                           Promise<std::vector<FileRef>> outcome) {
  std::vector<FileRef> targets(sources.size());
  std::vector<std::size_t> named;
  std::ignore =
      co_await ForEach(sources.size(), kLinksAtOnce, [&](std::size_t i) -> Task<Result<>> {
        const FileId id = sources[i].id;
        targets[i] = co_await Claim(into, id, floor);
        if (targets[i]->state_ != StoredFile::State::kAbsent) co_return {};
        ++targets[i]->copies_;
        if (co_await disk_.Link(PathOf(sources[i].db, id), PathOf(into, id))) named.push_back(i);
        co_return {};
      });
  if (!named.empty() && co_await Sync()) {
    for (const std::size_t i : named) MarkSound(*targets[i], sources[i].size_bytes);
  }
  std::erase_if(targets,
                [](const FileRef& file) { return file->state_ != StoredFile::State::kSound; });
  outcome.Set(std::move(targets));
  linking_.erase(into);
  linked_.NotifyAll();
}

void FileFolder::MarkSound(StoredFile& file, std::uint64_t size_bytes) {
  file.size_bytes_ = size_bytes;
  file.state_ = StoredFile::State::kSound;
  file.ruined_ = false;
  repaired_.NotifyAll();
}

bool FileFolder::IsDamaged(const StoredFile& file) {
  return file.state_ == StoredFile::State::kDamaged;
}

void FileFolder::ReportDamage(DbId db, FileId id) {
  ++mishaps_;
  if (const FileRef file = Find(db, id)) {
    spdlog::error("{} is damaged", PathOf(db, id));
    file->state_ = StoredFile::State::kDamaged;
  }
  scope_.Spawn(TellDamage(db, id));
}

Task<> FileFolder::TellDamage(DbId db, FileId id) {
  if (on_damage_) on_damage_(db, id);
  co_return;
}

Task<Result<std::shared_ptr<io::File>>> FileFolder::Descriptor(StoredFile& file) {
  while (!file.descriptor_) {
    const std::uint32_t copy = file.copies_;
    auto opening = co_await disk_.Open(PathOf(file.db_, file.id_));
    if (!opening) ++mishaps_;
    NEAP_CO_LET(std::shared_ptr<io::File> opened, std::move(opening));
    // Meanwhile another read may have opened it, or a repair replaced it.
    if (file.descriptor_ || file.copies_ != copy) continue;
    if (open_count_ == max_open_files_) Close(open_.front());
    file.Track(opened);
    file.descriptor_ = std::move(opened);
    ++open_count_;
    if (!close_idle_.pending()) close_idle_.Set(kIdleLimit, [this] { CloseIdle(); });
  }
  Touch(file);
  co_return file.descriptor_;
}

void FileFolder::Touch(StoredFile& file) {
  file.unlink();
  open_.push_back(file);
  file.read_lately_ = true;
}

void FileFolder::Close(StoredFile& file) {
  if (!file.descriptor_) return;
  file.descriptor_.reset();
  file.unlink();
  --open_count_;
}

void FileFolder::CloseIdle() {
  for (auto next = open_.begin(); next != open_.end();) {
    StoredFile& file = *next++;
    if (!std::exchange(file.read_lately_, false)) Close(file);
  }
  if (!open_.empty()) close_idle_.Set(kIdleLimit, [this] { CloseIdle(); });
}

}  // namespace neap::files
