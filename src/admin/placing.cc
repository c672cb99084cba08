#include "admin/placing.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <functional>
#include <set>

#include "admin/catalog_loss.h"
#include "admin/partitions.h"
#include "admin/sight.h"
#include "admin/storing.h"
#include "admin/unread.h"
#include "admin/usage.h"
#include "admin/waiting.h"
#include "base/units.h"
#include "catalog/machines.h"
#include "control/placement.h"
#include "control/registrar.h"
#include "purge/holders.h"

namespace neap::admin {
namespace {

using catalog::Database;

constexpr std::size_t kUpdatesAtOnce = 32;
constexpr Duration kRestartTime = 10s;
constexpr Duration kPingPause = 200ms;

Result<> CheckOpen(const Cluster& cluster, const NodeName& host) {
  NEAP_LET(const catalog::Node node, cluster.FindHost(host));
  if (!node.draining) return {};
  return Fail(ErrorKind::kInvalid, "{0} is drained. `neap host undrain {0}` ends that", host);
}

// A host that is only restarting is no reason to refuse.
Task<Result<>> CheckUp(Cluster& cluster, const NodeName& host) {
  const Uptime deadline = cluster.runtime().Now() + std::min(kRestartTime, cluster.patience());
  while (true) {
    const Result<rpc::Done> pong = co_await cluster.Call(host, control::Ping{});
    if (pong) co_return {};
    if (cluster.runtime().Now() >= deadline) co_return Failure(pong.error());
    cluster.Report(pong.error().message);
    co_await io::Sleep(cluster.runtime(), kPingPause);
  }
}

// What can't be found out now is no reason to refuse: the host checks again before it copies.
Task<Result<>> CheckFits(Cluster& cluster, const Database& record, const NodeName& host) {
  const Result<control::Usage> usage = co_await cluster.Call(host, control::GetUsage{});
  if (!usage) co_return {};
  control::FleetMap::Host target{.capacity_bytes = usage->capacity_bytes};
  for (const control::ReplicaUsage& replica : usage->replicas) target.bytes += replica.bytes;
  const DatabaseView view = co_await View(cluster, record);
  if (view.primary() == nullptr || control::Fits(target, view.primary()->bytes)) co_return {};
  co_return Fail(ErrorKind::kInvalid, "{} has no room for the {} of '{}', and to rewrite it", host,
                 FormatSize(view.primary()->bytes), record.name);
}

// A cluster that is mixed already may lose a host that was added by mistake.
Result<> CheckClocksWithout(Cluster& cluster, const std::vector<NodeName>& leaving) {
  std::map<NodeName, catalog::Node> nodes = cluster.nodes();
  if (catalog::OnOneMachine(nodes)) return {};
  for (const NodeName& name : leaving) nodes.erase(name);
  const Result<> left = catalog::CheckNotMixed(nodes, cluster.catalog().consensus().Addresses());
  if (left) return {};
  return Fail(ErrorKind::kInvalid, "without {}, {}", fmt::join(leaving, " and "),
              left.error().message);
}

Task<Result<>> CheckRoomWithout(Cluster& cluster, std::vector<NodeName> leaving,
                                std::vector<catalog::Node> hosts) {
  std::size_t fresh = leaving.size();
  for (const catalog::Node& node : hosts) {
    if (!node.draining) continue;
    if (std::ranges::count(leaving, node.name) > 0) {
      --fresh;
    } else {
      leaving.push_back(node.name);
    }
  }
  const std::size_t left = hosts.size() - std::min(hosts.size(), leaving.size());
  const auto too_few = [&](std::string_view who, std::size_t needs) {
    return Fail(ErrorKind::kInvalid,
                "without {} there would be {} hosts, and {} needs {}. Add a host first",
                fmt::join(leaving, " and "), left, who, needs);
  };
  // What is still on the other hosts that are leaving needs somewhere to go too.
  for (const NodeName& name : leaving) {
    NEAP_CO_LET(const auto held, co_await cluster.catalog().ListHeldBy(name));
    for (const Database& database : held) {
      if (IsMember(database, name) && database.wanted.size() > left) {
        co_return too_few(fmt::format("'{}'", database.name), database.wanted.size());
      }
    }
  }
  // A cluster that is still being put together may lose a host that was added by mistake.
  const std::size_t replicas = cluster.directory().settings().ReplicasOfNew();
  if (left < replicas && left + fresh >= replicas) co_return too_few("a new database", replicas);
  co_return CheckClocksWithout(cluster, leaving);
}

// A lost catalog does not say what a host has, so one that can't be asked may have anything.
Task<Result<>> CheckHidesNothing(Cluster& cluster, const NodeName& host) {
  const Survey survey = co_await SurveyFleet(cluster);
  NEAP_CO_TRY(survey.catalog);
  const bool partial = survey.marks.rebuilt ? survey.marks.reserved.contains(catalog::kEveryName) ||
                                                  !FrozenOutOfSight(survey).empty()
                                            : !CatalogTrouble(survey).empty();
  if (!partial) co_return {};
  co_return Fail(ErrorKind::kInvalid,
                 "{} can't say what it has, and may hold a database that the catalog lacks. Run "
                 "`neap catalog rebuild` first, with it back or with --accept-loss",
                 host);
}

// For a host that the catalog shows as a member of nothing. `held` are those that it has left.
Task<Result<>> CheckEmpty(Cluster& cluster, const NodeName& host, std::vector<Database> held,
                          Wiped wiped) {
  const Result<host::HostReport> report = co_await cluster.Call(host, host::DescribeHost{});
  if ((!report || report->has_unread_folder) && wiped == Wiped::kNo)
    NEAP_CO_TRY(co_await CheckHidesNothing(cluster, host));
  if (!report) co_return {};
  NEAP_CO_LET(const auto replicas,
              co_await cluster.Call(host, host::DescribeReplicas{.with_records = true},
                                    cluster.bulk_limit()));
  for (const host::ReplicaReport& replica : replicas) {
    if (!replica.record || replica.record->dropped ||
        std::ranges::count(held, replica.id, &Database::id) > 0) {
      continue;
    }
    const Result<Database> known = co_await cluster.catalog().Get(replica.id);
    if (known) continue;
    if (known.error().kind != ErrorKind::kNotFound) co_return Failure(known.error());
    co_return Fail(ErrorKind::kInvalid,
                   "{} has a replica of '{}', which the catalog lacks, so it can't be moved. Run "
                   "`neap catalog rebuild` first",
                   host, replica.record->name);
  }
  // What lies in a folder that has failed is away, like a host that is down.
  std::erase_if(held, [&](const Database& database) {
    const auto replica = std::ranges::find(replicas, database.id, &host::ReplicaReport::id);
    return replica == replicas.end() ? report->has_unread_folder : replica->InFailedFolder();
  });
  if (held.empty()) co_return co_await CheckUsageHasLeft(cluster, host, report->version);
  const DatabaseView view = co_await View(cluster, held.front());
  const std::string why =
      view.record.dropped || view.serving()
          ? BytesToGo(view)
          : fmt::format("; {} may have no better copy: {}", view.record.name, view.WhyNotServing());
  co_return NotYet("replicas left for {} to erase: {}{}", host, held.size(), why);
}

// So that a drain which is bound to be refused does not close its hosts first.
Task<Result<>> CheckNoneFrozen(Cluster& cluster, const std::vector<NodeName>& hosts, Wiped wiped) {
  NEAP_CO_LET(const std::set<std::string> reserved, co_await cluster.catalog().ReservedNames());
  if (reserved.empty()) co_return {};
  for (const NodeName& host : hosts) {
    NEAP_CO_LET(std::vector<Database> held, co_await cluster.catalog().ListHeldBy(host));
    const Result<> empty = co_await CheckEmpty(cluster, host, std::move(held), wiped);
    if (!empty && empty.error().kind == ErrorKind::kInvalid) co_return empty;
  }
  co_return {};
}

std::string WhyItStays(const DatabaseView& view, const NodeName& host) {
  if (std::string outstanding = Outstanding(view); !outstanding.empty()) return outstanding;
  const std::vector<NodeName>& wanted = view.record.wanted;
  const auto away = std::ranges::find_if(wanted, [&](auto& one) { return view.Unseen(one); });
  if (away == wanted.end() || std::ranges::count(wanted, host) > 0)
    return "waiting for a host with time and room for it";
  return fmt::format("{}{} is away, so it waits for that or for another host with room",
                     std::ranges::count(view.away, *away) > 0 ? "" : "a folder of ", *away);
}

Task<Result<>> CheckDrained(Cluster& cluster, const NodeName& host, Wiped wiped) {
  NEAP_CO_LET(std::vector<Database> held, co_await cluster.catalog().ListHeldBy(host));
  const auto member = [&](const Database& database) { return IsMember(database, host); };
  if (const auto left = std::ranges::count_if(held, member); left > 0) {
    // One that is on its way shows how far it has come, and so renews the patience.
    const auto on_its_way = std::ranges::max_element(held, {}, [&](const Database& database) {
      return std::pair(member(database), std::ranges::count(database.wanted, host) == 0);
    });
    co_return NotYet("replicas left on {}: {}; {}: {}", host, left, on_its_way->name,
                     WhyItStays(co_await View(cluster, *on_its_way), host));
  }
  co_return co_await CheckEmpty(cluster, host, std::move(held), wiped);
}

Task<Result<>> Empty(Cluster& cluster, std::vector<NodeName> hosts, Wiped wiped) {
  for (const NodeName& host : hosts) NEAP_CO_TRY(cluster.FindHost(host));
  NEAP_CO_TRY(co_await cluster.Persevere([&] { return CheckNoneFrozen(cluster, hosts, wiped); }));
  const auto check = std::bind_front(CheckRoomWithout, std::ref(cluster), hosts);
  for (const NodeName& host : hosts) {
    NEAP_CO_TRY(
        co_await cluster.Persevere([&] { return cluster.catalog().BeginDrain(host, check); }));
  }
  for (const NodeName& host : hosts)
    NEAP_CO_TRY(co_await cluster.Persevere([&] { return CheckDrained(cluster, host, wiped); }));
  co_return {};
}

// The controller does this too, but the command must not end before it is done.
Task<Result<>> StrikeOff(Cluster& cluster, const NodeName& host) {
  NEAP_CO_LET(const std::vector<Database> held, co_await cluster.catalog().ListHeldBy(host));
  co_return co_await ForEach(held.size(), kUpdatesAtOnce, [&](std::size_t i) {
    return control::StrikeOff(cluster.runtime(), cluster.catalog(), held[i], host);
  });
}

// Those that it holds, or held when it was removed.
Task<Result<std::vector<Database>>> ListNaming(Cluster& cluster, const NodeName& host) {
  NEAP_CO_LET(std::vector<Database> records, co_await cluster.catalog().List());
  std::erase_if(records, [&](const Database& record) {
    return !Holds(record, host) && !purge::LeftBehindBy(record, host);
  });
  co_return records;
}

Task<Result<>> NoteWiped(Cluster& cluster, const NodeName& host) {
  NEAP_CO_TRY(co_await ForgetFolders(cluster, host));
  NEAP_CO_LET(const std::vector<Database> naming, co_await ListNaming(cluster, host));
  co_return co_await ForEach(naming.size(), kUpdatesAtOnce, [&](std::size_t i) -> Task<Result<>> {
    NEAP_CO_TRY(co_await cluster.Update(naming[i].id, [&](Database& record) -> Result<> {
      purge::NoteWiped(record, host);
      return {};
    }));
    co_return {};
  });
}

// A host with no zone is as good as one with a zone of its own.
std::size_t CountZones(Cluster& cluster, const std::vector<NodeName>& hosts) {
  std::set<std::pair<std::string, NodeName>> zones;
  for (const NodeName& name : hosts) {
    const std::string zone = cluster.FindHost(name).value_or(catalog::Node{}).zone;
    zones.emplace(zone, zone.empty() ? name : "");
  }
  return zones.size();
}

}  // namespace

Task<Result<Database>> MoveDatabase(Cluster& cluster, std::string name, NodeName host) {
  NEAP_CO_LET(const Partitions named, co_await FindPartitions(cluster, name));
  const Database& found = named.front();
  if (named.size() > 1) {
    co_return Fail(ErrorKind::kInvalid,
                   "'{}' has {} partitions, each with a primary of its own. Name one, as in '{}'",
                   name, named.size(), catalog::PartitionName(name, PartitionNumber(found)));
  }
  NEAP_CO_TRY(CheckOpen(cluster, host));
  if (found.wanted.front() != host) NEAP_CO_TRY(co_await CheckUp(cluster, host));
  if (!IsMember(found, host)) NEAP_CO_TRY(co_await CheckFits(cluster, found, host));

  NEAP_CO_TRY(co_await cluster.Update(found.id, [&](Database& record) -> Result<> {
    NEAP_TRY(StillThere(record));
    NEAP_TRY(CheckOpen(cluster, host));  // Again, after the waits.
    control::FleetMap map;
    map.SetNodes(cluster.nodes());
    map.Set(record);
    record.wanted = map.Names(control::PlaceLedBy(map, record.id, map.Index(host)));
    record.pinned = true;
    return {};
  }));
  co_return co_await AwaitServing(cluster, found.id, host);
}

Task<Result<>> Drain(Cluster& cluster, NodeName host) {
  return DrainAll(cluster, {std::move(host)});
}

Task<Result<>> DrainAll(Cluster& cluster, std::vector<NodeName> hosts) {
  NEAP_CO_TRY(co_await CheckNotLost(cluster));
  NEAP_CO_TRY(co_await Empty(cluster, hosts, Wiped::kNo));
  co_return co_await ForEach(hosts.size(), kUpdatesAtOnce,
                             [&](std::size_t i) { return AwaitNodeStored(cluster, hosts[i]); });
}

Task<Result<>> Undrain(Cluster& cluster, NodeName host) {
  NEAP_CO_TRY(co_await CheckNotLost(cluster));
  NEAP_CO_TRY(cluster.FindHost(host));
  NEAP_CO_TRY(
      co_await cluster.Persevere([&] { return cluster.catalog().SetDraining(host, false); }));
  co_return co_await AwaitNodeStored(cluster, host);
}

Result<std::vector<NodeName>> HostsInZone(Cluster& cluster, std::string_view zone) {
  std::vector<NodeName> hosts = cluster.Names(catalog::Role::kHost);
  std::erase_if(hosts, [&](const NodeName& name) { return cluster.FindHost(name)->zone != zone; });
  if (hosts.empty()) return Fail(ErrorKind::kNotFound, "no host is in a zone named '{}'", zone);
  return hosts;
}

Task<Result<std::size_t>> CountSqueezed(Cluster& cluster, std::vector<NodeName> hosts) {
  std::vector<NodeName> staying = cluster.Names(catalog::Role::kHost);
  std::erase_if(staying, [&](const NodeName& name) {
    return cluster.FindHost(name)->draining || std::ranges::count(hosts, name) > 0;
  });
  const std::size_t zones_left = CountZones(cluster, staying);
  std::set<DbId> squeezed;
  for (const NodeName& host : hosts) {
    NEAP_CO_LET(const auto held,
                co_await cluster.Persevere([&] { return cluster.catalog().ListHeldBy(host); }));
    for (const Database& database : held) {
      // With too few hosts, the drain is refused anyway.
      if (database.wanted.size() <= staying.size() &&
          CountZones(cluster, database.wanted) > zones_left)
        squeezed.insert(database.id);
    }
  }
  co_return squeezed.size();
}

Task<Result<std::size_t>> CountDoubled(Cluster& cluster) {
  NEAP_CO_LET(const auto all, co_await cluster.Persevere([&] { return cluster.catalog().List(); }));
  co_return std::ranges::count_if(all, [&](const Database& database) {
    return CountZones(cluster, database.wanted) < database.wanted.size();
  });
}

Task<Result<>> CheckRemovable(Cluster& cluster, NodeName host) {
  if (cluster.directory().Knows(host) || cluster.nodes().contains(host)) co_return {};
  NEAP_CO_LET(const auto naming,
              co_await cluster.Persevere([&] { return ListNaming(cluster, host); }));
  if (naming.empty()) co_return Fail(ErrorKind::kNotFound, "there is no host named '{}'", host);
  co_return {};
}

Task<Result<>> RemoveNode(Cluster& cluster, NodeName name, Wiped wiped) {
  NEAP_CO_TRY(co_await CheckNotLost(cluster));
  NEAP_CO_TRY(co_await CheckRemovable(cluster, name));
  std::vector<catalog::KnownFolder> clean;
  if (Result<catalog::Node> host = cluster.FindHost(name)) {
    const bool has_run = cluster.directory().Knows(name);
    // It is listed, and has never run or was not put back by a rebuild.
    if (!has_run) {
      if (wiped == Wiped::kNo) NEAP_CO_TRY(co_await CheckHidesNothing(cluster, name));
      host->draining = true;
      NEAP_CO_TRY(co_await cluster.Persevere([&] { return cluster.catalog().Register(*host); }));
    }
    NEAP_CO_TRY(co_await Empty(cluster, {name}, wiped));
    if (has_run && wiped == Wiped::kNo) {
      NEAP_CO_LET(clean, co_await cluster.Persevere([&] { return NoteRemoval(cluster, name); }));
    }
  }
  NEAP_CO_LET(const bool unread,
              co_await cluster.Persevere([&] { return LeavesUnread(cluster, name); }));
  NEAP_CO_TRY(co_await cluster.Persevere([&] {
    return cluster.catalog().Unregister(name, /*only_if_drained=*/true,
                                        /*clean=*/!unread || wiped != Wiped::kNo);
  }));
  NEAP_CO_TRY(co_await cluster.Persevere([&] { return ForgetClean(cluster, name, clean); }));
  NEAP_CO_TRY(co_await cluster.Persevere([&] { return StrikeOff(cluster, name); }));
  if (wiped != Wiped::kNo)
    NEAP_CO_TRY(co_await cluster.Persevere([&] { return NoteWiped(cluster, name); }));
  co_return co_await AwaitNodeStored(cluster, name);
}

}  // namespace neap::admin
