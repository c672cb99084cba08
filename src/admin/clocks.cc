#include "admin/clocks.h"

#include <algorithm>
#include <map>

#include "admin/waiting.h"
#include "catalog/machines.h"
#include "clock/reading.h"
#include "host/api.h"

namespace neap::admin {
namespace {

constexpr std::size_t kEnoughClocks = 3;
constexpr std::size_t kAskedAtOnce = 5;

// How far each clock is ahead of the command's.
class Leads {
 public:
  explicit Leads(Cluster& cluster)
      : cluster_(cluster),
        one_machine_(catalog::WhollyOnOneMachine(cluster.nodes(), cluster.catalog().consensus(),
                                                 cluster.runtime().format())) {
    if (one_machine_ && cluster.Names(catalog::Role::kHost).size() > 1) leads_[""] = 0s;
  }

  // The command's clock, without any step that it has taken since this was made.
  [[nodiscard]] Instant Now() const { return began_ + (cluster_.runtime().Now() - began_uptime_); }
  [[nodiscard]] bool Wants(const NodeName& host) const {
    return leads_.size() < kEnoughClocks && !leads_.contains(ClockOf(host));
  }
  Task<> Ask(std::vector<NodeName> hosts) {
    const Instant asked = Now();
    const auto reports = co_await cluster_.CallAll(hosts, host::DescribeHost{});
    for (std::size_t i = 0; i < hosts.size(); ++i) {
      if (reports[i]) leads_.emplace(ClockOf(hosts[i]), reports[i]->wall_time - asked);
    }
  }
  [[nodiscard]] std::vector<Duration> Sorted() const {
    std::vector<Duration> sorted;
    sorted.reserve(leads_.size());
    for (const auto& [clock, lead] : leads_) sorted.push_back(lead);
    std::ranges::sort(sorted);
    return sorted;
  }

 private:
  [[nodiscard]] std::string ClockOf(const NodeName& host) const {
    const auto node = cluster_.nodes().find(host);
    return one_machine_ || node == cluster_.nodes().end() ? host : MachineOf(node->second);
  }

  Cluster& cluster_;
  bool one_machine_;
  Instant began_ = cluster_.runtime().WallTime();
  Uptime began_uptime_ = cluster_.runtime().Now();
  std::map<std::string, Duration> leads_;
};

}  // namespace

Task<Result<Instant>> CommonTime(Cluster& cluster, std::vector<NodeName> first) {
  const std::vector<NodeName> hosts = cluster.Names(catalog::Role::kHost);
  Leads leads(cluster);
  co_await leads.Ask(first);
  for (auto next = hosts.begin(); next != hosts.end();) {
    std::vector<NodeName> some;
    for (; next != hosts.end() && some.size() < kAskedAtOnce; ++next) {
      if (leads.Wants(*next) && std::ranges::count(first, *next) == 0) some.push_back(*next);
    }
    co_await leads.Ask(std::move(some));
  }
  const std::vector<Duration> sorted = leads.Sorted();
  if (sorted.size() < (hosts.size() == 1 ? 1 : 2)) {
    co_return NotYet(
        "cannot tell the time: too few machines' hosts answer, so nothing is recorded");
  }
  if (sorted.size() == 2 && sorted[1] - sorted[0] >= clock::kSlack) {
    co_return NotYet("cannot tell the time: only two clocks can be read, and they differ");
  }
  co_return leads.Now() + sorted[sorted.size() / 2];
}

}  // namespace neap::admin
