#include "admin/only_copies.h"

#include <algorithm>

#include "admin/sight.h"

namespace neap::admin {

bool NeedsHostsThatAreAway(const DatabaseView& view) {
  return !view.away.empty() && !view.record.dropped && (!view.serving() || view.Damaged());
}

std::string OnlyCopyOn(const Survey& survey, const NodeName& host) {
  for (const DatabaseView& view : survey.databases) {
    if ((host.empty() || std::ranges::count(view.away, host) > 0) && NeedsHostsThatAreAway(view))
      return view.record.name;
  }
  return Blindness(survey).empty() ? "" : "a database that the catalog lacks";
}

}  // namespace neap::admin
