// log/set_aside.h: a log's files as a start found them, if they were incomplete.
//
// That start goes on to replace them. But the rest may only have been on its way, as in the middle
// of an `mv`, which leaves no other copy. So each file first gets a second name, in a folder beside
// its own. That takes no room, and changes nothing that the next start would read.
#pragma once

#include <optional>
#include <set>

#include "base/ids.h"
#include "io/disk.h"
#include "io/runtime.h"

namespace neap::log {

// What is known of them. It is a plain value.
class SetAsideContents {
 public:
  // True from before a file has its second name, until the removal of the last is durable.
  [[nodiscard]] bool any() const { return any_; }
  // True of every database until RidOf has read the files, and if some bytes could be anybody's.
  [[nodiscard]] bool MayHold(DbId db) const;

 private:
  friend class SetAside;

  struct Contents {
    std::set<DbId> databases;
    bool undivided = false;  // Some bytes can't be told apart by database.
  };

  bool any_ = false;
  std::optional<Contents> contents_;  // As RidOf left them.
};

class SetAside : public SetAsideContents {
 public:
  explicit SetAside(io::Disk& disk) : disk_(disk) {}

  // Finds what earlier starts have left.
  Task<Result<>> Open();
  // Adds every segment, span and checkpoint. Durable on return.
  Task<Result<>> AddAll();
  // Empties these databases' checkpoints, and wipes those of their records that can be told apart.
  // The others lose nothing, nor does the live log. Durable on return. It may be called again.
  Task<Result<>> RidOf(io::Runtime& runtime, std::set<DbId> leaving);
  // Whether an operator has removed them all.
  Task<bool> Vanished();
  // After a failure, call it again.
  Task<Result<>> Remove();

 private:
  class Ridding;

  Task<Result<std::size_t>> Count();

  io::Disk& disk_;
};

}  // namespace neap::log
