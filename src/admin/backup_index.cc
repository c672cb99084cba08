#include "admin/backup_index.h"

#include <algorithm>
#include <set>

#include "admin/barrier.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "catalog/partitions.h"

namespace neap::admin {

Instant BackupIndex::TimeOfDay() const {
  Instant earliest = Instant::max();
  for (const archive::Index& one : partitions) earliest = std::min(earliest, one.image.TimeOfDay());
  return earliest;
}

std::vector<FileInfo> BackupIndex::Files() const {
  std::vector<FileInfo> files;
  std::set<FileId> seen;
  for (const archive::Index& one : partitions) {
    for (const FileInfo& file : engine::Files(one.image.manifest)) {
      if (seen.insert(file.id).second) files.push_back(file);
    }
  }
  return files;
}

SlotSet BackupIndex::SlotsOf(std::size_t partition) const {
  return SlotsOfImage(partitions[partition].image, partitions[partition].settings);
}

Result<> CheckRestorable(const BackupIndex& index) {
  std::vector<SlotSet> slots;
  for (const archive::Index& one : index.partitions) {
    const engine::Manifest& manifest = one.image.manifest;
    NEAP_TRY(engine::CheckManifest(manifest, one.settings.all_families(), manifest.flushed_index));
    slots.push_back(index.SlotsOf(slots.size()));
  }
  const bool mapped = index.partitioning ? index.partitioning->slots == slots : slots.size() == 1;
  if (mapped && slots.size() <= catalog::kMostPartitions && CoverEachSlotOnce(slots)) return {};
  return Fail(ErrorKind::kDamaged,
              "the backup is damaged: its partitions do not cover each slot once");
}

std::string Encoded(const BackupIndex& index) {
  return index.partitioning ? Encode(index) : Encode(index.first());
}

std::uint64_t Fingerprint(const BackupIndex& index) { return Checksum(Encoded(index)); }

}  // namespace neap::admin
