#include "files/file_store.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/rare.h"

namespace neap::files {
namespace {

// For all verifying together: 128 MiB a second.
constexpr Duration kVerifyTimePerChunk = 2ms;

// Others are doubted again by the next fetch that meets them.
constexpr std::size_t kMostRechecks = 64;

}  // namespace

FileStore::FileStore(io::Runtime& runtime, io::Disk& disk, io::Network& network, Options options)
    : runtime_(runtime),
      errands_(runtime, disk),
      folder_(runtime, errands_, std::move(options.folder), options.max_open_files),
      fetcher_(runtime, network, folder_) {}

Task<Result<std::map<DbId, std::vector<FileRef>>>> FileStore::Open() {
  NEAP_CO_LET(std::vector<FileRef> files, co_await folder_.Open());
  std::map<DbId, std::vector<FileRef>> by_database;
  for (FileRef& file : files) by_database[file->db()].push_back(std::move(file));
  co_return by_database;
}

void FileStore::Serve(rpc::Handlers& handlers) {
  handlers.On<ReadChunk>([this](rpc::Channel&, ReadChunk request) { return ServeChunk(request); });
  handlers.On<DoubtFile>([this](rpc::Channel&, DoubtFile doubt) -> Task<Result<rpc::Done>> {
    if (rechecking_.size() < kMostRechecks && rechecking_.emplace(doubt.db, doubt.info.id).second) {
      scope_.Spawn(Recheck(doubt.db, doubt.info));
    }
    co_return rpc::Done{};
  });
}

Task<Result<Bytes>> FileStore::ServeChunk(ReadChunk request) {
  const FileRef file = Find(request.db, request.file);
  if (!file) co_return Fail(ErrorKind::kNotFound, "it has no sound copy");
  // Backups fetch a file just after it is written, and a copy costs less than waking a thread.
  if (file->size_bytes() - std::min(request.offset, file->size_bytes()) >= kChunkBytes) {
    if (std::optional<Bytes> chunk = file->ReadCached(request.offset, kChunkBytes))
      co_return *chunk;
  }
  co_return co_await file->Read(request.offset, kChunkBytes, io::Lane::kBulk);
}

Task<> FileStore::Recheck(DbId db, FileInfo info) {
  std::ignore = co_await Verify(db, info);  // It reports what it finds.
  rechecking_.erase({db, info.id});
}

FileRef FileStore::Find(DbId db, FileId id) { return folder_.Find(db, id); }

Task<Result<std::unique_ptr<FileWriter>>> FileStore::Create(DbId db, Instant floor,
                                                            ErrandRef errand, io::Lane lane) {
  if (!errand) errand = errands_.Begin({});
  FileRef file = co_await folder_.Claim(db, FileId{runtime_.random().Next()}, floor);
  co_return std::make_unique<FileWriter>(folder_, std::move(file), std::move(errand), lane);
}

Task<Result<FileRef>> FileStore::Fetch(DbId db, FileInfo info, std::vector<Address> peers,
                                       Instant floor, ErrandRef errand) {
  return FetchFrom(db, info, Supply{db, std::move(peers)}, floor, std::move(errand));
}

Task<Result<FileRef>> FileStore::FetchFrom(DbId db, FileInfo info, Supply supply, Instant floor,
                                           ErrandRef errand) {
  if (!errand) errand = errands_.Begin({});
  FileRef file = co_await folder_.Claim(db, info.id, floor);
  if (Find(db, info.id) && file->size_bytes() != info.size_bytes) ReportDamage(db, info.id);
  // A passing read error on every host must not condemn all the copies. So a damaged file is read
  // again if no peer has it, both before and after the long wait for one that may be dead.
  for (supply.patient = !FileFolder::IsDamaged(*file);; supply.patient = true) {
    const Result<> fetched = co_await fetcher_.Fetch(file, info, supply, errand);
    if (fetched) co_return file;
    if (FileFolder::IsDamaged(*file) && co_await Check(file, info)) {
      Rare<"files: sound after all">();
      folder_.MarkSound(*file, info.size_bytes);
      co_return file;
    }
    if (supply.patient) co_return Failure(fetched.error());
  }
}

Task<Result<>> FileStore::Verify(DbId db, FileInfo info) {
  const FileRef file = Find(db, info.id);
  if (!file) {
    co_return Fail(ErrorKind::kNotFound, "{} is missing, or awaits repair",
                   folder_.PathOf(db, info.id));
  }
  const Result<> checked = co_await Check(file, info);
  if (!checked && checked.error().kind == ErrorKind::kDamaged && Find(db, info.id)) {
    ReportDamage(db, info.id);
  }
  co_return checked;
}

Task<Result<>> FileStore::Check(FileRef file, FileInfo info) {
  // A descriptor would go on reading a file that has been deleted or replaced from outside.
  folder_.Close(*file);
  RunningChecksum checksum;
  for (std::uint64_t offset = 0; offset < file->size_bytes(); offset += kChunkBytes) {
    const Duration wait = std::max(verify_after_ - runtime_.Now(), Duration::zero());
    const double chunks = static_cast<double>(file->size_bytes() - offset) / kChunkBytes;
    verify_after_ = runtime_.Now() + wait + Scale(kVerifyTimePerChunk, std::min(chunks, 1.0));
    if (wait > Duration::zero()) co_await io::Sleep(runtime_, wait);
    NEAP_CO_LET(const Bytes chunk, co_await file->Read(offset, kChunkBytes, io::Lane::kBulk));
    checksum.Add(chunk.view());
    verified_bytes_ += chunk.size();
  }
  if (FileInfo{info.id, file->size_bytes(), checksum.value()} == info) co_return {};
  co_return Fail(ErrorKind::kDamaged, "{} does not match its checksum",
                 folder_.PathOf(file->db(), info.id));
}

void FileStore::ReportDamage(DbId db, FileId id) { folder_.ReportDamage(db, id); }

void FileStore::OnDamage(std::function<void(DbId, FileId)> callback) {
  folder_.OnDamage(std::move(callback));
}

Task<Result<FileRef>> FileStore::WaitRepaired(DbId db, FileId id, Duration limit) {
  const Uptime deadline = runtime_.Now() + limit;
  for (;;) {
    if (FileRef file = Find(db, id)) co_return file;
    if (runtime_.Now() >= deadline) {
      co_return Fail(ErrorKind::kUnavailable, "{} is damaged or missing, and not yet repaired",
                     folder_.PathOf(db, id));
    }
    co_await io::WaitAtMost(runtime_, deadline - runtime_.Now(), folder_.repaired());
  }
}

std::optional<Instant> FileStore::Floor(DbId db) const { return folder_.Floor(db); }

Task<> FileStore::WaitRemoved(DbId db) { return folder_.WaitRemoved(db); }

}  // namespace neap::files
