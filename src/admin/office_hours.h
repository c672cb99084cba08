// admin/office_hours.h: keeping the pool's office hours and the databases' intervals compatible.
#pragma once

#include <string_view>

#include "admin/cluster.h"
#include "schedule/pool_clock.h"

namespace neap::admin {

// Fails if the hours, if there are any, leave too little of that interval. `whose` reads like
// "'acme'".
[[nodiscard]] Result<> CheckInterval(const std::optional<schedule::OfficeHours>& hours,
                                     Duration interval, std::string_view whose);

// Fails if the hours could not keep the deadlines of some database, or of a new one. `fullness` is
// the share of the pool that the fleet takes without them, if that is known.
Task<Result<>> CheckOfficeHours(Cluster& cluster, schedule::OfficeHours hours,
                                std::optional<double> fullness);

}  // namespace neap::admin
