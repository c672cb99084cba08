// log/port.h: the log, as the databases of one loop use it.
//
// On the main loop that is the Log itself. A shard with a loop of its own has a ShardPort.
#pragma once

#include <optional>
#include <string_view>

#include "base/task.h"
#include "log/log_format.h"
#include "log/set_aside.h"
#include "log/sync_times.h"

namespace neap::log {

class Log;

class Port {
 public:
  // `data_from` is the time of the oldest tenant write in the record, if any. While the database
  // has such writes in the log, the record's segment is freed, and the database's checkpoint
  // renewed, within `keep_at_most`. The caller bounds what it appends ahead of durable().
  // The number that is returned means something only to this port.
  virtual Lsn Append(DbId db, std::string_view record, std::optional<Instant> data_from,
                     Duration keep_at_most, bool may_compress) = 0;

  [[nodiscard]] virtual Lsn durable() const = 0;
  // Never returns after OnFailure.
  virtual Task<> WaitDurable(Lsn lsn) = 0;
  // The age of the oldest record that is not yet durable.
  [[nodiscard]] virtual Duration stalled_for() const = 0;
  [[nodiscard]] virtual const SyncTimes& sync_times() const = 0;

  // Renews the database's checkpoint, and rids the segments of its records so far. Concurrent calls
  // share the work, which goes on after a failure or a cancellation.
  virtual Task<Result<>> Scour(DbId db) = 0;
  // Afterwards nothing of the database is on disk or replayed, and it may be appended to again.
  // From the call on, the owner hears no more of it. A crash meanwhile leaves all or nothing.
  virtual Task<Result<>> Erase(DbId db) = 0;

  // Read back the database's checkpoint, or all of the segments, at a pace that commits do not
  // feel. If they fail, they have called Log::Mend.
  virtual Task<Result<>> VerifyCheckpoint(DbId db) = 0;
  virtual Task<Result<>> VerifySegments() = 0;

  // Afterwards a release that can't read `format` refuses this log, whether or not it reads labels.
  // So call it before appending records that need that format.
  virtual Task<Result<>> RaiseFormat(Format format) = 0;
  [[nodiscard]] virtual Format raised_format() const = 0;

  // The files that some start found incomplete. They stay until the owner removes them, and nothing
  // else here counts them, or rids them of a database.
  [[nodiscard]] virtual const SetAsideContents& set_aside() = 0;

  // Applies `keep_at_most` to the records that are in segments now. This is not stored, so say it
  // again after Open.
  virtual void ShortenKeep(Duration keep_at_most) = 0;
  // The least `data_from` still on disk or on its way there, in segments or in the database's
  // checkpoint.
  [[nodiscard]] std::optional<Instant> OldestData(DbId db) const {
    return has_stray_bytes() ? Instant{} : OldestKnownData(db);
  }
  // The same, but for the bytes of a torn write, which may be anybody's.
  [[nodiscard]] virtual std::optional<Instant> OldestKnownData(DbId db) const = 0;
  [[nodiscard]] virtual bool has_stray_bytes() const = 0;

  // Only for the main loop.
  [[nodiscard]] virtual Log& whole() = 0;

 protected:
  ~Port() = default;
};

}  // namespace neap::log
