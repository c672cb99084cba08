#include "host/reports/traffic.h"

#include <algorithm>
#include <tuple>

namespace neap::host {
namespace {

constexpr std::size_t kSharesAtOnce = 512;

}  // namespace

Task<> VisitShares(io::Runtime& runtime, const tenancy::Shares& shares,
                   std::function<void(const std::string&, DbId, tenancy::Share&)> visit) {
  const std::vector all(shares.all().begin(), shares.all().end());
  for (std::size_t visited = 0; const auto& [tenant, share] : all) {
    visit(tenant.first, tenant.second, *share);
    if (++visited % kSharesAtOnce == 0) co_await io::Yield(runtime);
  }
}

void KeepBusiest(std::vector<NamedTraffic>& all, std::size_t most) {
  const auto end = all.begin() + static_cast<std::ptrdiff_t>(std::min(most, all.size()));
  std::ranges::partial_sort(all, end, [](const NamedTraffic& a, const NamedTraffic& b) {
    return std::tie(b.traffic.work_ns, b.connections, a.name) <
           std::tie(a.traffic.work_ns, a.connections, b.name);
  });
  all.erase(end, all.end());
}

Task<Result<TrafficReport>> Watch(io::Runtime& runtime, const tenancy::Shares& shares,
                                  WatchTraffic request) {
  if (request.time <= 0s || request.time > WatchTraffic::kLongest)
    co_return Fail(ErrorKind::kInvalid, "the time to watch for is out of range");
  // Holding a share keeps it from being forgotten, and from starting again at zero.
  absl::flat_hash_map<std::shared_ptr<tenancy::Share>, tenancy::Traffic> before;
  const Uptime began = runtime.Now();
  co_await VisitShares(runtime, shares, [&](const std::string&, DbId id, tenancy::Share&) {
    if (const auto share = shares.Find(id)) before[share] = share->AllTraffic();
  });
  co_await io::Sleep(runtime, std::max(began + request.time - runtime.Now(), Duration{}));
  TrafficReport report{runtime.Now() - began};
  co_await VisitShares(runtime, shares, [&](const std::string& name, DbId, tenancy::Share& share) {
    tenancy::Traffic traffic = share.AllTraffic();
    if (const auto found = before.find(&share); found != before.end())
      traffic = traffic.Since(found->second);
    if (share.connections + traffic.requests + traffic.work_ns == 0) return;
    report.all.connections += share.connections;
    report.all.traffic.Add(traffic);
    report.busiest.push_back({name, share.connections, std::move(traffic)});
  });
  KeepBusiest(report.busiest, request.most_tenants);
  co_return report;
}

}  // namespace neap::host
