// engine/outbox_mark.h: what the engine knows of a partition's outbox. See redis/pubsub/outbox.h.
#pragma once

#include <string_view>

#include "engine/writes.h"

namespace neap::engine {

// The keys of its messages, in the hidden family, begin with this.
inline constexpr char kOutboxMark = 'p';

[[nodiscard]] inline bool AddsToOutbox(std::string_view writes, FamilyIndex hidden) {
  while (!writes.empty()) {
    const Write write = TakeWrite(writes);
    if (write.family == hidden && !write.entry.tombstone &&
        write.entry.key.starts_with(kOutboxMark))
      return true;
  }
  return false;
}

}  // namespace neap::engine
