// admin/verify.h: reading every file and log of every replica of a database.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "admin/cluster.h"
#include "host/api.h"

namespace neap::admin {

struct Verification {
  std::map<NodeName, host::Verified> replicas;
  // Damaged files, which are then replaced; replicas that could not be read; and
  // replicas that disagree.
  std::vector<std::string> problems;
};

// Or an ordinary database.
// Leaves out the replicas that a move is still filling, or has removed meanwhile, if the database
// has all of its copies without them.
Task<Result<Verification>> VerifyPartition(Cluster& cluster, catalog::Database record);
// Each host's figures are summed over the partitions that it has.
Task<Result<Verification>> VerifyDatabase(Cluster& cluster, std::string name);
// Leaves out none of these.
Task<Verification> VerifyReplicas(Cluster& cluster, DbId id, std::vector<NodeName> hosts);

}  // namespace neap::admin
