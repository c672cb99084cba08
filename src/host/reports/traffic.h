// host/reports/traffic.h: finds a host's busiest tenants, for `neap top`. It costs nothing until
// asked.
#pragma once

#include "host/reports/usage_api.h"
#include "tenancy/shares.h"

namespace neap::host {

// Lets tenants in between.
Task<> VisitShares(io::Runtime& runtime, const tenancy::Shares& shares,
                   std::function<void(const std::string&, DbId, tenancy::Share&)> visit);

Task<Result<TrafficReport>> Watch(io::Runtime& runtime, const tenancy::Shares& shares,
                                  WatchTraffic request);

// Leaves the `most` busiest, in that order. It goes by their work.
void KeepBusiest(std::vector<NamedTraffic>& all, std::size_t most);

}  // namespace neap::host
