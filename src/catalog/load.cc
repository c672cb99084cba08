#include "catalog/load.h"

#include <algorithm>

namespace neap::catalog {

void Load::Add(const Load& more) {
  replicas += more.replicas;
  primaries += more.primaries;
  bytes += more.bytes;
  for (const Peer& added : more.peers) {
    const auto peer = std::ranges::find(peers, added.host, &Peer::host);
    (peer != peers.end() ? *peer : peers.emplace_back(added.host)).databases += added.databases;
  }
}

void Load::Count(const Database& record, const NodeName& host, int step) {
  if (record.dropped || std::ranges::count(record.wanted, host) == 0) return;
  replicas += step;
  if (record.wanted.front() == host) primaries += step;
  for (const NodeName& other : record.wanted) {
    if (other == host) continue;
    auto peer = std::ranges::find(peers, other, &Peer::host);
    if (peer == peers.end()) peer = peers.insert(peer, {other});
    peer->databases += step;
    if (peer->databases == 0) peers.erase(peer);
  }
}

}  // namespace neap::catalog
