// catalog/registration.h: keeps a worker in the directory.
//
// A lost catalog is rebuilt from what the hosts remember, and one that has restarted since knows of
// no workers. So a worker registers again whenever its watch is lost, unless it has been removed.
#pragma once

#include "catalog/catalog.h"
#include "catalog/directory.h"

namespace neap::catalog {

class Registration {
 public:
  Registration(io::Runtime& runtime, Catalog& catalog, Directory& directory, Node self) {
    scope_.Spawn(Keep(runtime, catalog, directory, std::move(self)));
  }

  // Whether it has succeeded once.
  [[nodiscard]] bool done() const { return done_; }

 private:
  Task<> Keep(io::Runtime& runtime, Catalog& catalog, Directory& directory, Node self);

  bool done_ = false;
  Scope scope_;
};

}  // namespace neap::catalog
