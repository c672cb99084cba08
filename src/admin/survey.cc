#include "admin/survey.h"

#include <algorithm>
#include <ranges>

#include "admin/catalog_loss.h"
#include "admin/deputies.h"
#include "admin/missed_orders.h"
#include "admin/new_children.h"
#include "admin/partitions.h"
#include "admin/reach.h"
#include "admin/sight.h"
#include "admin/unread.h"
#include "catalog/machines.h"
#include "catalog/partition_records.h"
#include "catalog/replacing.h"
#include "catalog/whereabouts.h"
#include "purge/elsewhere.h"

namespace neap::admin {
namespace {

using catalog::Database;
using catalog::Role;
using Views = std::map<DbId, DatabaseView>;

constexpr std::size_t kHostsAtOnce = 32;

template <class Message, class NodeView, class Reply>
Task<Result<>> AskEach(Cluster& cluster, Deputies& deputies, Role role,
                       std::vector<NodeView>& views, Reply NodeView::* reply) {
  for (const NodeName& name : cluster.Names(role)) {
    const catalog::Node& node = cluster.nodes().at(name);
    if (role == Role::kHost || !node.draining) views.push_back({node});
  }
  return ForEach(views.size(), deputies.AtOnce(), [&, reply](std::size_t i) -> Task<Result<>> {
    NodeView& view = views[i];
    view.exchange.asked = cluster.runtime().WallTime();
    view.*reply = co_await deputies.Call(view.node.name, Message{});
    view.exchange.answered = cluster.runtime().WallTime();
    co_return {};
  });
}

Task<Result<>> AskCatalogMembers(Cluster& cluster, Survey& survey) {
  survey.catalog_members = co_await cluster.catalog().consensus().Members();
  co_return {};
}

// Adds a host's replicas to the views, and its records where the catalog has none.
Task<Result<>> AskForReplicas(Cluster& cluster, Deputies& deputies, HostView& host, Views& views) {
  if (!host.report) co_return {};
  const NodeName& name = host.node.name;
  auto reports = co_await deputies.Call(name, host::DescribeReplicas{}, cluster.bulk_limit());
  const auto unknown = [&](const host::ReplicaReport& report) {
    return !views[report.id].in_catalog;
  };
  if (reports && std::ranges::any_of(*reports, unknown)) {
    reports = co_await deputies.Call(name, host::DescribeReplicas{.with_records = true},
                                     cluster.bulk_limit());
  }
  if (!reports) {
    host.report = Failure(reports.error());
    co_return {};
  }
  for (host::ReplicaReport& report : *reports) {
    DatabaseView& view = views[report.id];
    if (report.record && report.record->version > view.record.version) view.record = *report.record;
    view.replicas[name] = std::move(report);
  }
  co_return {};
}

// Settings that format 1 stored have no version. Then it goes by how many hosts agree, and one
// that has restarted since the catalog was lost, and so knows only the defaults, has no say,
// except that a doubt never stops the purging.
catalog::ClusterSettings Newest(const std::vector<catalog::ClusterSettings>& copies) {
  if (copies.empty()) return {};
  catalog::ClusterSettings newest = std::ranges::max(copies, {}, [&](const auto& copy) {
    const bool known = copy != catalog::ClusterSettings{};
    return std::pair(copy.version, known ? std::ranges::count(copies, copy) : 0);
  });
  if (newest.version == 0) {
    newest.pool_paused = std::ranges::all_of(copies, &catalog::ClusterSettings::pool_paused);
  }
  return newest;
}

// What the hosts say of one node. They can differ on one version only if it is zero, as before
// format 3. Then a drain goes by their votes, and one that may have rejoined is kept.
struct Recollection {
  void Add(const catalog::Node& node, const NodeName& teller) {
    if (node.name == teller) own_version = node.version;
    const auto rank = [](const catalog::Node& of) { return std::pair(of.version, !of.removed); };
    if (latest && rank(node) < rank(*latest)) return;
    if (latest && rank(node) > rank(*latest)) drained = 0;
    latest = node;
    drained += node.draining ? 1 : -1;
  }

  std::optional<catalog::Node> latest;
  int drained = 0;  // Those that say so, less those that do not.
  std::optional<std::uint64_t> own_version;
};

Task<Result<>> ReadCatalog(Cluster& cluster, Survey& survey, Views& views) {
  NEAP_CO_LET(survey.marks, co_await cluster.catalog().ReadMarks());
  NEAP_CO_LET(survey.unread, co_await ReadUnread(cluster, survey.marks));
  NEAP_CO_LET(std::vector<Database> records, co_await cluster.catalog().List());
  for (Database& record : records) {
    const DbId id = record.id;
    views[id] = {.record = std::move(record), .in_catalog = true};
  }
  co_return {};
}

Task<Result<catalog::Wholeness>> LearnHostsIfLost(Cluster& cluster) {
  io::Consensus& consensus = cluster.catalog().consensus();
  NEAP_CO_LET(const catalog::Wholeness wholeness, co_await catalog::ReadWholeness(consensus));
  if (wholeness == catalog::Wholeness::kWhole) co_return wholeness;
  NEAP_CO_LET(const auto hosts, co_await catalog::ListWhereabouts(consensus));
  for (const catalog::Node& host : hosts) cluster.Learn(host);
  co_return wholeness;
}

// One that was created after the listing would pass for one that the catalog has lost.
Task<Result<>> ReadNewcomers(Cluster& cluster, Views& views) {
  if (std::ranges::all_of(views | std::views::values, &DatabaseView::in_catalog)) co_return {};
  NEAP_CO_LET(std::vector<Database> records, co_await cluster.catalog().List());
  for (const Database& record : records) {
    const auto view = views.find(record.id);
    if (view != views.end() && !std::exchange(view->second.in_catalog, true))
      view->second.record = record;
  }
  // So would a child that is in a host's later record of the map.
  for (const Database& record : records) {
    const auto first = views.find(WholeId(record));
    if (first != views.end() && PartitionNumber(record) < CountPlaces(first->second.record))
      views.try_emplace(record.id, DatabaseView{.record = record, .in_catalog = true});
  }
  co_return {};
}

Task<Result<Partitions>> ReadComplete(catalog::Catalog& catalog, std::string name) {
  NEAP_CO_LET(Database first, co_await Resolve(catalog, std::move(name)));
  if (first.dropped) co_return Fail(ErrorKind::kNotFound, "it was dropped");
  NEAP_CO_LET(Partitions records, co_await ReadPartitions(catalog, std::move(first)));
  if (records.front().partitioning) NEAP_CO_TRY(CheckComplete(records));
  co_return records;
}

void File(Survey& survey, DatabaseView view) {
  // A host may have found a replica that the tombstone has yet to list.
  const auto has_data = [](const auto& entry) { return entry.second.purged_through.has_value(); };
  if (purge::Lingers(view.record) ||
      (view.record.dropped && view.in_catalog && std::ranges::any_of(view.replicas, has_data))) {
    survey.databases.push_back(std::move(view));
  } else if (view.in_catalog) {
    survey.erased.push_back(std::move(view.record));
  }
}

// `read` has the catalog's records, if they were read already.
Task<> AskForDatabases(Cluster& cluster, Deputies& deputies, Survey& survey,
                       std::optional<Views> read = {}) {
  if (survey.catalog && !read)
    survey.catalog = co_await ReadCatalog(cluster, survey, read.emplace());
  Views views = std::move(read).value_or(Views{});
  survey.taken = cluster.runtime().WallTime();
  (void)co_await ForEach(survey.hosts.size(), deputies.AtOnce(kHostsAtOnce), [&](std::size_t i) {
    return AskForReplicas(cluster, deputies, survey.hosts[i], views);
  });
  if (survey.catalog) survey.catalog = co_await ReadNewcomers(cluster, views);

  std::set<NodeName> answered;
  std::set<NodeName> unsure;
  std::set<std::string> machines;
  for (const HostView& host : survey.hosts) {
    machines.insert(MachineOf(host.node));
    if (host.report) answered.insert(host.node.name);
    if (host.report && host.report->has_unread_folder) unsure.insert(host.node.name);
  }
  for (auto& [id, view] : views) {
    if (view.record.version == 0) continue;
    view.asked = survey.taken;
    view.on_one_machine = machines.size() <= 1;
    for (const catalog::Holder& holder : view.record.holders) {
      const bool unseen = unsure.contains(holder.host) && !view.replicas.contains(holder.host);
      if (unseen || !answered.contains(holder.host)) view.away.push_back(holder.host);
    }
    File(survey, std::move(view));
  }
  std::ranges::sort(survey.databases, {}, [](const DatabaseView& view) {
    return std::tie(view.record.name, view.record.created);
  });
}

// If `read` is given, a catalog that is known to be whole is read into it meanwhile.
Task<Survey> AskNodes(Cluster& cluster, Deputies& deputies, std::optional<Views>* read = nullptr) {
  Survey survey{.catalog = co_await cluster.Connect()};
  bool may_be_lost = false;
  if (survey.catalog) {
    survey.catalog = (co_await LearnHostsIfLost(cluster)).map([&](catalog::Wholeness read) {
      may_be_lost = MayBeLost(read);
    });
  }
  survey.settings = cluster.directory().settings();
  Recalled recalled;
  if (may_be_lost || !survey.catalog || !cluster.directory_complete()) {
    recalled = co_await RecallDirectory(cluster);
    survey.settings = recalled.settings;
    survey.forgotten = recalled.forgotten;
  }
  survey.catalog_knows_every_node = cluster.directory_complete();
  survey.taken = cluster.runtime().WallTime();
  survey.own_certificate_ends = cluster.certificate_ends();
  for (const auto& [name, node] : cluster.nodes()) {
    if (node.role == Role::kWorker && node.draining) ++survey.stopped_workers;
  }
  deputies.Appoint(cluster.nodes().size());
  std::vector<Task<Result<>>> asking;
  if (survey.catalog) asking.push_back(AskCatalogMembers(cluster, survey));
  if (read != nullptr && survey.catalog && !may_be_lost && deputies.any())
    asking.push_back(ReadCatalog(cluster, survey, read->emplace()));
  asking.push_back(
      AskEach<host::DescribeHost>(cluster, deputies, Role::kHost, survey.hosts, &HostView::report));
  asking.push_back(AskEach<pool::GetStats>(cluster, deputies, Role::kWorker, survey.workers,
                                           &WorkerView::stats));
  if (const Result<> done = co_await AllSucceed(std::move(asking)); !done) survey.catalog = done;
  survey.format = cluster.directory().format();
  for (const HostView& host : survey.hosts) {
    if (host.report) survey.format = std::max(survey.format, host.report->format);
  }
  survey.on_one_machine =
      catalog::WhollyOnOneMachine(cluster.nodes(), cluster.catalog().consensus(), survey.format);
  if (may_be_lost) {
    survey.catalog = (co_await FindLoss(cluster, survey, recalled)).map([&](std::string loss) {
      survey.loss = std::move(loss);
    });
  }
  survey.settings_known = !recalled.heard.empty() || (survey.catalog && survey.loss.empty());
  co_return survey;
}

}  // namespace

Task<Recalled> RecallDirectory(Cluster& cluster, Ask ask) {
  Recalled recalled;
  std::map<NodeName, Recollection> nodes;
  std::vector<catalog::ClusterSettings> copies;
  const std::vector<NodeName> known = cluster.Names(Role::kHost);
  std::set<std::pair<NodeName, Address>> asked;
  // More are needed if they have lost their copies, and know only of each other.
  const auto enough = [&] {
    return ask == Ask::kAFew && asked.size() >= kHostsAtOnce &&
           std::ranges::all_of(known, [&](const NodeName& name) { return nodes.contains(name); });
  };
  for (std::size_t many = kHostsAtOnce; !enough(); many *= 2) {
    std::vector<NodeName> hosts;
    const std::vector<NodeName> names = cluster.Names(Role::kHost);
    for (const NodeName& name : names | std::views::reverse) {
      if (hosts.size() < many && !recalled.heard.contains(name) &&
          asked.emplace(name, cluster.nodes().at(name).peer).second) {
        hosts.push_back(name);
      }
    }
    if (hosts.empty()) break;
    (void)co_await ForEach(hosts.size(), kCallsAtOnce, [&](std::size_t i) -> Task<Result<>> {
      const Result<host::ClusterReport> report =
          co_await cluster.Call(hosts[i], host::DescribeCluster{});
      if (!report) co_return {};
      recalled.heard.insert(hosts[i]);
      recalled.format = std::max(recalled.format, report->format);
      for (const catalog::Node& node : report->nodes) {
        nodes[node.name].Add(node, hosts[i]);
        // A host tells of itself before it has registered.
        if (node.name != hosts[i] && !node.removed && !cluster.directory().Knows(node.name))
          recalled.forgotten.insert(node.name);
      }
      copies.push_back(report->settings);
      co_return {};
    });
    // A host that was added or moved since the cluster file was written may alone have a change.
    for (const auto& [name, recollection] : nodes) {
      if (!recollection.latest->removed) cluster.Learn(*recollection.latest);
    }
  }
  recalled.settings = cluster.directory().settings();
  if (catalog::ClusterSettings newest = Newest(copies);
      recalled.settings == catalog::ClusterSettings{} ||
      newest.version > recalled.settings.version) {
    recalled.settings = std::move(newest);
  }
  for (auto& [name, recollection] : nodes) {
    catalog::Node& node = recalled.nodes.emplace_back(std::move(*recollection.latest));
    node.draining = recollection.drained >= 0;
    node.removed ? cluster.Forget(name) : cluster.Learn(node);
    if (node.removed && recollection.own_version.value_or(node.version) < node.version)
      recalled.unaware.insert(name);
  }
  co_return recalled;
}

Task<Survey> SurveyNodes(Cluster& cluster) {
  Deputies deputies(cluster);
  co_return co_await AskNodes(cluster, deputies);
}

Task<Survey> SurveyNodesDirectly(Cluster& cluster) {
  Deputies none(cluster, Deputies::Use::kNever);
  co_return co_await AskNodes(cluster, none);
}

Task<Survey> SurveyFleet(Cluster& cluster) {
  Deputies deputies(cluster);
  std::optional<Views> read;
  Survey survey = co_await AskNodes(cluster, deputies, &read);
  co_await AskForDatabases(cluster, deputies, survey, std::move(read));
  if (survey.catalog) survey.catalog = co_await ReadMissedOrders(cluster, survey);
  co_await CheckReach(cluster, survey);
  co_return survey;
}

Task<Survey> SurveyFleetAgain(Cluster& cluster, const Survey& earlier) {
  Survey survey = earlier;
  survey.databases.clear();
  survey.erased.clear();
  Deputies deputies(cluster);
  deputies.Appoint(survey.hosts.size());
  co_await AskForDatabases(cluster, deputies, survey);
  co_return survey;
}

std::vector<DatabaseView> FindIn(const Survey& survey, const std::string& name) {
  const Database* best = nullptr;
  const auto claim = [](const Database& record) {
    return std::pair(!record.dropped, PartitionNumber(record) == 0);
  };
  const std::string_view whole = catalog::WholeName(name);
  for (const DatabaseView& view : survey.databases) {
    if (catalog::WholeName(view.record.name) != whole) continue;
    if (best == nullptr || (!view.record.dropped && claim(view.record) >= claim(*best)))
      best = &view.record;
  }
  if (best == nullptr) return {};
  const std::optional<std::uint32_t> number = catalog::NumberInName(name);
  std::vector<DatabaseView> found;
  std::ranges::copy_if(survey.databases, std::back_inserter(found), [&](const DatabaseView& view) {
    return WholeId(view.record) == WholeId(*best) &&
           (!number || (view.record.partition && view.record.partition->number == number));
  });
  std::ranges::sort(found, {},
                    [](const DatabaseView& view) { return PartitionNumber(view.record); });
  return found;
}

Task<Result<Survey>> SurveyCatalog(Cluster& cluster) {
  Survey survey{.format = cluster.runtime().format()};
  Views views;
  NEAP_CO_TRY(co_await ReadCatalog(cluster, survey, views));
  if (survey.marks.rebuilt || !survey.marks.reserved.empty() || !cluster.directory_complete()) {
    survey = co_await SurveyFleet(cluster);
    NEAP_CO_TRY(survey.catalog);
  } else {
    for (auto& [id, view] : views) File(survey, std::move(view));
  }
  co_return survey;
}

Task<Result<Survey>> SurveyAround(Cluster& cluster, std::string name) {
  NEAP_CO_LET(std::vector<DatabaseView> views,
              co_await SurveyPartitions(cluster, std::move(name), Dropped::kWillDo));
  Survey survey = co_await SurveyNodes(cluster);
  survey.databases = std::move(views);
  co_await CheckReach(cluster, survey);
  if (survey.format >= Format::kV6)
    survey.hot_partitions = co_await FindHotPartitions(cluster, survey.databases);
  co_return survey;
}

Task<Result<DatabaseView>> SurveyDatabase(Cluster& cluster, std::string name, Dropped dropped) {
  NEAP_CO_LET(auto views, co_await SurveyPartitions(cluster, std::move(name), dropped));
  co_return std::move(views.front());
}

Task<Result<std::vector<DatabaseView>>> SurveyPartitions(Cluster& cluster, std::string name,
                                                         Dropped dropped) {
  if (co_await cluster.Connect()) {
    Result<Partitions> records = co_await ReadComplete(cluster.catalog(), name);
    if (records) {
      const std::uint32_t listed = records->size();
      std::vector<DatabaseView> views = co_await ViewEach(cluster, *std::move(records));
      for (DatabaseView& child : co_await ViewNewChildren(cluster, listed, views.front().record))
        views.push_back(std::move(child));
      co_return views;
    }
  }
  // The catalog may be down or lost, and the hosts have it all the same.
  Survey survey = co_await SurveyFleet(cluster);
  NEAP_CO_TRY(CheckAnyAnswer(survey));
  std::vector<DatabaseView> found = FindIn(survey, name);
  if (!found.empty() && (!found.front().record.dropped || dropped == Dropped::kWillDo))
    co_return found;
  if (survey.catalog) co_return NoSuchDatabase(survey, name);
  const std::string blindness = Blindness(survey);
  co_return Fail(ErrorKind::kUnavailable, "no host that answers has '{}', and {}{}", name,
                 survey.catalog.error().message, blindness.empty() ? "" : "; " + blindness);
}

Result<> CheckAnyAnswer(const Survey& survey) {
  const auto answered = [](const HostView& host) { return host.report.has_value(); };
  if (survey.catalog || std::ranges::any_of(survey.hosts, answered)) return {};
  return Fail(ErrorKind::kUnavailable, "no host answers, and {}. Is the cluster running?",
              survey.catalog.error().message);
}

Task<DatabaseView> View(Cluster& cluster, Database record) {
  DatabaseView view{.record = std::move(record),
                    .in_catalog = true,
                    .asked = cluster.runtime().WallTime(),
                    .on_one_machine = catalog::OnOneMachine(cluster.nodes())};
  std::set<NodeName> asked;
  // An answer may bring a newer record, with a holder that has yet to be asked.
  while (true) {
    std::vector<NodeName> hosts;
    for (const catalog::Holder& holder : view.record.holders) {
      if (asked.insert(holder.host).second) hosts.push_back(holder.host);
    }
    if (hosts.empty()) co_return view;
    auto replies = co_await cluster.CallAll(hosts, host::DescribeReplicas{{view.record.id}, true});
    for (std::size_t i = 0; i < hosts.size(); ++i) {
      if (!replies[i]) view.away.push_back(hosts[i]);
      if (!replies[i] || replies[i]->empty()) continue;
      const host::ReplicaReport& report = view.replicas[hosts[i]] = std::move(replies[i]->front());
      if (report.record && report.record->version > view.record.version)
        view.record = *report.record;
    }
  }
}

Task<std::vector<DatabaseView>> ViewEach(Cluster& cluster, std::vector<Database> records) {
  std::vector<DatabaseView> views(records.size());
  (void)co_await ForEachPartition(views.size(), [&](std::size_t i) -> Task<Result<>> {
    views[i] = co_await View(cluster, std::move(records[i]));
    co_return {};
  });
  co_return views;
}

}  // namespace neap::admin
