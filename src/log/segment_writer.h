// log/segment_writer.h: group commit into the log's segments, and their making and freeing.
//
// A segment is filled with zeros ahead of time, so that a commit changes no file system metadata.
// Its size follows the recent rate of writes, and no file is ever reused.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "base/sync.h"
#include "log/segment_reader.h"
#include "log/sync_times.h"

namespace neap::log {

class SegmentWriter {
 public:
  // Where a segment begins.
  struct Boundary {
    std::uint64_t segment = 0;
    Lsn lsn = 0;
  };

  SegmentWriter(io::Runtime& runtime, io::Disk& disk) : runtime_(runtime), disk_(disk) {}

  // Goes on in a new segment. What was found is durable on return.
  Task<Result<>> Start(FoundSegments found);

  Lsn Append(const Record& record, Duration keep_at_most);

  // Later records go to another segment than any before.
  Task<Result<Boundary>> Roll();
  // The segments are durably gone on return. After a failure, call it again.
  Task<Result<>> FreeBefore(Boundary boundary);

  // Whether the span and its segments all have their names on disk.
  Task<Result<bool>> Intact();
  // The next Roll goes on in a segment that is made after this call.
  void Distrust();

  [[nodiscard]] const Span& span() const { return span_; }
  [[nodiscard]] Lsn durable() const { return durable_; }
  [[nodiscard]] const std::optional<Error>& failure() const { return failure_; }
  // Notified when durable() or failure() changes.
  [[nodiscard]] Signal& progress() { return progress_; }
  [[nodiscard]] Duration stalled_for() const;
  [[nodiscard]] const SyncTimes& sync_times() const { return sync_times_; }

  // What has been appended, or was found, since the last Roll.
  [[nodiscard]] std::uint64_t unrolled_bytes() const { return unrolled_bytes_; }

 private:
  struct Segment {
    std::uint64_t number = 0;
    std::shared_ptr<io::File> file;
    std::uint64_t salt = 0;
    std::uint64_t zeroed_bytes = 0;  // Batches may go past them, at some cost.
    std::uint64_t used_bytes = 0;    // Queued batches count.
    bool has_batches = false;
  };
  struct Queued {
    std::shared_ptr<Segment> segment;
    std::uint64_t offset = 0;
    Uptime since;
    BatchBuilder batch;
  };

  void Enqueue(BatchBuilder batch);
  Task<> Commit();
  Task<Result<>> CommitNext();

  Task<> KeepSpare();
  Task<Result<>> MakeSpare(std::uint64_t size_bytes);
  Task<Result<>> Fill(Segment& segment);
  Task<Result<>> Publish(Span span);
  Task<Result<std::string>> FindSpan();

  io::Runtime& runtime_;
  io::Disk& disk_;

  Lsn next_lsn_ = 1;
  Lsn durable_ = 0;
  std::optional<Error> failure_;
  std::uint64_t unrolled_bytes_ = 0;
  std::deque<Queued> queue_;
  std::optional<Uptime> committing_since_;
  SyncTimes sync_times_;
  Signal queued_;
  Signal progress_;

  Semaphore changing_span_{1};
  Span span_;
  bool span_in_doubt_ = false;  // Its file may have another name, or none.
  bool span_vanished_ = false;
  bool distrusted_ = false;  // Until the next Roll.
  std::deque<std::uint64_t> on_disk_;
  std::shared_ptr<Segment> current_;
  std::shared_ptr<Segment> spare_;
  std::shared_ptr<Segment> unpublished_;  // Filled, but the span may not include it yet.
  Signal spare_wanted_;

  Scope scope_;
};

}  // namespace neap::log
