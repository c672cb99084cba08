#include "archive/uploader.h"

#include <algorithm>

#include "base/checksum.h"

namespace neap::archive {
namespace {

constexpr std::size_t kFilesAtOnce = 4;
// The slowest that it goes to spare tenants.
constexpr double kLeastBytesPerSecond = 32.0 * kMiB;

Failure Purged() {
  return Fail(ErrorKind::kNotFound, "a file was purged before it was archived, or can't be read");
}

}  // namespace

void Uploader::Adopt(const Contents& contents, std::uint64_t series,
                     const std::vector<FileInfo>& of_newest) {
  std::set<FileId> named;
  for (const FileInfo& file : of_newest) named.insert(file.id);
  progress_.clear();
  std::map<std::pair<FileId, Stamp>, std::uint64_t> unbroken;
  for (const auto& [stamp, file, number] : contents.parts) {
    // Any other may be on its way out. Its file is back only if an operator has accepted a loss.
    const bool stays = named.contains(file) || contents.snapshots.empty() ||
                       stamp.position > contents.snapshots.back().stamp.position;
    std::uint64_t& parts = unbroken[{file, stamp}];
    if (!stays || stamp.series != series || number != parts) continue;
    // Of two whole copies, the later was uploaded because the earlier is damaged.
    if (++parts >= progress_[file].parts) progress_[file] = {stamp, parts};
  }
}

Task<Result<std::vector<Stamp>>> Uploader::Upload(const Vault& vault, engine::Snapshot snapshot,
                                                  Stamp stamp, Duration interval) {
  for (const files::FileRef& file : std::exchange(snapshot.files, {}))
    kept_[file->id()].file = file;
  std::map<FileId, Progress> progress;
  std::vector<FileInfo> missing;
  std::uint64_t bytes = 0;
  for (const auto& [file, floor] : engine::OldestFirst(snapshot.manifest)) {
    progress[file.id] = progress_.try_emplace(file.id, Progress{stamp}).first->second;
    if (progress[file.id].parts == CountParts(file)) {
      kept_.erase(file.id);
      continue;
    }
    if (const auto kept = kept_.find(file.id); kept != kept_.end()) kept->second.floor = floor;
    missing.push_back(file);
    bytes += file.size_bytes;
  }
  progress_ = std::move(progress);
  const auto chunks = static_cast<std::int64_t>(1 + (bytes / files::kChunkBytes));
  const Duration chunk_time = std::min(files::Unhurried(interval).copy / chunks,
                                       Scale(1s, files::kChunkBytes / kLeastBytesPerSecond));
  // The oldest files are the first to be purged, so they go first. Once one is lost, so is this
  // snapshot, and the newest are of most use to the next. A slow store that went on with the oldest
  // would follow just behind the rewrites, and never get any.
  Result<> none_purged;
  std::size_t oldest = 0;
  std::size_t newest = missing.size();
  NEAP_CO_TRY(co_await ForEach(missing.size(), kFilesAtOnce, [&](std::size_t) -> Task<Result<>> {
    const FileInfo& file = missing[none_purged ? oldest++ : --newest];
    Result<> done = co_await UploadFile(vault, file, chunk_time);
    if (!done && done.error().kind == ErrorKind::kNotFound) none_purged = std::exchange(done, {});
    co_return done;
  }));
  NEAP_CO_TRY(none_purged);
  std::vector<Stamp> stamps;
  for (const FileInfo& file : engine::Files(snapshot.manifest))
    stamps.push_back(progress_.at(file.id).stamp);
  co_return stamps;
}

void Uploader::LetGo(Instant deleted_before) {
  std::erase_if(kept_, [&](const auto& entry) { return entry.second.floor < deleted_before; });
  // A file leaves the manifest with the floor of the whole database.
  for (const auto& [id, kept] : kept_) kept.file->RaiseFloor(kept.floor);
}

Task<Result<>> Uploader::UploadFile(const Vault& vault, FileInfo file, Duration chunk_time) {
  Progress& progress = progress_.at(file.id);
  RunningChecksum checksum;
  for (std::uint64_t number = 0; number < CountParts(file); ++number) {
    const Semaphore::Permit turn = co_await uplink_.parts.Acquire();
    const std::string name = ToString(PartName{progress.stamp, file.id, number});
    // An earlier try may have read a damaged copy, so it is the store's parts that are checked.
    const bool uploaded = number < progress.parts;
    Result<Bytes> part =
        co_await (uploaded ? vault.Get(db_, name) : ReadPart(file, number, chunk_time));
    if (part) checksum.Add(part->view());
    // The last part goes only if all are sound, so a file that is whole in the store is right.
    if (part && number + 1 == CountParts(file) && checksum.value() != file.checksum) {
      std::ignore = co_await files_.Verify(db_, file);  // Which has a damaged copy repaired.
      part = Fail(ErrorKind::kDamaged, "a file was damaged when it was read for the archive");
    }
    // Nothing can have been claimed of a file that a primary still has.
    const auto unless_purged = [&]() -> Task<Result<Bytes>> {
      NEAP_CO_TRY(co_await confirm_());
      co_return files_.Find(db_, file.id) ? part : Purged();
    };
    Result<> stored = part.map([](const Bytes&) {});
    if (stored && !uploaded) stored = co_await vault.Put(db_, name, unless_purged);
    if (!stored && stored.error().kind == ErrorKind::kDamaged) progress_.erase(file.id);
    NEAP_CO_TRY(stored);
    if (uploaded) continue;
    ++progress.parts;
    ++parts_uploaded_;
    uplink_.uploaded_bytes += part->size();
  }
  kept_.erase(file.id);
  co_return {};
}

// Each chunk waits for its own turn, as those of `db backup` do. One errand for the whole upload
// would count as backlog for as long as the store stalls, and rewrites wait for that.
Task<Result<Bytes>> Uploader::ReadPart(FileInfo file, std::uint64_t number, Duration chunk_time) {
  const std::uint64_t start = number * kPartBytes;
  const std::uint64_t size_bytes = std::min(kPartBytes, file.size_bytes - start);
  std::string part;
  part.reserve(size_bytes);
  while (part.size() < size_bytes) {
    const Result<Bytes> chunk = co_await files_.ServeChunk(
        {db_, file.id, start + part.size(), chunk_time, size_bytes - part.size()});
    if (!chunk || chunk->empty()) co_return Purged();
    part += chunk->view();
  }
  co_return Bytes(std::move(part));
}

}  // namespace neap::archive
