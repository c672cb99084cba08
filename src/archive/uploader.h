// archive/uploader.h: copies one database's files into the archive, each of them once.
#pragma once

#include <map>

#include "archive/vault.h"
#include "engine/engine.h"
#include "files/file_store.h"

namespace neap::archive {

// What a host's uploaders share.
struct Uplink {
  static constexpr std::size_t kPartsAtOnce = 8;
  static constexpr std::size_t kSegmentsAtOnce = 16;

  Semaphore parts{kPartsAtOnce};        // It bounds their memory.
  Semaphore segments{kSegmentsAtOnce};  // Most are small.
  std::uint64_t uploaded_bytes = 0;
};

class Uploader {
 public:
  // See Shipper::Confirm.
  using Confirm = std::function<Task<Result<>>()>;

  Uploader(Uplink& uplink, files::FileStore& files, DbId db, Confirm confirm)
      : uplink_(uplink), files_(files), db_(db), confirm_(std::move(confirm)) {}

  // Goes on from the parts that the store has. `of_newest` are the files of its newest snapshot.
  void Adopt(const Contents& contents, std::uint64_t series,
             const std::vector<FileInfo>& of_newest);

  // Uploads what the store lacks of the snapshot, and returns Snapshot::stamps. What a failed or
  // cancelled call has uploaded serves the next.
  Task<Result<std::vector<Stamp>>> Upload(const Vault& vault, engine::Snapshot snapshot,
                                          Stamp stamp, Duration interval);
  // No longer keeps files on the disk that may have something that was deleted before this.
  void LetGo(Instant deleted_before = Instant::max());
  [[nodiscard]] std::uint64_t parts_uploaded() const { return parts_uploaded_; }

 private:
  struct Progress {
    Stamp stamp;
    std::uint64_t parts = 0;
  };
  struct Kept {
    files::FileRef file;
    Instant floor{};
  };

  Task<Result<>> UploadFile(const Vault& vault, FileInfo file, Duration chunk_time);
  Task<Result<Bytes>> ReadPart(FileInfo file, std::uint64_t number, Duration chunk_time);

  Uplink& uplink_;
  files::FileStore& files_;
  DbId db_;
  Confirm confirm_;
  std::map<FileId, Progress> progress_;
  std::map<FileId, Kept> kept_;
  std::uint64_t parts_uploaded_ = 0;
};

}  // namespace neap::archive
