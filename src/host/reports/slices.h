// host/reports/slices.h: every slice that a host schedules, for trying the fleet in the simulator.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.h"
#include "rpc/channel.h"
#include "schedule/steering.h"

namespace neap::host {

struct ListedFamily {
  struct Slice {
    schedule::SliceState state;
    std::uint64_t bytes = 0;
  };

  DbId db{};
  std::string name;
  std::vector<Slice> slices;
};

// Of the databases that the host leads.
struct ListSlices {
  static constexpr rpc::Type kType = 62;
  using Reply = std::vector<ListedFamily>;
};

}  // namespace neap::host
