#include "admin/unseen_service.h"

#include <algorithm>

namespace neap::admin {
namespace {

// Other addresses can be listened on by machines that they don't lead to.
bool HasStopped(Cluster& cluster, const catalog::Node& host) {
  return host.peer.starts_with("127.") &&
         cluster.network().Listen(host.peer, io::Audience::kMembers, [](auto /*caller*/) {});
}

}  // namespace

bool CouldServeUnseen(const DatabaseView& view) {
  const std::vector<NodeName>& in_sync = view.record.config.in_sync;
  const auto away = [&](const NodeName& host) { return std::ranges::count(view.away, host) > 0; };
  return in_sync.size() > 1 && std::ranges::all_of(in_sync, away);
}

bool MayHaveGoneOn(const DatabaseView& shown, const DatabaseView& now) {
  return CouldServeUnseen(now) &&
         !(CouldServeUnseen(shown) && now.record.config.in_sync == shown.record.config.in_sync);
}

std::vector<catalog::Node> MayBeServing(Cluster& cluster, const DatabaseView& view) {
  if (!CouldServeUnseen(view)) return {};
  std::vector<catalog::Node> hosts;
  for (const NodeName& name : view.record.config.in_sync) {
    hosts.push_back(cluster.FindHost(name).value_or(catalog::Node{.name = name}));
    if (HasStopped(cluster, hosts.back())) return {};
  }
  return hosts;
}

std::vector<catalog::Node> MayBeServing(Cluster& cluster, const Survey& survey) {
  std::vector<catalog::Node> hosts;
  for (const HostView& host : survey.hosts) {
    if (!host.report && !HasStopped(cluster, host.node)) hosts.push_back(host.node);
  }
  if (hosts.size() < 2) hosts.clear();
  return hosts;
}

}  // namespace neap::admin
