// purge/places.h: everywhere on a host that a tenant's bytes can lie, and who answers for each.
//
// A place gives a time: nothing that was deleted, overwritten or expired before then is in it. A
// replica is purged through the least of its places' times. So whatever puts a tenant's bytes on a
// disk belongs to one of these places, from before its first byte is written until its removal is
// durable. replication::Store::Places asks them all, and purge/account.h adds up the hosts.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace neap::purge {

// These are sent to operators' commands, so add new ones at the end.
enum class Place : std::uint8_t {
  // The host as a whole, when it can't say more, as while it is erasing.
  kDisk,
  // The files that the manifest names. Each slice has the time of its last rewrite.
  // engine::PurgedThrough answers.
  kSlices,
  // Files that the manifest does not name: being written or fetched, lent to a copy, or on their
  // way out. Each is given a floor when it is created. files::FileStore::Floor answers.
  kLooseFiles,
  // The shared log's segments, and the database's checkpoint. log::Log::OldestData answers.
  kLog,
  // A replica that is kept because nothing proves it dead. Only an operator can have it erased.
  kSetAside,
  // One of the host's data folders, which it can't use. That counts as the host being away.
  kFailedFolder,
  // The log and the checkpoints as a start found them, if they were incomplete. They may have any
  // of the folder's databases. log::SetAside answers.
  kLogSetAside,
  // The archive, which is on no host. It has a later deadline, and so a figure of its own. Each
  // object's name has its floor. archive::Sweep answers.
  kArchive,
};

// The time of a place that holds bytes whose age nobody knows.
inline constexpr Instant kUnknown{};

struct Bound {
  Place place{};
  Instant through{};

  bool operator==(const Bound&) const = default;
};

// The places that hold any of one database's bytes.
using Places = std::vector<Bound>;

// `through` is absent if the place holds nothing. A place may be added more than once.
void Add(Places& places, Place place, std::optional<Instant> through);

// Absent if there are no places.
[[nodiscard]] std::optional<Instant> Least(const Places& places);

// For people: "log", "old files".
[[nodiscard]] std::string_view NameOf(Place place);

}  // namespace neap::purge
