#include "admin/serving_together.h"

#include <algorithm>
#include <map>

#include "admin/deputies.h"
#include "admin/waiting.h"

namespace neap::admin {
namespace {

using Views = std::map<DbId, DatabaseView>;

constexpr std::size_t kReadsAtOnce = 512;
constexpr Duration kRoundPause = 100ms;
// With none that has begun to serve.
constexpr Duration kQuietLimit = 3s;

Task<Views> ReadRecords(Cluster& cluster, const std::vector<DbId>& ids) {
  Views views;
  (void)co_await ForEach(ids.size(), kReadsAtOnce, [&](std::size_t i) -> Task<Result<>> {
    NEAP_CO_LET(catalog::Database record, co_await cluster.catalog().Get(ids[i]));
    views[ids[i]] = {.record = std::move(record), .in_catalog = true};
    co_return {};
  });
  co_return views;
}

Task<> AskHolders(Deputies& deputies, Views& views) {
  std::map<NodeName, std::vector<DbId>> held;
  for (const auto& [id, view] : views) {
    for (const catalog::Holder& holder : view.record.holders) held[holder.host].push_back(id);
  }
  deputies.Appoint(held.size());
  (void)co_await ForEach(held.size(), deputies.AtOnce(), [&](std::size_t) -> Task<Result<>> {
    auto next = held.extract(held.begin());
    host::DescribeReplicas question{std::move(next.mapped()), /*with_records=*/true};
    auto reports = co_await deputies.Call(next.key(), std::move(question), kQuietLimit);
    if (!reports) co_return {};
    for (host::ReplicaReport& report : *reports) {
      const auto found = views.find(report.id);
      if (found == views.end()) continue;
      DatabaseView& view = found->second;
      if (report.record && report.record->version > view.record.version)
        view.record = *report.record;
      view.replicas[next.key()] = std::move(report);
    }
    co_return {};
  });
}

bool Serves(const DatabaseView& view) {
  const auto heard = [&](const catalog::Holder& holder) {
    return view.replicas.contains(holder.host);
  };
  return StillThere(view.record) && std::ranges::all_of(view.record.holders, heard) &&
         Outstanding(view).empty();
}

}  // namespace

Task<> AwaitServingTogether(Cluster& cluster, std::vector<DbId> ids,
                            std::function<void(catalog::Database)> serves) {
  io::Runtime& runtime = cluster.runtime();
  const Duration limit = std::min(kQuietLimit, cluster.patience());
  Deputies deputies(cluster);
  for (Uptime news = runtime.Now(); !ids.empty() && runtime.Now() - news < limit;) {
    Views views = co_await ReadRecords(cluster, ids);
    co_await AskHolders(deputies, views);
    std::erase_if(views, [](const auto& each) { return !Serves(each.second); });
    std::erase_if(ids, [&](DbId id) { return views.contains(id); });
    for (auto& [id, view] : views) serves(std::move(view.record));
    if (!views.empty()) news = runtime.Now();
    if (!ids.empty()) co_await io::Sleep(runtime, kRoundPause);
  }
}

}  // namespace neap::admin
