// tools/check/torture/rivals.h: operators who give commands that conflict, at the same moment and
// from machines that stall. Whichever lands last, the cluster must make sense and the claims hold.
#pragma once

#include "torture/desk.h"
#include "torture/markers.h"

namespace neap::torture {

class Rivals {
 public:
  Rivals(Cluster& cluster, Markers& markers);

  void Start();
  void Stop() { scope_.Cancel(); }
  // After Stop. Brings back the hosts that were removed.
  Task<> TidyUp();

  // What must hold at every moment, and the first wrong thing that a command did or said.
  [[nodiscard]] Result<> Check() const;

 private:
  Task<> Play();
  // Each starts within a moment of the other.
  Task<> Race(Task<Result<>> first, Task<Result<>> second);

  Task<Result<>> Purge(const Tenant& tenant);
  Task<Result<>> DrainAndUndrain(NodeName host);
  Task<Result<>> RemoveAndRejoin(Node& host);
  void Restart(Node& host);

  // These are all about one name.
  Task<Result<>> Create();
  Task<Result<>> Drop();
  Task<Result<>> PurgeNamesakes();

  Cluster& cluster_;
  Markers& markers_;
  io::Runtime& runtime_;
  Desk desk_;
  std::map<DbId, Instant> requested_;  // The latest purge that each tenant was promised.
  Result<> verdict_;
  Scope scope_;
};

}  // namespace neap::torture
