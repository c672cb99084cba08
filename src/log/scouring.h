// log/scouring.h: rids the log of a few databases' records ahead of time, for a purge or a drop.
//
// It checkpoints those databases and wipes their records, which leaves the others alone. If a round
// would cost less, or the segments are of format 1, it has a round instead.
#pragma once

#include <set>
#include <vector>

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
  [[nodiscard]] Result<> trouble() const { return attempts_.trouble(); }
  void OnMended() { attempts_.OnMended(); }

 private:
  using Databases = std::vector<Database*>;

  Task<Result<>> Scour(const std::set<DbId>& ids);
  [[nodiscard]] bool WorthWiping(const Databases& databases) const;
  Task<Result<>> WipeBefore(const Databases& databases, std::uint64_t boundary);
  Task<Result<>> NoteWiped(const Databases& databases, std::uint64_t before);

  Context& context_;
  Checkpoints& checkpoints_;
  Rounds& rounds_;
  std::set<DbId> wanted_;
  Signal asked_;
  Attempts attempts_;
};

}  // namespace neap::log
