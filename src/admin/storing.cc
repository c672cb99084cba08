#include "admin/storing.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/catalog_loss.h"
#include "admin/waiting.h"
#include "catalog/layout.h"

namespace neap::admin {
namespace {

using catalog::ClusterSettings;

using Recalls = std::function<bool(const host::ClusterReport&)>;

constexpr std::size_t kHostsAskedFirst = 8;
constexpr Duration kAskingPause = 20ms;
constexpr Duration kRoundPause = 200ms;
// Long enough for a restart. Hosts that are down for longer may be so on purpose.
constexpr Duration kStoringLimit = 10s;

Task<Result<>> CheckStoredNow(Cluster& cluster, const catalog::Database& record) {
  NEAP_CO_LET(const DatabaseView view, co_await ViewNow(cluster, record.id));
  co_return CheckStored(view, record.version);
}

Task<Result<>> AwaitRecalledBy(Cluster& cluster, NodeName host, const Recalls& recalls) {
  for (;; co_await io::Sleep(cluster.runtime(), kAskingPause)) {
    NEAP_CO_LET(const host::ClusterReport report,
                co_await cluster.Call(host, host::DescribeCluster{}));
    if (!report.unsaved && recalls(report)) co_return {};
  }
}

// One host is enough, since a rebuild asks them all and takes the latest version.
Task<Result<>> AwaitRecalled(Cluster& cluster, Recalls recalls, NodeName except = {}) {
  io::Runtime& runtime = cluster.runtime();
  std::vector<NodeName> hosts = cluster.Names(catalog::Role::kHost);
  std::erase_if(hosts, [&](const NodeName& host) {
    return host == except || cluster.directory().Find(host) == nullptr;
  });
  if (hosts.empty()) co_return {};  // There would be nothing to rebuild.
  const Uptime deadline = runtime.Now() + std::min(kStoringLimit, cluster.patience());
  for (bool stored = false; runtime.Now() < deadline; co_await io::Sleep(runtime, kRoundPause)) {
    for (std::size_t first = 0, end = 0; end < hosts.size(); first = end) {
      end = std::min(hosts.size(), std::max(kHostsAskedFirst, 4 * first));
      (void)co_await ForEach(end - first, kCallsAtOnce, [&](std::size_t i) -> Task<Result<>> {
        const Result<> one = co_await io::WithTimeout(
            runtime, kQuickCall, AwaitRecalledBy(cluster, hosts[first + i], recalls));
        stored |= one.has_value();
        co_return {};
      });
      if (stored) co_return {};
    }
    cluster.Report("waiting for a host to store the change");
  }
  co_return Fail(ErrorKind::kUnknown,
                 "it is recorded, and takes effect when the hosts hear of it. None has stored it "
                 "yet, so losing the catalog would undo it. Run this again once a host is up");
}

}  // namespace

Result<> CheckStored(const DatabaseView& view, std::uint64_t version) {
  const catalog::Database& record = view.record;
  std::vector<NodeName> witnesses =
      record.config.in_sync.empty() ? record.wanted : record.config.in_sync;
  const auto erased = [&](const NodeName& host) { return !Holds(record, host); };
  const auto stored = [&](const NodeName& host) {
    if (record.dropped) return erased(host);
    const auto replica = view.replicas.find(host);
    return !view.Unseen(host) && replica != view.replicas.end() &&
           replica->second.HasStored(version);
  };
  if (std::ranges::any_of(witnesses, stored) || std::ranges::all_of(witnesses, erased)) return {};
  std::erase_if(witnesses, erased);
  return NotYet(
      "{}: it is recorded, and takes effect when {} hears of it. Until then, losing the catalog "
      "would undo it",
      record.name, fmt::join(witnesses, " or "));
}

Task<Result<>> AwaitStored(Cluster& cluster, catalog::Database record) {
  co_return co_await cluster.Persevere([&] { return CheckStoredNow(cluster, record); });
}

Task<Result<>> AwaitNodeStored(Cluster& cluster, NodeName name) {
  const std::string key = catalog::layout::NodeKey(name);
  NEAP_CO_LET(const auto value,
              co_await cluster.Persevere([&] { return cluster.catalog().consensus().Get(key); }));
  if (!value) co_return Fail(ErrorKind::kInvalid, "the catalog was lost meanwhile");
  NEAP_CO_LET(const auto node,
              catalog::layout::FromValue<std::optional<catalog::Node>>(key, *value));
  const std::uint64_t version = node ? node->version : 0;
  const Recalls recalls = [&](const host::ClusterReport& report) {
    const auto recalled = std::ranges::find(report.nodes, name, &catalog::Node::name);
    return recalled != report.nodes.end() && recalled->version >= version;
  };
  co_return co_await AwaitRecalled(cluster, recalls, node && !node->removed ? "" : name);
}

Task<Result<>> CheckAllHeard(catalog::Catalog& catalog) {
  NEAP_CO_LET(const std::set<std::string> reserved, co_await catalog.ReservedNames());
  if (!reserved.contains(catalog::kEveryName)) co_return {};
  co_return Fail(ErrorKind::kInvalid,
                 "a host that the rebuild has not heard from may have newer settings. Run `neap "
                 "catalog rebuild` again first, with every host up or with --accept-loss");
}

Task<Result<>> CheckSettingsNotLost(Cluster& cluster) {
  NEAP_CO_TRY(co_await CheckNotLost(cluster));
  NEAP_CO_LET(const bool stored,
              co_await cluster.Persevere([&] { return cluster.catalog().HasSettings(); }));
  if (stored)
    co_return co_await cluster.Persevere([&] { return CheckAllHeard(cluster.catalog()); });
  const Recalled recalled = co_await RecallDirectory(cluster);
  if (recalled.heard.empty()) {
    co_return Fail(ErrorKind::kInvalid,
                   "the catalog has no settings, and no host answers to say whether they were "
                   "lost. Start the hosts first");
  }
  if (recalled.settings == cluster.directory().settings()) co_return {};
  co_return Fail(ErrorKind::kInvalid,
                 "the catalog has lost the cluster's settings. Run `neap catalog rebuild` first");
}

Task<Result<ClusterSettings>> StoreSettings(Cluster& cluster, SettingsWrite write) {
  NEAP_CO_TRY(co_await CheckSettingsNotLost(cluster));
  NEAP_CO_LET(ClusterSettings settings, co_await cluster.Persevere(write));
  NEAP_CO_TRY(co_await AwaitRecalled(cluster, [&](const host::ClusterReport& report) {
    return report.settings == settings || report.settings.version > settings.version;
  }));
  co_return settings;
}

}  // namespace neap::admin
