#include "log/segment_reader.h"

#include <spdlog/spdlog.h>

#include <deque>

#include "base/rare.h"
#include "files/common.h"
#include "log/span_file.h"

namespace neap::log {
namespace {

constexpr std::size_t kRecordsPerTurn = 4096;
constexpr std::size_t kReadAhead = 8;

class SegmentReader {
 public:
  SegmentReader(io::Runtime& runtime, io::Disk& disk, BatchVisitor& visitor)
      : runtime_(runtime), disk_(disk), visitor_(visitor) {}

  Task<Result<FoundSegments>> Read(bool expected) {
    NEAP_CO_TRY(co_await FindSegments(expected));
    const Span& span = found_.span;
    found_.next_lsn = span.first_lsn;
    if (found_.sizes_bytes.size() != span.last_segment + 1 - span.first_segment) {
      Rare<"log: missing segment">();
      Lose("a segment is missing");
    }
    NEAP_CO_TRY(co_await ReadInOrder());
    // Its heads may have reached the disk before the bytes of its records.
    if (!held_.batches.empty() && visitor_.Lacks(held_.batches.back())) {
      found_.has_stray_bytes = true;
      held_.batches.pop_back();
    }
    NEAP_CO_TRY(co_await VisitHeld());
    KeepLastBatch();
    NEAP_CO_TRY(co_await visitor_.OnRead(found_));
    NEAP_CO_TRY(co_await Tidy());
    co_return std::move(found_);
  }

 private:
  Task<Result<>> FindSegments(bool expected) {
    NEAP_CO_LET(const std::vector<io::FolderEntry> entries,
                co_await files::OpenFolder(disk_, kLogFolder));
    Span& span = found_.span;
    for (const io::FolderEntry& entry : entries) {
      if (const auto segment = files::ParseName<1>(entry.name)) {
        found_.sizes_bytes[segment->front()] = entry.size_bytes;
      } else if (const auto numbers = files::ParseName<3>(entry.name)) {
        if (std::exchange(has_span_, true)) leftovers_.push_back(SpanPath(span));
        span = Span{(*numbers)[0], (*numbers)[1], (*numbers)[2]};
      }
    }
    if (!has_span_) {
      // There is never a segment 0, so this span goes on showing the loss until it is dealt with.
      if (expected || !found_.sizes_bytes.empty()) span.first_segment = 0;
      if (!found_.sizes_bytes.empty()) span.last_segment = found_.sizes_bytes.rbegin()->first;
    }
    // Segments before the span were being freed, and one after it was being prepared.
    std::erase_if(found_.sizes_bytes, [&](const auto& segment) {
      if (segment.first >= span.first_segment && segment.first <= span.last_segment) return false;
      Rare<"log: leftover segment">();
      leftovers_.push_back(SegmentPath(segment.first));
      return true;
    });
    co_return {};
  }

  Task<Result<>> Tidy() {
    if (has_span_ && leftovers_.empty()) co_return {};
    if (!has_span_) NEAP_CO_TRY(co_await CreateSpan(disk_, found_.span));
    for (const std::string& path : leftovers_) {
      NEAP_CO_TRY(co_await files::RemoveIfThere(disk_, path));
    }
    co_return co_await disk_.SyncFolder(kLogFolder);
  }

  // The next few are read and checked on other threads while one is replayed.
  Task<Result<>> ReadInOrder() {
    Scope reading;
    std::deque<Promise<Result<SegmentContents>>> ahead;
    auto next = found_.sizes_bytes.begin();
    for (const auto& [number, size_bytes] : found_.sizes_bytes) {
      for (; next != found_.sizes_bytes.end() && ahead.size() < kReadAhead; ++next) {
        reading.Spawn(Fulfil(Load(next->first, next->second), ahead.emplace_back()));
      }
      Result<SegmentContents> contents = co_await ahead.front().Get();
      ahead.pop_front();
      NEAP_CO_TRY(co_await TakeIn(number, std::move(contents)));
    }
    co_return {};
  }

  Task<Result<SegmentContents>> Load(std::uint64_t number, std::uint64_t size_bytes) {
    NEAP_CO_LET(Bytes bytes,
                co_await files::ReadWhole(runtime_, disk_, SegmentPath(number), size_bytes));
    visitor_.OnSegmentRead();
    co_return co_await io::Offload(runtime_,
                                   [bytes = std::move(bytes)] { return ParseSegment(bytes); });
  }

  Task<Result<>> TakeIn(std::uint64_t number, Result<SegmentContents> contents) {
    const std::string path = SegmentPath(number);
    if (!contents) {
      const std::string why = fmt::format("cannot read {}: {}", path, contents.error().message);
      if (contents.error().kind != ErrorKind::kDamaged) {
        co_return Failure(Error{contents.error().kind, why});
      }
      Lose(why);
      co_return {};
    }
    found_.has_stray_bytes |= contents->has_stray_bytes;
    found_.format = std::max(found_.format, contents->format);
    if (contents->batches.size() == 1 && IsTornCopy(contents->batches.front())) {
      Rare<"log: torn copy">();
      found_.has_stray_bytes = true;
      co_return {};
    }
    if (contents->batches.empty()) co_return {};

    // After a restart the log goes on from a copy of its last batch. That settles where the older
    // segment ends, whatever became of its unsynced bytes since.
    const Lsn resumes_at = contents->batches.front().first_lsn;
    const auto first = std::ranges::find_if(
        held_.batches, [=](const Batch& batch) { return batch.first_lsn >= resumes_at; });
    const std::vector<Batch> superseded(first, held_.batches.end());
    held_.batches.erase(first, held_.batches.end());
    NEAP_CO_TRY(co_await VisitHeld());
    for (const Batch& batch : superseded) {
      if (visitor_.Lacks(batch)) {
        found_.has_stray_bytes = true;
      } else {
        visitor_.OnSuperseded(batch, held_number_);
      }
    }
    held_ = std::move(*contents);
    held_number_ = number;
    co_return {};
  }

  // A crash at start-up can tear the copy of a batch, which must then not take the original's
  // place.
  [[nodiscard]] bool IsTornCopy(const Batch& copy) const {
    const auto original = std::ranges::find(held_.batches, copy.first_lsn, &Batch::first_lsn);
    return original != held_.batches.end() && visitor_.Lacks(copy) && !visitor_.Lacks(*original);
  }

  Task<Result<>> VisitHeld() {
    NEAP_CO_TRY(co_await visitor_.AwaitReplay());
    std::size_t records = 0;
    for (const Batch& batch : held_.batches) {
      // Going back would leave records that lie after the log's end, and are never durable.
      passed_over_ = batch.first_lsn < found_.next_lsn;
      if (batch.first_lsn != found_.next_lsn) {
        Rare<"log: damaged batch">();
        Lose(fmt::format("record {} comes where {} should", batch.first_lsn, found_.next_lsn));
      }
      if (passed_over_) continue;
      NEAP_CO_TRY(visitor_.Replay(batch, held_number_));
      found_.next_lsn = batch.first_lsn + batch.records.size();
      for (const Record& record : batch.records) found_.extra_weight += ExtraWeight(record);
      records += batch.records.size();
      if (records >= kRecordsPerTurn) {
        records = 0;
        co_await io::Yield(runtime_);
      }
    }
    co_return {};
  }

  void KeepLastBatch() {
    if (held_.batches.empty() || passed_over_) return;
    found_.last_batch = held_.batches.back();
    found_.last_segment = held_.bytes;
  }

  void Lose(std::string_view why) {
    spdlog::error("the log is damaged: {}", why);
    found_.lost = true;
  }

  io::Runtime& runtime_;
  io::Disk& disk_;
  BatchVisitor& visitor_;
  FoundSegments found_;
  bool has_span_ = false;
  std::vector<std::string> leftovers_;
  SegmentContents held_;  // The latest with any batches. They have yet to be visited.
  std::uint64_t held_number_ = 0;
  bool passed_over_ = false;  // Whether the latest batch was.
};

}  // namespace

Task<Result<FoundSegments>> ReadSegments(io::Runtime& runtime, io::Disk& disk, bool expected,
                                         BatchVisitor& visitor) {
  SegmentReader reader(runtime, disk, visitor);
  co_return co_await reader.Read(expected);
}

}  // namespace neap::log
