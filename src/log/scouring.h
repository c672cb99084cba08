// log/scouring.h: rids the log of a few databases' records ahead of time, for a purge or a drop.
#pragma once

#include <set>

#include "log/rounds.h"

namespace neap::log {

class Scouring {
 public:
  Scouring(Context& context, Checkpoints& checkpoints, Rounds& rounds)
      : context_(context), checkpoints_(checkpoints), rounds_(rounds) {}

  // Never returns.
  Task<> Run();

  // Renews its checkpoint and removes its records so far. If it is erased, the checkpoint goes too.
  void Want(DbId db);
  // Until all that has been wanted so far is done. The work goes on after a failure.
  Task<Result<>> Await() { return attempts_.AwaitNext(); }
  [[nodiscard]] const Result<>& outcome() const { return attempts_.outcome(); }

 private:
  Task<Result<>> Scour(const std::set<DbId>& ids);

  Context& context_;
  Checkpoints& checkpoints_;
  Rounds& rounds_;
  std::set<DbId> wanted_;
  Signal asked_;
  Attempts attempts_;
};

}  // namespace neap::log
