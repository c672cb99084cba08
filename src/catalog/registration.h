// catalog/registration.h: keeps a worker in the directory.
//
// A lost catalog is rebuilt from what the hosts remember, and one that has restarted since knows of
// no workers. So a worker registers again whenever its watch is lost, unless it has been removed.
//
// One that stops marks itself as draining, so that no host asks it, and no command misses it.
//
// One that would make a cluster on one machine a mixed one waits for a host on a second: see
// machines.h.
#pragma once

#include "catalog/catalog.h"
#include "catalog/directory.h"

namespace neap::catalog {

class Registration {
 public:
  Registration(io::Runtime& runtime, Catalog& catalog, Directory& directory, Node self)
      : runtime_(runtime), catalog_(catalog), self_(std::move(self)) {
    scope_.Spawn(Keep(directory));
  }

  // Whether it has succeeded once.
  [[nodiscard]] bool done() const { return done_; }
  // Gives up after a moment: hosts soon learn by themselves that a worker has gone.
  Task<> Withdraw();

 private:
  Task<Result<>> Register();
  Task<> Keep(Directory& directory);

  io::Runtime& runtime_;
  Catalog& catalog_;
  Node self_;
  bool done_ = false;
  Scope scope_;
};

}  // namespace neap::catalog
