// insight/doctor.h: what is wrong with a fleet's set-up, or is about to be.
#pragma once

#include <vector>

#include "insight/finding.h"
#include "insight/health.h"

namespace neap::insight {

// The most severe come first. However large the fleet, each check gives at most one finding.
[[nodiscard]] std::vector<Finding> Diagnose(const admin::Survey& survey, const Health& health);
// The part of that which can stop a database: faults of nodes, the catalog and the pool.
[[nodiscard]] std::vector<Finding> FindFaults(const admin::Survey& survey, const Health& health);

}  // namespace neap::insight
