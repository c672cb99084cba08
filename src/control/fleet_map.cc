#include "control/fleet_map.h"

#include <algorithm>
#include <ranges>

namespace neap::control {
namespace {

auto Under(const std::set<std::pair<DbId, DbId>>& pairs, DbId whole) {
  return std::ranges::subrange(pairs.lower_bound({whole, DbId{}}),
                               pairs.upper_bound({whole, DbId{UINT64_MAX}})) |
         std::views::values;
}

}  // namespace

void FleetMap::SetNodes(const std::map<NodeName, catalog::Node>& nodes) {
  for (Host& host : hosts_) host.open = false;
  registered_hosts_ = open_hosts_ = open_zones_ = 0;
  std::set<std::uint32_t> zones;
  std::set<std::uint32_t> machines;
  for (const auto& [name, node] : nodes) {
    if (node.role != catalog::Role::kHost) continue;
    Host& host = hosts_[Index(name)];
    host.zone = Label(node.zone);
    host.machine = Label(MachineOf(node));
    host.open = !node.draining;
    ++registered_hosts_;
    if (!host.open) continue;
    ++open_hosts_;
    if (host.zone == 0 || zones.insert(host.zone).second) ++open_zones_;
    machines.insert(host.machine);
  }
  open_machines_ = machines.size();
}

void FleetMap::Set(const catalog::Database& record) {
  if (record.dropped || record.wanted.empty()) {
    Erase(record.id);
    return;
  }
  Database& database = databases_[record.id];
  if (record.version < database.version) return;
  if (const auto& partition = record.partition) {
    // An ordinary database may become a first partition where it is.
    if (!std::exchange(database.whole, partition->first)) CountSiblings(database, 1);
    database.number = partition->number;
    database.parent = partition->parent;
    database.automatic = record.partitioning && record.partitioning->automatic;
    const std::pair key(partition->first, record.id);
    partitions_.insert(key);
    partition->parent ? void(children_.insert(key)) : void(children_.erase(key));
  }
  SetWanted(record.id, Indexes(record.wanted));
  database.in_sync = Indexes(record.config.in_sync);
  database.version = record.version;
  database.pinned = record.pinned;
  database.settled = Settled(record);
  database.has_former_holder = record.holders.size() > record.wanted.size();
  // That one is not among those that report.
  if (database.has_former_holder) database.purged_through = {};
  // Nor was a disk that has gone back.
  Instant noted = Instant::max();
  for (const catalog::Holder& holder : record.holders)
    noted = std::min(noted, holder.purged_through);
  if (noted < std::exchange(database.noted_through, noted)) database.purged_through = {};
}

void FleetMap::SetWanted(DbId id, HostList wanted) {
  Database& database = databases_[id];
  if (database.wanted == wanted) return;
  Discount(id, database);
  database.wanted = std::move(wanted);
  database.settled = false;
  Count(id, database);
}

void FleetMap::Erase(DbId id) {
  const auto erased = databases_.extract(id);
  if (!erased) return;
  Discount(id, erased.mapped());
  if (const std::optional<DbId> whole = erased.mapped().whole) {
    partitions_.erase({*whole, id});
    children_.erase({*whole, id});
  }
}

std::vector<DbId> FleetMap::PartitionsOf(DbId whole) const {
  const auto ids = Under(partitions_, whole);
  return {ids.begin(), ids.end()};
}

bool FleetMap::SplitsByItself(DbId whole) const {
  const auto first = databases_.find(whole);
  return first != databases_.end() && first->second.automatic;
}

bool FleetMap::AtRest(const Database& database) const {
  const auto up = [this](HostIndex host) { return hosts_[host].up; };
  if (!database.settled || database.parent || !std::ranges::all_of(database.wanted, up))
    return false;
  return !database.whole ||
         std::ranges::none_of(Under(children_, *database.whole), [&](DbId child) {
           return databases_.at(child).parent == database.number;
         });
}

void FleetMap::SetLoad(const NodeName& name, const catalog::Load& load, bool nearly_full) {
  decltype(Host::peers) peers;
  for (const auto& [peer, databases] : load.peers) peers[Index(peer)] = databases;
  Host& host = hosts_[Index(name)];
  host.nearly_full = nearly_full;
  replicas_ += load.replicas - std::exchange(host.replicas, load.replicas);
  bytes_ += load.bytes - std::exchange(host.bytes, load.bytes);
  host.primaries = load.primaries;
  host.peers = std::move(peers);
}

void FleetMap::BeginRound() {
  for (auto& [id, database] : databases_) {
    database.has_survivor = false;
    database.reports = 0;
    database.least_purged_through = Instant::max();
  }
}

void FleetMap::SetUsage(const NodeName& host, const Usage& usage) {
  const HostIndex index = Index(host);
  hosts_[index].nearly_full = usage.nearly_full;
  hosts_[index].capacity_bytes = usage.capacity_bytes;
  hosts_[index].misfits.clear();
  hosts_[index].unsound.clear();
  for (const ReplicaUsage& replica : usage.replicas) {
    if (replica.lacks_room) hosts_[index].misfits.insert(replica.id);
    const auto found = databases_.find(replica.id);
    if (found == databases_.end()) continue;
    Database& database = found->second;
    if (replica.purged_through != Instant{}) {
      database.purged_through = std::min(database.purged_through, replica.purged_through);
    }
    // A replica that is still catching up would understate the size.
    if (std::ranges::find(database.in_sync, index) == database.in_sync.end()) continue;
    if (replica.unsound) hosts_[index].unsound.insert(replica.id);
    database.has_survivor |= replica.stayed_up;
    database.least_purged_through = std::min(database.least_purged_through, replica.purged_through);
    if (++database.reports == database.wanted.size() && database.settled &&
        !database.has_former_holder) {
      database.purged_through = std::max(database.purged_through, database.least_purged_through);
    }
    const std::uint64_t growth = replica.bytes - database.bytes;  // May wrap, and wraps back.
    for (const HostIndex wanted : database.wanted) hosts_[wanted].bytes += growth;
    bytes_ += growth * database.wanted.size();
    database.bytes = replica.bytes;
    database.foreign_bytes = replica.foreign_bytes;
  }
}

HostIndex FleetMap::Index(const NodeName& host) {
  const auto [entry, added] = indexes_.try_emplace(host, hosts_.size());
  if (added) hosts_.push_back({.name = host});
  return entry->second;
}

HostList FleetMap::Indexes(const std::vector<NodeName>& hosts) {
  HostList indexes;
  for (const NodeName& host : hosts) indexes.push_back(Index(host));
  return indexes;
}

std::vector<NodeName> FleetMap::Names(const HostList& hosts) const {
  std::vector<NodeName> names;
  for (const HostIndex host : hosts) names.push_back(hosts_[host].name);
  return names;
}

std::size_t FleetMap::CountUnreachable() const {
  const auto down = [this](HostIndex host) { return !hosts_[host].up; };
  std::set<DbId> unreachable;
  for (const Host& host : hosts_) {
    if (host.up) continue;
    for (const DbId id : host.databases) {
      const HostList& in_sync = databases_.at(id).in_sync;
      if (!in_sync.empty() && std::ranges::all_of(in_sync, down)) unreachable.insert(id);
    }
  }
  return unreachable.size();
}

void FleetMap::AddSibling(const catalog::Database& record) {
  if (!record.partition || databases_.contains(record.id)) return;
  CountSiblings({.wanted = Indexes(record.wanted), .whole = record.partition->first}, 1);
}

void FleetMap::CountSiblings(const Database& database, int change) {
  if (!database.whole) return;
  for (const HostIndex index : database.wanted) {
    Siblings& siblings = hosts_[index].siblings[*database.whole];
    siblings.replicas += change;
    if (index == database.wanted.front()) siblings.primaries += change;
    if (siblings.replicas == 0) hosts_[index].siblings.erase(*database.whole);
  }
}

void FleetMap::Count(DbId id, const Database& database) {
  CountSiblings(database, 1);
  replicas_ += database.wanted.size();
  bytes_ += database.bytes * database.wanted.size();
  for (const HostIndex index : database.wanted) {
    Host& host = hosts_[index];
    host.databases.insert(id);
    ++host.replicas;
    host.bytes += database.bytes;
    if (index == database.wanted.front()) ++host.primaries;
    for (const HostIndex peer : database.wanted) {
      if (peer != index) ++host.peers[peer];
    }
  }
}

void FleetMap::Discount(DbId id, const Database& database) {
  CountSiblings(database, -1);
  replicas_ -= database.wanted.size();
  bytes_ -= database.bytes * database.wanted.size();
  for (const HostIndex index : database.wanted) {
    Host& host = hosts_[index];
    host.databases.erase(id);
    --host.replicas;
    host.bytes -= database.bytes;
    if (index == database.wanted.front()) --host.primaries;
    for (const HostIndex peer : database.wanted) {
      if (peer != index && --host.peers[peer] == 0) host.peers.erase(peer);
    }
  }
}

std::uint32_t FleetMap::Label(const std::string& text) {
  return labels_.try_emplace(text, labels_.size()).first->second;
}

}  // namespace neap::control
