// host/shards/destinations.h: which shards of a host each message from outside is for.
//
// One that is not listed is taken by the loop that it comes to. So list every call whose answer
// rests on a replica: from another shard, "there is none here" would be false.
#pragma once

#include <optional>
#include <vector>

#include "rpc/channel.h"

namespace neap::host {

struct Destination {
  enum class Way : std::uint8_t {
    kAlone,
    kWithIdleChannel,  // From the main loop, which should not carry all the files that follow.
    kWithChannel,      // Its handler goes on using that.
  };

  // The one database that a message is about, if there is one.
  std::optional<DbId> (*about)(const Bytes& message) = nullptr;
  Way way = Way::kAlone;
  // Otherwise every shard is asked, and this makes one reply of theirs. It may be null.
  Result<Bytes> (*merge)(const Bytes& message, const std::vector<Result<Bytes>>& replies,
                         Format format) = nullptr;
};

[[nodiscard]] const Destination* DestinationOf(rpc::Type type);

}  // namespace neap::host
