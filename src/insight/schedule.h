// insight/schedule.h: what keeps a fleet's demand from fitting its pool, though its average does.
#pragma once

#include <optional>
#include <vector>

#include "admin/survey.h"
#include "insight/finding.h"

namespace neap::insight {

// Absent if there are none, or if this machine doesn't know their time zone.
[[nodiscard]] std::optional<schedule::PoolClock> ClockOf(const catalog::ClusterSettings& settings);

// Office hours that leave too little time, and slices that are too few to be spread evenly.
// `fullness` is the share of the pool that the average load takes.
[[nodiscard]] std::vector<Finding> CheckSchedule(const admin::Survey& survey, double fullness);

}  // namespace neap::insight
