// admin/replica_count.h: changing how many replicas a database has.
//
// Like a move, it only says where they are wanted. One that is no longer wanted stays in sync until
// all the wanted ones are, and erases its data only once another has shown a better copy.
#pragma once

#include "admin/cluster.h"
#include "control/fleet_map.h"

namespace neap::admin {

// One serves for many databases, and spreads their new replicas.
class ReplicaCounter {
 public:
  explicit ReplicaCounter(Cluster& cluster) : cluster_(cluster) {}

  // Call it first. It finds which hosts are up, and their loads.
  Task<> ConsultHosts();
  // Changes the record's wanted hosts. Fails if too few hosts can take a replica.
  [[nodiscard]] Result<> Set(catalog::Database& record, std::size_t replicas);

 private:
  Cluster& cluster_;
  control::FleetMap map_;
};

// Until the database has them. Fails if it has since been given another number.
Task<Result<catalog::Database>> AwaitReplicas(Cluster& cluster, DbId id, std::size_t replicas);

}  // namespace neap::admin
