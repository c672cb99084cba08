// admin/recovery.h: the two ways out when safety forbids the cluster to go on by itself.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "admin/survey.h"

namespace neap::admin {

// Lets `host` lead with whatever it has. Acknowledged writes that it lacks are lost for good.
// Returns when it leads; it then serves as soon as it has caught up a second copy.
Task<Result<DatabaseView>> AcceptLoss(Cluster& cluster, DbId id, NodeName host);

struct Rebuilt {
  struct Frozen {
    std::string name;
    std::string why;
  };

  std::size_t nodes = 0;
  std::size_t databases = 0;  // Put back by this run.
  std::size_t present = 0;    // In the catalog already.
  std::vector<Frozen> frozen;
  // Hosts that may hold a database of which no other knows. While there are any, no name is free.
  std::vector<NodeName> unheard;
};

// Puts back what the catalog lacks, from the hosts' own copies. A database is left out, and so
// cannot change its configuration, until all the in-sync replicas in its newest record have shown
// theirs; `accept_loss` overrides that. It keeps its name meanwhile. Refuses a catalog that was
// restored from a snapshot.
Task<Result<Rebuilt>> RebuildCatalog(Cluster& cluster, bool accept_loss);

}  // namespace neap::admin
