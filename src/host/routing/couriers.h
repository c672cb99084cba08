// host/routing/couriers.h: empties the outboxes of the partitions that this host leads into their
// first partitions. See redis/pubsub/outbox.h.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "host/finding/locator.h"
#include "redis/backend.h"
#include "replication/replicas.h"

namespace neap::redis::pubsub {
struct Parcel;
}

namespace neap::host {

class Couriers {
 public:
  // As redis::Tenant::Run, for the database of that route.
  using Run =
      std::function<Task<Result<>>(std::shared_ptr<Route>, const redis::Batch&, std::string& out)>;

  Couriers(replication::Replicas& replicas, Locator& locator, Run run)
      : replicas_(replicas), locator_(locator), run_(std::move(run)) {}

  // The partition's outbox may have messages.
  void Wake(DbId id);

 private:
  Task<> Empty(DbId id);
  // Returns how many of them the first partition has.
  Task<Result<std::size_t>> Send(DbId id, const redis::pubsub::Parcel& parcel);
  Task<Result<std::shared_ptr<Route>>> FindFirst(DbId id, DbId first, std::string name);

  replication::Replicas& replicas_;
  Locator& locator_;
  Run run_;
  // Those that are being emptied, and whether each has been woken since it was last read.
  std::map<DbId, bool> woken_;
  std::map<DbId, std::shared_ptr<Route>> firsts_;
  Scope scope_;
};

}  // namespace neap::host
