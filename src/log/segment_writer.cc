#include "log/segment_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/rare.h"
#include "files/common.h"

namespace neap::log {
namespace {

constexpr std::uint64_t kLeastSegmentBytes = 32 * kKiB;
constexpr std::uint64_t kMostZeroedBytes = 8 * kMiB;
constexpr std::uint64_t kMostSegmentBytes = 32 * kMiB;
constexpr std::uint64_t kMostDiskShare = 256;
constexpr std::uint64_t kMostLimitShare = 64;
constexpr std::uint64_t kGrowth = 4;

// A crowded log takes records at the rate that would fill it in this time, so it only nears its
// limit. That leaves a sixteenth for records on their way, and for zeros that are written ahead.
constexpr Duration kTimeToFill = 2s;
constexpr double kFullShare = 15.0 / 16;
constexpr Duration kLongestHold = 1s;
// A timer is not worth setting for less.
constexpr Duration kShortestHold = 1ms;

// Segments do without zeros from the first mean size of a batch, until it falls below the second.
constexpr double kLargeBatchBytes = 32 * kKiB;
constexpr double kSmallBatchBytes = 8 * kKiB;
constexpr double kBatchesInMean = 16;

// The page cache keeps a large write as one large page, which every commit would then work on.
constexpr std::size_t kZerosBytes = 128 * kKiB;

// A file system refuses writes a little before it has no room at all.
constexpr std::uint64_t kFullSlackBytes = kMiB;
constexpr Duration kFullDiskPause = 100ms;

}  // namespace

Task<Result<>> SegmentWriter::Start(FoundSegments found,
                                    std::function<void(const Record&, const Placed&)> copied) {
  span_.Adopt(found.span);
  least_format_ = found.format;
  moved_on_ = runtime_.Now();
  next_lsn_ = found.next_lsn;
  for (const auto& [number, size_bytes] : found.sizes_bytes) {
    on_disk_.push_back({number, size_bytes});
    weight_ += size_bytes;
  }
  weight_ += found.extra_weight;
  for (bool warned = false;; co_await io::Sleep(runtime_, kFullDiskPause)) {
    const Result<> made = co_await MakeSpare(kLeastSegmentBytes);
    if (made) break;
    if (made.error().kind == ErrorKind::kNotFound) co_return made;  // No room brings a folder back.
    if (!co_await WaitsForRoom(made.error(), kLeastSegmentBytes, warned)) co_return made;
  }
  current_ = std::move(spare_);
  if (const std::optional<Batch>& last = found.last_batch) {
    // A failed sync can leave bytes that reads return but no later sync saves. So write them anew.
    next_lsn_ = last->first_lsn;
    Enqueue(last->written);
    for (const Record& record : last->records) copied(record, Append(record, last->keep_at_most));
    NEAP_CO_TRY(co_await CommitNext());
  }
  NEAP_CHECK(next_lsn_ == found.next_lsn && queue_.empty());
  durable_ = next_lsn_ - 1;
  scope_.Spawn(Commit());
  scope_.Spawn(KeepSpare());
  co_return {};
}

// ---- Commits

Placed SegmentWriter::Append(const Record& record, Duration keep_at_most) {
  // Leave the last eighth, so that few batches run past the zeros.
  if (spare_ && Used(7.0 / 8)) MoveOn();
  if (queue_.empty() || queue_.back().segment != current_) Enqueue(runtime_.WallTime());
  Queued& open = queue_.back();
  Extent extent = open.batch.Add(record, keep_at_most);
  extent.offset += open.offset;
  const std::uint64_t end = open.offset + open.batch.size_bytes();
  const std::uint64_t added = end - std::exchange(current_->used_bytes, end);
  unrolled_bytes_ += added;
  weight_ += added + ExtraWeight(record);
  if (!spare_ && Used(0.5)) spare_wanted_.NotifyAll();
  return {next_lsn_++, current_->number, extent};
}

Record SegmentWriter::Pack(const Record& record) { return log::Pack(record, packed_); }

// Whether so much of the current segment is used, or it no longer suits.
bool SegmentWriter::Used(double share) const {
  return static_cast<double>(current_->used_bytes) >
             share * static_cast<double>(current_->room_bytes) ||
         (!current_->zeroed && batch_bytes_ < kSmallBatchBytes);
}

void SegmentWriter::Enqueue(Instant written) {
  current_->has_batches = true;
  queue_.push_back(
      {current_, current_->used_bytes, runtime_.Now(), BatchBuilder(next_lsn_, written)});
  queued_.NotifyAll();
}

void SegmentWriter::MoveOn() {
  const std::uint64_t size_bytes =
      std::max(current_->used_bytes, current_->zeroed ? current_->room_bytes : 0);
  moved_on_ = runtime_.Now();
  weight_ += size_bytes - current_->used_bytes;
  std::ranges::lower_bound(on_disk_, current_->number, {}, &OnDisk::number)->size_bytes =
      size_bytes;
  current_ = std::move(spare_);
}

Task<> SegmentWriter::Commit() {
  for (;;) {
    if (queue_.empty()) {
      co_await queued_.Wait();
      co_await io::EndOfTurn(runtime_);  // Lets the rest of this turn's records join the batch.
    }
    // Batches that stand in line share their wait. The round that makes room needs them too.
    const Uptime until = std::min(held_until_, queue_.front().since + kLongestHold);
    while (until - runtime_.Now() > kShortestHold && fullness() > kCrowdedShare) {
      Rare<"log: a commit was held back">();
      let_go_ = until;
      progress_.NotifyAll();
      co_await io::WaitAtMost(runtime_, until - runtime_.Now(), freed_);
      let_go_ = runtime_.Now();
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
  NEAP_CHECK(last_lsn > durable_);
  committing_since_ = next.since;
  const Bytes bytes = std::move(next.batch).Finish(next.segment->salt, next.offset);
  batch_bytes_ += (static_cast<double>(bytes.size()) - batch_bytes_) / kBatchesInMean;
  const Uptime began = runtime_.Now();
  // Each try writes every byte again, so nothing rests on what a failed one left behind.
  for (bool warned = false;; co_await io::Sleep(runtime_, kFullDiskPause)) {
    const Result<> written =
        co_await next.segment->file->WriteAndSync(next.offset, bytes, io::Lane::kCommit);
    if (written) break;
    if (!co_await WaitsForRoom(written.error(), bytes.size(), warned)) co_return written;
  }
  sync_times_.Add(runtime_.Now() - began);
  errands_.pace().OnWait(files::Wait::kCommit, runtime_.Now() - began);
  // What is owed for a hold that was cut short falls to the batches that come next.
  held_until_ =
      std::clamp(held_until_, began, runtime_.Now() + kLongestHold) + HoldAfter(bytes.size());
  committing_since_.reset();
  durable_ = last_lsn;
  co_return {};
}

double SegmentWriter::fullness() const {
  if (!limit_bytes_) return 0;
  return static_cast<double>(weight() + unfreed_bytes_) / static_cast<double>(*limit_bytes_);
}

Duration SegmentWriter::HoldAfter(std::size_t batch_bytes) const {
  if (!limit_bytes_ || fullness() <= kCrowdedShare) return {};
  const double left_bytes = (kFullShare - fullness()) * static_cast<double>(*limit_bytes_);
  const double share = static_cast<double>(batch_bytes) / std::max(left_bytes, 1.0);
  return std::min(Scale(kTimeToFill, share), kLongestHold);
}

Task<bool> SegmentWriter::WaitsForRoom(Error error, std::size_t wanted_bytes, bool& warned) {
  const Result<io::DiskSpace> space = co_await disk_.Space();
  if (!errands_.space().low() && !(space && space->free_bytes < wanted_bytes + kFullSlackBytes)) {
    co_return false;
  }
  Rare<"log: a commit waited for room">();
  if (!std::exchange(warned, true)) spdlog::error("{}; waiting for room", error.message);
  co_return true;
}

Duration SegmentWriter::stalled_for() const {
  if (!committing_since_ && queue_.empty()) return {};
  const Uptime since = committing_since_ ? *committing_since_ : queue_.front().since;
  return std::max(runtime_.Now() - std::max(since, let_go_), Duration::zero());
}

// ---- Freeing

Task<Result<SegmentWriter::Boundary>> SegmentWriter::Roll() {
  // An append can take the spare while this waits for it.
  const auto leaves = [this] { return current_->has_batches || distrusted_; };
  while (leaves() && !spare_) {
    if (const files::ErrandRef filling = filling_.lock()) filling->Hurry();
    NEAP_CO_TRY(co_await MakeSpare(errands_.space().low() ? 0 : unrolled_bytes_));
  }
  if (leaves()) MoveOn();
  if (std::exchange(distrusted_, false)) span_.Trust();
  unrolled_bytes_ = 0;
  co_return Boundary{current_->number, next_lsn_, weight_};
}

Task<Result<>> SegmentWriter::Disown(Boundary boundary) {
  NEAP_CHECK(boundary.lsn <= durable_ + 1);
  const Semaphore::Permit permit = co_await changing_span_.Acquire();
  NEAP_CO_TRY(co_await span_.Publish({boundary.segment, span().last_segment, boundary.lsn}));
  disowned_weight_ = boundary.weight;
  unfreed_bytes_ = 0;
  for (std::size_t i = 0; i < CountBefore(boundary); ++i) unfreed_bytes_ += on_disk_[i].size_bytes;
  co_return {};
}

std::size_t SegmentWriter::CountBefore(const Boundary& boundary) const {
  return std::ranges::lower_bound(on_disk_, boundary.segment, {}, &OnDisk::number) -
         on_disk_.begin();
}

Task<Result<>> SegmentWriter::FreeOldest(std::optional<Duration> within) {
  const OnDisk oldest = on_disk_.front();
  NEAP_CHECK(oldest.number < span().first_segment);
  files::Shredder& shredder = errands_.shredder();
  const std::string path = SegmentPath(oldest.number);
  NEAP_CO_TRY(co_await (within && shredder.Worthwhile(oldest.size_bytes)
                            ? shredder.Remove(path, oldest.size_bytes, *within)
                            : files::RemoveIfThere(disk_, path)));
  on_disk_.pop_front();
  unfreed_bytes_ -= oldest.size_bytes;
  freed_.NotifyAll();
  co_return {};
}

// A copy that has been put in a segment's place has its name, and none of the later records.
Task<Result<bool>> SegmentWriter::Intact() {
  // A call that sticks keeps its file open, so that segment must not be freed meanwhile.
  Semaphore::Permit permit = co_await changing_span_.Acquire();
  for (const std::shared_ptr<Segment>& segment : std::array{current_, spare_}) {
    if (!segment || !co_await segment->file->Displaced()) continue;
    if (segment == current_ || segment == spare_) co_return false;
  }
  permit.reset();
  co_return co_await span_.Intact();
}

void SegmentWriter::Distrust() {
  distrusted_ = true;
  span_.Distrust();
  spare_.reset();
}

// ---- Making

// The span's last segment is never freed, and none has an earlier format than the one before.
Task<Result<>> SegmentWriter::RaiseFormat(Format format) {
  least_format_ = std::max(least_format_, format);
  while (span_format_ < format) {
    spare_.reset();
    NEAP_CO_TRY(co_await MakeSpare(current_->room_bytes));
  }
  co_return {};
}

Task<> SegmentWriter::KeepSpare() {
  for (;;) {
    co_await spare_wanted_.Wait();
    // The first half of the current one lasted so long, and the spare is needed before the second
    // has.
    const Duration within = std::min<Duration>((runtime_.Now() - moved_on_) / 4, 2s);
    if (const Result<> made = co_await MakeSpare(current_->room_bytes * kGrowth, within); !made) {
      Rare<"log: no spare segment">();
      spdlog::warn("cannot prepare a log segment: {}", made.error().message);
      co_await io::Sleep(runtime_, files::kDiskRetryDelay);
    }
  }
}

Task<Result<>> SegmentWriter::MakeSpare(std::uint64_t size_bytes, Duration within) {
  const Semaphore::Permit permit = co_await changing_span_.Acquire();
  if (spare_) co_return {};
  if (!unpublished_) {
    if (const io::DiskSpace& disk = errands_.space().measured(); disk.total_bytes > 0) {
      size_bytes = std::min({size_bytes, disk.total_bytes / kMostDiskShare, disk.free_bytes / 8});
    }
    if (limit_bytes_) size_bytes = std::min(size_bytes, *limit_bytes_ / kMostLimitShare);
    const bool zeroed = batch_bytes_ < kLargeBatchBytes || errands_.space().low();
    auto segment = std::make_shared<Segment>(
        Segment{.number = span().last_segment + 1,
                .salt = runtime_.random().Next(),
                .format = std::max(runtime_.format(), least_format_),
                .zeroed = zeroed,
                .room_bytes = std::clamp(size_bytes, kLeastSegmentBytes,
                                         zeroed ? kMostZeroedBytes : kMostSegmentBytes)});
    if (const Result<> filled = co_await Fill(*segment, within); !filled) {
      // It holds only zeros, but a full disk needs the room.
      std::ignore = co_await disk_.Remove(SegmentPath(segment->number));
      co_return filled;
    }
    on_disk_.push_back({segment->number, zeroed ? segment->room_bytes : 0});
    unpublished_ = std::move(segment);
  }
  NEAP_CO_TRY(
      co_await span_.Publish({span().first_segment, unpublished_->number, span().first_lsn}));
  span_format_ = unpublished_->format;
  spare_ = std::move(unpublished_);
  co_return {};
}

Task<Result<>> SegmentWriter::Fill(Segment& segment, Duration within) {
  const std::uint64_t size_bytes = segment.zeroed ? segment.room_bytes : 0;
  const files::ErrandRef errand = errands_.Begin(
      {.purpose = files::Purpose::kLog, .within = within, .write_bytes = size_bytes});
  filling_ = errand;
  NEAP_CO_LET(segment.file, co_await disk_.Create(SegmentPath(segment.number)));
  files::Appender appender(segment.file);
  NEAP_CO_TRY(co_await appender.Append(Bytes(SegmentHeader(segment.format, segment.salt))));
  segment.used_bytes = appender.size_bytes();
  const Bytes zeros(std::string(std::min(kZerosBytes, size_bytes), '\0'));
  while (appender.size_bytes() < size_bytes) {
    const Bytes piece = zeros.Share(zeros.view().substr(0, size_bytes - appender.size_bytes()));
    NEAP_CO_TRY(co_await errand->TurnToWrite(piece.size()));
    NEAP_CO_TRY(co_await appender.Append(piece));
  }
  NEAP_CO_TRY(co_await appender.Finish());
  // The span must never name a segment that a crash could take away.
  co_return co_await disk_.SyncFolder(kLogFolder);
}

}  // namespace neap::log
