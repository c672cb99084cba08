#include "admin/erasing.h"

#include <algorithm>

#include "admin/waiting.h"

namespace neap::admin {
namespace {

using catalog::Database;

Task<Result<DatabaseView>> CheckErased(Cluster& cluster, DbId id) {
  NEAP_CO_LET(DatabaseView view, co_await ViewNow(cluster, id));
  for (const catalog::Holder& holder : view.record.holders) {
    if (std::ranges::count(view.away, holder.host) == 0)
      co_return NotYet("{} is erasing it", holder.host);
  }
  co_return view;
}

// One wrong clock, even the operator's, must not decide. If it were behind, the purge would leave
// recent deletions; if ahead of the database's time, it would keep every slice due.
Task<Result<Instant>> TimeOf(Cluster& cluster, const Database& record) {
  std::vector<Instant> clocks = {cluster.runtime().WallTime()};
  for (const auto& report : co_await cluster.CallAll(Members(record), host::DescribeHost{})) {
    if (report) clocks.push_back(report->wall_time);
  }
  // The time of a database with one copy is its host's.
  if (clocks.size() == 1 || record.wanted.size() == 1) co_return clocks.back();
  std::ranges::sort(clocks, std::greater());
  if (clocks.size() > 2) co_return clocks[1];
  if (clocks[0] - clocks[1] < replication::kClockSlack) co_return clocks[0];
  co_return NotYet(
      "{}: only one of its hosts answers, and that one's clock differs from this machine's",
      record.name);
}

Task<Result<>> Scour(Cluster& cluster, NodeName host, DbId id) {
  NEAP_CO_TRY(co_await WhileAlive(cluster, host, cluster.Call(host, host::Scour{id}, 1min)));
  co_return {};
}

bool HasSlicesToRewrite(const DatabaseView& view, Instant target) {
  return view.engine() != nullptr &&
         std::ranges::any_of(view.engine()->families, [&](const engine::FamilyReport& family) {
           return family.purged_through && *family.purged_through < target;
         });
}

Task<Result<DatabaseView>> CheckPurged(Cluster& cluster, DbId id, Instant target) {
  NEAP_CO_LET(DatabaseView view, co_await ViewNow(cluster, id));
  // If the operator's clock is behind, a holder that has nothing is still as clean as asked.
  view.asked = std::max(view.asked, target);
  if (view.PurgedThrough() >= target) co_return view;

  // A scour costs the host's other tenants a little, so don't repeat it while rewrites are at work.
  if (!HasSlicesToRewrite(view, target)) {
    std::vector<Task<Result<>>> scours;
    for (const catalog::Holder& holder : view.record.holders) {
      if (view.replicas.contains(holder.host) && view.PurgedThrough(holder) < target) {
        scours.push_back(Scour(cluster, holder.host, id));
      }
    }
    (void)co_await AllSucceed(std::move(scours));  // The next view shows what is left.
  }
  co_return NotYet("{}: {}", view.record.name, view.WhyNotPurged(target));
}

}  // namespace

Task<Result<DatabaseView>> DropDatabase(Cluster& cluster, DbId id) {
  NEAP_CO_TRY(co_await cluster.Update(id, [](Database& record) -> Result<> {
    record.dropped = true;
    record.passwords.clear();
    return {};
  }));
  co_return co_await cluster.Persevere([&] { return CheckErased(cluster, id); });
}

Task<> RecordPurgedThrough(Cluster& cluster, const DatabaseView& view) {
  const Instant reached = view.PurgedThrough();
  // An empty database is always purged through now, by a clock that may be wrong.
  if (!view.in_catalog || reached == view.asked) co_return;
  const auto raise = [&](Database& record) -> Result<> {
    if (record.version != view.record.version) return NotYet("it may have other holders by now");
    for (catalog::Holder& holder : record.holders) {
      holder.purged_through = std::max(holder.purged_through, reached);
    }
    return {};
  };
  (void)co_await io::WithTimeout(cluster.runtime(), kQuickCall,
                                 cluster.catalog().Update(view.record.id, raise));
}

Task<Result<Purge>> PurgeDatabase(Cluster& cluster, std::string name, bool wait) {
  NEAP_CO_LET(const Database found, co_await cluster.FindLatest(std::move(name)));
  Purge purge;
  NEAP_CO_LET(purge.requested, co_await cluster.Persevere([&] { return TimeOf(cluster, found); }));
  NEAP_CO_LET(Database marked, co_await cluster.Update(found.id, [&](Database& record) -> Result<> {
    if (!record.dropped) record.settings.purge_before = purge.requested;
    return {};
  }));
  // Deletions that are only in memory must reach the files for their rewrite to be of use.
  if (!marked.dropped) (void)co_await Scour(cluster, marked.config.primary, found.id);
  if (wait) {
    NEAP_CO_LET(purge.view, co_await cluster.Persevere(
                                [&] { return CheckPurged(cluster, found.id, purge.requested); }));
  } else {
    purge.view = co_await View(cluster, std::move(marked));
  }
  co_await RecordPurgedThrough(cluster, purge.view);
  co_return purge;
}

}  // namespace neap::admin
