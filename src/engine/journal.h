// engine/journal.h: what a primary's engine needs from the replicated log.
#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/task.h"
#include "base/time.h"
#include "engine/transaction.h"

namespace neap::engine {

struct Edit;

// The engine is destroyed, with its tasks, when the replica stops being primary. So these calls
// never report that; they wait for as long as it takes.
class Journal {
 public:
  // The database's time. It never decreases, and is never before that of any entry in the log.
  [[nodiscard]] virtual Instant Now() = 0;
  // The time of day by which keys expire, when the database's is `time`. The two differ only once a
  // clock has been set far back, and this one may then fall. See clock/database_time.h.
  [[nodiscard]] virtual Instant KeyTime(Instant time) const { return time; }
  [[nodiscard]] Instant KeyNow() { return KeyTime(Now()); }
  [[nodiscard]] Instant logged_key_time() const { return KeyTime(logged_time()); }
  // How far the last KeyNow() may be behind the truth. It is positive only while the replicas'
  // clocks disagree, and negative after they have been set back.
  [[nodiscard]] virtual Duration Lag() { return {}; }
  // Whether that is because one of two clocks has run ahead. See clock::Estimate::contested.
  [[nodiscard]] virtual bool time_contested() const { return false; }
  // The latest time of day that a client may have been told. The lag can shrink, but this can't.
  [[nodiscard]] virtual Instant told_time() const { return {}; }
  virtual void NoteToldTime(Instant /*time*/) {}
  // Its writes come from another server, later than they were made there. So a key that has expired
  // here may yet be renewed: tenants no longer see it, but it stays until that server deletes it.
  [[nodiscard]] virtual bool KeepsExpired() const { return false; }
  // The last entry's time and place. Nothing may be seen to expire later than logged_key_time().
  [[nodiscard]] virtual Instant logged_time() const = 0;
  [[nodiscard]] virtual Mark last() const = 0;
  [[nodiscard]] virtual LogIndex committed() const = 0;
  // A host that one of the copies is on and that is short of disk space.
  [[nodiscard]] virtual std::optional<NodeName> ShortOfSpace() const { return std::nullopt; }
  // Whether one of those has no room to spare even for writes that store no more.
  [[nodiscard]] virtual bool OutOfSlack() const { return false; }
  // The size to which all of those let a database grow regardless, since others have filled them.
  [[nodiscard]] virtual std::uint64_t CeilingBytes() const { return 0; }
  // The greatest that the log's entries put on the memory of a host with a copy, if it logged so
  // much more. See Fullness::PressureOn.
  [[nodiscard]] virtual double CopiesPressure(std::size_t /*more_bytes*/) const { return 0; }
  // Of a partition: the limit of the whole database, of which Settings::max_bytes is its share.
  [[nodiscard]] virtual std::optional<std::uint64_t> WholeMaxBytes() const { return std::nullopt; }

  // Logs encoded writes at Now(), and returns their last entry. With none, it only logs the time.
  // The log keeps the bytes until a flush covers them, so share them rather than copy.
  virtual LogIndex Append(Bytes writes) = 0;

  // Copies new local files to the other replicas, so that Commit has nothing large to wait for.
  virtual Task<> Ship(std::vector<FileInfo> files) = 0;

  // Makes the edit's new files durable on every in-sync replica, logs the edit at Now() and waits
  // until it is committed and applied. After a failure the edit was not logged. The manifest
  // changes only in here, and there is one call at a time.
  virtual Task<Result<>> Commit(Edit edit) = 0;

 protected:
  ~Journal() = default;
};

}  // namespace neap::engine
