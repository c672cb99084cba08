#include "host/routing/partition_routes.h"

#include "catalog/partitions.h"
#include "catalog/replacing.h"

namespace neap::host {
namespace {

// However many clients ask where a partition is.
constexpr Duration kCheckPause = 100ms;

}  // namespace

Task<Result<std::shared_ptr<Route>>> FindPartition(Locator& locator, std::string name, DbId id) {
  Result<std::shared_ptr<Route>> found = co_await locator.FindRecent(name);
  // What this host remembers may be of an earlier database with the same name.
  for (const Effort effort : {Effort::kUsual, Effort::kNamesake}) {
    if (found ? (*found)->record.id == id : found.error().kind != ErrorKind::kNotFound) break;
    found = co_await locator.Find(name, effort);
  }
  if (!found || (*found)->record.id == id) co_return found;
  co_return Fail(ErrorKind::kNotFound, "{} is another database now", name);
}

const std::shared_ptr<const redis::SlotMap>& PartitionRoutes::map() {
  const catalog::Database& record = first_->record;
  if (std::exchange(mapped_version_, record.version) != record.version && record.partitioning &&
      record.partitioning->slots != map_->slots()) {
    map_ = std::make_shared<const redis::SlotMap>(record.partitioning->slots);
  }
  return map_;
}

// Thousands of requests may meet one split, and one question serves all that came before it.
Task<> PartitionRoutes::RefreshMap() {
  const std::uint64_t seen = refreshes_;
  const std::shared_ptr<const redis::SlotMap> old = map();
  const Semaphore::Permit turn = co_await refreshing_.Acquire();
  if (refreshes_ != seen || map() != old) co_return;
  ++refreshes_;
  co_await logins_.Update(first_);
  // The first's primary may be cut off from the catalog.
  if (map() == old) locator_.RefreshSoon(first_);
}

Task<Result<std::shared_ptr<Route>>> PartitionRoutes::Find(redis::PartitionIndex partition) {
  if (partition == 0) co_return first_;
  Known& known = known_[partition];
  if (known.route) co_return known.route;
  const Uptime came = context_.runtime.Now();
  const Semaphore::Permit turn = co_await known.asking.Acquire();
  if (!known.route && known.failed_at < came) {
    const std::string name = catalog::PartitionName(first_->record.name, partition);
    const DbId id = catalog::PartitionId(first_->record.id, partition);
    if (const Result<std::shared_ptr<Route>> found = co_await FindPartition(locator_, name, id)) {
      known.route = *found;
    } else {
      known.failed_at = context_.runtime.Now();
      locator_.RefreshSoon(first_);
    }
  }
  if (known.route) co_return known.route;
  if (first_->record.dropped) co_return Fail(ErrorKind::kNotFound, "the database was dropped");
  co_return Fail(ErrorKind::kUnavailable, "partition {} can't be found", partition);
}

bool PartitionRoutes::LeadsHere(redis::PartitionIndex partition) const {
  return replicas_.HostLeads(catalog::PartitionId(first_->record.id, partition));
}

Task<Result<redis::Leader>> PartitionRoutes::FindLeader(redis::PartitionIndex partition) {
  NEAP_CO_LET(const std::shared_ptr<Route> route, co_await Find(partition));
  Known& known = known_[partition];
  co_await CheckPrimary(known, route);
  if (const replication::Replica* const own = replicas_.Find(route->record.id))
    route->Learn(own->record());
  if (WasReplaced(route->record)) first_->shut = true;
  if (route->record.dropped) co_return Fail(ErrorKind::kNotFound, "the database was dropped");
  const catalog::Node* node = context_.directory.Find(route->record.config.primary);
  const catalog::Node* const self = context_.directory.Find(context_.self);
  // Until it has one, this host takes its requests.
  if (node == nullptr) node = self;
  if (node == nullptr) co_return Fail(ErrorKind::kUnavailable, "it has no primary yet");
  redis::Leader leader{.host = node->name,
                       .address = node->client,
                       .here = node->name == context_.self,
                       .confirmed = node->name == known.confirmed,
                       .asked = {context_.self, self != nullptr ? self->client : Address()}};
  for (const NodeName& host : route->record.config.in_sync) {
    const catalog::Node* const follower = context_.directory.Find(host);
    if (follower != nullptr && follower != node)
      leader.followers.push_back({host, follower->client});
  }
  co_return leader;
}

Task<> PartitionRoutes::CheckPrimary(Known& known, std::shared_ptr<Route> route) {
  const Semaphore::Permit turn = co_await known.asking.Acquire();
  if (context_.runtime.Now() < known.check_after) co_return;
  for (std::optional<NodeName> asked; asked != route->record.config.primary;) {
    const NodeName& host = asked.emplace(route->record.config.primary);
    known.confirmed = co_await logins_.Update(route) ? host : "";
  }
  known.check_after = context_.runtime.Now() + kCheckPause;
}

}  // namespace neap::host
