// control/relief.h: what to do about a hot host. Pure functions; see journal/by-load.md.
//
// A handover copies nothing, so it comes first. Then comes a move to a host that has no replica,
// and last a split. Each step leaves its target cooler than the hot host was, by a margin, so under
// a steady load the steps come to an end.
#pragma once

#include <optional>
#include <vector>

#include "control/cpu_use.h"
#include "control/placement.h"

namespace neap::control {

struct Relief {
  struct Move {
    DbId id{};
    HostList wanted;
    double cores = 0;
  };

  std::vector<Move> moves;
  std::optional<DbId> split;
};

// `targets` has the cores in use on each host that may be given work. Only databases that are in
// `use.busiest` are moved or split.
[[nodiscard]] Relief PlanRelief(const FleetMap& map, HostIndex hot, const CpuUse& use,
                                HostCores targets);

// Whether a primary that uses `cores` may move for another reason than load, to a host that uses
// `to` from one that uses `from`. If not, PlanRelief might well move it back.
[[nodiscard]] bool LoadAllowsMove(double cores, double from, double to);

}  // namespace neap::control
