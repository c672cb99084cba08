#include "log/segment_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rare.h"
#include "files/common.h"

namespace neap::log {
namespace {

constexpr std::uint64_t kLeastSegmentBytes = 32 * kKiB;
constexpr std::uint64_t kMostSegmentBytes = 16 * kMiB;
constexpr std::uint64_t kGrowth = 4;

// The page cache keeps a large write as one large page, which every commit would then work on.
constexpr std::size_t kZerosBytes = 128 * kKiB;

}  // namespace

Task<Result<>> SegmentWriter::Start(FoundSegments found) {
  span_ = found.span;
  next_lsn_ = found.next_lsn;
  for (const auto& [number, size_bytes] : found.sizes_bytes) {
    on_disk_.push_back(number);
    unrolled_bytes_ += size_bytes;
  }
  NEAP_CO_TRY(co_await MakeSpare(kLeastSegmentBytes));
  current_ = std::move(spare_);
  if (found.last_batch) {
    // A failed sync can leave bytes that reads return but no later sync saves. So write them anew.
    Enqueue(std::move(*found.last_batch));
    NEAP_CO_TRY(co_await CommitNext());
  }
  durable_ = next_lsn_ - 1;
  scope_.Spawn(Commit());
  scope_.Spawn(KeepSpare());
  co_return {};
}

Lsn SegmentWriter::Append(const Record& record, Duration keep_at_most) {
  // Leave the last eighth, so that few batches run past the zeros.
  if (spare_ && current_->used_bytes > current_->zeroed_bytes / 8 * 7) current_ = std::move(spare_);
  if (queue_.empty() || queue_.back().segment != current_) {
    Enqueue(BatchBuilder(next_lsn_, runtime_.WallTime()));
  }
  Queued& open = queue_.back();
  open.batch.Add(record, keep_at_most);
  const std::uint64_t end = open.offset + open.batch.size_bytes();
  unrolled_bytes_ += end - std::exchange(current_->used_bytes, end);
  if (!spare_ && end > current_->zeroed_bytes / 2) spare_wanted_.NotifyAll();
  return next_lsn_++;
}

void SegmentWriter::Enqueue(BatchBuilder batch) {
  const std::uint64_t offset = current_->used_bytes;
  current_->used_bytes += batch.size_bytes();
  current_->has_batches = true;
  queue_.push_back({current_, offset, runtime_.Now(), std::move(batch)});
  queued_.NotifyAll();
}

Task<> SegmentWriter::Commit() {
  for (;;) {
    if (queue_.empty()) {
      co_await queued_.Wait();
      co_await io::EndOfTurn(runtime_);  // Lets the rest of this turn's records join the batch.
    }
    // The tasks that this wakes run only once the next write is under way.
    const Result<> committed = co_await CommitNext();
    progress_.NotifyAll();
    if (!committed) {
      Rare<"log: failed commit">();
      failure_ = committed.error();
      co_return;
    }
  }
}

Task<Result<>> SegmentWriter::CommitNext() {
  Queued next = std::move(queue_.front());
  queue_.pop_front();
  const Lsn last_lsn = next.batch.last_lsn();
  committing_since_ = next.since;
  Bytes bytes = std::move(next.batch).Finish(next.segment->salt, next.offset);
  const Uptime began = runtime_.Now();
  NEAP_CO_TRY(
      co_await next.segment->file->WriteAndSync(next.offset, std::move(bytes), io::Lane::kCommit));
  sync_times_.Add(runtime_.Now() - began);
  committing_since_.reset();
  durable_ = last_lsn;
  co_return {};
}

Duration SegmentWriter::stalled_for() const {
  if (committing_since_) return runtime_.Now() - *committing_since_;
  return queue_.empty() ? Duration::zero() : runtime_.Now() - queue_.front().since;
}

Task<Result<SegmentWriter::Boundary>> SegmentWriter::Roll() {
  // An append can take the spare while this waits for it.
  const auto leaves = [this] { return current_->has_batches || distrusted_; };
  while (leaves() && !spare_) NEAP_CO_TRY(co_await MakeSpare(unrolled_bytes_));
  if (leaves()) current_ = std::move(spare_);
  if (std::exchange(distrusted_, false)) span_vanished_ = false;
  unrolled_bytes_ = 0;
  co_return Boundary{current_->number, next_lsn_};
}

Task<Result<>> SegmentWriter::FreeBefore(Boundary boundary) {
  {
    const Semaphore::Permit permit = co_await changing_span_.Acquire();
    NEAP_CO_TRY(co_await Publish({boundary.segment, span_.last_segment, boundary.lsn}));
  }
  for (; on_disk_.front() < boundary.segment; on_disk_.pop_front()) {
    NEAP_CO_TRY(co_await files::RemoveIfThere(disk_, SegmentPath(on_disk_.front())));
  }
  co_return co_await disk_.SyncFolder(kLogFolder);
}

Task<> SegmentWriter::KeepSpare() {
  for (;;) {
    co_await spare_wanted_.Wait();
    if (const Result<> made = co_await MakeSpare(current_->zeroed_bytes * kGrowth); !made) {
      Rare<"log: no spare segment">();
      spdlog::warn("cannot prepare a log segment: {}", made.error().message);
      co_await io::Sleep(runtime_, files::kDiskRetryDelay);
    }
  }
}

Task<Result<>> SegmentWriter::MakeSpare(std::uint64_t size_bytes) {
  const Semaphore::Permit permit = co_await changing_span_.Acquire();
  if (spare_) co_return {};
  if (!unpublished_) {
    auto segment = std::make_shared<Segment>(
        Segment{.number = span_.last_segment + 1,
                .salt = runtime_.random().Next(),
                .zeroed_bytes = std::clamp(size_bytes, kLeastSegmentBytes, kMostSegmentBytes)});
    if (const Result<> filled = co_await Fill(*segment); !filled) {
      // It holds only zeros, but a full disk needs the room.
      std::ignore = co_await disk_.Remove(SegmentPath(segment->number));
      co_return filled;
    }
    on_disk_.push_back(segment->number);
    unpublished_ = std::move(segment);
  }
  NEAP_CO_TRY(co_await Publish({span_.first_segment, unpublished_->number, span_.first_lsn}));
  spare_ = std::move(unpublished_);
  co_return {};
}

Task<Result<>> SegmentWriter::Fill(Segment& segment) {
  NEAP_CO_LET(segment.file, co_await disk_.Create(SegmentPath(segment.number)));
  files::Appender appender(segment.file);
  NEAP_CO_TRY(co_await appender.Append(Bytes(SegmentHeader(segment.salt))));
  segment.used_bytes = appender.size_bytes();
  const Bytes zeros(std::string(std::min(kZerosBytes, segment.zeroed_bytes), '\0'));
  while (appender.size_bytes() < segment.zeroed_bytes) {
    const std::size_t left = segment.zeroed_bytes - appender.size_bytes();
    NEAP_CO_TRY(co_await appender.Append(zeros.Share(zeros.view().substr(0, left))));
  }
  NEAP_CO_TRY(co_await appender.Finish());
  // The span must never name a segment that a crash could take away.
  co_return co_await disk_.SyncFolder(kLogFolder);
}

Task<Result<>> SegmentWriter::Publish(Span span) {
  std::string path = SpanPath(span_);
  // A rename that failed may have taken effect. Either span is true of the segments.
  if (std::exchange(span_in_doubt_, true)) {
    NEAP_CO_LET(path, co_await FindSpan());
  }
  if (path != SpanPath(span)) NEAP_CO_TRY(co_await disk_.Rename(path, SpanPath(span)));
  span_in_doubt_ = false;
  span_ = span;
  co_return co_await disk_.SyncFolder(kLogFolder);
}

Task<Result<std::string>> SegmentWriter::FindSpan() {
  Rare<"log: span looked for">();
  NEAP_CO_LET(const std::vector<io::FolderEntry> entries, co_await disk_.List(kLogFolder));
  for (const io::FolderEntry& entry : entries) {
    if (files::ParseName<3>(entry.name)) co_return fmt::format("{}/{}", kLogFolder, entry.name);
  }
  span_vanished_ = true;
  NEAP_CO_TRY(co_await CreateSpan(disk_, span_));
  co_return SpanPath(span_);
}

Task<Result<bool>> SegmentWriter::Intact() {
  const Span before = span_;
  const bool publishing = !changing_span_.idle() || span_in_doubt_;
  const Result<std::vector<io::FolderEntry>> entries = co_await disk_.List(kLogFolder);
  if (!entries && entries.error().kind == ErrorKind::kNotFound) co_return false;
  NEAP_CO_TRY(entries);
  // A listing may miss a name that changes meanwhile.
  const bool steady = !publishing && changing_span_.idle() && !span_in_doubt_ &&
                      SpanPath(before) == SpanPath(span_);
  const auto listed = [&](const std::string& path) {
    return std::ranges::binary_search(*entries, path.substr(path.find('/') + 1), {},
                                      &io::FolderEntry::name);
  };
  for (std::uint64_t number = span_.first_segment; number <= before.last_segment; ++number) {
    if (!listed(SegmentPath(number))) co_return false;
  }
  co_return !span_vanished_ && (!steady || listed(SpanPath(span_)));
}

void SegmentWriter::Distrust() {
  distrusted_ = span_in_doubt_ = true;
  spare_.reset();
}

}  // namespace neap::log
