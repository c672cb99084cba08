#include "control/hot_hosts.h"

#include <algorithm>

namespace neap::control {
namespace {

// Repair waits meanwhile.
constexpr Duration kAskLimit = 1s;
// Beside a hot host's peers, so many others are asked, picked at random.
constexpr std::size_t kStrangers = 12;
constexpr Duration kRetryAfter = 5s;
// However its load swings, a database is disturbed no more often.
constexpr Duration kBetweenMoves = 5min;
constexpr Duration kBetweenSplits = 20s;

}  // namespace

void HotHosts::OnHot(HostIndex host) {
  if (runtime_.Now() < ignored_until_[host]) return;
  ignored_until_[host] = Uptime::max();
  waiting_.push_back(host);
}

Task<Relief> HotHosts::PlanNext() {
  const HostIndex hot = waiting_.front();
  waiting_.pop_front();
  const std::vector<HostIndex> hosts = HostsAround(hot);
  co_await Ask(hosts);
  ReviewSteps();
  HostCores targets;
  for (const HostIndex host : hosts) {
    if (answers_.at(host).use) targets[host] = ExpectedCores(host);
  }
  CpuUse use = answers_.at(hot).use.value_or(CpuUse{});
  std::erase_if(use.busiest, [&](const DatabaseCpu& each) {
    return steps_.contains(each.id) && map_.databases().at(each.id).wanted.front() == hot;
  });
  Relief relief = PlanRelief(map_, hot, use, std::move(targets));
  // Its figures must first show what has been done.
  ignored_until_[hot] =
      runtime_.Now() + (relief.moves.empty() ? kRetryAfter : CpuWindow::kLength / 2);
  co_return relief;
}

void HotHosts::OnMoved(const Relief::Move& move) {
  const Uptime now = runtime_.Now();
  steps_[move.id] = {now + kBetweenMoves, move.wanted.front(), move.cores,
                     now + CpuWindow::kLength};
}

void HotHosts::OnSplit(DbId id) { steps_[id] = {runtime_.Now() + kBetweenSplits}; }

Task<bool> HotHosts::MayLead(DbId id, HostIndex from, HostIndex to) {
  if (runtime_.format() < Format::kV6) co_return true;
  ReviewSteps();
  if (const auto step = steps_.find(id); step != steps_.end() && step->second.cores > 0)
    co_return false;
  co_await Ask(std::vector(1, from));
  const CpuUse use = answers_.at(from).use.value_or(CpuUse{});
  if (use.CoresOf(id) == 0) co_return true;
  co_await Ask(std::vector(1, to));
  co_return answers_.at(to).use&& LoadAllowsMove(use.CoresOf(id), use.steady_cores,
                                                 ExpectedCores(to));
}

Task<> HotHosts::Ask(std::vector<HostIndex> hosts) {
  std::erase_if(hosts, [&](HostIndex host) { return runtime_.Now() < answers_[host].stale; });
  const auto ask = [&](std::size_t i) -> Task<Result<>> {
    std::optional<CpuUse> use;
    const catalog::Node* const node = directory_.Find(map_.hosts()[hosts[i]].name);
    if (node != nullptr && map_.hosts()[hosts[i]].up) {
      Result<CpuUse> reply =
          co_await dialer_.Call(rpc::Peer{node->peer, node->name}, GetCpuUse{}, kAskLimit);
      if (reply) use = *std::move(reply);
    }
    answers_[hosts[i]] = {std::move(use), runtime_.Now() + CpuWindow::kSample};
    co_return {};
  };
  std::ignore = co_await ForEach(hosts.size(), 2 * (kMostPeers + kStrangers), ask);
}

// With itself.
std::vector<HostIndex> HotHosts::HostsAround(HostIndex hot) {
  std::set<HostIndex> hosts{hot};
  for (const auto& [peer, databases] : map_.hosts()[hot].peers) hosts.insert(peer);
  const std::size_t all = map_.hosts().size();
  const std::size_t enough = std::min(all, hosts.size() + kStrangers);
  for (std::size_t next = runtime_.random().Below(all); hosts.size() < enough; ++next)
    hosts.insert(static_cast<HostIndex>(next % all));
  return {hosts.begin(), hosts.end()};
}

double HotHosts::ExpectedCores(HostIndex host) const {
  double cores = answers_.at(host).use.value_or(CpuUse{}).recent_cores;
  for (const auto& [id, step] : steps_) {
    if (step.target == host && runtime_.Now() < step.measured) cores += step.cores;
  }
  return cores;
}

void HotHosts::ReviewSteps() {
  const Uptime now = runtime_.Now();
  std::erase_if(steps_, [&](const auto& step) { return !map_.databases().contains(step.first); });
  for (auto& [id, step] : steps_) {
    const FleetMap::Database& database = map_.databases().at(id);
    if (step.cores > 0 && !database.settled && database.wanted.front() == step.target)
      step.measured = now + CpuWindow::kLength;
  }
  std::erase_if(steps_, [&](const auto& step) {
    return now >= std::max(step.second.repeatable, step.second.measured);
  });
}

}  // namespace neap::control
