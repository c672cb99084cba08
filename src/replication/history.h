// replication/history.h: one replica's copy of a database's log, in memory. It does no I/O.
//
// The log is a manifest, which stands for everything that has been flushed, and then the entries
// that the manifest does not cover. Two logs that share a position share all before it.
#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "catalog/records.h"
#include "engine/manifest.h"
#include "replication/entries.h"

namespace neap::replication {

// No log gets this far, and counting on from a larger number could wrap around.
inline constexpr LogIndex kMaxIndex = LogIndex{1} << 62;

struct Position {
  std::uint64_t epoch = 0;
  LogIndex index = 0;

  auto operator<=>(const Position&) const = default;
};

// A whole log, as it is stored and sent.
struct Snapshot {
  engine::Manifest manifest;  // With every committed edit applied.
  Position base;              // Of the entry before the first one.
  Instant base_time{};
  LogIndex committed = 0;
  std::vector<Entry> entries;
};

// Enough of a log for a primary to tell how much of it is right.
struct Outline {
  std::vector<Position> epoch_ends;  // The last position in each epoch, ascending.
  LogIndex committed = 0;
};

// A copy costs little more than its manifest does, and may be handed to another thread.
class History {
 public:
  // Told of each edit just after it is applied, with the files that it put out of use.
  using Applied = std::function<void(const engine::Edit&, const std::vector<FileId>&)>;

  History() = default;
  explicit History(Snapshot snapshot);

  [[nodiscard]] const engine::Manifest& manifest() const { return manifest_; }
  [[nodiscard]] LogIndex base() const { return base_.index; }
  [[nodiscard]] Instant base_time() const { return base_time_; }
  [[nodiscard]] LogIndex committed() const { return committed_; }
  [[nodiscard]] Position last() const;
  [[nodiscard]] Instant time() const;
  [[nodiscard]] std::size_t memory_bytes() const { return entries_.memory_bytes(); }
  [[nodiscard]] const Entries& entries() const { return entries_; }
  // `index` is in (base, last].
  [[nodiscard]] const Entry& at(LogIndex index) const;
  // The entries after `index`: at least one if there is any, and more up to about `limit_bytes`.
  [[nodiscard]] std::vector<Entry> After(LogIndex index, std::size_t limit_bytes = SIZE_MAX,
                                         LogIndex through = UINT64_MAX) const;

  // The time of the first entry after `index` that has a tenant's writes.
  [[nodiscard]] std::optional<Instant> OldestWriteAfter(LogIndex index) const;

  // Whether `entries`, from the primary in `record`, may replace whatever is after `index`.
  [[nodiscard]] Result<> CheckFit(LogIndex index, const std::vector<Entry>& entries,
                                  const catalog::Database& record) const;

  void Append(Entry entry);
  // `index` is not before committed().
  void TruncateAfter(LogIndex index);
  // Applies the edits up to `index`, and forgets the entries that the manifest then covers.
  // Returns them, since they may be too many to free at once.
  Entries::Dropped Commit(LogIndex index, const Applied& applied = nullptr);

  [[nodiscard]] Snapshot ToSnapshot() const;
  [[nodiscard]] Outline ToOutline() const;
  // The index after which this log's entries can bring the other log level with it, if they can.
  [[nodiscard]] std::optional<LogIndex> Match(const Outline& other) const;

 private:
  engine::Manifest manifest_;
  Position base_;
  Instant base_time_{};
  LogIndex committed_ = 0;
  Entries entries_;
};

// Whether it is a log that the primary in `record` could have.
[[nodiscard]] Result<> CheckSnapshot(const Snapshot& snapshot, const catalog::Database& record);

// The edit in an entry that has one. Entries are checked on their way into a log, so it decodes.
[[nodiscard]] engine::Edit EditOf(const Entry& entry);

}  // namespace neap::replication
