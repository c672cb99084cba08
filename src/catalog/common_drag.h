// catalog/common_drag.h: how slow a tenth of the hosts have been in the last few minutes.
//
// A host's few peers can't tell it that. Where the speed of every machine comes and goes, it often
// has a bad moment while they have a good one, and its databases would gain nothing by leaving it.
#pragma once

#include <vector>

#include "catalog/sidelines.h"

namespace neap::catalog {

class CommonDrag {
 public:
  // A report counts for less and less, and for nothing after this long.
  static constexpr Duration kMemory = 5min;

  struct Report {
    NodeName host;
    Duration drag{};
    Instant made{};
  };

  // The drag that a crowd of hosts have had. Zero if too few have. If the worst are nearly all in
  // one zone, and that is a minority, it is left out: its fault is no sign of how machines run.
  [[nodiscard]] static Duration Of(const std::vector<Report>& reports,
                                   const Sidelines::Zones& zones, Instant now);
  // False if it would change little, so that a fleet of any noise seldom writes.
  [[nodiscard]] static bool Add(Report report, std::vector<Report>& reports,
                                const Sidelines::Zones& zones);

  CommonDrag(io::Runtime& runtime, io::Consensus& consensus, NodeName host)
      : runtime_(runtime), consensus_(consensus), host_(std::move(host)) {}

  // Reports this host's. It asks nothing of the catalog in a cluster that is too small for a crowd.
  Task<Result<Duration>> Exchange(Duration drag, Sidelines::Zones zones);

 private:
  io::Runtime& runtime_;
  io::Consensus& consensus_;
  const NodeName host_;
};

}  // namespace neap::catalog
