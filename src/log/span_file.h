// log/span_file.h: the empty file whose name says which segments there should be.
#pragma once

#include "io/disk.h"
#include "log/log_format.h"

namespace neap::log {

// In a folder that has none. The caller syncs the folder.
Task<Result<>> CreateSpan(io::Disk& disk, Span span);

class SpanFile {
 public:
  explicit SpanFile(io::Disk& disk) : disk_(disk) {}

  // The one that is on disk.
  void Adopt(const Span& span) { span_ = span; }
  [[nodiscard]] const Span& span() const { return span_; }

  // Durable on return. After a failure the disk may have either. One at a time.
  Task<Result<>> Publish(Span span);

  // Whether it and its segments all have their names on disk, and have had since Trust.
  Task<Result<bool>> Intact();
  // The next Publish looks for the file first, and makes it if need be.
  void Distrust() { in_doubt_ = true; }
  void Trust() { vanished_ = false; }

 private:
  Task<Result<std::string>> Find();

  io::Disk& disk_;
  Span span_;
  bool in_doubt_ = false;  // The file may have another name, or none.
  bool vanished_ = false;
  std::uint64_t renames_ = 0;  // Begun.
};

}  // namespace neap::log
