// admin/backup_index.h: one moment of a whole database. With the files that it names, it is all
// that a restore needs.
#pragma once

#include <optional>
#include <vector>

#include "archive/snapshot.h"

namespace neap::admin {

struct BackupIndex {
  // It has the name, the settings and the format of the whole.
  [[nodiscard]] const archive::Index& first() const { return partitions.front(); }
  // Each partition dates the moment by its own time. This is the earliest.
  [[nodiscard]] Instant TimeOfDay() const;
  // Each once, though the halves of a split share some.
  [[nodiscard]] std::vector<FileInfo> Files() const;
  // Its files may hold keys of other slots too, which don't count.
  [[nodiscard]] SlotSet SlotsOf(std::size_t partition) const;

  // By number, each with the limits of the whole. An ordinary database has one.
  std::vector<archive::Index> partitions;
  std::optional<catalog::Partitioning> partitioning;  // Absent from an ordinary database.
};

[[nodiscard]] Result<> CheckRestorable(const BackupIndex& index);

// An ordinary database's is as it has been since version 0.1. Heirs' ids rest on that.
[[nodiscard]] std::string Encoded(const BackupIndex& index);
// Tells it from all others.
[[nodiscard]] std::uint64_t Fingerprint(const BackupIndex& index);

}  // namespace neap::admin
