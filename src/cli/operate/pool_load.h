// cli/operate/pool_load.h: what commands say of the pool's load, and of changes to it.
#pragma once

#include <optional>
#include <string>

#include "cli/operate/operating.h"
#include "insight/pool.h"

namespace neap::cli {

// Each kind of work, and the sizes of pool that it takes. Both are for a load that is not zero.
[[nodiscard]] std::string KindsClause(const insight::Load& load);
[[nodiscard]] std::string SizesClause(const insight::PoolHealth& pool);
[[nodiscard]] Json WorkJson(const pool::Work& work);

// Returns a line on what the change will cost, or nothing if it is not to the interval or the slice
// size. It asks first if the pool can't take it. With no name, it is as if for every database.
Task<Result<std::string>> WeighChange(admin::Cluster& cluster, std::optional<std::string> name,
                                      admin::SettingsChange change, bool yes);

}  // namespace neap::cli
