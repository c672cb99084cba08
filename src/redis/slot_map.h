// redis/slot_map.h: which partition has each slot, as a host last heard. It may be out of date.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/slots.h"

namespace neap::redis {

using PartitionIndex = std::uint32_t;

class SlotMap {
 public:
  struct Stretch {
    SlotRange slots;
    PartitionIndex partition = 0;
  };

  // By partition. One that is being split off has none yet.
  explicit SlotMap(std::vector<SlotSet> slots);
  // An ordinary database's.
  [[nodiscard]] static std::shared_ptr<const SlotMap> OfOnePartition();

  [[nodiscard]] PartitionIndex OwnerOf(HashSlot slot) const;
  [[nodiscard]] const std::vector<SlotSet>& slots() const { return slots_; }
  // In the order of their slots.
  [[nodiscard]] const std::vector<Stretch>& stretches() const { return stretches_; }

 private:
  std::vector<SlotSet> slots_;
  std::vector<Stretch> stretches_;
};

}  // namespace neap::redis
