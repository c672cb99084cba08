#include "engine/owned_slots.h"

#include "engine/writes.h"

namespace neap::engine {

Result<> CheckOwned(const Context& context, std::string_view writes) {
  const FamilyIndex hidden = context.settings.hidden_family();
  while (!writes.empty()) {
    const Write write = TakeWrite(writes);
    if (write.family == hidden || write.deletes_range) continue;
    if (const HashSlot slot = SlotOf(write.entry.key); !context.slots()->Contains(slot)) {
      return Fail(ErrorKind::kUnavailable, "slot {} belongs to another partition", slot);
    }
  }
  return {};
}

SlotSet KeptSlots(const Context& context) {
  if (context.slots() == nullptr) return SlotSet::All();
  return context.slots()->With(context.manifest.cession.value_or(Cession{}).slots);
}

bool MustDropForeignKeys(const Context& context, FamilyIndex family,
                         const schedule::SliceState& slice) {
  return context.VisibleSlots(family) != nullptr &&
         context.MayHoldForeignKeys(slice.purged_through);
}

}  // namespace neap::engine
