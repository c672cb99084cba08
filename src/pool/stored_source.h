// pool/stored_source.h: a stored file as a table::Source, for a job's inputs and for table::Run.
#pragma once

#include <utility>

#include "files/file_store.h"
#include "table/source.h"

namespace neap::pool {

// Damage goes to FileStore::ReportDamage. The store must outlive any reading.
class StoredSource final : public table::Source {
 public:
  // `info` is the file as the manifest knows it.
  StoredSource(files::FileStore& store, DbId db, files::FileRef file, const FileInfo& info)
      : store_(store), db_(db), file_(std::move(file)), info_(info) {}

  [[nodiscard]] std::uint64_t size_bytes() const override { return info_.size_bytes; }
  Task<Result<Bytes>> Read(std::uint64_t offset, std::size_t size, io::Lane lane) override {
    return file_->Read(offset, size, lane);
  }
  std::optional<Bytes> ReadCached(std::uint64_t offset, std::size_t size) override {
    return file_->ReadCached(offset, size);
  }
  [[nodiscard]] std::optional<Bytes> Glance(std::uint64_t offset, std::size_t size) const override {
    return file_->Glance(offset, size);
  }
  [[nodiscard]] std::shared_ptr<io::File> Lend() const override { return file_->Lend(); }
  [[nodiscard]] std::optional<FileId> id() const override { return info_.id; }
  void ReportDamage() override { store_.ReportDamage(db_, info_.id); }

 private:
  files::FileStore& store_;
  DbId db_;
  files::FileRef file_;
  FileInfo info_;
};

}  // namespace neap::pool
