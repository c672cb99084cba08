// engine/excerpt.h: part of one family's memtable, in key order, as it was at one moment.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "table/cursor.h"
#include "table/range_set.h"

namespace neap::engine {

// Copying a deleted range takes as long as copying this many bytes.
inline constexpr std::size_t kRangeCost = 512;

struct Excerpt {
  struct Item {
    std::string_view write;  // Encoded.
    LogIndex index = 0;
  };
  struct Deleted {
    table::KeyRange range;
    LogIndex index = 0;
  };

  [[nodiscard]] bool empty() const { return items.empty() && deleted.empty(); }
  [[nodiscard]] LogIndex newest_index() const;
  // Whether its items take at least this much.
  [[nodiscard]] bool Holds(std::size_t bytes) const;

  // The least key from `start` on that it writes or deletes.
  [[nodiscard]] std::optional<std::string> FirstKeyFrom(std::string_view start) const;
  // A range counts as the items that take as long to copy.
  [[nodiscard]] std::size_t CountWithin(const table::KeyRange& bounds) const;
  // Its items in `bounds`, and the whole of each deleted range that reaches into them.
  [[nodiscard]] Excerpt Within(const table::KeyRange& bounds) const;
  // Forgets the range deletes logged up to `index`, and the items that were, from `first` to
  // `last`.
  void ForgetRanges(LogIndex index);
  void ForgetItems(LogIndex index, std::string_view first, std::string_view last);

  // The excerpt must outlive the cursor unchanged.
  [[nodiscard]] std::unique_ptr<table::Cursor> Scan() const;
  [[nodiscard]] table::RangeSet DeletedRanges() const;

  std::shared_ptr<const void> owner;  // Of the bytes that the items point into.
  std::vector<Item> items;            // Each is newer than any range that covers it.
  std::vector<Deleted> deleted;       // No two overlap.
  // Set if it was cut short: it is complete only before this key.
  std::optional<std::string> stop;
  bool many_deletes = false;  // Among the flush that it is a part of.
};

}  // namespace neap::engine
