// host/reports/sheet_list.h: of some sheets of usage, those that are worth keeping.
#pragma once

#include <vector>

#include "host/reports/usage_api.h"

namespace neap::host {

// The latest version of each sheet, of the latest days, and all sheets of lineage.
class SheetList {
 public:
  // It counts the days that have sheets, so a wrong clock erases nothing.
  static constexpr std::size_t kKeptDays = 400;

  explicit SheetList(std::vector<SheetId> ids, std::size_t days = kKeptDays);

  [[nodiscard]] const std::vector<SheetId>& ids() const { return ids_; }
  // False if it has that version or a later one, or if that day is too long ago for it.
  [[nodiscard]] bool Lacks(SheetId id) const;

 private:
  std::vector<SheetId> ids_;  // Sorted.
  Day first_day_ = 0;
};

}  // namespace neap::host
