#include "admin/loss_plan.h"

#include <algorithm>
#include <ranges>

#include "admin/missed_orders.h"
#include "admin/partitions.h"
#include "admin/survey.h"
#include "admin/survivor.h"
#include "admin/unseen_service.h"
#include "admin/waiting.h"
#include "catalog/overruling.h"
#include "catalog/splits.h"
#include "engine/cessions.h"
#include "host/copies/splits.h"

namespace neap::admin {
namespace {

using catalog::Database;

constexpr Duration kSplitsWait = 15s;
constexpr Duration kLookAgain = 200ms;

SlotSet SlotsOf(const Database& record) { return record.settings.first_slots.value_or(SlotSet{}); }

bool Overlap(const SlotSet& some, const SlotSet& others) { return some.Without(others) != some; }

// Where each log ends that can be seen, and is not empty.
std::map<NodeName, replication::Position> LogsInSight(const DatabaseView& view) {
  std::map<NodeName, replication::Position> logs;
  for (const auto& [host, replica] : view.replicas) {
    if (!view.Unseen(host) && replica.last.index > 0) logs[host] = replica.last;
  }
  return logs;
}

class Planner {
 public:
  Planner(Cluster& cluster, std::vector<DatabaseView> all, std::optional<NodeName> chosen)
      : cluster_(cluster), all_(std::move(all)), chosen_(std::move(chosen)) {}

  // For a partition that has no primary. A parent is added before its children.
  Task<Result<>> Add(DatabaseView view) {
    const Database record = view.record;
    NEAP_CO_LET(const Database* const giver, FindGiver(view));
    if (giver != nullptr) {
      plan_.splits.push_back({std::move(view), *giver});
      kept_[record.id] = {};  // With its own keys it gets those of its children.
      co_return {};
    }
    if (!HasBegun(record)) {
      NEAP_CO_LET(const bool stranded, co_await IsStranded(record));
      if (!stranded) co_return {};
    }
    NEAP_CO_LET(const NodeName survivor, ChooseSurvivor(view, chosen_));
    if (record.partition && LogsInSight(view).contains(survivor)) {
      NEAP_CO_LET(kept_[record.id],
                  co_await cluster_.Call(survivor, host::DescribeSlots{record.id}));
    }
    plan_.leads.push_back({std::move(view), survivor});
    co_return {};
  }

  // Null unless the partition has no data to go on with, and one in the plan has its keys.
  [[nodiscard]] Result<const Database*> FindGiver(const DatabaseView& view) const {
    const auto logs = LogsInSight(view);
    const bool has_data = chosen_ ? logs.contains(*chosen_) : !logs.empty();
    if (HasBegun(view.record) && has_data) return nullptr;
    const engine::Cession wanted{view.record.id, SlotsOf(view.record)};
    for (const DatabaseView* at = Parent(view.record); at != nullptr; at = Parent(at->record)) {
      const auto kept = kept_.find(at->record.id);
      if (kept == kept_.end()) continue;
      if (CanGive(kept->second, wanted)) return &at->record;
      if (Overlap(kept->second.cession.value_or(engine::Cession{}).slots, wanted.slots)) {
        return Fail(
            ErrorKind::kInvalid,
            "the only copy in sight of the keys of '{0}' is in a replica of '{1}' that "
            "stopped during another split, and can't give them. Bring another host back, or "
            "first give them up with `neap db accept-loss {0} --on HOST`",
            view.record.name, at->record.name);
      }
    }
    return nullptr;
  }

  [[nodiscard]] const DatabaseView* Parent(const Database& child) const {
    const auto found = std::ranges::find_if(all_, [&](const DatabaseView& view) {
      return view.record.id == ParentOf(child) &&
             PartitionNumber(view.record) < PartitionNumber(child);
    });
    return found == all_.end() ? nullptr : &*found;
  }

  [[nodiscard]] const LossPlan& plan() const { return plan_; }

 private:
  static bool CanGive(const host::KeptSlots& kept, const engine::Cession& wanted) {
    return !kept.own || kept.own->Includes(wanted.slots) || Satisfies(kept.cession, wanted);
  }

  // Whether an earlier run reopened it, and the parent has gone on without its keys after all.
  Task<Result<bool>> IsStranded(Database child) {
    const DatabaseView* const parent = Parent(child);
    if (!IsReopened(child)) co_return false;
    if (parent == nullptr || !SlotsOf(parent->record).Includes(SlotsOf(child))) co_return true;
    if (parent->primary() == nullptr) co_return kept_.contains(parent->record.id);
    const Database& record = parent->record;
    NEAP_CO_LET(const host::KeptSlots kept,
                co_await cluster_.Call(record.config.primary, host::DescribeSlots{record.id}));
    co_return !CanGive(kept, {child.id, SlotsOf(child)});
  }

  Cluster& cluster_;
  const std::vector<DatabaseView> all_;
  const std::optional<NodeName> chosen_;
  std::map<DbId, host::KeptSlots> kept_;  // For those in the plan that will have data.
  LossPlan plan_;
};

// A partition that gives keys to another, or gets them from one, can't be accepted by itself.
Task<Result<>> CheckIndependent(Cluster& cluster, std::vector<DatabaseView> all, DbId id) {
  Planner planner(cluster, all, std::nullopt);
  for (const DatabaseView& view : all) {
    if (view.primary() != nullptr) continue;
    // The others may need choices that the operator has yet to make.
    const Result<> added = co_await planner.Add(view);
    if (!added && added.error().kind != ErrorKind::kInvalid) co_return added;
  }
  for (const auto& [child, parent] : planner.plan().splits) {
    if (child.record.id != id && parent.id != id) continue;
    co_return Fail(
        ErrorKind::kInvalid,
        "the keys of '{}' are left only in a replica from before its split. To keep them, "
        "run `neap db accept-loss {}`",
        child.record.name, catalog::WholeName(parent.name));
  }
  co_return {};
}

Failure NotAsShown(const Database& record) {
  return Fail(ErrorKind::kInvalid,
              "the replicas of '{}' are no longer as they were shown, so this went no further. Run "
              "this again to see them",
              record.name);
}

Task<Result<>> CheckAsShown(Cluster& cluster, const DatabaseView* shown) {
  NEAP_CO_LET(const DatabaseView now,
              co_await cluster.Persevere([&] { return ViewNow(cluster, shown->record.id); }));
  if (now.primary() != nullptr || MayHaveGoneOn(*shown, now) ||
      LogsInSight(now) != LogsInSight(*shown))
    co_return NotAsShown(now.record);
  co_return {};
}

Task<Result<>> Reopen(Cluster& cluster, Database shown, Database parent) {
  const auto reopen = [&](Database& record) -> Result<> {
    NEAP_TRY(StillThere(record));
    if (!HasBegun(record) && ParentOf(record) == parent.id) return {};
    if (record.config != shown.config) return NotAsShown(record);
    ReopenSplit(record, parent, cluster.runtime().WallTime());
    return {};
  };
  NEAP_CO_LET(const Database latest,
              co_await cluster.Persevere([&] { return cluster.catalog().Get(shown.id); }));
  if (HasBegun(latest))
    NEAP_CO_TRY(co_await NoteOverrideBegun(cluster, latest.id, latest.version + 1));
  NEAP_CO_LET(const Database child, co_await cluster.Update(shown.id, reopen));
  const auto take_back = [&](Database& record) -> Result<> {
    NEAP_TRY(StillThere(record));
    if (record.config != parent.config) return NotAsShown(record);
    TakeBack(record, SlotsOf(child));
    ++record.version;  // The controller may be about to take the slots off it.
    return {};
  };
  NEAP_CO_TRY(co_await cluster.Update(parent.id, take_back));
  co_return {};
}

std::vector<const DatabaseView*> ViewsIn(const LossPlan& plan) {
  std::vector<const DatabaseView*> shown;
  shown.reserve(plan.leads.size() + plan.splits.size());
  for (const LossPlan::Lead& lead : plan.leads) shown.push_back(&lead.view);
  for (const LossPlan::Split& split : plan.splits) shown.push_back(&split.child);
  return shown;
}

}  // namespace

std::vector<catalog::Node> MayBeServing(Cluster& cluster, const LossPlan& plan) {
  std::vector<catalog::Node> hosts;
  for (const DatabaseView* const view : ViewsIn(plan)) {
    for (catalog::Node& host : MayBeServing(cluster, *view)) {
      if (std::ranges::count(hosts, host.name, &catalog::Node::name) == 0)
        hosts.push_back(std::move(host));
    }
  }
  return hosts;
}

Task<Result<LossPlan>> PlanLoss(Cluster& cluster, std::string name,
                                std::optional<NodeName> chosen) {
  NEAP_CO_LET(Partitions records, co_await FindPartitions(cluster, name));
  const std::optional<DbId> only =
      catalog::NumberInName(name) ? std::optional(records.front().id) : std::nullopt;
  if (only) {
    NEAP_CO_LET(records, co_await FindPartitions(cluster, std::string(catalog::WholeName(name))));
  }
  std::vector<DatabaseView> views = co_await ViewEach(cluster, std::move(records));
  Planner planner(cluster, views, std::move(chosen));
  if (only) {
    NEAP_CO_TRY(co_await CheckIndependent(cluster, views, *only));
    std::erase_if(views, [&](const DatabaseView& view) { return view.record.id != only; });
  }
  NEAP_CO_TRY(Leaderless(views));
  for (const DatabaseView& view : views) {
    if (view.primary() == nullptr) NEAP_CO_TRY(co_await planner.Add(view));
  }
  if (planner.plan().leads.empty())
    co_return Fail(ErrorKind::kInvalid, "accepting loss would not help '{}': it is being split",
                   name);
  co_return planner.plan();
}

Task<Result<>> ReopenSplits(Cluster& cluster, LossPlan plan) {
  if (plan.splits.empty()) co_return {};
  const std::vector<const DatabaseView*> shown = ViewsIn(plan);
  NEAP_CO_TRY(co_await ForEachPartition(
      shown.size(), [&](std::size_t i) { return CheckAsShown(cluster, shown[i]); }));
  // Children first, so that each asks its parent for the slots of its own children too.
  for (const auto& [child, parent] : plan.splits | std::views::reverse)
    NEAP_CO_TRY(co_await Reopen(cluster, child.record, parent));
  co_return {};
}

Task<std::vector<DatabaseView>> AwaitSplits(Cluster& cluster, LossPlan plan) {
  io::Runtime& runtime = cluster.runtime();
  const Uptime until = runtime.Now() + kSplitsWait;
  std::vector<DatabaseView> views;
  for (LossPlan::Split& split : plan.splits) {
    const Database shown = split.child.record;
    DatabaseView& view = views.emplace_back(std::move(split.child));
    while (!view.serving() && runtime.Now() < until) {
      view = (co_await ViewNow(cluster, view.record.id)).value_or(view);
      if (!view.serving()) co_await io::Sleep(runtime, kLookAgain);
    }
    // Without this, a rebuild that meets the old replicas knows of the override, but not its end.
    if (view.primary() != nullptr && catalog::Overrules(view.record, shown))
      std::ignore = co_await NoteOverruled(cluster, shown.id, shown.version + catalog::kOverruling);
  }
  co_return views;
}

}  // namespace neap::admin
