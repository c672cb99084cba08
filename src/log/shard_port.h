// log/shard_port.h: a shard's end of its way to a log on the main loop. Hub is the other.
//
// All that it does goes down one ordered queue. So the log sees this shard's records, summaries and
// erasures in the order in which they happened here. A main loop that is stuck looks like a disk
// that is.
#pragma once

#include <deque>
#include <map>
#include <unordered_map>
#include <vector>

#include "io/loop.h"
#include "log/owner.h"
#include "log/port.h"

namespace neap::log {

class Hub;

class ShardPort final : public Port {
 public:
  // `owner` is the shard's, and hears all but OnFailure.
  explicit ShardPort(Owner& owner) : owner_(owner) {}

  // Comes before all that changes anything. The hub must then be given this port.
  void Connect(io::Loop& loop, Hub& hub);

  Lsn Append(DbId db, std::string_view record, std::optional<Instant> data_from,
             Duration keep_at_most, bool may_compress) override;
  [[nodiscard]] Lsn durable() const override { return durable_; }
  Task<> WaitDurable(Lsn lsn) override;
  [[nodiscard]] Duration stalled_for() const override;
  [[nodiscard]] const SyncTimes& sync_times() const override { return status_.sync_times; }
  Task<Result<>> Scour(DbId db) override;
  Task<Result<>> Erase(DbId db) override;
  Task<Result<>> VerifyCheckpoint(DbId db) override;
  Task<Result<>> VerifySegments() override;
  Task<Result<>> RaiseFormat(Format format) override;
  [[nodiscard]] Format raised_format() const override { return status_.raised_format; }
  [[nodiscard]] const SetAsideContents& set_aside() override { return status_.set_aside; }
  void ShortenKeep(Duration keep_at_most) override;
  [[nodiscard]] std::optional<Instant> OldestKnownData(DbId db) const override;
  [[nodiscard]] bool has_stray_bytes() const override { return status_.has_stray_bytes; }
  [[nodiscard]] Log& whole() override;

 private:
  friend class Hub;

  struct Status {
    SyncTimes sync_times;
    Format raised_format = Format::kV1;
    SetAsideContents set_aside;
    bool has_stray_bytes = false;
  };
  // What OldestKnownData returned on the main loop, when that had taken so many of the records.
  struct Ages {
    Lsn taken = 0;
    std::vector<std::pair<DbId, std::optional<Instant>>> oldest;
  };
  struct Summarized {
    std::optional<Summary> summary;  // Absent if the database is being erased.
    Lsn last = 0;
  };
  struct Pending {
    DbId db{};
    std::optional<Instant> data_from;
    Uptime since;
  };
  using Unflushed = std::vector<std::pair<DbId, std::uint64_t>>;

  // From the hub.
  void OnReplay(DbId db, Bytes record);
  Result<Unflushed> EndReplay();
  Task<Summarized> Summarize(DbId db);
  void OnProgress(Lsn durable, Uptime let_go);
  void OnAges(const Ages& ages);

  template <class Work>
  Task<Result<>> AskLog(Work work);
  void NoteData(DbId db, std::optional<Instant> data_from);
  [[nodiscard]] Lsn last() const { return durable_ + pending_.size(); }

  Owner& owner_;
  io::Loop* loop_ = nullptr;
  Hub* hub_ = nullptr;  // Only the main loop may use it.

  Lsn durable_ = 0;
  std::deque<Pending> pending_;  // The records after that.
  Uptime let_go_;                // See SegmentWriter.
  Signal progress_;
  std::string packed_;

  Status status_;
  std::unordered_map<DbId, Instant> oldest_;
  std::map<DbId, Lsn> erasing_;  // With last() at the call. Until it ends, or the next record.

  std::set<DbId> replayed_;  // Since EndReplay.
  Result<> replay_;
};

}  // namespace neap::log
