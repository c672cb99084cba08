// admin/hot_partitions.h: finds the partitions that keep their hosts hot, and their busiest slots.
#pragma once

#include <vector>

#include "admin/cluster.h"
#include "admin/database_view.h"
#include "host/reports/slot_samples.h"

namespace neap::admin {

struct HotPartition {
  DbId id{};
  double cores = 0;  // Of its primary's loop.
  host::SlotSample slots;
};

// From format 6. It leaves out those whose primary does not answer.
Task<std::vector<HotPartition>> FindHotPartitions(Cluster& cluster,
                                                  const std::vector<DatabaseView>& views);

}  // namespace neap::admin
