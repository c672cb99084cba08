#include "control/fleet_map.h"

#include <algorithm>

namespace neap::control {

void FleetMap::SetNodes(const std::map<NodeName, catalog::Node>& nodes) {
  for (Host& host : hosts_) host.open = false;
  registered_hosts_ = open_hosts_ = 0;
  for (const auto& [name, node] : nodes) {
    if (node.role != catalog::Role::kHost) continue;
    Host& host = hosts_[Index(name)];
    host.zone = Label(node.zone);
    host.machine = Label(MachineOf(node));
    host.open = !node.draining;
    ++registered_hosts_;
    if (host.open) ++open_hosts_;
  }
}

void FleetMap::Set(const catalog::Database& record) {
  if (record.dropped || record.wanted.empty()) {
    Erase(record.id);
    return;
  }
  Database& database = databases_[record.id];
  if (record.version < database.version) return;
  SetWanted(record.id, Indexes(record.wanted));
  database.in_sync = Indexes(record.config.in_sync);
  database.version = record.version;
  database.pinned = record.pinned;
  database.settled = Settled(record);
  database.has_former_holder = record.holders.size() > record.wanted.size();
  // That one is not among those that report.
  if (database.has_former_holder) database.purged_through = {};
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
  if (const auto erased = databases_.extract(id)) Discount(id, erased.mapped());
}

void FleetMap::SetLoad(const NodeName& name, const catalog::Load& load, bool nearly_full) {
  decltype(Host::peers) peers;
  for (const auto& [peer, databases] : load.peers) peers[Index(peer)] = databases;
  Host& host = hosts_[Index(name)];
  host.nearly_full = nearly_full;
  host.replicas = load.replicas;
  host.bytes = load.bytes;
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
    database.bytes = replica.bytes;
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

void FleetMap::Count(DbId id, const Database& database) {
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
