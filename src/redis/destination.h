// redis/destination.h: which partitions a step is for, going by its words alone.
//
// It is only a guess. The partition checks each key that is really used: see redis/slot_check.h.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/slots.h"
#include "redis/signature.h"

namespace neap::redis {

struct Destination {
  enum class Kind : std::uint8_t {
    kSlot,
    // It names no key, so it goes to the first partition. A script may be sent on from there.
    kFirst,
    kAll,  // See redis/spanning.h.
  };

  Kind kind = Kind::kFirst;
  HashSlot slot = 0;
};

// The step must be well formed.
[[nodiscard]] Destination DestinationOf(Args args);
// Of a MULTI block with these encoded steps. It is never kAll.
[[nodiscard]] Destination DestinationOfBlock(std::string_view steps);

// The keys of a command that says how many it has, as EVAL does. None for any other.
[[nodiscard]] Args CountedKeys(const Signature& signature, Args args);
// Those, or the streams of XREAD and XREADGROUP.
[[nodiscard]] Args MovableKeys(const Signature& signature, Args args);
[[nodiscard]] bool HasMovableKeys(const Signature& signature);
// The signature's, or those that follow a subcommand.
[[nodiscard]] KeyPositions FixedKeys(const Signature& signature);

}  // namespace neap::redis
