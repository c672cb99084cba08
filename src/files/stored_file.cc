#include "files/stored_file.h"

#include <algorithm>
#include <functional>

#include "base/rare.h"
#include "files/file_folder.h"

namespace neap::files {

StoredFile::StoredFile(FileFolder& folder, DbId db, FileId id, Instant floor)
    : folder_(&folder),
      db_(db),
      id_(id),
      floor_(floor),
      passage_(folder.errands().space().NewPassage()) {}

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

  const Result<std::shared_ptr<io::File>> descriptor = co_await folder_->Descriptor(*this);
  if (!descriptor && descriptor.error().kind != ErrorKind::kNotFound) {
    co_return Failure(descriptor.error());  // Out of descriptors, say: no fault of the file's.
  }
  Result<Bytes> bytes = Fail(ErrorKind::kNotFound, "it is missing");
  if (descriptor) bytes = co_await (*descriptor)->Read(offset, size, lane);
  if (bytes && bytes->size() == size) co_return bytes;

  Rare<"files: unreadable">();
  if (bytes || !descriptor) set_ruined();
  folder_->ReportDamage(db_, id_);
  co_return Fail(ErrorKind::kDamaged, "cannot read {}: {}", folder_->PathOf(db_, id_),
                 bytes ? "it is too short" : bytes.error().message);
}

Task<Result<Bytes>> StoredFile::ReadRemains(std::uint64_t offset, std::size_t size) {
  constexpr std::size_t kSectorBytes = 4 * kKiB;
  if (state_ == State::kAbsent || offset >= size_bytes_) co_return Bytes();
  size = std::min(size, size_bytes_ - offset);
  const Result<std::shared_ptr<io::File>> descriptor = co_await folder_->Descriptor(*this);
  if (!descriptor && descriptor.error().kind == ErrorKind::kNotFound) co_return Bytes();
  NEAP_CO_TRY(descriptor);
  if (auto bytes = co_await (*descriptor)->Read(offset, size, io::Lane::kBulk)) co_return bytes;
  std::string remains;
  while (remains.size() < size) {
    const std::uint64_t at = offset + remains.size();
    const std::size_t end = std::min(size, remains.size() + kSectorBytes - (at % kSectorBytes));
    const auto sector = co_await (*descriptor)->Read(at, end - remains.size(), io::Lane::kBulk);
    if (sector) remains += sector->view();
    remains.resize(end);
  }
  co_return Bytes(std::move(remains));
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
