// archive/source.h: the files that a restore reads, from a backup's folder or from the archive.
#pragma once

#include <functional>

#include "archive/snapshot.h"
#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/task.h"

namespace neap::archive {

// The writes that follow a snapshot.
struct Log {
  std::size_t segments = 0;
  std::function<Task<Result<Segment>>(std::size_t number)> read;
};

class Source {
 public:
  // Reads all of the file. kDamaged, naming it, if it is missing or wrong.
  virtual Task<Result<>> Check(FileInfo file) = 0;
  // It gives fewer bytes only at the file's end.
  virtual Task<Result<Bytes>> Read(FileId file, std::uint64_t offset, std::size_t size) = 0;
  [[nodiscard]] virtual Log log() { return {}; }

 protected:
  ~Source() = default;
};

// What the catalog notes as the source of a copy of that moment in that database's archive.
[[nodiscard]] std::uint64_t SourceNumber(DbId db, Instant moment);
// The reverse. Absent if the number stands for any other source.
[[nodiscard]] std::optional<Instant> MomentIn(std::uint64_t source_number, DbId db);

}  // namespace neap::archive
