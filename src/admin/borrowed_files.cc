#include "admin/borrowed_files.h"

#include <algorithm>

#include "files/fetcher.h"

namespace neap::admin {
namespace {

constexpr Duration kChunkLimit = 30s;

}  // namespace

BorrowedFiles::BorrowedFiles(std::span<const Exported> lenders,
                             const std::function<bool(FileId)>& has)
    : lenders_(lenders) {
  std::multimap<Instant, FileInfo> by_age;
  for (std::size_t i = 0; i < lenders.size(); ++i) {
    host::Borrower& borrower = borrowers_.emplace_back(*lenders[i].channel, lenders[i].image);
    for (const auto& [file, floor] : engine::OldestFirst(lenders[i].image.manifest)) {
      // The halves of a split share files.
      const auto [lender, added] = lender_of_.emplace(file.id, i);
      if (added) by_age.emplace(floor, file);
      if (lender->second != i || has(file.id)) borrower.Have(file.id);
    }
  }
  for (const auto& [floor, file] : by_age) {
    files_.push_back(file);
    size_bytes_ += file.size_bytes;
  }
  // The hosts keep these files for it until they are due to be purged.
  chunk_time_ = files::Unhurried(lenders.front().record.settings.interval).copy /
                static_cast<std::int64_t>(1 + (size_bytes_ / files::kChunkBytes));
}

Task<Result<Bytes>> BorrowedFiles::ReadChunk(FileId file, std::uint64_t offset) {
  const std::size_t i = lender_of_.at(file);
  return borrowers_[i].Read({lenders_[i].record.id, file, offset, chunk_time_, files::kChunkBytes,
                             files::Priority::kCopy},
                            kChunkLimit);
}

void BorrowedFiles::Return(FileId file) { borrowers_[lender_of_.at(file)].Have(file); }

Task<> BorrowedFiles::Doubt(FileInfo file) {
  const Exported& lender = lenders_[lender_of_.at(file.id)];
  std::ignore = co_await lender.channel->Call(files::DoubtFile{lender.record.id, file}, kQuickCall);
}

}  // namespace neap::admin
