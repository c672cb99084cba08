// replication/recent_log.h: a replica's log, and the flushed writes that it keeps for the archive.
//
// They are in memory only, so they hold up no purge. Followers keep them too, so that a new primary
// can go on where the last one stopped. archive::Archivist decides when they go.
#pragma once

#include <optional>
#include <vector>

#include "replication/history.h"
#include "replication/reclaimer.h"

namespace neap::replication {

struct LoggedWrite {
  LogIndex index = 0;
  Entry entry;
};

class RecentLog {
 public:
  RecentLog(const History& history, Reclaimer& reclaimer)
      : history_(history), reclaimer_(reclaimer) {}

  // The history is another than it was.
  void OnReplaced();
  void OnCommitted(Position position) {
    if (epoch_ends_.empty() || epoch_ends_.back().epoch != position.epoch) BeginEpoch();
    epoch_ends_.back() = position;
  }
  // Before a flush through that entry is committed. With no time, its writes are not kept.
  void OnFlush(LogIndex through, std::optional<Uptime> now);

  // Whether that entry is known to be in this log.
  [[nodiscard]] bool Has(Position position) const;
  // Whether it has every write after that entry.
  [[nodiscard]] bool Reaches(LogIndex index) const { return index >= lost_through_; }
  // No write is later than this.
  [[nodiscard]] LogIndex LastWrite() const;
  // The greatest `flushed_index` up to that one that it knows of.
  [[nodiscard]] LogIndex FlushedBy(LogIndex index) const;
  // Adds the writes after `after`, which it reaches, up to about `limit_bytes`. Returns how far it
  // has got.
  LogIndex Read(LogIndex after, LogIndex through, std::size_t limit_bytes,
                std::vector<LoggedWrite>& writes) const;

  // The writes of one flush.
  struct Kept {
    Entries entries;
    LogIndex base = 0;
    LogIndex last_write = 0;
    LogIndex flushed = 0;
    Instant oldest{};
    Uptime since;
  };
  // Null if it keeps nothing.
  [[nodiscard]] const Kept* oldest() const { return kept_.empty() ? nullptr : &kept_.front(); }
  [[nodiscard]] std::size_t memory_bytes() const;
  // Of the entries after that one, flushed or not.
  [[nodiscard]] std::size_t BytesAfter(LogIndex index) const;
  void LetOldestGo();
  // Also a part of a flush.
  void LetGoThrough(LogIndex index);

 private:
  void BeginEpoch();

  const History& history_;
  Reclaimer& reclaimer_;
  std::vector<Kept> kept_;
  std::vector<Position> epoch_ends_;  // The last committed entry of each of the last few epochs.
  LogIndex lost_through_ = 0;
  LogIndex flushed_before_kept_ = 0;
};

}  // namespace neap::replication
