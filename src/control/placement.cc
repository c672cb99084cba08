#include "control/placement.h"

#include <algorithm>
#include <compare>
#include <ranges>

namespace neap::control {
namespace {

using Host = FleetMap::Host;

// Differences below this share of a host's average load are not worth a move.
constexpr double kTolerance = 0.05;
// In a fleet of smaller databases than this, bytes count for less than replicas do.
constexpr double kLeastMeanBytes = 64 * kKiB;

// A few minutes of repair. Less is not worth an uneven load.
constexpr std::uint64_t kLongCopyBytes = 32 * kGiB;

constexpr double kCopiedBytesPerSecond = 32 * kMiB;

// See HostsToTry.
constexpr std::size_t kTriesPerRound = 2'400'000;
constexpr std::size_t kLeastTries = 8;

// Why a host is a poor home for a replica, the gravest reason first.
struct Drawbacks {
  bool down = false;
  bool nearly_full = false;
  std::uint8_t same_zone = 0;
  std::uint8_t same_machine = 0;
  std::uint16_t siblings_led = 0;  // Only for a new partition's primary.
  std::uint16_t siblings = 0;
  std::uint64_t long_copies = 0;  // That it is receiving.
  std::uint8_t excess_peers = 0;

  auto operator<=>(const Drawbacks&) const = default;
};

struct Candidate {
  Drawbacks drawbacks;
  double load = 0;
  HostIndex host = 0;
};

double MeanBytes(const FleetMap& map) {
  return std::max(kLeastMeanBytes,
                  static_cast<double>(map.bytes()) /
                      static_cast<double>(std::max<std::size_t>(1, map.replicas())));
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

HostIndex LeadingFewest(const FleetMap& map, const HostList& hosts, std::optional<DbId> whole) {
  return *std::ranges::min_element(hosts, {}, [&](HostIndex index) {
    const Host& host = map.hosts()[index];
    return std::tuple(!host.up, !host.open, host.SiblingsOf(whole).primaries, host.primaries);
  });
}

// Finds a home for one more replica of a database whose other replicas are on `others`.
class Search {
 public:
  Search(const FleetMap& map, HostList others, double bytes, std::size_t most_peers,
         std::optional<DbId> whole = std::nullopt)
      : map_(map),
        others_(std::move(others)),
        mean_bytes_(MeanBytes(map)),
        size_(bytes / mean_bytes_),
        bytes_(static_cast<std::uint64_t>(bytes)),
        most_peers_(most_peers),
        whole_(whole) {}

  // For a database that exists, which some hosts may have said that they can't keep.
  Search(const FleetMap& map, HostList others, DbId id, const FleetMap::Database& database,
         Arrivals arrivals = {})
      : Search(map, std::move(others), static_cast<double>(database.bytes), kMostPeers,
               database.whole) {
    id_ = id;
    arrivals_ = std::move(arrivals);
  }

  // Ties go to `best`, and then to the first host from `start` onward. If it may not try
  // them all, it also tries the peers of the other replica that can least afford another.
  [[nodiscard]] std::optional<Candidate> Best(std::uint64_t start,
                                              std::optional<Candidate> best = {},
                                              std::size_t tries = SIZE_MAX) const {
    const std::size_t hosts = map_.hosts().size();
    if (tries < hosts && !others_.empty()) {
      const auto count_peers = [this](HostIndex host) { return map_.hosts()[host].peers.size(); };
      const auto& peers = map_.hosts()[std::ranges::max(others_, {}, count_peers)].peers;
      for (const auto& [peer, databases] : peers) Consider(peer, best);
      if (peers.size() >= most_peers_) return best;
    }
    for (std::size_t i = 0, next = start % std::max<std::size_t>(1, hosts);
         i < std::min(hosts, tries); ++i) {
      Consider(static_cast<HostIndex>(next), best);
      if (++next == hosts) next = 0;
    }
    return best;
  }

  [[nodiscard]] bool MayTake(HostIndex index) const {
    const Host& host = map_.hosts()[index];
    return host.open && Fits(host, bytes_) && std::ranges::find(others_, index) == others_.end() &&
           !(id_ && host.misfits.contains(*id_));
  }

  [[nodiscard]] Drawbacks DrawbacksOf(HostIndex index) const {
    const Host& host = map_.hosts()[index];
    Drawbacks drawbacks{.down = !host.up, .nearly_full = host.nearly_full};
    if (whole_) {
      const FleetMap::Siblings siblings = host.SiblingsOf(whole_);
      if (!id_ && others_.empty()) drawbacks.siblings_led = siblings.primaries;
      drawbacks.siblings = siblings.replicas - (id_ && host.databases.contains(*id_) ? 1 : 0);
    }
    if (arrivals_.contains(index)) drawbacks.long_copies = arrivals_.at(index) / kLongCopyBytes;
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
    const double load = LoadOf(index);
    if (best && best->drawbacks == Drawbacks{} && best->load <= load) return;
    if (!MayTake(index)) return;
    const Drawbacks drawbacks = DrawbacksOf(index);
    if (!best || std::tie(drawbacks, load) < std::tie(best->drawbacks, best->load)) {
      best = {drawbacks, load, index};
    }
  }

  const FleetMap& map_;
  HostList others_;
  std::optional<DbId> id_;
  Arrivals arrivals_;
  double mean_bytes_;
  double size_;  // In mean databases.
  std::uint64_t bytes_;
  std::size_t most_peers_;
  std::optional<DbId> whole_;
};

HostList Substitute(const FleetMap& map, const FleetMap::Database& database, HostIndex from,
                    HostIndex to) {
  const HostList& wanted = database.wanted;
  HostList next = Without(wanted, from);
  // A newcomer has nothing yet, so one of those that stay takes the lead.
  if (from == wanted.front() && !next.empty())
    PutFirst(next, LeadingFewest(map, next, database.whole));
  next.push_back(to);
  return next;
}

std::optional<HostList> MoveReplica(const FleetMap& map, DbId id,
                                    const FleetMap::Database& database, HostIndex from,
                                    std::size_t tries = SIZE_MAX) {
  const Search search(map, Without(database.wanted, from), id, database);
  const auto best = search.Best(static_cast<std::uint64_t>(id), search.Incumbent(from), tries);
  if (!best || best->host == from || best->drawbacks.nearly_full) return std::nullopt;
  return Substitute(map, database, from, best->host);
}

std::optional<HostList> MovePrimary(const FleetMap& map, const FleetMap::Database& database) {
  const HostIndex to = LeadingFewest(map, database.wanted, database.whole);
  const double gain = static_cast<double>(map.hosts()[database.wanted.front()].primaries) - 1 -
                      static_cast<double>(map.hosts()[to].primaries);
  // The spread of a database's own primaries comes before that of the fleet's.
  const auto led = [&](HostIndex host) {
    return map.hosts()[host].SiblingsOf(database.whole).primaries;
  };
  const int own_gain = database.whole ? led(database.wanted.front()) - 1 - led(to) : 0;
  if (own_gain < 0) return std::nullopt;
  if (own_gain == 0 && gain <= Tolerance(map, map.databases().size())) return std::nullopt;
  HostList next = database.wanted;
  PutFirst(next, to);
  return next;
}

// Gives a partition's lead to a host that leads at least two fewer of its database's partitions.
std::optional<HostList> SpreadPrimary(const FleetMap& map, DbId id,
                                      const FleetMap::Database& database) {
  const int led = map.hosts()[database.wanted.front()].SiblingsOf(database.whole).primaries;
  if (led < 2) return std::nullopt;
  HostCores targets;  // Their primaries stand in for their load.
  for (HostIndex index = 0; index < map.hosts().size(); ++index) {
    const Host& host = map.hosts()[index];
    if (host.up && host.open && host.SiblingsOf(database.whole).primaries + 2 <= led)
      targets.emplace_hint(targets.end(), index, static_cast<double>(host.primaries));
  }
  const std::optional<HostList> next = PlaceLedByFollower(map, id, targets);
  return next ? next : PlaceLedByNewcomer(map, id, targets);
}

bool CouldBeFurtherApart(const FleetMap& map, const FleetMap::Database& database) {
  std::size_t zones = 0;
  std::size_t machines = 0;
  for (auto each = database.wanted.begin(); each != database.wanted.end(); ++each) {
    const Host& host = map.hosts()[*each];
    if (host.SiblingsOf(database.whole).replicas > 1) return true;
    const auto first_in = [&](std::uint32_t Host::* label) {
      return std::none_of(database.wanted.begin(), each, [&](HostIndex earlier) {
        return map.hosts()[earlier].*label == host.*label;
      });
    };
    if (host.zone == 0 || first_in(&Host::zone)) ++zones;
    if (first_in(&Host::machine)) ++machines;
  }
  return zones < std::min(database.wanted.size(), map.open_zones()) ||
         machines < std::min(database.wanted.size(), map.open_machines());
}

}  // namespace

bool Fits(const FleetMap::Host& host, std::uint64_t bytes) {
  if (host.capacity_bytes == 0U) return false;  // Not even for a database with no files.
  // It may need a larger reserve too, to rewrite the newcomer's largest slice.
  const std::uint64_t needed = bytes + std::min<std::uint64_t>(bytes, kGiB);
  return !host.capacity_bytes || host.bytes + needed <= *host.capacity_bytes;
}

Result<HostList> PlaceNew(const FleetMap& map, std::size_t copies, Random& random,
                          std::optional<DbId> whole) {
  HostList hosts;
  while (hosts.size() < copies) {
    const auto best = Search(map, hosts, MeanBytes(map), kUsualPeers, whole).Best(random.Next());
    if (!best) {
      return Fail(ErrorKind::kInvalid,
                  "a database needs {} hosts, but the cluster has {} that can take one", copies,
                  map.open_hosts());
    }
    hosts.push_back(best->host);
  }
  PutFirst(hosts, LeadingFewest(map, hosts, whole));
  return hosts;
}

std::optional<HostList> PlaceWithout(const FleetMap& map, DbId id, HostIndex leaving,
                                     Arrivals arrivals) {
  const FleetMap::Database& database = map.databases().at(id);
  const auto best =
      Search(map, Without(database.wanted, leaving), id, database, std::move(arrivals))
          .Best(static_cast<std::uint64_t>(id));
  if (!best || best->drawbacks.down || best->host == leaving) return std::nullopt;
  return Substitute(map, database, leaving, best->host);
}

std::optional<HostList> PlaceCopies(const FleetMap& map, DbId id, std::size_t copies) {
  const FleetMap::Database& database = map.databases().at(id);
  HostList hosts = database.wanted;
  while (hosts.size() < copies) {
    const auto best = Search(map, hosts, id, database).Best(static_cast<std::uint64_t>(id));
    if (!best || best->drawbacks.down) return std::nullopt;
    hosts.push_back(best->host);
  }
  // First to go is one that is no copy at present, and last the preferred primary.
  const auto dispensability = [&](HostIndex index) {
    const Host& host = map.hosts()[index];
    const bool preferred = index == hosts.front();
    const bool no_copy = !host.up || std::ranges::count(database.in_sync, index) == 0;
    const Search search(map, Without(hosts, index), id, database);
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
    if (auto next = MoveReplica(map, id, database, from)) return next;
  }
  return std::nullopt;
}

std::optional<HostList> PlaceLedByFollower(const FleetMap& map, DbId id, const HostCores& targets) {
  const FleetMap::Database& database = map.databases().at(id);
  HostList heirs;
  for (const HostIndex host : Without(database.wanted, database.wanted.front())) {
    if (targets.contains(host) && !map.hosts()[host].unsound.contains(id)) heirs.push_back(host);
  }
  if (heirs.empty()) return std::nullopt;
  HostList next = database.wanted;
  PutFirst(next, std::ranges::min(heirs, {}, [&](HostIndex host) {
             return std::pair(map.hosts()[host].SiblingsOf(database.whole).primaries,
                              targets.at(host));
           }));
  return next;
}

std::optional<HostList> PlaceLedByNewcomer(const FleetMap& map, DbId id, const HostCores& targets) {
  const FleetMap::Database& database = map.databases().at(id);
  std::optional<Candidate> best;
  std::optional<HostList> next;
  // If the primary is the one that leaves, a follower has to lead in between.
  for (const HostIndex leaving : database.wanted | std::views::reverse) {
    const Search search(map, Without(database.wanted, leaving), id, database);
    const Drawbacks now = search.DrawbacksOf(leaving);
    for (const auto& [host, cores] : targets) {
      if (host == leaving || !search.MayTake(host)) continue;
      const Drawbacks drawbacks = search.DrawbacksOf(host);
      if (drawbacks.down || drawbacks.nearly_full || drawbacks.same_zone > now.same_zone ||
          drawbacks.same_machine > now.same_machine) {
        continue;
      }
      if (best && std::tie(best->drawbacks, best->load) <= std::tie(drawbacks, cores)) continue;
      best = {drawbacks, cores, host};
      next = Without(database.wanted, leaving);
      next->insert(next->begin(), host);
    }
  }
  return next;
}

Duration TimeToCopy(std::uint64_t bytes) {
  return Scale(1s, static_cast<double>(bytes) / kCopiedBytesPerSecond);
}

std::size_t HostsToTry(const FleetMap& map, const FleetMap::Database& database) {
  const std::size_t all = map.hosts().size();
  const std::size_t few = std::max(kLeastTries, kTriesPerRound / map.databases().size());
  return all <= few + 2 * kMostPeers || CouldBeFurtherApart(map, database) ? all : few;
}

std::optional<HostList> PlaceBetter(const FleetMap& map, DbId id, Primary primary) {
  const FleetMap::Database& database = map.databases().at(id);
  const bool stays = database.pinned || primary == Primary::kStays;
  if (auto next = stays ? std::nullopt : SpreadPrimary(map, id, database)) return next;
  const Search search(map, {}, static_cast<double>(database.bytes), kMostPeers);
  // A partition's primary only hands over, since a move would leave its lead to a busier host.
  HostList movable =
      stays || database.whole ? Without(database.wanted, database.wanted.front()) : database.wanted;
  std::ranges::sort(movable, std::greater(),
                    [&](HostIndex host) { return std::pair(search.LoadOf(host), host); });
  const std::size_t tries = HostsToTry(map, database);
  for (const HostIndex from : movable) {
    if (auto next = MoveReplica(map, id, database, from, tries)) return next;
  }
  return stays ? std::nullopt : MovePrimary(map, database);
}

}  // namespace neap::control
