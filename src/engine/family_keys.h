// engine/family_keys.h: finds the newest unflushed write to each key of one family.
//
// It points into the logged bytes and copies none. A write costs one probe of a hash table. Keys
// are put in order only when something asks for that, so most are sorted once, by the flush, off
// the loop.
#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <cstdint>
#include <limits>
#include <optional>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "engine/excerpt.h"
#include "engine/watchlist.h"
#include "engine/writes.h"

namespace neap::engine {

struct HashedKey {
  std::string_view key;
  std::uint32_t hash = 0;
};

class FamilyKeys {
 public:
  struct Hit {
    table::Entry entry;  // A tombstone if a range delete covers the key.
    LogIndex index = 0;
  };

  // Where Cut stops early.
  struct Limits {
    std::size_t values = std::numeric_limits<std::size_t>::max();
    std::size_t visits = std::numeric_limits<std::size_t>::max();  // Dead keys and ranges count.
    std::size_t dead_keys = std::numeric_limits<std::size_t>::max();
  };

  void Add(const HashedKey& key, std::string_view encoded, LogIndex index);
  void Delete(std::string_view start, std::optional<std::string_view> end, LogIndex index);

  // Asks for the memory that adding or finding this hash will need.
  void Prefetch(std::uint32_t hash) const { __builtin_prefetch(cells_.data() + Home(hash)); }
  // The same for what that leads to, once it has come: the key's slot, and then its last write.
  void PrefetchSlot(std::uint32_t hash) const {
    if (const Slot* slot = Guess(hash)) __builtin_prefetch(slot);
  }
  void PrefetchWrite(std::uint32_t hash) const {
    if (const Slot* slot = Guess(hash)) __builtin_prefetch(slot->data);
  }
  [[nodiscard]] std::optional<Hit> Find(const HashedKey& key) const;
  [[nodiscard]] KeyHistory HistoryOf(const HashedKey& key) const;
  // Whether an entry after `index` may have changed a key with this hash. Unless the key itself is
  // given, any range delete may have.
  [[nodiscard]] bool MayHaveChanged(std::uint32_t hash, std::optional<std::string_view> key,
                                    LogIndex index) const;

  [[nodiscard]] LogIndex newest_index() const { return newest_index_; }
  [[nodiscard]] std::size_t keys() const { return slots_.size(); }
  [[nodiscard]] std::size_t ranges() const { return ranges_.size(); }
  [[nodiscard]] std::size_t unordered_keys() const { return slots_.size() - order_.size(); }

  // Puts up to `count` more keys in order.
  void Order(std::size_t count);
  // It first orders all the keys. Neither this nor Sorted gives the excerpt its owner.
  [[nodiscard]] Excerpt Cut(const table::KeyRange& range, Limits limits);
  // Another thread may call this while nothing is being added or deleted.
  [[nodiscard]] Excerpt Sorted() const;

 private:
  // `turn` orders the writes of one log entry.
  struct Slot {
    const char* data;
    std::uint32_t size;
    std::uint32_t turn;
    LogIndex index;

    [[nodiscard]] std::string_view write() const { return {data, size}; }
  };
  struct Range {
    std::optional<std::string_view> end;
    std::uint32_t turn;
    LogIndex index;
  };
  struct Cell {
    std::uint32_t hash = 0;
    std::uint32_t slot_plus_one = 0;  // Zero in a free cell.
  };

  // The first slot with this hash, if any.
  [[nodiscard]] const Slot* Guess(std::uint32_t hash) const;
  // The key's cell, or the free one where it would go.
  [[nodiscard]] std::size_t Probe(const HashedKey& key) const;
  [[nodiscard]] std::size_t Home(std::uint32_t hash) const { return (hash * cells_.size()) >> 32; }
  [[nodiscard]] std::size_t After(std::size_t cell) const {
    return (cell + 1) & (cells_.size() - 1);
  }
  void Grow();
  void SplitRangeAt(std::string_view key);
  [[nodiscard]] const Range* Covering(std::string_view key) const;
  [[nodiscard]] bool Shadowed(std::string_view key, const Slot& slot) const;
  void CopyRanges(const table::KeyRange& range, std::size_t limit, Excerpt& excerpt) const;

  std::vector<Slot> slots_;  // One for each key, in order of arrival.
  std::vector<Cell> cells_;  // Linear probing, at most half full.
  absl::btree_map<std::string_view, std::uint32_t> order_;  // Of the first so many slots.
  absl::btree_map<std::string_view, Range> ranges_;         // By start. No two overlap.
  std::uint32_t turns_ = 0;
  LogIndex newest_index_ = 0;
  LogIndex newest_range_index_ = 0;
  LogIndex newest_key_index_ = 0;
  LogIndex cleared_key_index_ = 0;  // The newest of the keys that clearing the family let go of.
};

}  // namespace neap::engine
