// admin/new_children.h: what a report makes of the splits that are under way as it is gathered.
#pragma once

#include <cstdint>
#include <vector>

#include "admin/cluster.h"
#include "admin/whole_view.h"

namespace neap::admin {

// In the map of a first partition. Any other record has one.
[[nodiscard]] std::uint32_t CountPlaces(const catalog::Database& record);

// Whether `earlier` has a lower number, and some of the child's slots in its record.
[[nodiscard]] bool ListsSlotsOf(const catalog::Database& earlier, const catalog::Database& child);
// Whether it serves them too, and so has not ceded them.
[[nodiscard]] bool ServesSlotsOf(const DatabaseView& earlier, const catalog::Database& child);

// Without the children that have yet to get their slots, which no tenant is waiting for.
[[nodiscard]] std::vector<const DatabaseView*> WithSlots(const WholeView& whole);

// A view may have a later record than `listed`, with more places in its map. This views the
// children in those, which would otherwise pass for lost.
Task<std::vector<DatabaseView>> ViewNewChildren(Cluster& cluster, std::uint32_t listed,
                                                catalog::Database first);

}  // namespace neap::admin
