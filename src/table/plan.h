// table/plan.h: what a compaction is asked to do.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/format.h"
#include "base/ids.h"
#include "base/slots.h"
#include "table/entry.h"

namespace neap::table {

struct Plan {
  static constexpr std::size_t kFieldsInV4 = 7;
  static constexpr std::size_t kFieldsInV5 = 8;

  enum class Kind : std::uint8_t {
    // Of a slice's adjacent runs, into exactly one. It keeps tombstones and range tombstones, and
    // turns expired entries into tombstones.
    kMerge,
    // Of all the runs of one or more adjacent slices, into one run for each new slice, or none. No
    // byte of anything deleted, overwritten or expired is left, and no tombstone.
    kRewrite,
  };

  // Slices end between blocks, so small slices need small blocks.
  static constexpr std::size_t kLeastBlocksInSlice = 4;

  static constexpr std::size_t kLeastPieceBytes = 16 * kKiB;
  static constexpr std::size_t kMostPieceBytes = 8 * kMiB;

  // Whether a block of this size may be copied whole, with no look at its keys.
  [[nodiscard]] bool MayCopy(std::uint64_t size_bytes) const {
    if (slots) return false;
    return kind == Kind::kMerge || size_bytes <= slice_bytes / kLeastBlocksInSlice;
  }

  // Whether an input's blocks are to be cut smaller.
  [[nodiscard]] bool Converts(bool has_small_blocks) const {
    return format >= Format::kV6 && !has_small_blocks;
  }

  Kind kind = Kind::kMerge;
  Expiry now{};  // Entries that expire at or before this are gone.
  Compression compression = Compression::kLz4;
  // A rewrite's outputs are as few, and as even, as fit this size.
  std::uint64_t slice_bytes = kGiB;

  Format format = kOldestLiveFormat;  // The newest that the outputs may be in.
  // About how much of the files the host is asked to read or to write at a time,
  std::size_t piece_bytes = kMiB;
  // unless more than this would have to travel.
  std::size_t message_bytes = kMiB;
  // The patches have every byte of the outputs, and copy none from the inputs.
  bool whole_files = false;
  std::optional<SlotSet> slots;  // From format 6. A rewrite drops the keys of all others.
};

}  // namespace neap::table
