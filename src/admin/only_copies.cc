#include "admin/only_copies.h"

#include <algorithm>

namespace neap::admin {

bool NeedsHostsThatAreAway(const DatabaseView& view) {
  return !view.away.empty() && !view.record.dropped && (!view.serving() || view.Damaged());
}

const DatabaseView* OneThatNeeds(const Survey& survey, const NodeName& host) {
  const auto found = std::ranges::find_if(survey.databases, [&](const DatabaseView& view) {
    return std::ranges::count(view.away, host) > 0 && NeedsHostsThatAreAway(view);
  });
  return found == survey.databases.end() ? nullptr : &*found;
}

}  // namespace neap::admin
