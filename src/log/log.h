// log/log.h: one log for all of a host's databases, so that one sync commits many tenants.
//
// A record is opaque bytes for one database. Records lie in segments until the log frees those,
// having first written each database's state to a checkpoint file of its own.
// docs/formats/log.md describes the files.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string_view>

#include "log/scouring.h"
#include "log/set_aside.h"

namespace neap::log {

// It can be destroyed at any time, once the tasks that call it have been cancelled.
class Log {
 public:
  struct Options {
    // The segments hold this much at most, which bounds the time that Open takes. Commits slow down
    // rather than pass it, unless rounds are failing. A small or nearly full disk lowers it.
    std::uint64_t max_bytes = 2 * std::uint64_t{kGiB};
    // Commits are never slowed for a lower limit than this, which one transaction could fill.
    std::uint64_t least_firm_bytes = 256 * kMiB;
  };

  Log(io::Runtime& runtime, files::Errands& errands, Owner& owner, Options options);

  // Comes first. All that it replays is durable on return, even after a failed sync last time.
  Task<Result<>> Open();
  // It rises for as long as Open gets on.
  [[nodiscard]] std::uint64_t opening_progress() const { return context_.read_at_open; }

  // `data_from` is the time of the oldest tenant write in the record, if any. While the database
  // has such writes in the log, the record's segment is freed, and the database's checkpoint
  // renewed, within `keep_at_most`. The caller bounds what it appends ahead of durable().
  Lsn Append(DbId db, std::string_view record, std::optional<Instant> data_from,
             Duration keep_at_most, bool may_compress = false);

  [[nodiscard]] Lsn durable() const { return context_.segments.durable(); }
  // Never returns after OnFailure.
  Task<> WaitDurable(Lsn lsn) { return context_.WaitDurable(lsn); }
  // The age of the oldest record that is not yet durable.
  [[nodiscard]] Duration stalled_for() const { return context_.segments.stalled_for(); }
  [[nodiscard]] const SyncTimes& sync_times() const { return context_.segments.sync_times(); }

  // Renews the database's checkpoint, and rids the segments of its records so far. Concurrent calls
  // share the work, which goes on after a failure or a cancellation.
  Task<Result<>> Scour(DbId db);
  // Afterwards nothing of the database is on disk or replayed, and it may be appended to again.
  // From the call on, the owner hears no more of it. A crash meanwhile leaves all or nothing.
  Task<Result<>> Erase(DbId db);

  // Read back the database's checkpoint, or all of the segments, at a pace that commits do not
  // feel. If they fail, they have called Mend.
  Task<Result<>> VerifyCheckpoint(DbId db);
  Task<Result<>> VerifySegments();
  // False if some of its files have been removed from under it. This reads none of them.
  Task<Result<bool>> Intact();
  // Writes the whole log anew from the owner's summaries, which rest on nothing that is on disk.
  Task<Result<>> Mend();
  // Why old records can't be freed at present.
  [[nodiscard]] Result<> freeing() const {
    return rounds_.trouble() ? scouring_.trouble() : rounds_.trouble();
  }

  // Afterwards a release that can't read `format` refuses this log, whether or not it reads labels.
  // So call it before appending records that need that format.
  Task<Result<>> RaiseFormat(Format format) { return context_.segments.RaiseFormat(format); }
  [[nodiscard]] Format raised_format() const { return context_.segments.least_format(); }

  // Call when the disk is short of space.
  void MakeRoom() { rounds_.Review(); }
  // The databases whose erasure has yet to end. After Open, those that a crash interrupted.
  [[nodiscard]] std::vector<DbId> Erasing() const;

  // The files that some start found incomplete. They stay until the owner removes them, and nothing
  // else here counts them, or rids them of a database.
  [[nodiscard]] SetAside& set_aside() { return set_aside_; }

  // Applies `keep_at_most` to the records that are in segments now. This is not stored, so say it
  // again after Open.
  void ShortenKeep(Duration keep_at_most) { rounds_.ShortenKeep(keep_at_most); }
  // The least `data_from` still on disk, in segments or in the database's checkpoint.
  [[nodiscard]] std::optional<Instant> OldestData(DbId db) const;
  // The same, but for the bytes of a torn write, which may be anybody's.
  [[nodiscard]] std::optional<Instant> OldestKnownData(DbId db) const;

 private:
  class Recovery;

  Task<> Announce();
  Task<Result<>> ReadBackSegments();
  Task<Result<>> MendAfter(Result<> verified);

  Context context_;
  Checkpoints checkpoints_;
  Rounds rounds_;
  Scouring scouring_;
  SetAside set_aside_{context_.disk};
  std::deque<std::pair<Lsn, Database*>> unannounced_;
  Semaphore verifying_{1};
  Scope scope_;
};

}  // namespace neap::log
