// admin/survivor.h: which replica to keep when none can show that it has everything, and at what
// cost. The others are made to match it, so the choice erases whatever only they have.
#pragma once

#include <optional>
#include <string>

#include "admin/database_view.h"

namespace neap::admin {

// `chosen` if it will do, or else the replica with the latest log. Fails if the database serves, or
// if no replica is plainly the best.
[[nodiscard]] Result<NodeName> ChooseSurvivor(const DatabaseView& view,
                                              const std::optional<NodeName>& chosen);

// A line for each member: what it has, and what becomes of that if `survivor` leads.
[[nodiscard]] std::string DescribeLoss(const DatabaseView& view, const NodeName& survivor);

}  // namespace neap::admin
