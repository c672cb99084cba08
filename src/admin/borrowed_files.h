// admin/borrowed_files.h: reads the files of one moment from the primaries that have lent them.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "admin/exporting.h"
#include "host/copies/sealing.h"

namespace neap::admin {

class BorrowedFiles {
 public:
  // `lenders` must outlive it, and keep their channels. It returns at once what the caller `has`.
  BorrowedFiles(std::span<const Exported> lenders, const std::function<bool(FileId)>& has);

  // All of the moment's, each once, and first those that will be purged first.
  [[nodiscard]] const std::vector<FileInfo>& files() const { return files_; }
  [[nodiscard]] std::uint64_t size_bytes() const { return size_bytes_; }

  Task<Result<Bytes>> ReadChunk(FileId file, std::uint64_t offset);
  // The caller needs it no more.
  void Return(FileId file);
  // If the lender's copy is at fault, this has it repaired.
  Task<> Doubt(FileInfo file);

 private:
  std::span<const Exported> lenders_;
  std::deque<host::Borrower> borrowers_;  // One for each lender.
  std::map<FileId, std::size_t> lender_of_;
  std::vector<FileInfo> files_;
  std::uint64_t size_bytes_ = 0;
  Duration chunk_time_{};
};

}  // namespace neap::admin
