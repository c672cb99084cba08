#include "files/file_writer.h"
#include "base/pages.h"

namespace neap::files {

FileWriter::~FileWriter() {
  // A file that is never used goes as its job's inputs would have.
  if (!draft_->file->retired_) draft_->file->free_within_ = errand_->terms().within / 2;
  draft_->size_bytes = size_bytes_;
  FileFolder::Drop(std::move(draft_));
}

// The file is created late, so that a transfer that never starts costs the disk nothing.
Task<Result<Appender*>> FileWriter::Output() {
  if (appender_) co_return &*appender_;
  NEAP_CO_TRY(co_await folder_.Create(draft_));
  co_return &appender_.emplace(std::move(draft_->descriptor), lane_);
}

Task<Result<>> FileWriter::Append(Bytes bytes) {
  for (std::string_view left = bytes.view(); !left.empty();) {
    // Pieces that end on a multiple of their size go to the disk with no copy.
    const std::size_t most_bytes = errand_->piece_bytes();
    const std::string_view piece =
        left.size() <= most_bytes ? left : left.substr(0, most_bytes - (size_bytes_ % most_bytes));
    left.remove_prefix(piece.size());
    NEAP_CO_TRY(co_await errand_->TurnToWrite(piece.size()));
    size_bytes_ += piece.size();
    checksum_.Add(piece);
    if (errand_->terms().purpose == Purpose::kJob) draft_->file->passage_.Set(size_bytes_);
    NEAP_CO_LET(Appender* const output, co_await Output());
    const Pace& pace = folder_.errands().pace();
    const std::size_t polite_bytes =
        std::max(Appender::kMostWriteBytes, pace.TurnBytes(errand_->terms().priority));
    NEAP_CO_TRY(co_await output->Append(bytes.Share(piece),
                                        pace.tenants_active() ? polite_bytes : kHugePageBytes));
  }
  co_return {};
}

Task<Result<WrittenFile>> FileWriter::Finish() {
  NEAP_CO_LET(Appender* const output, co_await Output());
  NEAP_CO_TRY(co_await output->Finish());
  NEAP_CO_TRY(co_await folder_.Name(draft_, size_bytes_));
  draft_->file->terms_ = errand_->terms();
  draft_->file->made_at_ = folder_.runtime().Now();
  // A job that is late says so in its terms. Followers would take a small overrun for that.
  const bool pressing = errand_->terms().purpose == Purpose::kJob
                            ? folder_.errands().space().low()
                            : errand_->time_left() == Duration::zero();
  if (pressing) draft_->file->terms_.within = {};
  co_return WrittenFile{draft_->file, info()};
}

}  // namespace neap::files
