#include "admin/recovery.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <span>

#include "admin/set_aside.h"
#include "admin/waiting.h"

namespace neap::admin {
namespace {

using catalog::Database;

constexpr Duration kSecondCopyWait = 15s;
constexpr std::size_t kAtOnce = 64;

Task<Result<DatabaseView>> CheckLeads(Cluster& cluster, DbId id, Uptime serve_by) {
  NEAP_CO_LET(DatabaseView view, co_await ViewNow(cluster, id));
  NEAP_CO_TRY(StillThere(view.record));
  const bool leads = !view.record.accept_loss_on && view.primary() != nullptr;
  if (view.serving() || (leads && cluster.runtime().Now() >= serve_by)) co_return view;
  co_return NotYet("{}: {}", view.record.name, view.WhyNotServing());
}

// Only an in-sync replica can have changed the configuration, and it stored the change before
// acting on it. So if none of them knows of a later record, none was ever used.
//
// One that was no longer wanted may have read the next record first, and erased itself, record and
// all. If every host has answered, nobody else has used that record.
std::vector<NodeName> MissingWitnesses(const DatabaseView& view, bool all_answered) {
  const Database& record = view.record;
  if (record.dropped) return {};
  if (record.config.in_sync.empty()) return view.away;
  std::vector<NodeName> missing = record.config.in_sync;
  std::erase_if(missing, [&](const NodeName& host) {
    const auto replica = view.replicas.find(host);
    return replica != view.replicas.end() && replica->second.record;
  });
  if (all_answered && view.away.empty() && missing.size() < record.config.in_sync.size()) {
    std::erase_if(missing, [&](const NodeName& host) {
      return std::ranges::count(record.wanted, host) == 0;
    });
  }
  return missing;
}

// Which of the databases of one name should have it, if that can be told. A host that missed a drop
// remembers an earlier one. That is marked dropped only if a later one's record proves it so; a
// clock proves nothing.
const DatabaseView* ChooseOwner(std::span<DatabaseView> namesakes, bool all_answered,
                                bool accept_loss) {
  std::vector<const DatabaseView*> claimants;
  for (DatabaseView& view : namesakes) {
    view.record.dropped |= std::ranges::any_of(namesakes, [&](const DatabaseView& other) {
      return std::ranges::count(other.record.predecessors, view.record.id) > 0;
    });
    if (!view.record.dropped) claimants.push_back(&view);
  }
  const auto claim = [&](const DatabaseView* view) {
    return std::tuple(view->in_catalog, MissingWitnesses(*view, all_answered).empty(),
                      view->replicas.size());
  };
  std::ranges::sort(claimants, std::greater(), claim);
  const bool tied = claimants.size() > 1 && claim(claimants[0]) == claim(claimants[1]);
  return claimants.empty() || (tied && !accept_loss) ? nullptr : claimants.front();
}

// The host is asked first, so a catalog that was never wound back is at least as new.
Task<Result<>> CheckNotOlderThan(Cluster& cluster, const HostView& host) {
  if (!host.report) co_return {};
  const NodeName& name = host.node.name;
  NEAP_CO_LET(const auto replicas,
              co_await cluster.Call(name, host::DescribeReplicas{.with_records = true},
                                    cluster.bulk_limit()));
  NEAP_CO_LET(const auto records, co_await cluster.catalog().ListHeldBy(name));
  std::map<DbId, std::uint64_t> versions;
  for (const host::ReplicaReport& replica : replicas) {
    if (replica.record) versions[replica.id] = replica.record->version;
  }
  for (const Database& record : records) {
    if (record.version >= versions[record.id]) continue;
    co_return Fail(
        ErrorKind::kInvalid,
        "the catalog's record of '{}' is older than {}'s, as after restoring etcd from a snapshot. "
        "Start etcd empty, and run this again",
        record.name, name);
  }
  co_return {};
}

Task<Result<>> PutBackDirectory(Cluster& cluster, host::ClusterReport recalled, Rebuilt& rebuilt) {
  std::vector<catalog::Node>& nodes = recalled.nodes;
  std::erase_if(nodes, [&](const auto& node) { return cluster.directory().Knows(node.name); });
  rebuilt.nodes = nodes.size();
  NEAP_CO_TRY(co_await ForEach(nodes.size(), kAtOnce, [&](std::size_t i) {
    return cluster.Persevere([&, i] { return cluster.catalog().Register(nodes[i]); });
  }));
  NEAP_CO_TRY(
      co_await cluster.Persevere([&] { return cluster.catalog().RaiseFormat(recalled.format); }));
  NEAP_CO_TRY(co_await cluster.Persevere([&] {
    return cluster.catalog().UpdateSettings([&](catalog::ClusterSettings& settings) -> Result<> {
      if (settings == catalog::ClusterSettings{}) settings = recalled.settings;
      return {};
    });
  }));
  co_return {};
}

Task<Result<>> PutBack(Cluster& cluster, const DatabaseView& view, bool all_answered,
                       bool accept_loss, Rebuilt& rebuilt) {
  Database record = view.record;
  record.version += kLeap;
  record.accept_loss_on.reset();
  if (const std::vector<NodeName> missing = MissingWitnesses(view, all_answered);
      !missing.empty()) {
    if (!accept_loss) {
      rebuilt.frozen.push_back(
          {record.name, fmt::format("no record of it from {}", fmt::join(missing, ", "))});
      co_return {};
    }
    record.config.epoch += kLeap;
    record.config.primary.clear();
  }
  NEAP_CO_LET(const auto outcome,
              co_await cluster.Persevere([&] { return cluster.catalog().Create(record); }));
  if (outcome.record.id == record.id) {
    cluster.Report(fmt::format("put back {} databases", ++rebuilt.databases));
  } else {
    rebuilt.frozen.push_back({record.name, "another database has its name"});
  }
  co_return {};
}

Task<Result<>> SetReserved(Cluster& cluster, std::vector<std::string> names, bool reserved) {
  co_return co_await ForEach(names.size(), kAtOnce, [&](std::size_t i) {
    return cluster.Persevere([&, i] { return cluster.catalog().SetReserved(names[i], reserved); });
  });
}

// The hosts that did not answer, if they are enough to hold every copy of some database.
std::vector<NodeName> HostsThatMayHideOne(const Survey& survey) {
  std::vector<NodeName> silent;
  for (const HostView& host : survey.hosts) {
    if (!host.report) silent.push_back(host.node.name);
  }
  std::size_t fewest_copies = survey.settings.replicas;
  for (const DatabaseView& view : survey.databases) {
    if (!view.record.dropped) fewest_copies = std::min(fewest_copies, view.record.wanted.size());
  }
  return silent.size() >= fewest_copies ? silent : std::vector<NodeName>();
}

// Reserves the names of the databases that are still out, and releases the rest. Unless
// `conclusive`, one that was frozen before and has not been seen this time may still be out.
Task<Result<>> SettleNames(Cluster& cluster, const Survey& survey, bool conclusive,
                           Rebuilt& rebuilt) {
  NEAP_CO_LET(const std::set<std::string> before,
              co_await cluster.Persevere([&] { return cluster.catalog().ReservedNames(); }));
  std::set<std::string> kept;
  if (!conclusive) {
    kept = before;
    for (const DatabaseView& view : survey.databases) {
      if (!view.record.dropped) kept.erase(view.record.name);
    }
    if (kept.contains(catalog::kEveryName)) rebuilt.unheard = HostsThatMayHideOne(survey);
    if (rebuilt.unheard.empty()) kept.erase(catalog::kEveryName);
  }
  for (const Rebuilt::Frozen& frozen : rebuilt.frozen) kept.insert(frozen.name);

  std::vector<std::string> added;
  std::vector<std::string> released;
  std::ranges::set_difference(kept, before, std::back_inserter(added));
  std::ranges::set_difference(before, kept, std::back_inserter(released));
  NEAP_CO_TRY(co_await SetReserved(cluster, std::move(added), true));
  co_return co_await SetReserved(cluster, std::move(released), false);
}

}  // namespace

Task<Result<DatabaseView>> AcceptLoss(Cluster& cluster, DbId id, NodeName host) {
  NEAP_CO_TRY(co_await cluster.Update(id, [&](Database& record) {
    record.accept_loss_on = host;
    return StillThere(record);
  }));
  const Uptime serve_by = cluster.runtime().Now() + kSecondCopyWait;
  co_return co_await cluster.Persevere([&] { return CheckLeads(cluster, id, serve_by); });
}

Task<Result<Rebuilt>> RebuildCatalog(Cluster& cluster, bool accept_loss) {
  host::ClusterReport recalled = co_await RecallDirectory(cluster);
  Survey survey = co_await SurveyFleet(cluster);
  NEAP_CO_TRY(survey.catalog);
  NEAP_CO_TRY(co_await ForEach(survey.hosts.size(), kAtOnce, [&](std::size_t i) {
    return CheckNotOlderThan(cluster, survey.hosts[i]);
  }));
  const auto answered = [](const HostView& host) { return host.report.has_value(); };
  const bool all_answered = std::ranges::all_of(survey.hosts, answered);
  if (std::ranges::none_of(survey.hosts, answered)) {
    co_return Fail(ErrorKind::kUnavailable, "no host answers, so there is nothing to rebuild from");
  }
  // Until the end, lest a rebuild that is cut off leave the catalog looking whole.
  if (survey.databases.empty() ||
      !std::ranges::all_of(survey.databases, &DatabaseView::in_catalog)) {
    NEAP_CO_TRY(co_await SetReserved(cluster, {catalog::kEveryName}, true));
  }
  Rebuilt rebuilt;
  NEAP_CO_TRY(co_await PutBackDirectory(cluster, std::move(recalled), rebuilt));

  std::vector<const DatabaseView*> lost;
  for (auto first = survey.databases.begin(); first != survey.databases.end();) {
    const auto last = std::find_if(first, survey.databases.end(), [&](const DatabaseView& view) {
      return view.record.name != first->record.name;
    });
    const std::span namesakes(std::exchange(first, last), last);
    const DatabaseView* const owner = ChooseOwner(namesakes, all_answered, accept_loss);
    for (const DatabaseView& view : namesakes) {
      if (view.in_catalog) {
        ++rebuilt.present;
      } else if (view.record.dropped || &view == owner) {
        lost.push_back(&view);
      } else {
        rebuilt.frozen.push_back({view.record.name, "another database has its name"});
      }
    }
  }
  NEAP_CO_TRY(co_await ForEach(lost.size(), kAtOnce, [&](std::size_t i) {
    return PutBack(cluster, *lost[i], all_answered, accept_loss, rebuilt);
  }));
  NEAP_CO_TRY(co_await SettleNames(cluster, survey, all_answered || accept_loss, rebuilt));
  NEAP_CO_TRY(co_await cluster.Persevere([&] { return cluster.catalog().MarkRebuilt(); }));
  co_return rebuilt;
}

}  // namespace neap::admin
