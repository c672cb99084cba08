// admin/admitter.h: adds new databases to the catalog, each on the hosts that are best after those
// before it. Its work grows with the new names, not with the hosts or databases that exist.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "admin/cluster.h"
#include "control/fleet_map.h"
#include "host/api.h"

namespace neap::admin {

// Enough for etcd and the hosts' logs to commit many with each sync.
inline constexpr std::size_t kCreationsAtOnce = 256;

class Deputies;

class Admitter {
 public:
  explicit Admitter(Cluster& cluster) : cluster_(cluster) {}

  // Call it first, with every name that will be asked about or admitted.
  Task<Result<>> Load(const std::vector<std::string>& names);

  // The live database that has the name, or null.
  [[nodiscard]] const catalog::Database* Existing(const std::string& name) const;
  // Fails if a database that the catalog has lost may have the name.
  [[nodiscard]] Result<> CheckNotReserved(const std::string& name) const;
  // Chooses the draft's hosts ahead of Admit, and returns its primary. Admit keeps to them, unless
  // one has been drained or removed since.
  Result<NodeName> Plan(catalog::Database draft);
  // The draft has its id. Fails likewise, and waits while one that was dropped may still serve
  // under its name. If another command has taken the name since Load, it returns that one's record.
  Task<Result<catalog::Database>> Admit(catalog::Database draft);
  // Further partitions of its database go to other hosts, as far as they can.
  void KeepApartFrom(const catalog::Database& partition) { map_.AddSibling(partition); }

 private:
  Task<Result<>> LookUp(const std::string& name);
  Task<Result<>> ConsultEnough(std::size_t choices);
  Task<Result<>> Consult(Deputies& deputies, NodeName host);
  Result<> Place(catalog::Database& draft);
  Task<Result<bool>> CatalogLacks(DbId id);
  Task<Result<>> CheckCatalogNotLost();
  Task<Result<>> ListDroppedIfRebuilt();

  Cluster& cluster_;
  control::FleetMap map_;
  std::map<std::string, catalog::Database> existing_;
  std::map<DbId, std::vector<NodeName>> planned_;
  std::set<std::string> reserved_;
  std::set<std::string> partitioned_;  // After a rebuild: the names that live partitions go by.
  std::multimap<std::string, DbId> strays_;
  std::map<std::string, std::vector<DbId>> dropped_;  // And not yet erased.
  std::optional<DbId> sample_;                        // A database that some host holds.
  std::vector<NodeName> answered_;
  Duration lead_{};  // Of the hosts' clocks over the command's.
};

// Until the last database of that name, which was dropped, can no longer serve.
Task<Result<>> AwaitNameIsSilent(Cluster& cluster, std::string name);

[[nodiscard]] Failure Taken(const std::string& name);

}  // namespace neap::admin
