#include "admin/hot_partitions.h"

#include <map>
#include <set>

#include "control/cpu_use.h"

namespace neap::admin {

Task<std::vector<HotPartition>> FindHotPartitions(Cluster& cluster,
                                                  const std::vector<DatabaseView>& views) {
  std::map<NodeName, std::set<DbId>> led;
  for (const DatabaseView& view : views) {
    if (view.record.partition && view.serving())
      led[view.record.config.primary].insert(view.record.id);
  }
  std::vector<HotPartition> hot;
  std::ignore = co_await ForEach(led.size(), kCallsAtOnce, [&](std::size_t i) -> Task<Result<>> {
    const auto& [primary, ids] = *std::next(led.begin(), static_cast<std::ptrdiff_t>(i));
    const auto use = co_await cluster.Call(primary, control::GetCpuUse{});
    if (!use || use->hot_for == Duration::zero()) co_return {};
    for (const auto& [id, cores] : use->busiest) {
      if (cores < control::kSplitCores || !ids.contains(id)) continue;
      if (const auto slots = co_await cluster.Call(primary, host::SampleSlots{id}))
        hot.push_back({id, cores, *slots});
    }
    co_return {};
  });
  co_return hot;
}

}  // namespace neap::admin
