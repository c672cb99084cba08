#include "insight/shortages.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "base/units.h"

namespace neap::insight {
namespace {

using tenancy::Shortage;
using tenancy::Want;

struct Case {
  const admin::HostView* host;
  const Shortage* shortage;
};

// The tenant that holds the most of that host's memory, among those that it reports.
std::string Greediest(const Case& worst) {
  const std::vector<Shortage>& all = worst.host->report->shortages;
  const Shortage& most = *std::ranges::max_element(all, {}, &Shortage::held_bytes);
  if (most.tenant == worst.shortage->tenant) return "";
  return fmt::format(", {} of it by {}", FormatSize(most.held_bytes), most.tenant);
}

Finding Describe(const Case& worst) {
  const auto& [tenant, want, waits, refusals, ago, held_bytes] = *worst.shortage;
  const auto finding = [&](std::string topic, std::string_view cause, std::string remedy) {
    return Finding{refusals > 0 ? Severity::kWarning : Severity::kNote, std::move(topic),
                   fmt::format("{} is held back on {}: {}. Requests refused: {}; made to wait: {}; "
                               "the last {} ago.",
                               tenant, worst.host->node.name, cause, refusals, waits,
                               FormatDuration(std::chrono::ceil<std::chrono::seconds>(ago))),
                   std::move(remedy)};
  };
  switch (want) {
    case Want::kMemory:
      return finding("tenant_memory",
                     fmt::format("it used up its share of the memory for requests and replies, and "
                                 "now holds {}",
                                 FormatSize(held_bytes)),
                     "Its clients should read their replies, finish their transactions, and send "
                     "large requests on fewer connections at once.");
    case Want::kHostsMemory:
      return finding(
          "host_memory",
          fmt::format("other tenants left it too little memory for large requests. {} is "
                      "in use{}",
                      FormatSize(worst.host->report->tenants.buffered_bytes), Greediest(worst)),
          "Have its clients use another host, or run `neap db move`.");
    case Want::kConnections:
      return finding("tenant_connections", "it has as many connections as its share allows",
                     "Its clients should share connections, or spread over more hosts. If `neap "
                     "doctor` says that the host may open too few files, raise that limit.");
    case Want::kTime:
      return finding("tenant_time", "it asks for more than its share of the host's time",
                     fmt::format("Nothing, unless it needs more: then run `neap db move {}` to a "
                                 "quieter host.",
                                 tenant));
    case Want::kOperations:
      break;
  }
  return finding("tenant_rate", "it is at its limit on operations",
                 fmt::format("If that is too low, run `neap db set {} --max-ops`.", tenant));
}

}  // namespace

std::vector<Finding> FindShortages(const std::vector<admin::HostView>& hosts,
                                   std::string_view only) {
  std::map<Want, std::vector<Case>> by_want;
  for (const admin::HostView& host : hosts) {
    if (!host.report) continue;
    for (const Shortage& shortage : host.report->shortages) {
      if (only.empty() || shortage.tenant == only)
        by_want[shortage.want].push_back({&host, &shortage});
    }
  }
  std::vector<Finding> findings;
  for (auto& [want, cases] : by_want) {
    std::ranges::sort(cases, std::greater(), [](const Case& each) {
      return std::pair(each.shortage->refusals, each.shortage->waits);
    });
    Finding& finding = findings.emplace_back(Describe(cases.front()));
    for (const Case& each : cases) {
      const std::string& tenant = each.shortage->tenant;
      if (std::ranges::count(finding.names, tenant) == 0) finding.names.push_back(tenant);
    }
  }
  return findings;
}

}  // namespace neap::insight
