// admin/only_copies.h: which silent hosts' disks an operator must not be told to give up.
#pragma once

#include "admin/survey.h"

namespace neap::admin {

// Whether some of its data may be only on the hosts that are away.
[[nodiscard]] bool NeedsHostsThatAreAway(const DatabaseView& view);

// A database that needs its silent hosts, of which this is one. Null if there is none.
[[nodiscard]] const DatabaseView* OneThatNeeds(const Survey& survey, const NodeName& host);

}  // namespace neap::admin
