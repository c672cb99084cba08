#include "redis/slot_map.h"

#include <algorithm>

namespace neap::redis {
namespace {

HashSlot LastOf(const SlotMap::Stretch& stretch) { return stretch.slots.last; }

}  // namespace

SlotMap::SlotMap(std::vector<SlotSet> slots) : slots_(std::move(slots)) {
  for (PartitionIndex partition = 0; partition < slots_.size(); ++partition) {
    for (const SlotRange range : slots_[partition].ranges) stretches_.push_back({range, partition});
  }
  std::ranges::sort(stretches_, {}, LastOf);
}

std::shared_ptr<const SlotMap> SlotMap::OfOnePartition() {
  static const auto map = std::make_shared<const SlotMap>(std::vector{SlotSet::All()});
  return map;
}

PartitionIndex SlotMap::OwnerOf(HashSlot slot) const {
  const auto found = std::ranges::lower_bound(stretches_, slot, {}, LastOf);
  return found == stretches_.end() ? 0 : found->partition;
}

}  // namespace neap::redis
