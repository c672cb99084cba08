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

// One database's part in the archive.
struct Archiving {
  ArchiveSwitch state;  // A drop turns it off too.
  // Moments that may have something that was deleted before this, by the database's time, are due.
  Instant erase_before{};
  // A rewind restores a copy under a name of its own, drops the original, and renames the copy.
  std::optional<DbId> replaces;     // In the copy, until it has the name.
  std::optional<DbId> replaced_by;  // In the original, from its drop on.
  // The rewinds that may be about to drop it, each by a random number. It takes no writes while
  // there is one.
  std::vector<std::uint64_t> stopped_by;

  bool operator==(const Archiving&) const = default;
};

}  // namespace neap::catalog
