// table/merging_cursor.h: several runs, or a memtable and runs, seen as one.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string_view>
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
  void SkipTo(std::string_view target) override;
  Task<Result<>> Load() override;

  // The layer that the present entry comes from.
  [[nodiscard]] std::size_t layer() const { return order_.back(); }
  // The merge yields that layer's entries, and no others, up to this key. Absent means to the end.
  [[nodiscard]] std::optional<std::string_view> limit() const;
  // Carries on after the caller has moved that layer's cursor itself, passing no key at or after
  // limit().
  void Resume();

 private:
  [[nodiscard]] std::string_view key(std::size_t layer) const {
    return layers_[layer].cursor->entry().key;
  }
  [[nodiscard]] bool Precedes(std::size_t a, std::size_t b) const;
  [[nodiscard]] const KeyRange* NextDeleted() const;
  [[nodiscard]] bool PlaceMoved();
  [[nodiscard]] bool DropHidden();
  [[nodiscard]] bool FetchLeader();
  void Settle();

  std::vector<Layer> layers_;
  std::vector<std::size_t> deleting_;  // Layers with range tombstones.
  // A layer that is not done is in one of these.
  std::vector<std::size_t> order_;  // The least key last; among equals, the newest last.
  std::vector<std::size_t> moved_;
};

}  // namespace neap::table
