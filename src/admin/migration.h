// admin/migration.h: raises a cluster from a format that no longer runs, while it is stopped.
//
// Only the catalog changes, and its format last of all, so a migration that is cut off can be run
// again and no node starts meanwhile. Each host raises its own folders when it next starts, however
// much later that is: see host/custody/old_folder.h.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "admin/old_expiries.h"

namespace neap::admin {

struct Migrated {
  bool needed = false;  // If not, nothing was changed.
  Format to = kNewestFormat;
  std::string obstacle;  // Why it stopped short of the newest, and what to do once the hosts run.
};

// A node that does not answer may be paused, cut off or replaying its log. This is given them all,
// and fails unless they are known to have stopped.
using CheckStopped = std::function<Result<>(const std::vector<catalog::Node>&)>;

// For a `cluster` that is not connected. It changes nothing until no node answers, and both
// functions have succeeded.
Task<Result<Migrated>> Migrate(Cluster& cluster, CheckStopped check_stopped, AskAboutExpiries ask);

// The names of the first few: "host-0, host-1, and 7 more".
[[nodiscard]] std::string NameSome(const std::vector<catalog::Node>& nodes);

}  // namespace neap::admin
