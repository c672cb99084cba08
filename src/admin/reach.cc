#include "admin/reach.h"

#include <algorithm>

namespace neap::admin {
namespace {

// After a power loss every database ails, and the fleet has connections enough to make.
constexpr std::size_t kMostDatabases = 16;

std::map<NodeName, std::set<NodeName>> PeersToTry(const Survey& survey) {
  std::vector<const DatabaseView*> ailing;
  for (const DatabaseView& view : survey.databases) {
    if (view.Ailing()) ailing.push_back(&view);
  }
  std::ranges::partition(ailing, [](const DatabaseView* view) { return !view->serving(); });
  ailing.resize(std::min(ailing.size(), kMostDatabases));

  std::map<NodeName, std::set<NodeName>> peers;
  for (const DatabaseView* view : ailing) {
    std::set<NodeName> present;
    for (const catalog::Holder& holder : view->record.holders) present.insert(holder.host);
    for (const NodeName& host : view->away) present.erase(host);
    for (const NodeName& host : present) {
      peers[host].insert(present.begin(), present.end());
      peers[host].erase(host);
    }
  }
  return peers;
}

}  // namespace

Task<> CheckReach(Cluster& cluster, Survey& survey) {
  const auto peers = PeersToTry(survey);
  (void)co_await ForEach(survey.hosts.size(), kCallsAtOnce, [&](std::size_t i) -> Task<Result<>> {
    HostView& host = survey.hosts[i];
    const auto its = peers.find(host.node.name);
    if (its == peers.end()) co_return {};
    const host::CheckReach check{{its->second.begin(), its->second.end()}};
    host.reach = (co_await cluster.Call(host.node.name, check, host::CheckReach::kLimit + 1s))
                     .value_or(host::Reach{});
    co_return {};
  });
}

}  // namespace neap::admin
