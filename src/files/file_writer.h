// files/file_writer.h: writes one file of a FileStore.
#pragma once

#include <memory>
#include <optional>

#include "base/checksum.h"
#include "files/common.h"
#include "files/errand.h"
#include "files/file_folder.h"
#include "files/stored_file.h"

namespace neap::files {

struct WrittenFile {
  FileRef file;
  FileInfo info;
};

// It takes one call at a time. Destroying it unfinished removes the file, which is all that may be
// done after a call fails or is cancelled.
class FileWriter {
 public:
  FileWriter(FileFolder& folder, FileRef file, ErrandRef errand, io::Lane lane = io::Lane::kBulk)
      : folder_(folder),
        draft_(folder.NewDraft(std::move(file))),
        errand_(std::move(errand)),
        lane_(lane) {}
  FileWriter(const FileWriter&) = delete;
  FileWriter& operator=(const FileWriter&) = delete;
  ~FileWriter();

  // Goes at its errand's pace, and fails if that can get no room.
  Task<Result<>> Append(Bytes bytes);
  // Describes what has been appended so far.
  [[nodiscard]] FileInfo info() const {
    return {draft_->file->id(), size_bytes_, checksum_.value()};
  }
  // The file and its name are durable on return.
  Task<Result<WrittenFile>> Finish();
  // The same for a copy that is known to be damaged, and still counts as such.
  Task<Result<WrittenFile>> FinishDamaged() {
    draft_->damaged = true;
    return Finish();
  }

 private:
  Task<Result<Appender*>> Output();

  FileFolder& folder_;
  std::shared_ptr<FileFolder::Draft> draft_;
  ErrandRef errand_;
  io::Lane lane_;
  std::optional<Appender> appender_;
  std::uint64_t size_bytes_ = 0;
  RunningChecksum checksum_;
};

}  // namespace neap::files
