#include "admin/admitter.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "admin/catalog_loss.h"
#include "admin/clocks.h"
#include "admin/deputies.h"
#include "admin/partitions.h"
#include "admin/survey.h"
#include "admin/waiting.h"
#include "control/partition_keeper.h"
#include "control/placement.h"
#include "replication/timing.h"

namespace neap::admin {

using catalog::Database;

namespace {

constexpr std::size_t kClocksAskedFirst = 5;
// The best of this many is nearly as good as the best of all, and the controller evens out the
// rest.
constexpr std::size_t kLeastChoices = 64;
constexpr std::size_t kChoicesPerName = 8;
// For hosts that have just been started to register.
constexpr Duration kFirstStartLimit = 10s;
constexpr Duration kFirstStartPause = 100ms;

// At a cluster's first start, its file names hosts that the catalog has yet to hear from.
Task<> AwaitFirstHosts(Cluster& cluster) {
  const auto too_soon = [&] {
    const std::size_t registered =
        std::ranges::count(cluster.directory().nodes() | std::views::values, catalog::Role::kHost,
                           &catalog::Node::role);
    return registered < std::min<std::size_t>(cluster.directory().settings().ReplicasOfNew(),
                                              cluster.Names(catalog::Role::kHost).size());
  };
  if (!too_soon() || SurelyLost(co_await SurveyNodes(cluster))) co_return;
  io::Runtime& runtime = cluster.runtime();
  const Uptime deadline = runtime.Now() + std::min(kFirstStartLimit, cluster.patience());
  while (too_soon() && runtime.Now() < deadline) co_await io::Sleep(runtime, kFirstStartPause);
}

// In random order, but so that any first few cover the zones evenly.
std::vector<NodeName> InTurnByZone(Cluster& cluster) {
  std::map<std::string, std::vector<NodeName>> zones;
  for (const auto& [name, node] : cluster.nodes()) {
    if (node.role == catalog::Role::kHost) zones[node.zone].push_back(name);
  }
  Random& random = cluster.runtime().random();
  std::vector<std::pair<double, NodeName>> turns;
  for (auto& [zone, hosts] : zones) {
    for (double turn = 0; !hosts.empty(); hosts.pop_back(), ++turn) {
      std::swap(hosts[random.Below(hosts.size())], hosts.back());
      turns.emplace_back(turn + random.Fraction(), std::move(hosts.back()));
    }
  }
  std::ranges::sort(turns);
  std::vector<NodeName> hosts;
  hosts.reserve(turns.size());
  for (auto& [turn, host] : turns) hosts.push_back(std::move(host));
  return hosts;
}

// Whether the host takes no more part in the dropped database. One that was removed may still run.
bool HasLetGo(const Cluster& cluster, const DatabaseView& view, const NodeName& host) {
  if (!Holds(view.record, host)) return !cluster.directory().Removed(host);
  if (std::ranges::count(view.away, host) > 0) return false;
  const auto replica = view.replicas.find(host);
  return replica == view.replicas.end() || replica->second.InFailedFolder() ||
         (replica->second.record && replica->second.record->dropped);
}

// Hosts serve on without the catalog, so a database that was dropped may still answer to its name.
// It needs every in-sync replica for a write, and a lease from each for a read.
Task<Result<>> CheckIsSilent(Cluster& cluster, Database dropped) {
  const DatabaseView view = co_await View(cluster, std::move(dropped));
  const catalog::Config& config = view.record.config;
  std::vector<NodeName> holders = config.in_sync;
  std::erase_if(holders, [&](const NodeName& host) { return !Holds(view.record, host); });
  const auto has_let_go = [&](const NodeName& host) { return HasLetGo(cluster, view, host); };
  if (!holders.empty() && std::ranges::none_of(config.in_sync, has_let_go)) {
    co_return NotYet(
        "an earlier database named '{}' was dropped, but may still be serving until {} hears of "
        "that. If those hosts are gone for good, `neap host remove` them",
        view.record.name, fmt::join(holders, " or "));
  }
  if (!config.in_sync.empty() && !has_let_go(config.primary))
    co_await io::Sleep(cluster.runtime(), replication::kGrant);
  co_return {};
}

// A rebuild puts a dropped database back without its name, so `dropped` must list those.
Task<Result<>> CheckNameIsSilent(Cluster& cluster, std::string name, std::vector<DbId> dropped) {
  Result<Database> last = co_await cluster.catalog().FindLatest(name);
  if (last && last->dropped && last->partitioning) {
    NEAP_CO_LET(const Partitions all,
                co_await control::AlignPartitions(cluster.runtime(), cluster.catalog(), last->id));
    co_return co_await ForEachPartition(
        all.size(), [&](std::size_t i) { return CheckIsSilent(cluster, all[i]); });
  }
  if (last && last->dropped) co_return co_await CheckIsSilent(cluster, *std::move(last));
  if (last) co_return {};
  if (last.error().kind != ErrorKind::kNotFound) co_return Failure(last.error());
  for (const DbId id : dropped) {
    NEAP_CO_LET(Database record, co_await cluster.catalog().Get(id));
    NEAP_CO_TRY(co_await CheckIsSilent(cluster, std::move(record)));
  }
  co_return {};
}

}  // namespace

Task<Result<>> AwaitNameIsSilent(Cluster& cluster, std::string name) {
  co_return co_await cluster.Persevere([&] { return CheckNameIsSilent(cluster, name, {}); });
}

Failure Taken(const std::string& name) {
  return Fail(ErrorKind::kInvalid, "there is already a database named '{}'", name);
}

Task<Result<>> Admitter::Load(const std::vector<std::string>& names) {
  co_await AwaitFirstHosts(cluster_);
  map_.SetNodes(cluster_.directory().nodes());
  NEAP_CO_TRY(co_await ConsultEnough(std::max(kLeastChoices, kChoicesPerName * names.size())));
  // Lateness counts from a database's creation, so one wrong clock should not date it.
  const Result<Instant> now = co_await CommonTime(cluster_, answered_);
  const Duration lead = now ? *now - cluster_.runtime().WallTime() : 0s;
  if (abs(lead) >= clock::kSlack) lead_ = lead;
  NEAP_CO_TRY(co_await CheckCatalogNotLost());
  NEAP_CO_LET(reserved_,
              co_await cluster_.Persevere([&] { return cluster_.catalog().ReservedNames(); }));
  for (const std::string& name : std::set(reserved_)) reserved_.emplace(catalog::WholeName(name));
  NEAP_CO_TRY(co_await cluster_.Persevere([&] { return ListDroppedIfRebuilt(); }));
  co_return co_await ForEach(names.size(), kCreationsAtOnce,
                             [&](std::size_t i) { return LookUp(names[i]); });
}

Task<Result<>> Admitter::ListDroppedIfRebuilt() {
  NEAP_CO_LET(const bool rebuilt, co_await cluster_.catalog().WasRebuilt());
  if (!rebuilt) co_return {};
  NEAP_CO_LET(const std::vector<Database> records, co_await cluster_.catalog().List());
  for (const Database& record : records) {
    const std::string name(catalog::WholeName(record.name));
    if (record.dropped && !record.holders.empty()) dropped_[name].push_back(record.id);
    if (!record.dropped && PartitionNumber(record) > 0) partitioned_.insert(name);
  }
  co_return {};
}

// Hosts that are not asked count as down. The rest are asked while too few could take a replica.
Task<Result<>> Admitter::ConsultEnough(std::size_t choices) {
  const std::vector<NodeName> hosts = InTurnByZone(cluster_);
  for (const NodeName& host : hosts) map_.SetUp(host, false);
  const auto usable = [](const control::FleetMap::Host& host) {
    return host.up && host.open && !host.nearly_full;
  };
  Deputies deputies(cluster_);
  for (std::size_t asked = 0; asked < hosts.size();) {
    const std::size_t round = std::min(std::max(choices, asked), hosts.size() - asked);
    deputies.Appoint(round);
    NEAP_CO_TRY(co_await ForEach(round, deputies.AtOnce(), [&](std::size_t i) {
      return Consult(deputies, hosts[asked + i]);
    }));
    asked += round;
    const bool enough =
        std::cmp_greater_equal(std::ranges::count_if(map_.hosts(), usable), choices / 2);
    if (enough && sample_) break;
  }
  co_return {};
}

Task<Result<>> Admitter::Consult(Deputies& deputies, NodeName host) {
  const Result<host::LoadReport> report = co_await deputies.Call(host, host::DescribeLoad{});
  map_.SetUp(host, report.has_value());
  if (!report) co_return {};
  if (answered_.size() < kClocksAskedFirst) answered_.push_back(host);
  map_.SetLoad(host, report->load, report->nearly_full);
  if (report->sample) sample_ = report->sample;
  for (const auto& [id, name] : report->strays) strays_.emplace(catalog::WholeName(name), id);
  co_return {};
}

Task<Result<bool>> Admitter::CatalogLacks(DbId id) {
  const Result<Database> record =
      co_await cluster_.Persevere([&] { return cluster_.catalog().Get(id); });
  if (!record && record.error().kind != ErrorKind::kNotFound) co_return Failure(record.error());
  co_return !record;
}

// After a loss every name looks free, and a newcomer would take it from a tenant that has data.
Task<Result<>> Admitter::CheckCatalogNotLost() {
  NEAP_CO_TRY(co_await CheckNotLost(cluster_));
  // One that was put back from a snapshot is not blank.
  if (!sample_) co_return {};
  NEAP_CO_LET(const bool lacks, co_await CatalogLacks(*sample_));
  if (!lacks) co_return {};
  NEAP_CO_LET(const bool rebuilt,
              co_await cluster_.Persevere([&] { return cluster_.catalog().WasRebuilt(); }));
  if (rebuilt) co_return {};
  co_return Fail(
      ErrorKind::kInvalid,
      "the hosts have databases that the catalog lacks. Run `neap catalog rebuild` first");
}

Task<Result<>> Admitter::LookUp(const std::string& name) {
  Result<Database> record =
      co_await cluster_.Persevere([&] { return cluster_.catalog().Find(name); });
  if (record) {
    existing_[name] = std::move(*record);
    co_return {};
  }
  if (record.error().kind != ErrorKind::kNotFound) co_return Failure(record.error());
  for (auto [stray, end] = strays_.equal_range(name); stray != end; ++stray) {
    NEAP_CO_LET(const bool lost, co_await CatalogLacks(stray->second));
    if (lost) reserved_.insert(name);
  }
  co_return {};
}

const Database* Admitter::Existing(const std::string& name) const {
  const auto found = existing_.find(name);
  return found == existing_.end() ? nullptr : &found->second;
}

Result<> Admitter::CheckNotReserved(const std::string& name) const {
  if (!reserved_.contains(name) && !reserved_.contains(catalog::kEveryName)) return {};
  return Fail(ErrorKind::kInvalid,
              "the hosts {} a database named '{}' that the catalog lacks. Run `neap catalog "
              "rebuild` first",
              reserved_.contains(name) ? "have" : "may have", name);
}

Result<> Admitter::Place(Database& draft) {
  const auto whole = draft.partition ? std::optional(draft.partition->first) : std::nullopt;
  // An heir has as many as its model, on whichever hosts are best now.
  const std::size_t replicas =
      draft.wanted.empty() ? cluster_.directory().settings().ReplicasOfNew()
                           : std::max<std::size_t>(draft.wanted.size(), catalog::kLeastReplicas);
  NEAP_LET(const control::HostList hosts,
           control::PlaceNew(map_, replicas, cluster_.runtime().random(), whole));
  draft.wanted = map_.Names(hosts);
  map_.Set(draft);
  return {};
}

Result<NodeName> Admitter::Plan(Database draft) {
  NEAP_TRY(Place(draft));
  return (planned_[draft.id] = std::move(draft.wanted)).front();
}

Task<Result<Database>> Admitter::Admit(Database draft) {
  NEAP_CO_TRY(CheckNotReserved(draft.name));
  NEAP_CO_TRY(co_await cluster_.Persevere(
      [&] { return CheckNameIsSilent(cluster_, draft.name, dropped_[draft.name]); }));
  if (partitioned_.contains(draft.name)) co_return Taken(draft.name);
  const auto open = [this](const NodeName& host) {
    const catalog::Node* const node = cluster_.directory().Find(host);
    return node != nullptr && !node->draining;
  };
  if (auto plan = planned_.extract(draft.id); plan && std::ranges::all_of(plan.mapped(), open)) {
    draft.wanted = std::move(plan.mapped());
  } else {
    map_.SetNodes(cluster_.directory().nodes());  // Some may have been drained meanwhile.
    NEAP_CO_TRY(Place(draft));
  }
  draft.created = cluster_.runtime().WallTime() + lead_;
  NEAP_CO_LET(auto outcome,
              co_await cluster_.Persevere([&] { return cluster_.catalog().Create(draft); }));
  co_return std::move(outcome.record);
}

}  // namespace neap::admin
