// engine/slot_use.h: which hash slots one command, script or MULTI block has used.
#pragma once

#include <optional>
#include <string_view>

#include "base/slots.h"

namespace neap::engine {

struct SlotUse {
  void AddKey(std::string_view key) {
    const HashSlot slot = SlotOf(key);
    if (!first) first = slot;
    several = several || slot != first;
  }

  std::optional<HashSlot> first;
  bool several = false;  // It has named a key of some other slot too.
  bool ranged = false;   // It has read or deleted a range of keys, which may be of any slots.
};

}  // namespace neap::engine
