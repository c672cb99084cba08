// control/placement.h: which hosts a database should be on. Pure functions of the fleet's map.
//
// A host is chosen first for being up and having room; then for being in another zone, and on
// another machine, than the other replicas; then for having few other partitions of the same
// database; then for keeping every host's set of peers small; and last for its load, in replicas
// and in bytes. Each list starts with the preferred primary.
#pragma once

#include <cstddef>
#include <optional>

#include "base/random.h"
#include "base/result.h"
#include "control/fleet_map.h"

namespace neap::control {

// A host with this many peers is given new databases only with those peers, if at all possible.
// It bounds heartbeats, and still spreads a failed host's work over many others.
inline constexpr std::size_t kUsualPeers = 16;
// Balancing may go this far, or an added host could never be anyone's peer.
inline constexpr std::size_t kMostPeers = 24;

// Whether it has room for one more replica of that size, as far as is known.
[[nodiscard]] bool Fits(const FleetMap::Host& host, std::uint64_t bytes);

// Fails rather than give fewer copies than asked. For a partition, `whole` is the id of the first.
[[nodiscard]] Result<HostList> PlaceNew(const FleetMap& map, std::size_t copies, Random& random,
                                        std::optional<DbId> whole = std::nullopt);

// The bytes of the replicas that are on their way to each host.
using Arrivals = boost::container::flat_map<HostIndex, std::uint64_t>;

// With another host instead of `leaving`. Absent if there is none that is up. Having little on its
// way counts before peers and load, so that many hosts rebuild a lost one's replicas at once.
[[nodiscard]] std::optional<HostList> PlaceWithout(const FleetMap& map, DbId id, HostIndex leaving,
                                                   Arrivals arrivals = {});

// With hosts added or taken away, to make that many. Absent if too few others are up.
[[nodiscard]] std::optional<HostList> PlaceCopies(const FleetMap& map, DbId id, std::size_t copies);

// With `primary` first. If it is not a member, it takes the place of the one most like it.
[[nodiscard]] HostList PlaceLedBy(const FleetMap& map, DbId id, HostIndex primary);

// The cores in use on each of some hosts.
using HostCores = boost::container::flat_map<HostIndex, double>;

// Led by the quietest of `targets` that has a replica, if any has.
[[nodiscard]] std::optional<HostList> PlaceLedByFollower(const FleetMap& map, DbId id,
                                                         const HostCores& targets);
// Led by one of `targets` that has none, if the copies are then as far apart as they were.
[[nodiscard]] std::optional<HostList> PlaceLedByNewcomer(const FleetMap& map, DbId id,
                                                         const HostCores& targets);

// At the pace of a move that is only for the sake of balance.
[[nodiscard]] Duration TimeToCopy(std::uint64_t bytes);

// How many hosts PlaceBetter tries for each replica, beside the peers of another. In a large fleet
// that is a few, since every host is still tried for thousands of databases. It is all of them for
// copies or partitions that could be further apart.
[[nodiscard]] std::size_t HostsToTry(const FleetMap& map, const FleetMap::Database& database);

enum class Primary : std::uint8_t { kMayMove, kStays };

// One step to a safer or more even placement, if there is one that is worth its cost. Taking such
// steps always comes to an end. A pinned primary stays where it is.
[[nodiscard]] std::optional<HostList> PlaceBetter(const FleetMap& map, DbId id,
                                                  Primary primary = Primary::kMayMove);
// Even a pinned primary leaves a host that is nearly full. The database need not be settled: that
// host may have had to give up the lead, or been evicted.
[[nodiscard]] std::optional<HostList> PlaceOffFullHost(const FleetMap& map, DbId id);

}  // namespace neap::control
