// control/messages.h: what the controller asks of hosts, and they of it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "rpc/channel.h"

namespace neap::control {

struct Ping {
  static constexpr rpc::Type kType = 80;
  using Reply = rpc::Done;
};

struct ReplicaUsage {
  static constexpr std::size_t kFieldsInV5 = 6;
  static constexpr bool kAdvisory = true;

  DbId id{};
  std::uint64_t bytes = 0;
  // It is waiting for its peers, and has been current since its host started, so it could catch up
  // a new replica by itself. Only this shows that hosts which the controller can't hear are gone.
  bool stayed_up = false;
  Instant purged_through{};
  // It should go elsewhere: its files don't fit, its folder failed, or its primary can't reach it.
  bool lacks_room = false;
  bool unsound = false;  // It is new, or has lost something, so it is no source for a copy.
  std::uint64_t foreign_bytes = 0;  // About so many of `bytes` are other partitions' keys.
};

struct Usage {
  static constexpr bool kAdvisory = true;

  bool nearly_full = false;  // It should be given no more replicas, and be rid of some.
  std::vector<ReplicaUsage> replicas;
  // The bytes of files that it could hold in all, and still keep its reserve.
  std::optional<std::uint64_t> capacity_bytes;
};

struct GetUsage {
  static constexpr rpc::Type kType = 81;
  using Reply = Usage;
};

// To the controller, from a host that can't reach the catalog. The answer is only a hint.
struct WhereIs {
  static constexpr rpc::Type kType = 89;
  using Reply = std::vector<NodeName>;  // The hosts of the database that has the name, if any.
  std::string name;
};

}  // namespace neap::control
