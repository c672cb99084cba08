// log/owner.h: what the log needs from whoever gives meaning to its records.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/task.h"
#include "base/time.h"

namespace neap::log {

// One record that stands for all that were appended for a database so far.
struct Summary {
  // It is called once, later and perhaps on another thread, so it owns all that it touches.
  std::function<std::string()> encode;
  std::optional<Instant> data_from;  // The time of the oldest tenant write in it, if any.
};

// Only UnflushedBytes is called from inside one of a port's plain methods, and only OnDurable may
// append.
class Owner {
 public:
  // During Open: a database's checkpoint, then its later records in order, with none left out
  // before the last. Each has an allocation of its own. If one is refused, Open fails and has
  // changed nothing.
  virtual Result<> Replay(DbId db, Bytes record) = 0;
  // For an owner that replays them later: until it has, so far. It may refuse one here.
  virtual Task<Result<>> AwaitReplay() { co_return {}; }
  // During Open, after every Replay: records that were once durable are missing, of one database or
  // perhaps of any. Before Open returns the log asks for a summary of each database concerned, even
  // one that had no Replay, and then removes the evidence.
  virtual void OnLost(std::optional<DbId> db) = 0;

  // It stands for the records that have been appended by the time that it returns. It is ignored if
  // the database has been erased by then.
  virtual Task<Summary> Summarize(DbId db) = 0;
  // About how much of its summary a flush would do away with.
  [[nodiscard]] virtual std::uint64_t UnflushedBytes(DbId db) const = 0;
  // The log would rather wait for a flush than copy those bytes. It does not wait for long.
  virtual void WantFlush(DbId db) = 0;

  // durable() has passed some of the database's records.
  virtual void OnDurable(DbId db) = 0;
  // A write or sync of a segment failed, and not for want of space. Nothing more becomes durable.
  virtual void OnFailure(const Error& error) = 0;
  // OldestData may have changed, other than by a record or a summary: of one database, or else
  // because the bytes of a torn write are gone.
  virtual void OnOldestData(std::optional<DbId> /*db*/) {}

 protected:
  ~Owner() = default;
};

}  // namespace neap::log
