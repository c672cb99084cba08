// host/shards/destinations.h: which shards of a host each message from outside is for.
//
// Every message that a host takes is listed, since no default is safe: from the wrong loop, "there
// is no such replica here" would be false.
#pragma once

#include <optional>
#include <vector>

#include "rpc/channel.h"

namespace neap::host {

struct Destination {
  enum class To : std::uint8_t {
    kUnlisted,
    kAnyLoop,  // The one that it comes to.
    kMainLoop,
    kShards,  // The rest says which.
  };
  enum class Way : std::uint8_t {
    kAlone,
    kWithIdleChannel,  // From the main loop, which should not carry all the files that follow.
    kWithChannel,      // Its handler goes on using that.
  };

  To to = To::kUnlisted;
  // The one database that a message is about, if there is one.
  std::optional<DbId> (*about)(const Bytes& message) = nullptr;
  Way way = Way::kAlone;
  // Otherwise every shard is asked, and this makes one reply of theirs. It may be null.
  Result<Bytes> (*merge)(const Bytes& message, const std::vector<Result<Bytes>>& replies,
                         Format format) = nullptr;
};

[[nodiscard]] const Destination& DestinationOf(rpc::Type type);
// Fails a check if one of them is for a message that is not listed.
void CheckListed(const rpc::Handlers& handlers);

}  // namespace neap::host
