// engine/owned_slots.h: a partition logs no key that belongs to another, and keeps none for long.
#pragma once

#include <string_view>

#include "base/result.h"
#include "engine/context.h"

namespace neap::engine {

// For a partition's encoded writes, at the moment that they would be logged. Tenants' commands have
// been checked already, so this catches other writers, and slots that have left since.
[[nodiscard]] Result<> CheckOwned(const Context& context, std::string_view writes);

// Those that it owns, and any that it is ceding. An ordinary database keeps all.
[[nodiscard]] SlotSet KeptSlots(const Context& context);
// For a rewrite of such a slice. Members go as orphans instead, since their keys show no slot.
[[nodiscard]] bool MustDropForeignKeys(const Context& context, FamilyIndex family,
                                       const schedule::SliceState& slice);

}  // namespace neap::engine
