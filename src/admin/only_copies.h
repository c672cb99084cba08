// admin/only_copies.h: which silent hosts' disks an operator must not be told to give up.
#pragma once

#include "admin/survey.h"

namespace neap::admin {

// Whether some of its data may be only on the hosts that are away.
[[nodiscard]] bool NeedsHostsThatAreAway(const DatabaseView& view);

// What may be only on that silent host, or on any if `host` is empty. Empty if nothing can be.
[[nodiscard]] std::string OnlyCopyOn(const Survey& survey, const NodeName& host = {});

}  // namespace neap::admin
