// log/log_format.h: the names and bytes of the log's files, as in docs/formats/log.md.
// Parsing is safe on any input.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/format.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"

namespace neap::log {

// A record's place in the host's log. The first is 1.
using Lsn = std::uint64_t;
// No log gets near these. A record past the first is damage, since counting on could wrap around.
// So that no new record can pass for damage, a log that is past the second does not open.
inline constexpr Lsn kMaxLsn = Lsn{1} << 62;
inline constexpr Lsn kMaxLsnAtOpen = kMaxLsn / 2;

inline constexpr const char* kLogFolder = "log";
inline constexpr const char* kCheckpointFolder = "checkpoints";

// Which segments there should be. It is the name of an empty file, so it changes by a rename.
struct Span {
  std::uint64_t first_segment = 1;
  std::uint64_t last_segment = 0;
  Lsn first_lsn = 1;  // No earlier record is needed.
};

[[nodiscard]] std::string SpanPath(const Span& span);
[[nodiscard]] std::string SegmentPath(std::uint64_t number);
[[nodiscard]] std::string CheckpointPath(DbId db);

struct Record {
  DbId db{};
  Lsn previous = 0;  // The database's record before this one; zero if it starts from nothing.
  std::optional<Instant> data_from;
  std::string_view bytes;

  // If set, this is no record of the owner's, but a note that the database's
  // records in all segments before this one have been durably overwritten.
  std::optional<std::uint64_t> wiped_before;
  bool intact = true;  // If not, its bytes are torn, damaged or wiped, and are left out.
  std::uint64_t unpacked_bytes = 0;  // Unless it is zero, `bytes` are in LZ4.
};

// The same record in fewer bytes, which are in `scratch`, if that is worth doing.
[[nodiscard]] Record Pack(Record record, std::string& scratch);
// What was given to Pack. Absent if the bytes are not what it makes.
[[nodiscard]] std::optional<Bytes> Unpack(const Record& record);
// What it counts for in the log's size, beyond its bytes, since it makes a start longer.
[[nodiscard]] std::uint64_t ExtraWeight(const Record& record);

// The bytes of a segment that can be overwritten to be rid of one record, and of nothing else.
struct Extent {
  std::uint64_t offset = 0;
  std::uint64_t size_bytes = 0;

  [[nodiscard]] std::uint64_t end() const { return offset + size_bytes; }
};

// Where a record lies.
struct Placed {
  Lsn lsn = 0;
  std::uint64_t segment = 0;
  std::optional<Extent> extent;  // Format 1 has none.
};

inline constexpr Duration kNoLimit = Duration::max();  // On how long a record may be kept.

// The records that one write and one sync make durable.
struct Batch {
  Lsn first_lsn = 0;
  Instant written;
  Duration keep_at_most = Duration::max();
  std::vector<Record> records;  // They point into the segment.
  std::vector<Extent> extents;  // One for each in format 2.
};

class BatchBuilder {
 public:
  BatchBuilder(Lsn first_lsn, Instant written);

  // The extent counts from the start of the batch.
  Extent Add(const Record& record, Duration keep_at_most);
  [[nodiscard]] std::size_t size_bytes() const;
  [[nodiscard]] Lsn last_lsn() const { return next_lsn_ - 1; }
  // The result is valid only at `offset` in the segment that has `salt`.
  [[nodiscard]] Bytes Finish(std::uint64_t salt, std::uint64_t offset) &&;

 private:
  Lsn first_lsn_;
  Lsn next_lsn_;
  Instant written_;
  Duration keep_at_most_ = Duration::max();
  std::string bytes_;
  std::string heads_;
};

// `salt` is random. Each of the segment's batches starts with it.
[[nodiscard]] std::string SegmentHeader(Format format, std::uint64_t salt);

struct SegmentContents {
  Bytes bytes;
  Format format = Format::kV1;
  std::vector<Batch> batches;    // Those that are sound, but perhaps for some records' bytes.
  bool has_stray_bytes = false;  // Something else is there too: a torn write, or damage.
};

// Fails with kDamaged if the header is, and with kTooNew if a later version wrote it.
[[nodiscard]] Result<SegmentContents> ParseSegment(Bytes bytes);

struct Checkpoint {
  DbId db{};
  Lsn last = 0;         // It stands for the database's records up to this one.
  bool erased = false;  // They amount to nothing.
  std::optional<Instant> data_from;
  Bytes summary;
};

// The summary is given apart, and becomes the file without a copy if it has a little room to spare.
[[nodiscard]] std::string EncodeCheckpoint(Format format, const Checkpoint& checkpoint,
                                           std::string summary);
// Fails as ParseSegment does.
[[nodiscard]] Result<Checkpoint> ParseCheckpoint(const Bytes& bytes, DbId db);

}  // namespace neap::log
