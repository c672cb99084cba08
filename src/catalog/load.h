// catalog/load.h: what the catalog's records ask of one host. The host keeps count, so that a new
// database can be placed without reading them all.
#pragma once

#include <cstdint>
#include <vector>

#include "catalog/records.h"

namespace neap::catalog {

struct Load {
  struct Peer {
    NodeName host;
    std::uint32_t databases = 0;  // That the two share.
  };

  // For a record that comes or goes. It counts only if it wants `host`.
  void Add(const Database& record, const NodeName& host) { Count(record, host, 1); }
  void Remove(const Database& record, const NodeName& host) { Count(record, host, -1); }
  // Of other records.
  void Add(const Load& more);

  std::uint64_t replicas = 0;
  std::uint64_t primaries = 0;
  std::uint64_t bytes = 0;  // Of their files.
  std::vector<Peer> peers;

 private:
  void Count(const Database& record, const NodeName& host, int step);
};

}  // namespace neap::catalog
