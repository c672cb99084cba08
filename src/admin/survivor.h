// admin/survivor.h: which replica to keep when none can show that it has everything, and at what
// cost. The others are made to match it, so the choice erases whatever only they have.
#pragma once

#include <optional>
#include <string>

#include "admin/cluster.h"
#include "admin/database_view.h"

namespace neap::admin {

// Of a database's partitions, those that accepting loss could help. Fails if there are none.
[[nodiscard]] Result<std::vector<DatabaseView>> Leaderless(std::vector<DatabaseView> views);

// `chosen` if it will do, or else the replica with the latest log. Fails if the database serves, or
// if no replica is plainly the best.
[[nodiscard]] Result<NodeName> ChooseSurvivor(const DatabaseView& view,
                                              const std::optional<NodeName>& chosen);

// A line for each holder, former folder and removed host: what it has, and what becomes of that if
// `survivor` leads.
[[nodiscard]] std::string DescribeLoss(const DatabaseView& view, const NodeName& survivor);
// The same, if it gets its data from another partition instead.
[[nodiscard]] std::string DescribeReplacement(const DatabaseView& view);

// Lets `survivor` lead with what `shown` says that it has. Acknowledged writes that it lacks are
// lost for good. Fails, and leaves nothing in force, if that has come to cost more than was shown.
// The hosts that MayBeServing names must have stopped: see admin/unseen_service.h.
// Returns when it leads; it then serves as soon as it has caught up a second copy.
Task<Result<DatabaseView>> AcceptLoss(Cluster& cluster, DatabaseView shown, NodeName survivor);

}  // namespace neap::admin
