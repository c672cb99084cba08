#include "host/reports/sheet_ring.h"

#include <algorithm>

#include "base/checksum.h"
#include "host/reports/usage_api.h"

namespace neap::host {

SheetRing::SheetRing(const std::map<NodeName, catalog::Node>& nodes,
                     const std::set<NodeName>& without) {
  std::set<std::uint64_t> zones;
  std::set<std::uint64_t> machines;
  for (const auto& [name, node] : nodes) {
    if (node.role != catalog::Role::kHost || node.draining || without.contains(name)) continue;
    const std::uint64_t machine = Checksum(catalog::MachineOf(node));
    const Place place{Checksum(name), node.zone.empty() ? machine : Checksum(node.zone), machine};
    hosts_.push_back(place);
    names_.emplace(place.host, name);
    zones.insert(place.zone);
    machines.insert(place.machine);
  }
  std::ranges::sort(hosts_, {}, &Place::host);
  zones_ = zones.size();
  machines_ = machines.size();
}

std::vector<NodeName> SheetRing::KeepersOf(std::uint64_t author) const {
  const auto first = static_cast<std::size_t>(
      std::ranges::lower_bound(hosts_, author, {}, &Place::host) - hosts_.begin());
  std::vector<Place> chosen;
  const auto add_others = [&](std::uint64_t Place::* kind, std::size_t kinds) {
    for (std::size_t i = 0; i < hosts_.size() && chosen.size() < std::min(kSheetCopies, kinds);
         ++i) {
      const Place& next = hosts_[(first + i) % hosts_.size()];
      if (std::ranges::count(chosen, next.*kind, kind) == 0) chosen.push_back(next);
    }
  };
  add_others(&Place::zone, zones_);
  add_others(&Place::machine, machines_);
  add_others(&Place::host, hosts_.size());
  std::vector<NodeName> keepers;
  keepers.reserve(chosen.size());
  for (const Place& place : chosen) keepers.push_back(names_.at(place.host));
  return keepers;
}

std::set<NodeName> SheetRing::PartnersOf(const NodeName& host) const {
  std::set<NodeName> partners;
  for (const Place& author : hosts_) {
    const std::vector<NodeName> keepers = KeepersOf(author.host);
    if (std::ranges::count(keepers, host) > 0) partners.insert(keepers.begin(), keepers.end());
  }
  partners.erase(host);
  return partners;
}

}  // namespace neap::host
