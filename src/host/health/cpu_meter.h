// host/health/cpu_meter.h: samples how busy the host's loop is, and tells the controller while it
// is hot.
#pragma once

#include "control/cpu_use.h"
#include "replication/replicas.h"
#include "tenancy/shares.h"

namespace neap::host {

// It also answers GetCpuUse. If `restless`, all of the
// loop's time counts as its tenants', however little they ask: a simulation's tenants ask little.
Task<> MeterCpu(replication::Replicas& replicas, const tenancy::Shares& shares,
                rpc::Handlers& handlers, bool restless);

}  // namespace neap::host
