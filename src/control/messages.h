// control/messages.h: what the controller asks of hosts.
#pragma once

#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "rpc/channel.h"

namespace neap::control {

struct Ping {
  static constexpr rpc::Type kType = 80;
  using Reply = rpc::Done;
};

struct ReplicaUsage {
  DbId id{};
  std::uint64_t bytes = 0;
  // It is waiting for its peers, and has been current since its host started, so it could catch up
  // a new replica by itself. Only this shows that hosts which the controller can't hear are gone.
  bool stayed_up = false;
  Instant purged_through{};
};

struct Usage {
  bool nearly_full = false;
  std::vector<ReplicaUsage> replicas;
};

struct GetUsage {
  static constexpr rpc::Type kType = 81;
  using Reply = Usage;
};

}  // namespace neap::control
