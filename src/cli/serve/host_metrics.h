// cli/serve/host_metrics.h: what a host serves at /metrics. docs/monitoring.md lists them.
#pragma once

#include <span>
#include <string>

#include "host/reports/figures.h"
#include "host/reports/usage_recorder.h"
#include "io/consensus.h"
#include "os/network.h"

namespace neap::cli {

[[nodiscard]] std::string HostMetrics(const host::HostReport& report, const host::Census& census,
                                      const redis::DeskCounters& desks,
                                      const host::UsageRecorder::Busiest& busiest,
                                      const catalog::ClusterSettings& settings,
                                      bool catalog_reachable,
                                      std::span<const io::Consensus::Member> etcd,
                                      const os::Network::Dials& dials);

}  // namespace neap::cli
