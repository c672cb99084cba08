#include "admin/database_view.h"

#include <fmt/format.h>

#include <algorithm>

namespace neap::admin {
namespace {

bool Contains(const std::vector<NodeName>& hosts, const NodeName& host) {
  return std::ranges::find(hosts, host) != hosts.end();
}

}  // namespace

const host::ReplicaReport* DatabaseView::primary() const {
  const auto found = replicas.find(record.config.primary);
  return found != replicas.end() && found->second.role == host::Role::kPrimary ? &found->second
                                                                               : nullptr;
}

const engine::EngineReport* DatabaseView::engine() const {
  const host::ReplicaReport* leader = primary();
  return leader != nullptr && leader->engine.has_value() ? &*leader->engine : nullptr;
}

std::string DatabaseView::WhyNotServing() const {
  if (record.dropped) return "it was dropped";
  if (serving()) return "";
  if (primary() != nullptr) return primary()->obstacle;
  for (const NodeName& member : Members(record)) {
    const auto replica = replicas.find(member);
    if (replica != replicas.end() && !replica->second.obstacle.empty())
      return replica->second.obstacle;
  }
  if (away.empty()) return "it is choosing a primary";
  return fmt::format("no answer from {}", fmt::join(away, ", "));
}

std::size_t DatabaseView::LiveCopies() const {
  return std::ranges::count_if(record.config.in_sync, [&](const NodeName& host) {
    const auto replica = replicas.find(host);
    return replica != replicas.end() && replica->second.standing == replication::Standing::kCurrent;
  });
}

std::uint64_t DatabaseView::Bytes() const {
  if (primary() != nullptr) return primary()->bytes;
  std::uint64_t most = 0;
  for (const auto& [host, replica] : replicas) most = std::max(most, replica.bytes);
  return most;
}

Instant DatabaseView::PurgedThrough(const catalog::Holder& holder) const {
  // A copy that has yet to get its first data will get its source's old deletions too.
  const bool unseeded = record.origin && record.config.in_sync.empty() && !record.dropped;
  if (unseeded || Contains(away, holder.host)) return holder.purged_through;
  const auto replica = replicas.find(holder.host);
  if (replica == replicas.end()) return asked;
  return std::max(holder.purged_through, replica->second.purged_through.value_or(asked));
}

Instant DatabaseView::PurgedThrough() const {
  Instant least = asked;
  for (const catalog::Holder& holder : record.holders)
    least = std::min(least, PurgedThrough(holder));
  return least;
}

Duration DatabaseView::Overdue() const {
  const Duration interval = record.settings.interval;
  const Duration overdue = asked - std::max(PurgedThrough(), record.created) - interval;
  return overdue > schedule::Allowance(interval) ? overdue : Duration::zero();
}

std::string DatabaseView::WhyNotPurged(Instant target) const {
  std::vector<NodeName> absent;
  std::vector<NodeName> behind;
  for (const catalog::Holder& holder : record.holders) {
    if (PurgedThrough(holder) < target)
      (Contains(away, holder.host) ? absent : behind).push_back(holder.host);
  }
  std::vector<std::string> reasons;
  if (const engine::EngineReport* report = engine(); !behind.empty()) {
    if (report != nullptr && report->due_slices > 0) {
      reasons.push_back(fmt::format("slices to rewrite: {}", report->due_slices));
      if (!report->why_waiting.empty()) reasons.push_back(report->why_waiting);
    } else if (serving() || record.dropped) {
      reasons.push_back(fmt::format("old files or logs are still on {}", fmt::join(behind, ", ")));
    } else {
      reasons.push_back(WhyNotServing());
    }
  }
  for (const NodeName& host : absent) {
    reasons.push_back(
        fmt::format("{} is away, and holds old data until it returns or is removed", host));
  }
  return fmt::format("{}", fmt::join(reasons, "; "));
}

}  // namespace neap::admin
