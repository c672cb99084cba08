#include "files/file_writer.h"

namespace neap::files {

FileWriter::~FileWriter() { FileFolder::Drop(std::move(draft_)); }

// The file is created late, so that a transfer that never starts costs the disk nothing.
Task<Result<Appender*>> FileWriter::Output() {
  if (appender_) co_return &*appender_;
  NEAP_CO_TRY(co_await folder_.Create(draft_));
  co_return &appender_.emplace(std::move(draft_->descriptor), lane_);
}

Task<Result<>> FileWriter::Append(Bytes bytes) {
  size_bytes_ += bytes.size();
  checksum_.Add(bytes.view());
  NEAP_CO_LET(Appender* const output, co_await Output());
  co_return co_await output->Append(std::move(bytes));
}

Task<Result<WrittenFile>> FileWriter::Finish() {
  NEAP_CO_LET(Appender* const output, co_await Output());
  NEAP_CO_TRY(co_await output->Finish());
  NEAP_CO_TRY(co_await folder_.Name(draft_, size_bytes_));
  co_return WrittenFile{draft_->file, info()};
}

}  // namespace neap::files
