// admin/barrier.h: one moment of all of a database's partitions. See host/copies/barrier.h.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "admin/exporting.h"

namespace neap::admin {

struct ExportedPartitions {
  std::shared_ptr<const void> barrier;  // It must outlive the channels, and renews their loans.
  // In order of their numbers, less any that a split has yet to give data of their own.
  std::vector<Exported> partitions;
  // For a copy, which numbers them as they stand here. Absent from an ordinary database.
  std::optional<catalog::Partitioning> partitioning;
};

// One attempt. Together the images have every write that was acknowledged before the call, and with
// any write, all that were acknowledged before that was sent. The records all have one edition, and
// each names its lender as the primary.
Task<Result<ExportedPartitions>> ExportPartitions(Cluster& cluster, DbId first);

// That or Export, whichever the database needs at this moment.
Task<Result<ExportedPartitions>> ExportWhole(Cluster& cluster, DbId id);

// Those that it owned at that moment. An ordinary database has them all.
[[nodiscard]] SlotSet SlotsOfImage(const host::Image& image, const engine::Settings& settings);
[[nodiscard]] bool CoverEachSlotOnce(std::span<const SlotSet> partitions);
// A copy with those slots, which goes on to split as its original would.
[[nodiscard]] catalog::Partitioning MapOfCopy(const catalog::Partitioning& original,
                                              std::vector<SlotSet> slots);

}  // namespace neap::admin
