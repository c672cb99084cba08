#include "host/reports/sheet_list.h"

#include <algorithm>

#include "host/reports/lineage.h"

namespace neap::host {

SheetList::SheetList(std::vector<SheetId> ids, std::size_t days) {
  std::ranges::sort(ids, std::greater());
  for (const SheetId id : ids) {
    if (id.day < first_day_) break;
    if (!ids_.empty() && ids_.back().Unversioned() == id.Unversioned()) continue;
    const bool another_day = id.day != kLineageDay && (ids_.empty() || ids_.back().day != id.day);
    if (another_day && --days == 0) first_day_ = id.day;
    ids_.push_back(id);
  }
  std::ranges::reverse(ids_);
}

bool SheetList::Lacks(SheetId id) const {
  const auto as_late = std::ranges::lower_bound(ids_, id);
  return id.day >= first_day_ &&
         (as_late == ids_.end() || as_late->Unversioned() != id.Unversioned());
}

}  // namespace neap::host
