// host/reports/sheet_ring.h: which hosts keep a sheet of usage.
//
// They are the first in the order of their names' checksums, from the sheet's author on. As for
// replicas, they are in as many zones as can be, and then on as many machines.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "catalog/records.h"

namespace neap::host {

class SheetRing {
 public:
  SheetRing() = default;
  // Of the hosts that are not draining, but for those in `without`.
  explicit SheetRing(const std::map<NodeName, catalog::Node>& nodes,
                     const std::set<NodeName>& without = {});

  [[nodiscard]] std::size_t size() const { return hosts_.size(); }
  [[nodiscard]] std::vector<NodeName> KeepersOf(std::uint64_t author) const;
  // Those that keep some author's sheets together with that host.
  [[nodiscard]] std::set<NodeName> PartnersOf(const NodeName& host) const;

  bool operator==(const SheetRing&) const = default;

 private:
  // Each is a checksum of a name.
  struct Place {
    std::uint64_t host = 0;
    std::uint64_t zone = 0;
    std::uint64_t machine = 0;

    bool operator==(const Place&) const = default;
  };

  std::vector<Place> hosts_;  // Sorted by host.
  std::map<std::uint64_t, NodeName> names_;
  std::size_t zones_ = 0;
  std::size_t machines_ = 0;
};

}  // namespace neap::host
