#include "control/placement.h"

#include <algorithm>
#include <compare>

namespace neap::control {
namespace {

using Host = FleetMap::Host;

// Differences below this share of a host's average load are not worth a move.
constexpr double kTolerance = 0.05;
// In a fleet of smaller databases than this, bytes count for less than replicas do.
constexpr double kLeastMeanBytes = 64 * kKiB;

// Why a host is a poor home for a replica, the gravest reason first.
struct Drawbacks {
  bool down = false;
  bool nearly_full = false;
  std::uint8_t same_zone = 0;
  std::uint8_t same_machine = 0;
  std::uint8_t excess_peers = 0;

  auto operator<=>(const Drawbacks&) const = default;
};

struct Candidate {
  Drawbacks drawbacks;
  double load = 0;
  HostIndex host = 0;
};

double MeanBytes(const FleetMap& map) {
  std::uint64_t bytes = 0;
  std::size_t replicas = 0;
  for (const Host& host : map.hosts()) {
    bytes += host.bytes;
    replicas += host.replicas;
  }
  return std::max(kLeastMeanBytes, static_cast<double>(bytes) /
                                       static_cast<double>(std::max<std::size_t>(1, replicas)));
}

// How many of `total` things a host may be off by.
double Tolerance(const FleetMap& map, std::size_t total) {
  return kTolerance * static_cast<double>(total) /
         static_cast<double>(std::max<std::size_t>(1, map.open_hosts()));
}

HostList Without(HostList hosts, HostIndex host) {
  hosts.erase(std::ranges::find(hosts, host));
  return hosts;
}

void PutFirst(HostList& hosts, HostIndex host) {
  const auto place = std::ranges::find(hosts, host);
  std::rotate(hosts.begin(), place, std::next(place));
}

HostIndex LeadingFewest(const FleetMap& map, const HostList& hosts) {
  return *std::ranges::min_element(hosts, {}, [&](HostIndex index) {
    const Host& host = map.hosts()[index];
    return std::tuple(!host.up, !host.open, host.primaries);
  });
}

// Finds a home for one more replica of a database whose other replicas are on `others`.
class Search {
 public:
  Search(const FleetMap& map, HostList others, double bytes, std::size_t most_peers)
      : map_(map),
        others_(std::move(others)),
        mean_bytes_(MeanBytes(map)),
        size_(bytes / mean_bytes_),
        bytes_(static_cast<std::uint64_t>(bytes)),
        most_peers_(most_peers) {}

  // For a database that exists, which some hosts may have said that they can't keep.
  Search(const FleetMap& map, HostList others, DbId id)
      : Search(map, std::move(others), static_cast<double>(map.databases().at(id).bytes),
               kMostPeers) {
    id_ = id;
  }

  // Ties go to `best`, and then to the first host from `start` onward.
  [[nodiscard]] std::optional<Candidate> Best(std::uint64_t start,
                                              std::optional<Candidate> best = {}) const {
    const std::size_t hosts = map_.hosts().size();
    for (std::size_t i = 0, next = start % std::max<std::size_t>(1, hosts); i < hosts; ++i) {
      Consider(static_cast<HostIndex>(next), best);
      if (++next == hosts) next = 0;
    }
    return best;
  }

  [[nodiscard]] Drawbacks DrawbacksOf(HostIndex index) const {
    const Host& host = map_.hosts()[index];
    Drawbacks drawbacks{.down = !host.up, .nearly_full = host.nearly_full};
    std::size_t peers = host.peers.size();
    for (const HostIndex other_index : others_) {
      const Host& other = map_.hosts()[other_index];
      if (host.zone != 0 && host.zone == other.zone) ++drawbacks.same_zone;
      if (host.machine == other.machine) ++drawbacks.same_machine;
      if (other.peers.contains(index)) continue;
      if (++peers > most_peers_) ++drawbacks.excess_peers;
      if (other.peers.size() >= most_peers_) ++drawbacks.excess_peers;
    }
    return drawbacks;
  }

  // What this replica adds there to the sum, over hosts, of the squares of replicas and of bytes.
  // So a large database goes where bytes are few, and a small one where replicas are.
  [[nodiscard]] double LoadOf(HostIndex index) const {
    const Host& host = map_.hosts()[index];
    return static_cast<double>(host.replicas) +
           size_ * static_cast<double>(host.bytes) / mean_bytes_;
  }

  // The host that has the replica now, as one that others beat only if a move would lower that
  // sum by enough to be worth it.
  [[nodiscard]] Candidate Incumbent(HostIndex index) const {
    const double own_share = 1 + size_ * size_;
    const double margin =
        (1 + size_) * Tolerance(map_, map_.databases().size() * (others_.size() + 1));
    return {DrawbacksOf(index), LoadOf(index) - own_share - margin, index};
  }

 private:
  void Consider(HostIndex index, std::optional<Candidate>& best) const {
    if (!map_.hosts()[index].open || !Fits(map_.hosts()[index], bytes_)) return;
    const double load = LoadOf(index);
    if (best && best->drawbacks == Drawbacks{} && best->load <= load) return;
    if (std::ranges::find(others_, index) != others_.end()) return;
    if (id_ && map_.hosts()[index].misfits.contains(*id_)) return;
    const Drawbacks drawbacks = DrawbacksOf(index);
    if (!best || std::tie(drawbacks, load) < std::tie(best->drawbacks, best->load)) {
      best = {drawbacks, load, index};
    }
  }

  const FleetMap& map_;
  HostList others_;
  std::optional<DbId> id_;
  double mean_bytes_;
  double size_;  // In mean databases.
  std::uint64_t bytes_;
  std::size_t most_peers_;
};

HostList Substitute(const FleetMap& map, const HostList& wanted, HostIndex from, HostIndex to) {
  HostList next = Without(wanted, from);
  // A newcomer has nothing yet, so one of those that stay takes the lead.
  if (from == wanted.front() && !next.empty()) PutFirst(next, LeadingFewest(map, next));
  next.push_back(to);
  return next;
}

std::optional<HostList> MoveReplica(const FleetMap& map, DbId id, HostIndex from) {
  const FleetMap::Database& database = map.databases().at(id);
  const Search search(map, Without(database.wanted, from), id);
  const auto best = search.Best(static_cast<std::uint64_t>(id), search.Incumbent(from));
  if (!best || best->host == from || best->drawbacks.nearly_full) return std::nullopt;
  return Substitute(map, database.wanted, from, best->host);
}

std::optional<HostList> MovePrimary(const FleetMap& map, const FleetMap::Database& database) {
  const HostIndex to = LeadingFewest(map, database.wanted);
  const double gain = static_cast<double>(map.hosts()[database.wanted.front()].primaries) - 1 -
                      static_cast<double>(map.hosts()[to].primaries);
  if (database.pinned || gain <= Tolerance(map, map.databases().size())) return std::nullopt;
  HostList next = database.wanted;
  PutFirst(next, to);
  return next;
}

}  // namespace

bool Fits(const FleetMap::Host& host, std::uint64_t bytes) {
  if (host.capacity_bytes == 0U) return false;  // Not even for a database with no files.
  // It may need a larger reserve too, to rewrite the newcomer's largest slice.
  const std::uint64_t needed = bytes + std::min<std::uint64_t>(bytes, kGiB);
  return !host.capacity_bytes || host.bytes + needed <= *host.capacity_bytes;
}

Result<HostList> PlaceNew(const FleetMap& map, std::size_t copies, Random& random) {
  HostList hosts;
  while (hosts.size() < copies) {
    const auto best = Search(map, hosts, MeanBytes(map), kUsualPeers).Best(random.Next());
    if (!best) {
      return Fail(ErrorKind::kInvalid,
                  "a database needs {} hosts, but the cluster has {} that can take one", copies,
                  map.open_hosts());
    }
    hosts.push_back(best->host);
  }
  PutFirst(hosts, LeadingFewest(map, hosts));
  return hosts;
}

std::optional<HostList> PlaceWithout(const FleetMap& map, DbId id, HostIndex leaving) {
  const FleetMap::Database& database = map.databases().at(id);
  const auto best =
      Search(map, Without(database.wanted, leaving), id).Best(static_cast<std::uint64_t>(id));
  if (!best || best->drawbacks.down || best->host == leaving) return std::nullopt;
  return Substitute(map, database.wanted, leaving, best->host);
}

std::optional<HostList> PlaceCopies(const FleetMap& map, DbId id, std::size_t copies) {
  const FleetMap::Database& database = map.databases().at(id);
  HostList hosts = database.wanted;
  while (hosts.size() < copies) {
    const auto best = Search(map, hosts, id).Best(static_cast<std::uint64_t>(id));
    if (!best || best->drawbacks.down) return std::nullopt;
    hosts.push_back(best->host);
  }
  // First to go is one that is no copy at present, and last the preferred primary.
  const auto dispensability = [&](HostIndex index) {
    const Host& host = map.hosts()[index];
    const bool preferred = index == hosts.front();
    const bool no_copy = !host.up || std::ranges::count(database.in_sync, index) == 0;
    const Search search(map, Without(hosts, index), id);
    return std::tuple(!preferred || !database.pinned, no_copy, !host.open, !preferred,
                      search.DrawbacksOf(index), search.LoadOf(index));
  };
  while (hosts.size() > copies) hosts.erase(std::ranges::max_element(hosts, {}, dispensability));
  return hosts;
}

HostList PlaceLedBy(const FleetMap& map, DbId id, HostIndex primary) {
  HostList hosts = map.databases().at(id).wanted;
  if (std::ranges::find(hosts, primary) == hosts.end()) {
    const Search beside_primary(map, {primary}, 0, SIZE_MAX);
    *std::ranges::max_element(hosts, {}, [&](HostIndex member) {
      const Drawbacks drawbacks = beside_primary.DrawbacksOf(member);
      return std::tuple(!map.hosts()[member].open, drawbacks);
    }) = primary;
  }
  PutFirst(hosts, primary);
  return hosts;
}

std::optional<HostList> PlaceOffFullHost(const FleetMap& map, DbId id) {
  const FleetMap::Database& database = map.databases().at(id);
  for (const HostIndex from : database.wanted) {
    const auto in_sync = [&](HostIndex host) {
      return std::ranges::count(database.in_sync, host) > 0;
    };
    if (!map.hosts()[from].nearly_full) continue;
    if (!std::ranges::all_of(Without(database.wanted, from), in_sync)) continue;
    if (auto next = MoveReplica(map, id, from)) return next;
  }
  return std::nullopt;
}

std::optional<HostList> PlaceBetter(const FleetMap& map, DbId id) {
  const FleetMap::Database& database = map.databases().at(id);
  const Search search(map, {}, static_cast<double>(database.bytes), kMostPeers);
  HostList movable =
      database.pinned ? Without(database.wanted, database.wanted.front()) : database.wanted;
  std::ranges::sort(movable, std::greater(),
                    [&](HostIndex host) { return std::pair(search.LoadOf(host), host); });
  for (const HostIndex from : movable) {
    if (auto next = MoveReplica(map, id, from)) return next;
  }
  return MovePrimary(map, database);
}

}  // namespace neap::control
