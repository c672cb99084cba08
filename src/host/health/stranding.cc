#include "host/health/stranding.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/rare.h"
#include "host/health/reach.h"
#include "replication/timing.h"

namespace neap::host {
namespace {

using replication::Context;
using replication::kSilence;

constexpr std::size_t kWorkersTried = 4;
constexpr std::size_t kPeersAsked = 3;
// The rewrite that meets the fault has 5 s of lateness, of which its own failure takes 2 and the
// last try of the workers 2 more.
constexpr Duration kGlance = 250ms;
// While the pool is gone for everyone.
constexpr Duration kLongestPause = 30s;
// Being deposed fails the writes in flight, so a hiccup on the way to the catalog must not do it.
constexpr Duration kCatalogPause = 5s;
constexpr int kCatalogTries = 3;
// More than its peers make between them, so that a catalog which fails some calls of all does not
// seem to fail only this host.
constexpr std::size_t kReadsToBeSure = 8;

std::vector<NodeName> Sample(Context& context, std::vector<NodeName> names, std::size_t count) {
  while (names.size() > count) {
    std::swap(names[context.runtime.random().Below(names.size())], names.back());
    names.pop_back();
  }
  return names;
}

std::vector<NodeName> SomeWorkers(Context& context) {
  std::vector<NodeName> workers;
  for (const auto& [name, node] : context.directory.nodes()) {
    if (node.role == catalog::Role::kWorker && !node.draining) workers.push_back(name);
  }
  return Sample(context, std::move(workers), kWorkersTried);
}

Task<bool> ReachesAny(Context& context, std::vector<NodeName> workers) {
  const std::size_t count = workers.size();
  // Jobs need new connections, and a firewall may spare only those that are open.
  rpc::Dialer afresh(context.runtime, context.network);
  co_return (co_await FindSilent(context, afresh, std::move(workers))).size() < count;
}

Task<bool> ReachesAnyAtOnce(Context& context, std::vector<NodeName> workers) {
  const auto give_up = [](io::Runtime& runtime) -> Task<bool> {
    co_await io::Sleep(runtime, kGlance);
    co_return false;
  };
  return WhenEither(ReachesAny(context, std::move(workers)), give_up(context.runtime));
}

Task<std::vector<Result<Reach>>> AskPeers(Context& context, std::vector<NodeName> workers,
                                          std::set<NodeName> known = {}) {
  for (const auto& [peer, link] : context.links.all()) {
    if (link->channel() != nullptr) known.insert(peer);
  }
  known.erase(context.self);
  std::vector<NodeName> peers(known.begin(), known.end());
  // Over its links, since it may be unable to make any new connection.
  std::vector<Task<Result<Reach>>> calls;
  for (const NodeName& peer : Sample(context, std::move(peers), kPeersAsked)) {
    calls.push_back(context.links.Call(peer, CheckReach{workers}, CheckReach::kLimit + kSilence));
  }
  co_return co_await WhenAll(std::move(calls));
}

Task<bool> APeerReachesAny(Context& context, std::vector<NodeName> workers) {
  co_return std::ranges::any_of(co_await AskPeers(context, workers), [&](const auto& reach) {
    return reach && reach->silent_peers.size() < workers.size();
  });
}

Task<bool> CatalogAnswersAny(Context& context, std::size_t count) {
  std::vector<Task<Result<catalog::Database>>> reads;
  while (reads.size() < count) reads.push_back(context.catalog.Get(DbId{}));
  co_return std::ranges::any_of(co_await WhenAll(std::move(reads)), [](const auto& read) {
    return read || replication::WasAnswered(read.error());
  });
}

Task<bool> AloneMissesCatalog(replication::Replicas& replicas) {
  Context& context = replicas.context();
  if (co_await CatalogAnswersAny(context, 1)) co_return false;
  if (co_await CatalogAnswersAny(context, kReadsToBeSure)) co_return false;
  // A host that only backs others has no links of its own.
  std::set<NodeName> primaries;
  for (const auto& [id, replica] : replicas.all()) {
    if (replica->following() != nullptr) primaries.insert(replica->record().config.primary);
  }
  if (std::ranges::none_of(co_await AskPeers(context, {}, std::move(primaries)),
                           [](const auto& reach) { return reach && !reach->catalog_silent; })) {
    co_return false;
  }
  // It may have come back for everyone meanwhile.
  co_return !co_await CatalogAnswersAny(context, 1);
}

Task<> AskPrimariesForRecords(replication::Replicas& replicas) {
  Context& context = replicas.context();
  for (const DbId id : replicas.ids()) {
    const replication::Replica* const replica = replicas.Find(id);
    if (replica == nullptr || replica->erased()) continue;
    const NodeName primary = replica->record().config.primary;
    if (primary.empty() || primary == context.self) continue;
    Result<catalog::Database> record =
        co_await context.links.Call(primary, FindDatabase{replica->record().name}, kSilence);
    if (replication::Replica* const still = replicas.Find(id);
        still && record && record->id == id) {
      still->Learn(*std::move(record));
    }
  }
}

bool LeadsOthers(const replication::Replicas::Map::value_type& entry) {
  return entry.second->primary() != nullptr && entry.second->record().config.in_sync.size() > 1;
}

struct Tally {
  std::uint64_t failed = 0;
  std::uint64_t answered = 0;
};

Tally CountJobs(replication::Replicas& replicas) {
  Tally tally;
  for (const Context& folder : replicas.contexts()) {
    const engine::Counters& counters = folder.engines.counters;
    tally.failed += counters.jobs_failed;
    tally.answered += counters.merges + counters.rewrites + counters.jobs_refused;
  }
  return tally;
}

// Returns once it has been shown to be.
Task<> AwaitStranding(replication::Replicas& replicas) {
  Context& context = replicas.context();
  Duration pause = kGlance;
  for (Tally before = CountJobs(replicas);;) {
    co_await io::Sleep(context.runtime, pause);
    const Tally now = CountJobs(replicas);
    const bool answered = now.answered > before.answered;
    const bool failed = now.failed > std::exchange(before, now).failed;
    if (answered) pause = kGlance;
    if (answered || !failed) continue;
    const std::vector<NodeName> workers = SomeWorkers(context);
    pause = std::max(pause, kSilence);
    if (workers.empty() || co_await ReachesAnyAtOnce(context, workers)) continue;
    // A worker may have started between the first try and the peer's.
    if (co_await APeerReachesAny(context, workers) && !co_await ReachesAny(context, workers))
      co_return;
    pause = std::min(2 * pause, kLongestPause);
  }
}

}  // namespace

Task<> WatchForStranding(replication::Replicas& replicas) {
  Context& context = replicas.context();
  while (true) {
    co_await AwaitStranding(replicas);
    Rare<"host: it was cut off from the pool">();
    spdlog::warn("others lead for now, since this host can't reach the workers that they can");
    replicas.SetCondition(&replication::Condition::stranded, true);
    do {
      co_await io::Sleep(context.runtime, kSilence);
    } while (!co_await ReachesAny(context, SomeWorkers(context)));
    spdlog::info("this host reaches the pool again");
    replicas.SetCondition(&replication::Condition::stranded, false);
  }
}

Task<> WatchForDeafness(replication::Replicas& replicas) {
  Context& context = replicas.context();
  Scope asking;
  for (int misses = 0;;) {
    co_await io::Sleep(context.runtime, kCatalogPause);
    const bool missed = !replicas.all().empty() && co_await AloneMissesCatalog(replicas);
    misses = missed ? misses + 1 : 0;
    if (missed && asking.empty()) asking.Spawn(AskPrimariesForRecords(replicas));
    if (misses < kCatalogTries) continue;
    Rare<"host: it alone was cut off from the catalog">();
    if (misses == kCatalogTries) {
      spdlog::warn("others are asked to lead, since this host can't reach etcd and they can");
    }
    for (const auto& [id, replica] : replicas.all() | std::views::filter(LeadsOthers)) {
      for (const NodeName& host : replica->record().config.in_sync) {
        if (host == context.self) continue;
        if (rpc::Channel* const channel = context.links.To(host, id)->channel()) {
          channel->Send(replication::TakeOver{id});
        }
      }
    }
  }
}

}  // namespace neap::host
