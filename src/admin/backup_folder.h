// admin/backup_folder.h: a backup on disk. See docs/formats/backup.md.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "admin/backup_index.h"
#include "archive/source.h"
#include "host/api.h"
#include "io/disk.h"
#include "table/source.h"

namespace neap::admin {

// Files are added first and the index is replaced last, so the folder always holds one whole
// backup: the old or the new. Errors name the file.
class BackupFolder final : public archive::Source {
 public:
  using ReadChunk = std::function<Task<Result<Bytes>>(std::uint64_t offset)>;

  explicit BackupFolder(io::Disk& disk) : disk_(disk) {}

  // Absent if there is none.
  Task<Result<std::optional<BackupIndex>>> ReadIndex();
  // The database whose backup it is. Absent if version 0.1 wrote it.
  Task<Result<std::optional<DbId>>> ReadOwner();
  Task<Result<>> Check(FileInfo file) override;
  Task<Result<Bytes>> Read(FileId file, std::uint64_t offset, std::size_t size) override;
  // kDamaged if it is missing.
  Task<Result<std::shared_ptr<table::Source>>> Open(FileInfo file);

  // For a folder with no index. Fails unless it has nothing that a backup would remove or replace,
  // or is one that a backup was begun in.
  Task<Result<>> CheckVacant();
  // Durable on return.
  Task<Result<>> SetOwner(DbId owner);
  // Makes the folder ready to be written, and returns the files that it has.
  Task<Result<std::set<FileId>>> Prepare();
  // Replaces any copy that it has. kDamaged if the chunks are not that file.
  Task<Result<>> Add(FileInfo file, ReadChunk read_chunk);
  // Durable on return.
  Task<Result<>> Commit(const BackupIndex& index);
  // Removes all other run files. `kept` has at least those that the present index names.
  Task<Result<>> Prune(std::vector<FileInfo> kept);

 private:
  // Absent if there is no such file.
  Task<Result<std::optional<Bytes>>> ReadWhole(const char* path);
  Task<Result<>> WriteSealed(std::string path, std::string_view header, std::string record);

  io::Disk& disk_;
};

}  // namespace neap::admin
