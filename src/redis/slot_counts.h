// redis/slot_counts.h: how many commands a partition has run for each hash slot.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/slots.h"

namespace neap::redis {

// Several desks may add to it at once.
class SlotCounts {
 public:
  void Add(HashSlot slot) { counts_.at(slot).fetch_add(1, std::memory_order_relaxed); }
  [[nodiscard]] std::uint32_t Of(HashSlot slot) const {
    return counts_.at(slot).load(std::memory_order_relaxed);
  }

 private:
  std::array<std::atomic<std::uint32_t>, kHashSlots> counts_{};
};

}  // namespace neap::redis
