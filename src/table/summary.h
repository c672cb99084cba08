// table/summary.h: what is known of a run without reading its entries.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "table/entry.h"
#include "table/range_set.h"

namespace neap::table {

// It names no key, so it may be kept in a manifest.
struct Counts {
  std::uint64_t entries = 0;  // Tombstones too.
  std::uint64_t tombstones = 0;
  std::uint64_t deleted_ranges = 0;
  std::optional<Expiry> first_expiry;  // Absent if no entry expires.

  bool operator==(const Counts&) const = default;
};

struct Summary {
  Counts counts;
  // Of its entries. Both are empty if it has none.
  std::string first_key;
  std::string last_key;
  // Its range tombstones. They shadow older runs, never the run's own entries.
  RangeSet deleted;
};

}  // namespace neap::table
