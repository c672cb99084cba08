// tools/check/torture/invariants.h: checks that look inside the hosts.
#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "torture/cluster.h"

namespace neap::torture {

// No two replicas, at any two times, have different committed entries or manifests at one index.
class Agreement {
 public:
  // Compares what the running hosts have now with all that earlier calls saw.
  [[nodiscard]] Result<> Check(const Cluster& cluster);

 private:
  using Place = std::pair<DbId, LogIndex>;

  [[nodiscard]] bool IsFalseStart(const Node& host, const replication::Store& store);
  [[nodiscard]] Result<> Check(const Node& host, const replication::Store& store);

  std::map<DbId, std::uint64_t> first_epochs_;  // In which each had an in-sync set.
  std::map<Place, replication::Entry> entries_;
  std::map<Place, engine::Manifest> manifests_;
  std::map<std::pair<DbId, NodeName>, LogIndex> compared_through_;
};

// Whether its clock has stood still within the longest lease. No read then goes by one.
[[nodiscard]] bool LeasesAreVoid(const Node& host);

// No primary holds a lease once a later one has begun to serve.
[[nodiscard]] Result<> CheckLeases(const Cluster& cluster);

// No host uses a folder that was given up.
[[nodiscard]] Result<> CheckGivenUp(const Cluster& cluster);

// Every database is served by its wanted primary, and its wanted replicas, and no others, are in
// sync and have all their files.
[[nodiscard]] Result<> CheckSettled(const Cluster& cluster);

// Each host has the files of its replicas' manifests, undamaged, and no other files of data.
[[nodiscard]] Result<> CheckFiles(const Cluster& cluster);

}  // namespace neap::torture
