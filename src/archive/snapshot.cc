#include "archive/snapshot.h"

#include <algorithm>

namespace neap::archive {

std::optional<replication::Position> Mark::PositionOf(DbId id) const {
  const auto found = std::ranges::find(partitions, id, &Partition::id);
  return found == partitions.end() ? std::nullopt : std::optional(found->position);
}

std::vector<PartName> PartsOf(const Snapshot& snapshot) {
  const std::vector<FileInfo> files = engine::Files(snapshot.image.manifest);
  std::vector<PartName> parts;
  for (std::size_t i = 0; i < files.size(); ++i) {
    for (std::uint64_t number = 0; number < CountParts(files[i]); ++number)
      parts.push_back({snapshot.stamps[i], files[i].id, number});
  }
  return parts;
}

std::size_t CountSlots(const engine::Manifest& manifest, const catalog::Database& record) {
  const auto& slots = manifest.slots ? manifest.slots : record.settings.first_slots;
  return slots ? slots->Count() : kHashSlots;
}

std::size_t SizeBytes(std::span<const replication::LoggedWrite> writes) {
  std::size_t bytes = 0;
  for (const replication::LoggedWrite& write : writes) bytes += MemoryBytes(write.entry);
  return bytes;
}

}  // namespace neap::archive
