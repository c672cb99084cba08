// archive/snapshot.h: what backups and the archive's objects hold. See docs/formats/archive.md.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "archive/names.h"
#include "catalog/records.h"
#include "replication/image.h"
#include "replication/recent_log.h"

namespace neap::archive {

// With the files that it names, it is all that a restore needs.
struct Index {
  static constexpr std::size_t kFieldsInV1 = 4;

  std::string name;
  engine::Settings settings;
  std::vector<catalog::PasswordHash> passwords;
  replication::Image image;
  Format format = Format::kV1;  // Its cluster's, so the newest that its files may be in.
};

struct Snapshot {
  catalog::Database record;
  replication::Image image;
  Format format = Format::kV6;
  std::vector<Stamp> stamps;  // Of each file's parts, in the order of engine::Files.
  std::string previous;       // The object that leads up to it. Empty after a gap.
};

// The writes of a stretch of the log.
struct Segment {
  [[nodiscard]] Instant TimeOf(const replication::LoggedWrite& write) const {
    return times.manifest.schedule.setback.TimeOfDay(write.entry.time);
  }

  // These two are as of when it was shipped. The image has the clock and the slots, and no files.
  catalog::Database record;
  replication::Image times;
  LogIndex flushed = 0;  // No write after this entry patches one up to it.
  std::string previous;  // As a snapshot's.
  std::vector<replication::LoggedWrite> writes;
};

// One moment of a partitioned database. See marker.h.
struct Mark {
  struct Partition {
    DbId id{};
    replication::Position position;
  };

  [[nodiscard]] std::optional<replication::Position> PositionOf(DbId id) const;

  catalog::Database record;  // The first partition's.
  std::vector<Partition> partitions;
};

// That a database was dropped, so that nobody brings it back with the rest of a lost site.
struct Drop {
  std::optional<DbId> replaced_by;
};

[[nodiscard]] std::vector<PartName> PartsOf(const Snapshot& snapshot);
// Those that it owns. An ordinary database has them all.
[[nodiscard]] std::size_t CountSlots(const engine::Manifest& manifest,
                                     const catalog::Database& record);
[[nodiscard]] std::size_t SizeBytes(std::span<const replication::LoggedWrite> writes);

}  // namespace neap::archive
