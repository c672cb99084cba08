// table/merging_cursor.h: several runs, or a memtable and runs, seen as one.
#pragma once

#include <cstddef>
#include <memory>
#include <vector>

#include "table/cursor.h"
#include "table/range_set.h"

namespace neap::table {

// Yields the newest entry for each key, tombstones and expired entries too, unless a range
// tombstone in a newer layer covers it. It skips covered keys without visiting them.
class MergingCursor final : public Cursor {
 public:
  struct Layer {
    std::unique_ptr<Cursor> cursor;
    // Hides entries of the layers after this one. May be null. It must outlive the merge unchanged.
    const RangeSet* deleted = nullptr;
  };

  // Newest first.
  explicit MergingCursor(std::vector<Layer> layers);

  void Next() override;
  void SkipTo(std::string_view key) override;
  Task<Result<>> Load() override;

  // The layer that the present entry comes from.
  [[nodiscard]] std::size_t layer() const;
};

}  // namespace neap::table
