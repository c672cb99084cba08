// host/routing/partition_routes.h: what a host knows of one database's partitions. Its connections
// share it.
//
// The map is in the first partition's record. Each of the others is looked up when it is first
// needed, like any database, so none of this needs the catalog.
#pragma once

#include <map>
#include <memory>

#include "host/finding/locator.h"
#include "host/finding/logins.h"
#include "redis/backend.h"

namespace neap::host {

// Fails if the name leads only to another database than `id`.
Task<Result<std::shared_ptr<Route>>> FindPartition(Locator& locator, std::string name, DbId id);

class PartitionRoutes {
 public:
  // An ordinary database has one partition.
  PartitionRoutes(replication::Replicas& replicas, Locator& locator, Logins& logins,
                  std::shared_ptr<Route> first)
      : replicas_(replicas),
        context_(replicas.context()),
        locator_(locator),
        logins_(logins),
        first_(std::move(first)) {}

  // These are as in redis::Tenant.
  [[nodiscard]] const std::shared_ptr<const redis::SlotMap>& map();
  Task<> RefreshMap();
  [[nodiscard]] bool LeadsHere(redis::PartitionIndex partition) const;
  Task<Result<redis::Leader>> FindLeader(redis::PartitionIndex partition);

  // For a desk, which may change nothing.
  [[nodiscard]] const redis::SlotMap& last_map() const { return *map_; }
  Task<Result<std::shared_ptr<Route>>> Find(redis::PartitionIndex partition);

 private:
  struct Known {
    std::shared_ptr<Route> route;
    Semaphore asking{1};
    Uptime failed_at = Uptime::min();
    Uptime check_after = Uptime::min();
    NodeName confirmed;  // As its primary, at the last check.
  };

  Task<> CheckPrimary(Known& known, std::shared_ptr<Route> route);

  replication::Replicas& replicas_;
  replication::Context& context_;
  Locator& locator_;
  Logins& logins_;
  std::shared_ptr<Route> first_;

  std::shared_ptr<const redis::SlotMap> map_ = redis::SlotMap::OfOnePartition();
  std::optional<std::uint64_t> mapped_version_;
  Semaphore refreshing_{1};
  std::uint64_t refreshes_ = 0;  // That have begun.
  std::map<redis::PartitionIndex, Known> known_;
};

}  // namespace neap::host
