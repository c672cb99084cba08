#include "files/file_store.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/rare.h"

namespace neap::files {
namespace {

// A peer is waiting to hear whether this copy is any good.
constexpr Duration kRecheckWithin = 20s;
// A large file that really is damaged must not keep the disk busy.
constexpr int kRestPerReading = 4;
constexpr Duration kLeastMendRest = 5s;

// A larger file is no flush's, so it is not in the page cache. Reading it through that would have
// the kernel read ahead in lumps, whatever the pace.
constexpr std::uint64_t kLargestWarmBytes = 64 * kMiB;

constexpr Duration kStuckCall = 5s;

// Others are doubted again by the next fetch that meets them.
constexpr std::size_t kMostRechecks = 64;

// Having no copy would count as evidence that the file is lost.
Failure OnAnotherShard() { return Fail(ErrorKind::kUnavailable, "another shard would have it"); }

Task<Result<Bytes>> ReadPastEnd(FileFolder& folder, StoredFile& file) {
  NEAP_CO_LET(const auto descriptor, co_await folder.Descriptor(file));
  co_return co_await descriptor->Read(file.size_bytes(), 1, io::Lane::kBulk);
}

}  // namespace

FileStore::FileStore(io::Runtime& runtime, io::Disk& disk, io::Network& network, Options options)
    : runtime_(runtime),
      errands_(runtime, disk, options.piece_bytes),
      folder_(runtime, errands_, std::move(options.folder), options.max_open_files),
      fetcher_(runtime, network, folder_),
      recipes_(options.recipe_bytes) {}

Task<Result<FileStore::Found>> FileStore::Open() {
  NEAP_CO_LET(const std::vector<Listed> files, co_await List());
  co_return Adopt(files, {});
}

FileStore::Found FileStore::Adopt(const std::vector<Listed>& files, Stretch own) {
  Found by_database;
  for (FileRef& file : folder_.Adopt(files, own))
    by_database[file->db()].push_back(std::move(file));
  return by_database;
}

void FileStore::Serve(rpc::Handlers& handlers, const std::function<FileStore&(DbId)>& store_of) {
  handlers.On<ReadChunk>([store_of](rpc::Channel&, ReadChunk request) {
    return store_of(request.db).ServeChunk(request);
  });
  handlers.On<ReadRecipe>(
      [store_of](rpc::Channel&, ReadRecipe request) -> Task<Result<ReadRecipe::Reply>> {
        co_return store_of(request.db).recipes_.Serve(request);
      });
  handlers.On<ReadRemains>([store_of](rpc::Channel&, ReadRemains request) -> Task<Result<Bytes>> {
    const FileStore& store = store_of(request.db);
    if (!store.folder_.Owns(request.db)) co_return OnAnotherShard();
    const FileRef file = store.FindEvenIfDamaged(request.db, request.file);
    if (!file) co_return Bytes();
    if (request.insist) file->Insist();
    co_return co_await file->ReadRemains(request.offset,
                                         std::min<std::uint64_t>(request.size_bytes, kChunkBytes));
  });
  handlers.On<DoubtFile>([store_of](rpc::Channel&, DoubtFile doubt) -> Task<Result<rpc::Done>> {
    FileStore& store = store_of(doubt.db);
    if (store.rechecking_.size() < kMostRechecks &&
        store.rechecking_.emplace(doubt.db, doubt.info.id).second) {
      store.scope_.Spawn(store.Recheck(doubt.db, doubt.info));
    }
    co_return rpc::Done{};
  });
}

Task<Result<Bytes>> FileStore::ServeChunk(ReadChunk request) {
  if (!folder_.Owns(request.db)) co_return OnAnotherShard();
  // The peer would wait long, and its files from this host's other folders behind this one.
  if (const auto [prompt, bulk] = errands_.disk().OldestCalls();
      std::max(prompt, bulk) > kStuckCall) {
    co_return Fail(ErrorKind::kSystem, "its disk is stalled");
  }
  Pace& pace = errands_.pace();
  std::size_t size_bytes = std::min<std::uint64_t>(request.size_bytes, kChunkBytes);
  if (request.within > Duration::zero() && pace.tenants_active()) {
    const std::size_t asked_bytes = std::max<std::size_t>(size_bytes, 1);
    const Priority priority = std::min(request.priority, Priority::kRepair);
    size_bytes = std::min(size_bytes, ChunkBytes(pace.TurnBytes(priority)));
    // A small file must not cost the turn of a whole chunk.
    if (const FileRef file = Find(request.db, request.file))
      size_bytes =
          std::min(size_bytes, file->size_bytes() - std::min(request.offset, file->size_bytes()));
    const Duration wait = Scale(std::min<Duration>(request.within, 1min),
                                static_cast<double>(size_bytes) / static_cast<double>(asked_bytes));
    co_await pace.Turn(pace.BaseTime(Work::kSend, size_bytes), runtime_.Now() + wait, priority);
  }
  const FileRef file = Find(request.db, request.file);
  if (!file) co_return Fail(ErrorKind::kNotFound, "it has no sound copy");
  if (file->size_bytes() > kLargestWarmBytes) {
    co_return co_await file->Read(request.offset, size_bytes, io::Lane::kCold);
  }
  // Followers fetch a file just after it is written, and a copy costs less than waking a thread.
  if (file->size_bytes() - std::min(request.offset, file->size_bytes()) >= size_bytes) {
    if (std::optional<Bytes> chunk = file->ReadCached(request.offset, size_bytes)) co_return *chunk;
  }
  co_return co_await file->Read(request.offset, size_bytes, io::Lane::kBulk);
}

Task<> FileStore::Recheck(DbId db, FileInfo info) {
  // It reports what it finds.
  std::ignore = co_await Verify(
      db, info,
      errands_.Begin({.within = kRecheckWithin, .read_bytes = info.size_bytes, .db = db}));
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
  supply.patient = !FileFolder::IsDamaged(*file);
  Result<> fetched = co_await fetcher_.Fetch(file, info, supply, errand);
  // A passing read error on every host must not condemn all the copies. So a damaged file that no
  // peer gives at once is read again and again, during the long wait for one that may be dead.
  if (!fetched && FileFolder::IsDamaged(*file)) {
    if (co_await ReadAgain(file, info, errand)) co_return file;
    supply.patient = true;
    fetched = co_await WhenEither(fetcher_.Fetch(file, info, supply, errand),
                                  ReadUntilSound(file, info, errand));
  }
  NEAP_CO_TRY(fetched);
  co_return file;
}

Task<std::vector<FileRef>> FileStore::Link(std::vector<LinkSource> sources, DbId into,
                                           Instant floor) {
  if (sources.empty()) co_return {};
  co_return co_await folder_.Link(std::move(sources), into, floor);
}

Task<Result<FileRef>> FileStore::Mend(DbId db, FileInfo info, std::vector<Address> peers,
                                      Mending mending, Mender mender, ErrandRef errand) {
  if (!errand) errand = errands_.Begin({});
  const FileRef file = co_await folder_.Claim(db, info.id, Instant{});
  if (mending == Mending::kBest) {
    file->Insist();
    // A restart forgets what is damaged.
    const Result<> verified = co_await Verify(db, info, errand);
    if (!verified && verified.error().kind == ErrorKind::kSystem) NEAP_CO_TRY(verified);
  }
  const Uptime began = runtime_.Now();
  if (mending == Mending::kBest || began >= file->mend_after_) {
    const Result<> tried = co_await fetcher_.Mend(file, info, std::move(peers), mending,
                                                  std::move(mender), std::move(errand));
    file->mend_after_ =
        runtime_.Now() + kLeastMendRest + kRestPerReading * (runtime_.Now() - began);
    NEAP_CO_TRY(tried);
  }
  co_return FindEvenIfDamaged(db, info.id);
}

Task<bool> FileStore::ReadAgain(FileRef file, FileInfo info, ErrandRef errand) {
  if (!co_await Check(file, info, std::move(errand))) co_return false;
  Rare<"files: sound after all">();
  folder_.MarkSound(*file, info.size_bytes);
  co_return true;
}

Task<Result<>> FileStore::ReadUntilSound(FileRef file, FileInfo info, ErrandRef errand) {
  for (Duration took{};;) {
    co_await io::Sleep(runtime_, kDiskRetryDelay + (kRestPerReading * took));
    const Uptime began = runtime_.Now();
    if (co_await ReadAgain(file, info, errand)) co_return {};
    took = runtime_.Now() - began;
  }
}

Task<Result<>> FileStore::Verify(DbId db, FileInfo info, ErrandRef errand) {
  if (!errand) errand = errands_.Begin({});
  const FileRef file = Find(db, info.id);
  if (!file) {
    co_return Fail(ErrorKind::kNotFound, "{} is missing, or awaits repair",
                   folder_.PathOf(db, info.id));
  }
  const Result<> checked = co_await Check(file, info, std::move(errand));
  if (!checked && checked.error().kind == ErrorKind::kUnavailable && file->retired()) co_return {};
  if (!checked && checked.error().kind == ErrorKind::kDamaged && Find(db, info.id)) {
    ReportDamage(db, info.id);
  }
  co_return checked;
}

Task<Result<>> FileStore::Check(FileRef file, FileInfo info, ErrandRef errand) {
  // A descriptor would go on reading a file that has been deleted or replaced from outside.
  folder_.Close(*file);
  RunningChecksum checksum;
  for (std::uint64_t offset = 0; offset < file->size_bytes();) {
    const std::size_t size_bytes =
        std::min({errand->piece_bytes(), kChunkBytes, file->size_bytes() - offset});
    co_await errand->TurnToRead(size_bytes);
    // Holding on to it would put off a purge.
    if (file->retired()) co_return Fail(ErrorKind::kUnavailable, "it is no longer needed");
    NEAP_CO_LET(const Bytes chunk, co_await file->Read(offset, size_bytes, io::Lane::kDevice));
    offset += size_bytes;
    checksum.Add(chunk.view());
    verified_bytes_ += chunk.size();
  }
  if (FileInfo{info.id, file->size_bytes(), checksum.value()} == info) {
    // The next start goes by its size on disk. A read that fails is no proof of more bytes.
    const Result<Bytes> beyond = co_await ReadPastEnd(folder_, *file);
    if (!beyond || beyond->empty()) co_return {};
  }
  file->set_ruined();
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
