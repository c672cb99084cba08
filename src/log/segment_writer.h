// log/segment_writer.h: group commit into the log's segments, and their making and freeing.
//
// A segment is filled with zeros ahead of time, so that a commit changes no file system metadata.
// Large batches do without, since they would not notice and the zeros would double the writing. Its
// size follows the recent rate of writes, and no file is ever reused.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "base/sync.h"
#include "files/errand.h"
#include "log/segment_reader.h"
#include "log/span_file.h"
#include "log/sync_times.h"

namespace neap::log {

class SegmentWriter {
 public:
  // Where a segment begins.
  struct Boundary {
    std::uint64_t segment = 0;
    Lsn lsn = 0;
    std::uint64_t weight = 0;  // Of all that was ever before it.
  };

  SegmentWriter(io::Runtime& runtime, files::Errands& errands)
      : runtime_(runtime), errands_(errands), disk_(errands.disk()), span_(disk_) {}

  // Goes on in a new segment. What was found is durable on return, for which the last batch is
  // written again; `copied` is told where.
  Task<Result<>> Start(FoundSegments found,
                       std::function<void(const Record&, const Placed&)> copied);

  Placed Append(const Record& record, Duration keep_at_most);
  // As log::Pack. The result is valid until the next call.
  [[nodiscard]] Record Pack(const Record& record);

  // Later records go to another segment than any before.
  Task<Result<Boundary>> Roll();
  // Where the next record goes.
  [[nodiscard]] std::uint64_t current() const { return current_->number; }
  [[nodiscard]] Lsn last() const { return next_lsn_ - 1; }
  // Durably takes the segments before the boundary out of the span. Then each can be freed, and the
  // caller syncs the folder. After a failure, call either again.
  Task<Result<>> Disown(Boundary boundary);
  [[nodiscard]] std::size_t CountBefore(const Boundary& boundary) const;
  // With no time to do it `within`, the segment goes whole.
  Task<Result<>> FreeOldest(std::optional<Duration> within);

  // See Log::RaiseFormat.
  Task<Result<>> RaiseFormat(Format format);
  [[nodiscard]] Format least_format() const { return least_format_; }

  // Whether the span and its segments all have their names on disk, and records go to those files.
  Task<Result<bool>> Intact();
  // The next Roll goes on in a segment that is made after this call.
  void Distrust();

  [[nodiscard]] const Span& span() const { return span_.span(); }
  [[nodiscard]] std::size_t count() const { return on_disk_.size(); }
  // What the span's segments cost in space and at a start: their bytes, and more for each record.
  [[nodiscard]] std::uint64_t weight() const { return weight_ - disowned_weight_; }
  [[nodiscard]] std::uint64_t WeightAfter(const Boundary& boundary) const {
    return weight_ - boundary.weight;
  }

  // Of the limit. From here on commits are held back, the more the nearer the limit is.
  static constexpr double kCrowdedShare = 0.75;
  void SetLimit(std::optional<std::uint64_t> limit_bytes) { limit_bytes_ = limit_bytes; }
  // The share of the limit that is taken, by segments that are being freed too.
  [[nodiscard]] double fullness() const;

  [[nodiscard]] Lsn durable() const { return durable_; }
  [[nodiscard]] const std::optional<Error>& failure() const { return failure_; }
  // Notified when durable(), failure() or let_go() changes.
  [[nodiscard]] Signal& progress() { return progress_; }
  // When commits were last held back until, or are to be.
  [[nodiscard]] Uptime let_go() const { return let_go_; }
  // How long the oldest record has waited for the disk. Being held back does not count.
  [[nodiscard]] Duration stalled_for() const;
  [[nodiscard]] const SyncTimes& sync_times() const { return sync_times_; }

 private:
  struct Segment {
    std::uint64_t number = 0;
    std::shared_ptr<io::File> file;
    std::uint64_t salt = 0;
    Format format = Format::kV1;
    bool zeroed = false;
    std::uint64_t room_bytes = 0;  // Batches may go past them, at some cost.
    std::uint64_t used_bytes = 0;  // Queued batches count.
    bool has_batches = false;
  };
  struct OnDisk {
    std::uint64_t number = 0;
    std::uint64_t size_bytes = 0;
  };
  struct Queued {
    std::shared_ptr<Segment> segment;
    std::uint64_t offset = 0;
    Uptime since;
    BatchBuilder batch;
  };

  void Enqueue(Instant written);
  [[nodiscard]] bool Used(double share) const;
  void MoveOn();
  Task<> Commit();
  Task<Result<>> CommitNext();
  [[nodiscard]] Duration HoldAfter(std::size_t batch_bytes) const;
  // Whether a write failed for want of room, and so should be tried again.
  Task<bool> WaitsForRoom(Error error, std::size_t wanted_bytes, bool& warned);

  Task<> KeepSpare();
  Task<Result<>> MakeSpare(std::uint64_t size_bytes, Duration within = {});
  Task<Result<>> Fill(Segment& segment, Duration within);

  io::Runtime& runtime_;
  files::Errands& errands_;
  io::Disk& disk_;

  Lsn next_lsn_ = 1;
  Lsn durable_ = 0;
  std::optional<Error> failure_;
  std::string packed_;
  std::deque<Queued> queue_;
  std::optional<Uptime> committing_since_;
  SyncTimes sync_times_;
  double batch_bytes_ = 0;  // A running mean.
  std::optional<std::uint64_t> limit_bytes_;
  Uptime held_until_;
  Uptime let_go_;
  Signal queued_;
  Signal freed_;
  Signal progress_;

  // Since Open, with what it found.
  std::uint64_t weight_ = 0;
  std::uint64_t disowned_weight_ = 0;
  std::uint64_t unfreed_bytes_ = 0;  // Of the segments that are disowned.
  std::uint64_t unrolled_bytes_ = 0;

  Semaphore changing_span_{1};
  SpanFile span_;
  bool distrusted_ = false;  // Until the next Roll.
  std::deque<OnDisk> on_disk_;
  std::shared_ptr<Segment> current_;
  std::shared_ptr<Segment> spare_;
  std::shared_ptr<Segment> unpublished_;  // Filled, but the span may not include it yet.
  Signal spare_wanted_;
  std::weak_ptr<files::Errand> filling_;
  Uptime moved_on_;
  Format least_format_ = Format::kV1;  // Of segments to come.
  Format span_format_ = Format::kV1;   // Of the span's last.

  Scope scope_;
};

}  // namespace neap::log
