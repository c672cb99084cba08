#include "admin/storing.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/waiting.h"

namespace neap::admin {
namespace {

using catalog::ClusterSettings;

// One that stores the settings is enough, since a rebuild takes the newest.
constexpr std::size_t kHostsAsked = 8;
constexpr Duration kAskingPause = 20ms;

Task<Result<>> CheckStoredNow(Cluster& cluster, const catalog::Database& record) {
  NEAP_CO_LET(const DatabaseView view, co_await ViewNow(cluster, record.id));
  co_return CheckStored(view, record.version);
}

Task<Result<>> CheckSettingsNotLost(Cluster& cluster) {
  NEAP_CO_LET(const bool stored,
              co_await cluster.Persevere([&] { return cluster.catalog().HasSettings(); }));
  if (stored) co_return {};
  const Recalled recalled = co_await RecallDirectory(cluster);
  if (!recalled.answered) {
    co_return Fail(ErrorKind::kInvalid,
                   "the catalog has no settings, and no host answers to say whether they were "
                   "lost. Start the hosts first");
  }
  NEAP_CO_LET(const bool lost, co_await ShowsLoss(cluster, recalled));
  if (!lost && recalled.settings == cluster.directory().settings()) co_return {};
  co_return Fail(ErrorKind::kInvalid,
                 "the catalog has lost the cluster's settings. Run `neap catalog rebuild` first");
}

Task<Result<>> AwaitRecalled(Cluster& cluster, NodeName host, const ClusterSettings& settings) {
  for (;; co_await io::Sleep(cluster.runtime(), kAskingPause)) {
    NEAP_CO_LET(const host::ClusterReport report,
                co_await cluster.Call(host, host::DescribeCluster{}));
    if (report.settings == settings || report.settings.version > settings.version) co_return {};
  }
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

Task<Result<ClusterSettings>> StoreSettings(Cluster& cluster, SettingsWrite write) {
  NEAP_CO_TRY(co_await CheckSettingsNotLost(cluster));
  NEAP_CO_LET(ClusterSettings settings, co_await cluster.Persevere(write));
  std::vector<NodeName> hosts = cluster.Names(catalog::Role::kHost);
  hosts.resize(std::min(hosts.size(), kHostsAsked));
  (void)co_await ForEach(
      hosts.size(), kHostsAsked,
      [&](std::size_t i) {
        return io::WithTimeout(cluster.runtime(), kQuickCall,
                               AwaitRecalled(cluster, hosts[i], settings));
      },
      AfterFailure::kGoOn);
  co_return settings;
}

}  // namespace neap::admin
