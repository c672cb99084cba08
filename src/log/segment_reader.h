// log/segment_reader.h: reads the log's segments at start-up, and judges whether they are
// whole.
#pragma once

#include <map>
#include <optional>

#include "io/disk.h"
#include "io/runtime.h"
#include "log/log_format.h"

namespace neap::log {

struct FoundSegments {
  Span span;
  std::map<std::uint64_t, std::uint64_t> sizes_bytes;  // By number.
  Lsn next_lsn = 1;
  Format format = Format::kV1;  // The newest of any.
  // Its sync may never have succeeded. Each earlier batch's did, or there would be no later one.
  std::optional<Batch> last_batch;
  Bytes last_segment;              // That it points into.
  std::uint64_t extra_weight = 0;  // Of all the records.
  bool lost = false;               // Records that were once durable are missing.
  bool has_stray_bytes = false;    // They may be any tenant's.
};

class BatchVisitor {
 public:
  // A segment has come from the disk. They may do so in any order.
  virtual void OnSegmentRead() = 0;
  // Each sound batch, in order.
  virtual Result<> Replay(const Batch& batch, std::uint64_t segment) = 0;
  // Until those so far have been taken in, which bounds what waits for that.
  virtual Task<Result<>> AwaitReplay() = 0;
  // One that is on disk but does not count, since a later segment has a copy of it.
  virtual void OnSuperseded(const Batch& batch, std::uint64_t segment) = 0;
  // Whether it lacks the bytes of a record that is needed.
  [[nodiscard]] virtual bool Lacks(const Batch& batch) const = 0;
  // All has been read, and no segment or span has been changed yet.
  virtual Task<Result<>> OnRead(const FoundSegments& found) = 0;

 protected:
  ~BatchVisitor() = default;
};

// Only when all has been understood does it remove files that a crash left behind, and nothing that
// shows a loss. `expected` says that something else on the disk proves that there was a log.
Task<Result<FoundSegments>> ReadSegments(io::Runtime& runtime, io::Disk& disk, bool expected,
                                         BatchVisitor& visitor);

}  // namespace neap::log
