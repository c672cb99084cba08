// control/placement.h: which hosts a database should be on. Pure functions of the fleet's map.
//
// A host is chosen first for being up and having room; then for being in another zone, and on
// another machine, than the other replicas; then for keeping every host's set of peers small; and
// last for its load, in replicas and in bytes. Each list starts with the preferred primary.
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

// Fails rather than give fewer copies than asked.
[[nodiscard]] Result<HostList> PlaceNew(const FleetMap& map, std::size_t copies, Random& random);

// With another host instead of `leaving`. Absent if there is none that is up.
[[nodiscard]] std::optional<HostList> PlaceWithout(const FleetMap& map, DbId id, HostIndex leaving);

// With hosts added or taken away, to make that many. Absent if too few others are up.
[[nodiscard]] std::optional<HostList> PlaceCopies(const FleetMap& map, DbId id, std::size_t copies);

// With `primary` first. If it is not a member, it takes the place of the one most like it.
[[nodiscard]] HostList PlaceLedBy(const FleetMap& map, DbId id, HostIndex primary);

// One step to a safer or more even placement, if there is one that is worth its cost. Taking such
// steps always comes to an end. A pinned primary stays where it is.
[[nodiscard]] std::optional<HostList> PlaceBetter(const FleetMap& map, DbId id);
// Even a pinned primary leaves a host that is nearly full. The database need not be settled: that
// host may have had to give up the lead, or been evicted.
[[nodiscard]] std::optional<HostList> PlaceOffFullHost(const FleetMap& map, DbId id);

}  // namespace neap::control
