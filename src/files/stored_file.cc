#include "files/stored_file.h"

#include <algorithm>
#include <functional>

#include "base/rare.h"
#include "files/file_folder.h"

namespace neap::files {
namespace {

constexpr std::size_t kSectorBytes = 4 * kKiB;
// Each beside a read of another that worked. A disk that takes seconds to fail has retried itself.
constexpr int kFailuresOfBadSector = 32;
constexpr int kFailuresOfSlowSector = 3;
constexpr Duration kSlowSector = 5s;
constexpr int kMostTries = 1000;
constexpr Duration kBadSectorMemory = 1min;

// A process that is out of descriptors is told so before it is told that a name does not exist.
// That is no fault of any file's.
Task<bool> CanOpenAny(FileFolder& folder, DbId db, FileId id) {
  const auto none = co_await folder.errands().disk().Open(folder.PathOf(db, id) + ".none");
  co_return none || none.error().kind == ErrorKind::kNotFound;
}

}  // namespace

StoredFile::StoredFile(FileFolder& folder, DbId db, FileId id, Instant floor)
    : folder_(&folder),
      db_(db),
      id_(id),
      floor_(floor),
      passage_(folder.errands().space().NewPassage()) {}

void StoredFile::set_floor(std::optional<Instant> floor) {
  if (folder_ != nullptr) folder_->MoveFloor(db_, floor_, floor);
  floor_ = floor;
}

void StoredFile::Settle() {
  passage_.Set(0);
  retired_ = false;
}

void StoredFile::Retire(Duration within) {
  retired_ = true;
  passage_.Set(size_bytes_);
  free_within_ = within;
}

Task<Result<Bytes>> StoredFile::Read(std::uint64_t offset, std::size_t size, io::Lane lane) {
  if (offset >= size_bytes_) co_return Bytes();
  size = std::min(size, size_bytes_ - offset);
  if (lane == io::Lane::kCold && size_bytes_ < kLeastColdBytes) lane = io::Lane::kBulk;

  Result<std::shared_ptr<io::File>> descriptor = co_await folder_->Descriptor(*this);
  const auto unopened = [&] {
    return !descriptor && descriptor.error().kind != ErrorKind::kNotFound;
  };
  if (unopened()) {
    if (insistent_ || !co_await CanOpenAny(*folder_, db_, id_))
      co_return Failure(descriptor.error());
    descriptor = co_await folder_->Descriptor(*this);
  }
  Result<Bytes> bytes = Fail(ErrorKind::kNotFound, "it is missing");
  if (unopened()) bytes = Failure(descriptor.error());
  const Uptime began = folder_->runtime().Now();
  if (descriptor) bytes = co_await (*descriptor)->Read(offset, size, lane);
  if (lane == io::Lane::kRead)
    folder_->errands().pace().OnWait(Wait::kRead, folder_->runtime().Now() - began);
  if (descriptor && !bytes && insistent_) co_return co_await ReadSectors(*descriptor, offset, size);
  if (bytes && bytes->size() == size) co_return bytes;

  Rare<"files: unreadable">();
  if (bytes || (!descriptor && !unopened())) set_ruined();
  folder_->ReportDamage(db_, id_);
  co_return Fail(ErrorKind::kDamaged, "cannot read {}: {}", folder_->PathOf(db_, id_),
                 bytes ? "it is too short" : bytes.error().message);
}

Task<Result<Bytes>> StoredFile::ReadRemains(std::uint64_t offset, std::size_t size) {
  if (state_ == State::kAbsent || offset >= size_bytes_) co_return Bytes();
  size = std::min(size, size_bytes_ - offset);
  const Result<std::shared_ptr<io::File>> descriptor = co_await folder_->Descriptor(*this);
  if (!descriptor && descriptor.error().kind == ErrorKind::kNotFound) co_return Bytes();
  NEAP_CO_TRY(descriptor);
  if (auto bytes = co_await (*descriptor)->Read(offset, size, io::Lane::kBulk)) co_return bytes;
  co_return co_await ReadSectors(*descriptor, offset, size);
}

Task<Result<Bytes>> StoredFile::ReadSectors(std::shared_ptr<io::File> descriptor,
                                            std::uint64_t offset, std::size_t size) {
  std::string remains;
  while (remains.size() < size) {
    const std::uint64_t at = offset + remains.size();
    const std::size_t end = std::min(size, remains.size() + kSectorBytes - (at % kSectorBytes));
    NEAP_CO_LET(const Bytes sector, co_await ReadSector(*descriptor, at, end - remains.size()));
    remains += sector.view();
    remains.resize(end);
  }
  co_return Bytes(std::move(remains));
}

Task<Result<Bytes>> StoredFile::ReadSector(io::File& descriptor, std::uint64_t offset,
                                           std::size_t size) {
  io::Runtime& runtime = folder_->runtime();
  const Uptime began = runtime.Now();
  const std::uint64_t sector = offset / kSectorBytes;
  const auto known = bad_sectors_.find(sector);
  const bool bad = known != bad_sectors_.end() && began - known->second < kBadSectorMemory;
  for (int tries = 0, failures = 0; tries < kMostTries; ++tries) {
    Result<Bytes> bytes = co_await descriptor.Read(offset, size, io::Lane::kBulk);
    if (bytes) co_return bytes;
    if (!insistent_ || bad) co_return Bytes();
    const std::uint64_t other = runtime.random().Below(size_bytes_) / kSectorBytes;
    if (other == sector || !co_await descriptor.Read(other * kSectorBytes, 1, io::Lane::kCold))
      continue;
    const bool slow = runtime.Now() - began > kSlowSector;
    if (++failures >= (slow ? kFailuresOfSlowSector : kFailuresOfBadSector)) {
      bad_sectors_[sector] = runtime.Now();
      co_return Bytes();
    }
  }
  folder_->ReportDamage(db_, id_);
  co_return Fail(ErrorKind::kUnavailable,
                 "no part of {} can be read just now. If its disk works, remove that file",
                 folder_->PathOf(db_, id_));
}

void StoredFile::Track(const std::shared_ptr<io::File>& descriptor) {
  std::erase_if(descriptors_, std::mem_fn(&std::weak_ptr<io::File>::expired));
  descriptors_.push_back(descriptor);
}

bool StoredFile::InUse() const {
  return !std::ranges::all_of(descriptors_, &std::weak_ptr<io::File>::expired);
}

std::optional<Bytes> StoredFile::ReadCached(std::uint64_t offset, std::size_t size) {
  if (!descriptor_) return std::nullopt;
  folder_->Touch(*this);
  return descriptor_->ReadCached(offset, size);
}

}  // namespace neap::files
