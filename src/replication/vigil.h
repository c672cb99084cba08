// replication/vigil.h: makes a host that has been frozen ask whether it was replaced meanwhile.
//
// An only replica has no lease that would run out. A later start waits until this one has stopped
// (catalog/tenures.h), but a clone of the whole machine can't know, and an operator may be wrong.
#pragma once

#include "catalog/incarnation.h"

namespace neap::replication {

class Vigil {
 public:
  Vigil(io::Runtime& runtime, catalog::Incarnation& incarnation);

  // Whether an only replica must hold back its answers. Unless this start is over, that ends when
  // the catalog answers, or has had time to.
  [[nodiscard]] bool in_doubt() const;

 private:
  Task<> Keep();
  Task<> Ask();

  io::Runtime& runtime_;
  catalog::Incarnation& incarnation_;
  Uptime ticked_;
  Uptime doubted_until_{};
  Scope asking_;
  Scope scope_;
};

}  // namespace neap::replication
