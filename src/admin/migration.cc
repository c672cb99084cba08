#include "admin/migration.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "catalog/forerunners.h"
#include "catalog/layout.h"
#include "catalog/machines.h"
#include "catalog/old_format.h"

namespace neap::admin {
namespace {

using catalog::Node;

constexpr std::size_t kNodesNamed = 10;

// Every release greets whoever connects, though not in words that this one need understand.
class Probe final : public io::Stream::Receiver {
 public:
  void OnData(std::string_view /*bytes*/) override { answered.Set(true); }
  void OnClosed(const Error& /*why*/) override { answered.Set(false); }

  Promise<bool> answered;
};

enum class Response : std::uint8_t { kGreeting, kRefusal, kSilence };

Task<Response> Knock(Cluster& cluster, Address address) {
  Probe probe;
  const std::unique_ptr<io::Stream> stream =
      cluster.network().Dial(address, io::Audience::kMembers);
  stream->Start(probe);
  const auto silence = [&]() -> Task<bool> {
    co_await io::Sleep(cluster.runtime(), kQuickCall);
    co_return false;
  };
  if (co_await WhenEither(probe.answered.Get(), silence())) co_return Response::kGreeting;
  co_return stream->refused() ? Response::kRefusal : Response::kSilence;
}

// Each at every address that it is known by: the catalog's, its latest start's, and the seeds'.
Task<Result<std::vector<Node>>> ListNodes(Cluster& cluster) {
  std::map<std::pair<NodeName, Address>, Node> nodes;
  const auto add = [&](const Node& node) { nodes.try_emplace({node.name, node.peer}, node); };
  for (const auto& [name, seed] : cluster.nodes()) add(seed);
  NEAP_CO_LET(const auto listing,
              co_await cluster.catalog().consensus().List(catalog::layout::kNodes));
  NEAP_CO_LET(const catalog::Starts starts, co_await cluster.catalog().ListStarts());
  for (const auto& [key, value] : listing.items) {
    NEAP_CO_LET(auto node,
                catalog::layout::FromValue<std::optional<Node>>(key, value.value_or("")));
    if (!node || node->removed) continue;
    add(*node);
    const auto start = starts.find(node->name);
    if (start == starts.end() || start->second.peer.empty()) continue;
    node->peer = start->second.peer;
    add(*node);
  }
  std::vector<Node> all;
  all.reserve(nodes.size());
  for (auto& [key, node] : nodes) all.push_back(std::move(node));
  co_return all;
}

// Returns the hosts that did not even refuse the call, and so may only be paused or cut off.
Task<Result<std::set<NodeName>>> CheckSilent(Cluster& cluster, const std::vector<Node>& nodes) {
  std::set<NodeName> doubtful;
  std::vector<Node> answering;
  (void)co_await ForEach(nodes.size(), kCallsAtOnce, [&](std::size_t i) -> Task<Result<>> {
    const Response response = co_await Knock(cluster, nodes[i].peer);
    if (response == Response::kGreeting) answering.push_back(nodes[i]);
    if (response == Response::kSilence && nodes[i].role == catalog::Role::kHost)
      doubtful.insert(nodes[i].name);
    co_return {};
  });
  if (answering.empty()) co_return doubtful;
  co_return Fail(ErrorKind::kInvalid,
                 "these nodes still answer: {}. Stop every host and worker, and run this again",
                 NameSome(answering));
}

// Format 1 kept no note of backups or removed hosts, and format 2 none of having followed format 1.
// Purges must go on saying so.
Task<Result<>> NoteUpgrade(Cluster& cluster) {
  NEAP_CO_LET(const auto records, co_await cluster.catalog().List());
  Instant latest = cluster.runtime().WallTime();
  for (const catalog::Database& record : records) latest = std::max(latest, record.created);
  co_return co_await cluster.catalog().MarkUpgraded(latest);
}

// Whether some databases may be known only to their hosts.
Task<Result<bool>> AwaitsRebuild(catalog::Catalog& catalog) {
  NEAP_CO_LET(const catalog::Marks marks, co_await catalog.ReadMarks());
  if (!marks.reserved.empty()) co_return true;
  NEAP_CO_LET(const auto records, co_await catalog.List());
  const bool has_none = records.empty();
  co_return has_none;
}

// What `upgrade --finish` would refuse for, and only running hosts can mend. Empty if nothing.
std::string FindObstacle(bool partial, const std::vector<Node>& nodes, const io::Consensus& etcd) {
  if (partial) return "the catalog may not know every database, so run `neap catalog rebuild`";
  std::map<NodeName, Node> by_name;
  for (const Node& node : nodes) by_name.emplace(node.name, node);
  const Result<> layout = catalog::CheckNotMixed(by_name, etcd.Addresses());
  return layout ? "" : layout.error().message;
}

}  // namespace

std::string NameSome(const std::vector<Node>& nodes) {
  std::set<NodeName> all;
  for (const Node& node : nodes) all.insert(node.name);
  std::vector<std::string> names(all.begin(), all.end());
  if (names.size() > kNodesNamed) {
    names.resize(kNodesNamed);
    names.push_back(fmt::format("and {} more", all.size() - kNodesNamed));
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

Task<Result<Migrated>> Migrate(Cluster& cluster, CheckStopped check_stopped, AskAboutExpiries ask) {
  catalog::Catalog& catalog = cluster.catalog();
  NEAP_CO_LET(const auto already, co_await cluster.Persevere([&] {
    return catalog::ReadMigratedFormat(catalog.consensus());
  }));
  if (already) {
    NEAP_CO_TRY(co_await CheckSameAnswers(cluster, std::move(ask)));
    co_return Migrated{false, *already};
  }

  NEAP_CO_LET(const std::optional<Format> found,
              co_await cluster.Persevere([&] { return catalog::ReadFormat(catalog.consensus()); }));
  NEAP_CO_LET(const auto nodes, co_await cluster.Persevere([&] { return ListNodes(cluster); }));
  NEAP_CO_TRY(co_await CheckSilent(cluster, nodes));
  NEAP_CO_TRY(check_stopped(nodes));

  // The questions about a database that is yet to be put back are left to `upgrade --finish`.
  NEAP_CO_LET(const bool partial,
              co_await cluster.Persevere([&] { return AwaitsRebuild(catalog); }));
  const std::string obstacle = FindObstacle(partial, nodes, catalog.consensus());
  const Format least = obstacle.empty() ? kNewestFormat : kOldestLiveFormat;
  const Migrated migrated{true, std::max(least, found.value_or(least)), obstacle};
  std::vector<ExpiryAnswers> answers;
  if (!partial) {
    NEAP_CO_LET(answers, co_await AskAboutDatabases(cluster, found.value_or(Format::kV1), ask));
  }
  // The operator may have thought for long.
  NEAP_CO_LET(const std::set<NodeName> doubtful, co_await CheckSilent(cluster, nodes));

  for (const NodeName& host : doubtful) {
    NEAP_CO_TRY(co_await cluster.Persevere(
        [&] { return catalog::DismissVersion02(cluster.runtime(), catalog.consensus(), host); }));
  }
  NEAP_CO_TRY(co_await StoreAnswers(cluster, std::move(answers)));
  if (found == Format::kV1) {
    NEAP_CO_TRY(co_await cluster.Persevere(
        [&] { return catalog::BarVersion01(cluster.runtime(), catalog.consensus()); }));
  }
  // The mark also lets old folders into a catalog that has no database.
  if (partial || found < Format::kV3)
    NEAP_CO_TRY(co_await cluster.Persevere([&] { return NoteUpgrade(cluster); }));
  NEAP_CO_TRY(co_await cluster.Persevere([&] { return catalog.RaiseFormat(migrated.to); }));
  if (migrated.to >= Format::kV7)
    NEAP_CO_TRY(co_await cluster.Persevere([&] { return ListOldForerunners(catalog); }));
  co_return migrated;
}

}  // namespace neap::admin
