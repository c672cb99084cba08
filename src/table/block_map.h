// table/block_map.h: what a reader keeps of a section's index page, in about 20 bytes a block.
//
// That is little enough to stay in memory for all of a host's files, so that a lookup costs one
// read. Filters are several times as large, so they are cached apart, and stay only while they
// spare reads. See journal/small-blocks.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "table/cache.h"
#include "table/format.h"

namespace neap::table {

class Block;

// Of each block in a section.
class Filters {
 public:
  explicit Filters(std::span<const Child> lines);

  [[nodiscard]] bool MayContain(std::size_t at, std::uint64_t hash) const;
  [[nodiscard]] std::size_t memory_bytes() const { return sizeof(Filters) + bytes_.capacity(); }

 private:
  std::string bytes_;
  std::array<std::uint32_t, kMaxSectionBlocks + 1> starts_{};
};

class BlockMap {
 public:
  struct WithFilters {
    std::shared_ptr<const BlockMap> map;
    std::shared_ptr<const Filters> filters;
  };

  // Checks `stored` against `section`, the root's line for it, and keeps nothing of either.
  static Result<WithFilters> Decode(const Child& section, const Bytes& stored);

  // At least one.
  [[nodiscard]] std::size_t size() const { return items_.size(); }
  // The only block that may have `key`, which is within the section's keys. It may end before it.
  [[nodiscard]] std::size_t At(std::string_view key) const;
  // The same for any key, or else the nearest block.
  [[nodiscard]] std::size_t Nearest(std::string_view key) const;
  [[nodiscard]] Extent extent(std::size_t at) const;
  [[nodiscard]] std::uint32_t entries(std::size_t at) const { return items_[at].entries; }
  // It has only those two.
  [[nodiscard]] Child line(std::size_t at) const {
    return {.extent = extent(at), .entries = entries(at)};
  }
  // Whether the block's keys are in their place among the section's.
  [[nodiscard]] bool Fits(const Child& section, std::size_t at, const Block& block) const;

  // For a block of one entry, whose value may be large. It gives all else, with the key in `key`.
  [[nodiscard]] Entry OnlyEntry(std::size_t at, std::string& key) const;
  [[nodiscard]] bool HasOnlyAnother(std::size_t at, std::string_view key) const {
    return entries(at) == 1 && key.substr(prefix_bytes_) != fence(at);
  }

  // Where the cache keeps its blocks or their rows, and its filters.
  [[nodiscard]] Cache::Slots& blocks() const { return blocks_; }
  [[nodiscard]] Cache::Slot& filters() const { return filters_; }
  // Whether it has been asked for a key that it lacks, since its filters were last read.
  [[nodiscard]] bool wants_filters() const { return IsUsed(wants_filters_); }
  void NoteAbsentKey() const { MarkUsed(wants_filters_); }
  void NoteFiltersRead() const { wants_filters_ = false; }

  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  static constexpr int kEndBits = 26;
  static constexpr int kEntriesBits = 15;

  struct Item {
    std::uint64_t checksum;
    std::uint64_t end : kEndBits;  // From the section's start.
    std::uint64_t entries : kEntriesBits;
    std::uint64_t fence_end : 23;
  };
  static_assert(sizeof(Item) == 16 && (kMaxSectionBlocks + 1) * kMaxKeyBytes < (1 << 23));

  // A block's only entry, if that is no plain value.
  struct Oddity {
    std::optional<Expiry> expiry;
    std::uint8_t at = 0;
    bool tombstone = false;
  };

  [[nodiscard]] bool Add(const Child& line, const Child* previous);
  // The shortest start of a block's first key that is after the last block's keys, or all of an
  // only key. It leaves out the section's prefix.
  [[nodiscard]] std::string_view fence(std::size_t at) const {
    const std::size_t start = at == 0 ? prefix_bytes_ : items_[at - 1].fence_end;
    return {text_.data() + start, items_[at].fence_end - start};
  }

  std::vector<Item> items_;
  std::string text_;  // The prefix that all of the section's keys have, and then each fence.
  std::uint32_t prefix_bytes_ = 0;
  mutable bool wants_filters_ = false;
  mutable Cache::Slots blocks_;
  std::uint64_t offset_ = 0;
  std::vector<Oddity> oddities_;
  mutable Cache::Slot filters_;
};

}  // namespace neap::table
