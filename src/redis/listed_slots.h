// redis/listed_slots.h: whose keys a host lists and counts for a cluster client.
//
// That client asks every shard and adds up the answers, so each slot must be some host's. A host
// leaves one out only if it has just found that another host is named as its primary.
#pragma once

#include <string_view>

#include "redis/backend.h"

namespace neap::redis {

struct Session;

// As far as this host has heard. All, if there is only one partition.
[[nodiscard]] SlotSet SlotsLedHere(Tenant& tenant);

// For a step that goes to all partitions, by its first word. It waits while some slots are no
// host's, as in a split, and fails if that lasts.
Task<Result<SlotSet>> ListedSlots(Session& session, std::string_view step);

}  // namespace neap::redis
