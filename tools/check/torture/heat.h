// tools/check/torture/heat.h: spells in which a host's loop says that it is busy.
//
// Its primaries then move for the sake of load, in the midst of every other fault.
#pragma once

#include "torture/cluster.h"

namespace neap::torture {

class Heat {
 public:
  explicit Heat(Cluster& cluster) : cluster_(cluster) {}

  void Start();
  void Stop();

 private:
  Task<> Wander();

  Cluster& cluster_;
  io::Runtime& runtime_ = cluster_.outside().runtime();
  Scope scope_;
};

}  // namespace neap::torture
