// log/log.h: one log for all of a host's databases, so that one sync commits many tenants.
//
// A record is opaque bytes for one database. Records lie in segments until the log frees those,
// having first written each database's state to a checkpoint file of its own.
// docs/formats/log.md describes the files.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/sync.h"
#include "io/disk.h"
#include "io/runtime.h"
#include "log/log_format.h"
#include "log/segment_writer.h"

namespace neap::log {

struct Summary {
  std::string record;
  std::optional<Instant> data_from;  // The time of the oldest tenant write in it, if any.
};

// It can be destroyed at any time, once the tasks that call it have been cancelled.
class Log {
 public:
  // Never called from inside one of Log's plain methods. Only OnDurable may append.
  class Owner {
   public:
    // During Open: a database's checkpoint, then its later records in order, with none left out
    // before the last. Each has an allocation of its own. If one is refused, Open fails and has
    // changed nothing.
    virtual Result<> Replay(DbId db, Bytes record) = 0;
    // During Open, after every Replay: records that were once durable are missing, of one
    // database or perhaps of any. Before Open returns the log asks for a summary of each database
    // concerned, even one that had no Replay, and then removes the evidence.
    virtual void OnLost(std::optional<DbId> db) = 0;
    // One record that stands for all that were appended for the database so far.
    virtual Summary Summarize(DbId db) = 0;
    // durable() has passed some of the database's records.
    virtual void OnDurable(DbId db) = 0;
    // A write or sync of a segment failed. Nothing more becomes durable.
    virtual void OnFailure(const Error& error) = 0;

   protected:
    ~Owner() = default;
  };

  struct Options {
    // Segments are freed when they hold this much, which bounds the time that Open takes.
    std::uint64_t max_bytes = 512 * kMiB;
  };

  Log(io::Runtime& runtime, io::Disk& disk, Owner& owner, Options options);

  // Comes first. All that it replays is durable on return, even after a failed sync last time.
  Task<Result<>> Open();

  // `data_from` is the time of the oldest tenant write in the record, if any. While the database
  // has such writes in the log, the record's segment is freed, and the database's checkpoint
  // renewed, within `keep_at_most`. The caller bounds what it appends ahead of durable().
  Lsn Append(DbId db, std::string_view record, std::optional<Instant> data_from,
             Duration keep_at_most);

  [[nodiscard]] Lsn durable() const { return segments_.durable(); }
  // Never returns after OnFailure.
  Task<> WaitDurable(Lsn lsn);
  // The age of the oldest record that is not yet durable.
  [[nodiscard]] Duration stalled_for() const { return segments_.stalled_for(); }
  [[nodiscard]] const SyncTimes& sync_times() const { return segments_.sync_times(); }

  // Frees every segment with records of the database, and renews its checkpoint. Concurrent calls
  // share the work, which goes on after a failure or a cancellation.
  Task<Result<>> Scour(DbId db);
  // Afterwards nothing of the database is on disk or replayed, and it may be appended to again.
  // From the call on, the owner hears no more of it. A crash meanwhile leaves all or nothing.
  // If the segments have nothing of it, no other database is checkpointed for its sake.
  Task<Result<>> Erase(DbId db);

  // Read back the database's checkpoint, or all of the segments, at a pace that commits do not
  // feel. If they fail, they have called Mend.
  Task<Result<>> VerifyCheckpoint(DbId db);
  Task<Result<>> VerifySegments();
  // False if some of its files have been removed from under it. This reads none of them.
  Task<Result<bool>> Intact();
  // Writes the whole log anew from the owner's summaries, which rest on nothing that is on disk.
  Task<Result<>> Mend();
  // Why segments can't be freed at present.
  [[nodiscard]] const Result<>& freeing() const { return round_outcome_; }

  // Applies `keep_at_most` to the records that are in segments now. This is not stored, so say it
  // again after Open.
  void ShortenKeep(Duration keep_at_most);
  // The least `data_from` still on disk, in segments or in the database's checkpoint.
  [[nodiscard]] std::optional<Instant> OldestData(DbId db) const;

 private:
  class Recovery;

  // The log grows while a round goes on, so even one with a distant deadline aims for this.
  static constexpr Duration kLongestRound = 10s;

  struct Database {
    [[nodiscard]] std::optional<Instant> OldestData() const;
    // What its next record names as the one before.
    [[nodiscard]] Lsn previous() const { return erased ? 0 : last; }

    DbId id{};
    Lsn last = 0;
    Lsn announced = 0;                // durable() at its last OnDurable.
    std::optional<Lsn> checkpointed;  // The `last` of its checkpoint, if it has one.
    bool erased = false;
    bool changed = false;  // Since its last summary.
    bool owed = false;     // The round cannot end until it has a new checkpoint.

    // The least data_from in each place.
    std::optional<Instant> in_segments;
    std::optional<Instant> in_checkpoint;
    std::optional<Instant> in_retired;  // The segments and the checkpoint that the round replaces.
  };

  Database& Track(DbId db);
  Task<> Announce();
  // Data that was logged at `logged` must be gone `keep_at_most` later.
  void KeepAtMost(Uptime logged, Duration keep_at_most);

  Task<Result<>> ReadBackSegments();
  Task<Result<>> MendAfter(Result<> verified);

  // A round starts a new segment, checkpoints each database that changed, and frees the rest.
  void WantRound(Duration time_allowed = kLongestRound);
  Task<Result<>> WaitForRound();
  Task<> RunRounds();
  Task<Result<>> AdvanceRound();
  Task<Result<>> BeginRound();
  Task<Result<>> WriteCheckpoints();
  Task<Result<>> WriteCheckpoint(Database& database);
  [[nodiscard]] bool Forgettable(const Database& database) const;
  Task<Result<>> ForgetErased();

  io::Runtime& runtime_;
  io::Disk& disk_;
  Owner& owner_;
  Options options_;
  SegmentWriter segments_;

  std::unordered_map<DbId, Database> databases_;
  std::deque<std::pair<Lsn, Database*>> unannounced_;
  bool has_stray_bytes_ = false;  // Of a torn write, found by Open.

  std::optional<Uptime> data_since_;  // When the current segments first took tenant data.
  Uptime round_due_ = Uptime::max();
  io::Timer round_timer_;
  std::optional<Duration> round_wanted_;          // The time that it is allowed.
  std::optional<SegmentWriter::Boundary> round_;  // Of the one under way.
  Duration round_allowed_{};
  std::uint64_t rounds_begun_ = 0;
  std::uint64_t rounds_ended_ = 0;
  Result<> round_outcome_;  // Of the latest attempt.
  Lsn freed_before_ = 0;    // No segment has an earlier record.
  bool forgetting_wanted_ = false;
  bool mending_wanted_ = false;
  Semaphore verifying_{1};
  Semaphore using_files_{1};  // A file that is open is not gone, even if it has been removed.
  Signal round_asked_;
  Signal round_attempted_;

  Scope scope_;
};

}  // namespace neap::log
