// catalog/archive.h: what operators have chosen for the archive. See docs/formats/archive.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace neap::catalog {

// Whether new moments are archived: of the whole cluster, or of one database.
struct ArchiveSwitch {
  std::optional<Instant> off_since;
  std::uint64_t resumed = 0;  // How often it has been turned on again.

  bool operator==(const ArchiveSwitch&) const = default;
};

// Only `url` and `endpoint` may be shown.
struct ArchiveStore {
  std::string url;  // "s3://bucket/folder", or a folder's absolute path.
  std::string endpoint;
  std::string region;
  std::string key_id;
  std::string secret_key;
  std::string session_token;

  bool operator==(const ArchiveStore&) const = default;
};

struct Archive {
  std::uint64_t id = 0;  // Random. All of its objects are in the folder of that name.
  ArchiveStore store;
  std::string key;  // A secret.
  Duration keep = std::chrono::days(7);
  Duration every = 1min;
  ArchiveSwitch state;

  bool operator==(const Archive&) const = default;
};

// One that was left for another before it was known to be empty.
struct FormerArchive {
  std::uint64_t id = 0;
  std::string url;
  std::string endpoint;
  Instant left{};

  bool operator==(const FormerArchive&) const = default;
};

// A database that a rewind has replaced: enough of its record to make that again.
struct Forerunner {
  DbId id{};
  Instant created{};
  ArchiveSwitch state;  // Off since the switch.
  Instant erase_before{};
  Instant purge_before{};
  std::uint32_t partitions = 0;  // Zero for an ordinary database.

  bool operator==(const Forerunner&) const = default;
};

// The hosts of a rewind's copy store this before the swap that drops the original.
struct NameClaim {
  std::string name;
  std::uint64_t version = 0;  // Of the original's record. Only that one may be swapped.

  bool operator==(const NameClaim&) const = default;
};

// One database's part in the archive.
struct Archiving {
  static constexpr std::size_t kFieldsInV6 = 5;

  ArchiveSwitch state;  // A drop turns it off too.
  // Moments that may have something that was deleted before this, by the database's time, are due.
  Instant erase_before{};
  // A rewind restores a copy under a name of its own, drops the original, and renames the copy.
  std::optional<DbId> replaces;     // In the copy, until it has the name.
  std::optional<DbId> replaced_by;  // In the original, from its drop on.
  // The rewinds that may be about to drop it, each by a random number. It takes no writes while
  // there is one.
  std::vector<std::uint64_t> stopped_by;

  // Hosts forget a record once they have erased its database, so these three outlast the catalog
  // where `replaced_by` does not. Only a first partition has them. See catalog/forerunners.h.
  std::optional<NameClaim> claim;        // Until it has the name.
  std::vector<Forerunner> forerunners;   // The latest first. With a claim, it has yet to be proved.
  std::optional<Instant> first_created;  // Of the earliest, which may have left that list.

  // When its drop was recorded. `--keep` counts from here, though `state` is off since its writers
  // were stopped, which a slow store makes much earlier.
  std::optional<Instant> kept_from;
  // It becomes `erase_before` once the primary is purged that far. Until then no clean snapshot
  // could be made. It is kUndated for as long as the purge is: see Database::undated_purges.
  Instant erase_wanted{};
  static constexpr Instant kUndated = Instant::max();

  [[nodiscard]] bool awaits_purge() const { return erase_wanted > erase_before; }

  bool operator==(const Archiving&) const = default;
};

}  // namespace neap::catalog
