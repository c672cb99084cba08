#include "files/common.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rare.h"
#include "io/patience.h"

namespace neap::files {
namespace {

// Every write but the last is a multiple of this, so that it can pass the page cache by.
constexpr std::size_t kLeastWriteBytes = 128 * kKiB;
// A commit may have to wait for the device to save what is in its cache.
constexpr std::size_t kMostUnsyncedBytes = 4 * kMiB;
constexpr std::size_t kMostReadOnLoopBytes = 64 * kKiB;

constexpr Duration kFirstReadPause = 100ms;
constexpr Duration kReadWarningGap = 10s;

}  // namespace

Task<Result<>> RemoveIfThere(io::Disk& disk, std::string path) {
  const Result<> removed = co_await disk.Remove(std::move(path));
  if (!removed && removed.error().kind == ErrorKind::kNotFound) co_return {};
  co_return removed;
}

Task<Result<>> ReplaceFile(io::Disk& disk, std::string name, Bytes bytes, io::Lane lane) {
  const std::string part = name + std::string(kPartSuffix);
  NEAP_CO_LET(const std::shared_ptr<io::File> file, co_await disk.Create(part));
  if (const Result<> written = co_await file->WriteAndSync(0, std::move(bytes), lane); !written) {
    std::ignore = co_await disk.Remove(part);  // There may be no next try to replace it.
    co_return written;
  }
  NEAP_CO_TRY(co_await disk.Rename(part, std::move(name)));
  co_return co_await disk.SyncFolder("");
}

Task<Result<std::vector<io::FolderEntry>>> OpenFolder(io::Disk& disk, std::string folder) {
  NEAP_CO_TRY(co_await disk.CreateFolder(folder));
  NEAP_CO_LET(std::vector<io::FolderEntry> entries, co_await disk.List(folder));
  const auto half_written = [](const io::FolderEntry& entry) {
    return entry.name.ends_with(kPartSuffix);
  };
  for (const io::FolderEntry& entry : entries) {
    if (half_written(entry)) NEAP_CO_TRY(co_await RemoveIfThere(disk, folder + "/" + entry.name));
  }
  std::erase_if(entries, half_written);
  NEAP_CO_TRY(co_await disk.SyncFolder(folder));
  co_return entries;
}

Task<Result<Bytes>> ReadWhole(io::Runtime& runtime, io::Disk& disk, std::string path,
                              std::uint64_t size_bytes) {
  const Result<std::shared_ptr<io::File>> file = co_await disk.Open(path);
  if (!file) {
    // Running out of descriptors, or lacking permission, says nothing about the file.
    if (file.error().kind != ErrorKind::kNotFound) co_return Failure(file.error());
    co_return Fail(ErrorKind::kDamaged, "{} is missing", path);
  }
  if (size_bytes <= kMostReadOnLoopBytes) {
    if (std::optional<Bytes> cached = (*file)->ReadCached(0, size_bytes)) co_return *cached;
  }
  io::Patience patience(runtime, kFirstReadPause, kDiskRetryDelay);
  for (Uptime warn_at = runtime.Now();; co_await patience.Pause()) {
    Result<Bytes> bytes = co_await (*file)->Read(0, size_bytes, io::Lane::kRead);
    if (bytes) co_return bytes;
    Rare<"log: read retried">();
    if (runtime.Now() < warn_at) continue;
    warn_at = runtime.Now() + kReadWarningGap;
    spdlog::error(
        "{}; waiting for the disk. If it will never read that again, stop this host and empty its "
        "folder, and it will copy its replicas from their peers",
        bytes.error().message);
  }
}

Task<Result<>> Appender::Append(Bytes bytes, std::size_t most_write_bytes) {
  std::string_view left = bytes.view();
  if (!held_.empty()) {
    const std::string_view rest = left.substr(0, kLeastWriteBytes - held_.size());
    held_.append(rest);
    left.remove_prefix(rest.size());
    if (held_.size() < kLeastWriteBytes) co_return {};
    NEAP_CO_TRY(co_await Write(Bytes(std::exchange(held_, {}))));
  }
  while (left.size() >= kLeastWriteBytes) {
    const std::size_t whole = left.size() / kLeastWriteBytes * kLeastWriteBytes;
    const std::string_view piece = left.substr(0, std::min(whole, most_write_bytes));
    left.remove_prefix(piece.size());
    NEAP_CO_TRY(co_await Write(bytes.Share(piece)));
  }
  if (written_bytes_ > 0 && !left.empty()) held_.reserve(kLeastWriteBytes);
  held_.append(left);
  co_return {};
}

Task<Result<>> Appender::Write(Bytes bytes) {
  const std::uint64_t offset = std::exchange(written_bytes_, written_bytes_ + bytes.size());
  if (written_bytes_ - synced_bytes_ < kMostUnsyncedBytes) {
    return file_->Write(offset, std::move(bytes), lane_);
  }
  synced_bytes_ = written_bytes_;
  return file_->WriteAndSync(offset, std::move(bytes), lane_);
}

Task<Result<>> Appender::Finish() {
  const std::shared_ptr<io::File> file = std::move(file_);
  const std::uint64_t offset = std::exchange(written_bytes_, size_bytes());
  co_return co_await file->WriteAndSync(offset, Bytes(std::exchange(held_, {})), io::Lane::kBulk);
}

}  // namespace neap::files
