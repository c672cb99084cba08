// storage/log.h: one log for all of a host's databases, so that one sync commits many tenants.
//
// A record is opaque bytes for one database. Records lie in segments until the log frees those,
// having first written each database's state to a checkpoint file of its own.
// docs/formats/log.md describes the files.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/sync.h"
#include "io/disk.h"
#include "io/runtime.h"

namespace neap::storage {

// A record's place in the host's log. The first is 1.
using Lsn = std::uint64_t;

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
    // before the last. Each has an allocation of its own.
    virtual void Replay(DbId db, Bytes record) = 0;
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
  ~Log();

  // Comes first. All that it replays is durable on return, even after a failed sync last time.
  Task<Result<>> Open();

  // `data_from` is the time of the oldest tenant write in the record, if any. While the database
  // has such writes in the log, the record's segment is freed, and the database's checkpoint
  // renewed, within `keep_at_most`. The caller bounds what it appends ahead of durable().
  Lsn Append(DbId db, std::string_view record, std::optional<Instant> data_from,
             Duration keep_at_most);

  [[nodiscard]] Lsn durable() const;
  // Never returns after OnFailure.
  Task<> WaitDurable(Lsn lsn);
  // The age of the oldest record that is not yet durable.
  [[nodiscard]] Duration stalled_for() const;

  // Frees every segment with records of the database, and renews its checkpoint. Concurrent calls
  // share the work, which goes on after a failure or a cancellation.
  Task<Result<>> Scour(DbId db);
  // Afterwards nothing of the database is on disk or replayed, and it may be appended to again.
  // From the call on, the owner hears no more of it. A crash meanwhile leaves all or nothing.
  Task<Result<>> Erase(DbId db);

  // Applies `keep_at_most` to the records that are in segments now.
  void ShortenKeep(Duration keep_at_most);
  // The least `data_from` still on disk, in segments or in the database's checkpoint.
  [[nodiscard]] std::optional<Instant> OldestData(DbId db) const;
};

}  // namespace neap::storage
