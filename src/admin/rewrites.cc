#include "admin/rewrites.h"

#include <algorithm>

namespace neap::admin {
namespace {

// A page comes from the host's disk.
constexpr Duration kPageCall = 10s;
constexpr std::size_t kHostsAtOnce = 32;

}  // namespace

Task<Result<std::vector<NodeName>>> VisitRewrites(
    Cluster& cluster, std::string db, std::function<void(const host::RecordedRewrite&)> visit) {
  const std::vector<NodeName> hosts = cluster.Names(catalog::Role::kHost);
  std::vector<NodeName> missing;
  std::string reason = "the cluster has no hosts";
  const auto read = [&](std::size_t i) -> Task<Result<>> {
    for (std::optional<std::uint64_t> next = 0; next;) {
      const auto page = co_await cluster.Call(hosts[i], host::ListRewrites{db, *next}, kPageCall);
      if (!page) {
        missing.push_back(hosts[i]);
        reason = page.error().message;
        break;
      }
      std::ranges::for_each(page->rows, std::ref(visit));
      next = page->next;
    }
    co_return {};
  };
  NEAP_CO_TRY(co_await ForEach(hosts.size(), kHostsAtOnce, read));
  if (missing.size() == hosts.size()) {
    co_return Fail(ErrorKind::kUnavailable, "no host gave its record: {}", reason);
  }
  std::ranges::sort(missing);
  co_return missing;
}

}  // namespace neap::admin
