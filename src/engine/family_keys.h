// engine/family_keys.h: finds the newest unflushed write to each key of one family.
//
// It points into the logged bytes and copies none. A write costs one probe of a hash table. Keys
// are put in order only when something asks for that, so most are sorted once, by the flush, off
// the loop.
//
// Only a value that has been patched has a buffer of its own. The next patch changes that in place,
// unless someone else holds it. So whoever holds it goes on seeing one moment.
#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <cstdint>
#include <limits>
#include <memory>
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
  using Buffer = std::shared_ptr<char[]>;  // NOLINT(*-avoid-c-arrays): its size is not fixed

  // It lasts until the next write, unless Memtable::Share is used.
  struct Hit {
    table::Entry entry;  // A tombstone if a range delete covers the key.
    LogIndex index = 0;
    std::string_view write;          // Encoded, and never a patch. Empty for a range delete.
    const Buffer* buffer = nullptr;  // Where that lies, if not in the log.
  };

  // Where Cut stops early.
  struct Limits {
    std::size_t values = std::numeric_limits<std::size_t>::max();
    std::size_t visits = std::numeric_limits<std::size_t>::max();  // Dead keys and ranges count.
    std::size_t dead_keys = std::numeric_limits<std::size_t>::max();
  };

  void Add(const HashedKey& key, std::string_view encoded, LogIndex index);
  // `base` is the key's last write, here or elsewhere. Returns false, having done nothing, if the
  // patch does not fit it.
  [[nodiscard]] bool Patch(const HashedKey& key, const Write& patch, const Hit& base,
                           LogIndex index);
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
  [[nodiscard]] std::size_t buffer_bytes() const { return buffer_bytes_; }
  [[nodiscard]] std::size_t ranges() const { return ranges_.size(); }
  [[nodiscard]] std::size_t unordered_keys() const { return slots_.size() - order_.size(); }

  // Puts up to `count` more keys in order.
  void Order(std::size_t count);
  // It first orders all the keys. Unless it is given the memtable to hold, the excerpt lasts only
  // until the next write.
  [[nodiscard]] Excerpt Cut(const table::KeyRange& range, Limits limits,
                            std::shared_ptr<const void> memtable = nullptr);
  // Another thread may call this while nothing is being added or deleted.
  [[nodiscard]] Excerpt Sorted(std::shared_ptr<const void> memtable) const;

 private:
  // `turn` orders the writes of one log entry.
  struct Slot {
    const char* data;
    std::uint32_t size;
    std::uint32_t turn;
    LogIndex index;
    std::uint32_t revision_plus_one = 0;  // Zero if the key has never been patched.

    [[nodiscard]] std::string_view write() const { return {data, size}; }
  };
  struct Revision {
    Buffer buffer;  // Null if the key's last write is in the log.
    std::size_t size_bytes = 0;
    std::string_view key;  // In the log, so it stays where it is.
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
  // The key's, which is made if need be, for its next write.
  Slot& Claim(const HashedKey& key, LogIndex index);
  [[nodiscard]] const Buffer* BufferOf(const Slot& slot) const;
  void Include(const Slot& slot, Excerpt& excerpt, std::vector<Buffer>& buffers) const;
  void SplitRangeAt(std::string_view key);
  [[nodiscard]] const Range* Covering(std::string_view key) const;
  [[nodiscard]] bool Shadowed(std::string_view key, const Slot& slot) const;
  void CopyRanges(const table::KeyRange& range, std::size_t limit, Excerpt& excerpt) const;

  std::vector<Slot> slots_;  // One for each key, in order of arrival.
  std::vector<Cell> cells_;  // Linear probing, at most half full.
  absl::btree_map<std::string_view, std::uint32_t> order_;  // Of the first so many slots.
  absl::btree_map<std::string_view, Range> ranges_;         // By start. No two overlap.
  std::vector<Revision> revisions_;
  std::size_t buffer_bytes_ = 0;
  std::uint32_t turns_ = 0;
  LogIndex newest_index_ = 0;
  LogIndex newest_range_index_ = 0;
  LogIndex newest_key_index_ = 0;
  LogIndex cleared_key_index_ = 0;  // The newest of the keys that clearing the family let go of.
};

}  // namespace neap::engine
