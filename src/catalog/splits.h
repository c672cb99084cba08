// catalog/splits.h: what a split does to the records, as pure rules. See docs/splitting.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "catalog/records.h"

namespace neap::catalog {

// The partition that it was split from, at any time.
[[nodiscard]] std::optional<DbId> ParentOf(const Database& record);
// Whether that split is not over yet.
[[nodiscard]] bool IsSplittingOff(const Database& record);
// Whether it has data of its own on enough disks to serve.
[[nodiscard]] inline bool HasBegun(const Database& record) {
  return !record.config.in_sync.empty();
}

// Makes a live, ordinary database the only partition of itself.
void MakeOnlyPartition(Database& record);

// On its parent's hosts, with phases of its own.
[[nodiscard]] Database DraftOfChild(Database first, const Database& parent, std::uint32_t number,
                                    SlotSet slots);

// Sends the slots that a child began with to that child, unless the map does so already.
void MapChild(Partitioning& map, const Database& child);
// Tells a partition that these slots are safe elsewhere. Its shares of the limits shrink with it.
void LetGo(Database& record, const SlotSet& slots);

// For a child that has lost its data, while a replica of `parent` from before the split has its
// keys. These two put the records back to where the split had only begun.
void ReopenSplit(Database& child, const Database& parent, Instant now);
void TakeBack(Database& parent, const SlotSet& slots);
// Whether it was reopened, and has yet to begin again.
[[nodiscard]] bool IsReopened(const Database& record);

// How many pieces each partition should become, for there to be `wanted` in the end, with the
// largest as small as it can be. `sizes` are their numbers of slots.
[[nodiscard]] std::vector<std::size_t> CountPieces(std::span<const std::size_t> sizes,
                                                   std::size_t wanted);
// The next child's slots, on the way to so many even pieces.
[[nodiscard]] SlotSet SlotsToCede(const SlotSet& slots, std::size_t pieces);

}  // namespace neap::catalog
