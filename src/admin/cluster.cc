#include "admin/cluster.h"

#include <algorithm>

#include "admin/sight.h"
#include "base/checksum.h"
#include "catalog/layout.h"
#include "catalog/old_format.h"
#include "catalog/partitions.h"
#include "catalog/replacing.h"
#include "control/lookout.h"
#include "rpc/dial_pacing.h"

namespace neap::admin {
namespace {

constexpr Duration kConnectLimit = 3s;
// Work that is cut off begins again, and passes through the same stages. That is progress, but not
// for ever.
constexpr int kMostStarts = 3;
constexpr Duration kLongestPause = 500ms;
// A node that is there has answered by then, unless it is slow.
constexpr Duration kSuspicion = 200ms;
// A lookout that has not answered by then may have been lost too, so the next is asked as well.
constexpr Duration kNextLookout = 50ms;

Task<Result<>> Read(catalog::Catalog& catalog, catalog::Directory& directory) {
  // First, since the directory keeps its troubles to itself, and stays ready after etcd has gone.
  NEAP_CO_TRY(co_await catalog.consensus().Get(catalog::layout::kFormat));
  co_await directory.WaitReady();
  co_return {};
}

}  // namespace

Cluster::Cluster(io::Runtime& runtime, io::Network& network, io::Consensus& consensus,
                 Options options)
    : runtime_(runtime),
      network_(network),
      options_(std::move(options)),
      catalog_(runtime, consensus),
      directory_(runtime, consensus),
      dialer_(runtime, network) {
  for (const catalog::Node& seed : options_.seeds) Learn(seed);
}

Task<Result<>> Cluster::Connect(Duration keep_trying) {
  const Uptime deadline = runtime_.Now() + keep_trying;
  while (true) {
    const Result<> read =
        co_await io::WithTimeout(runtime_, kConnectLimit, Read(catalog_, directory_));
    if (read) break;
    if (runtime_.Now() >= deadline) {
      co_return Fail(ErrorKind::kUnavailable, "cannot read the catalog: {}", read.error().message);
    }
    co_await io::Sleep(runtime_, kLongestPause);
  }
  NEAP_CO_TRY(catalog::CheckReadable(directory_.format()));
  // It is format 1 too if the catalog is new, or was lost.
  if (directory_.format() < kOldestLiveFormat && !directory_.nodes().empty()) {
    const Result<> checked = co_await io::WithTimeout(runtime_, kConnectLimit,
                                                      catalog::CheckNotOld(catalog_.consensus()));
    if (!checked && checked.error().kind == ErrorKind::kInvalid) live_ = checked;
    NEAP_CO_TRY(checked);
  }
  live_ = {};
  std::erase_if(hearsay_, [&](const auto& entry) { return directory_.Knows(entry.first); });
  directory_complete_ = hearsay_.empty();
  hearsay_.insert(directory_.nodes().begin(), directory_.nodes().end());
  co_return {};
}

const std::map<NodeName, catalog::Node>& Cluster::nodes() const {
  return directory_complete_ ? directory_.nodes() : hearsay_;
}

void Cluster::Learn(const catalog::Node& node) {
  if (directory_.Knows(node.name)) return;
  hearsay_[node.name] = node;
  directory_complete_ = false;
}

void Cluster::Forget(const NodeName& name) {
  if (!directory_.Knows(name)) hearsay_.erase(name);
}

std::vector<NodeName> Cluster::Names(catalog::Role role) const {
  std::vector<NodeName> names;
  for (const auto& [name, node] : nodes()) {
    if (node.role == role) names.push_back(name);
  }
  // So that host-2 comes before host-10.
  std::ranges::sort(names, {}, [](const NodeName& name) {
    return std::pair<std::size_t, std::string_view>(name.size(), name);
  });
  return names;
}

Result<catalog::Node> Cluster::FindHost(const NodeName& name) const {
  const auto found = nodes().find(name);
  if (found != nodes().end() && found->second.role == catalog::Role::kHost) return found->second;
  return Fail(ErrorKind::kNotFound, "there is no host named '{}'", name);
}

Task<Result<catalog::Database>> Cluster::FindLatest(std::string name) {
  if (catalog::NumberInName(name)) {
    co_return Fail(
        ErrorKind::kNotFound,
        "there is no database named '{}'. This command takes a whole database, not a partition",
        name);
  }
  Result<catalog::Database> found =
      co_await Persevere([&] { return ResolveOnceNamed(catalog_, name); });
  if (found || found.error().kind != ErrorKind::kNotFound) co_return found;
  co_return NoSuchDatabase(co_await SurveyFleet(*this), name);
}

Task<Result<catalog::Database>> Cluster::Find(std::string name) {
  NEAP_CO_LET(catalog::Database found, co_await FindLatest(name));
  if (!found.dropped) co_return found;
  co_return Fail(ErrorKind::kNotFound, "there is no database named '{}'", name);
}

Task<Result<catalog::Database>> Cluster::Update(
    DbId id, catalog::Catalog::Change<catalog::Database> change) {
  co_return co_await Persevere([&] { return catalog_.Update(id, change); });
}

void Cluster::Report(std::string_view progress) {
  reported_ = runtime_.Now();
  options_.progress(progress);
}

Task<> Cluster::Stuck(Uptime news, Duration least) {
  const Uptime earliest = runtime_.Now() + least;
  while (true) {
    const Uptime deadline = std::max(earliest, std::max(news, reported_) + patience());
    if (runtime_.Now() >= deadline) co_return;
    co_await io::Sleep(runtime_, deadline - runtime_.Now());
  }
}

Task<> Cluster::AwaitTurnToDial(rpc::Peer peer) {
  return rpc::AwaitTurnToDial(runtime_, dialer_, dialling_, std::move(peer));
}

Task<> Cluster::KnownSilent(rpc::Peer peer) {
  co_await io::Sleep(runtime_, kSuspicion);
  const Promise<bool> silent;
  Scope asking;
  if (!dialer_.IsOpen(peer)) asking.Spawn(AskLookouts(peer, silent));
  co_await silent.Get();
}

// The nearest that answers is one that watches the peer.
Task<> Cluster::AskLookouts(rpc::Peer peer, Promise<bool> silent) {
  std::vector<rpc::Peer> lookouts;
  for (const NodeName& name : control::Lookouts(nodes(), peer.name))
    lookouts.push_back({nodes().at(name).peer, name});
  Scope asking;
  for (const rpc::Peer& lookout : lookouts) {
    co_await AwaitTurnToDial(lookout);
    asking.Spawn(AskLookout(lookout, peer, silent));
    co_await io::Sleep(runtime_, kNextLookout);
    if (dialer_.IsOpen(lookout) || dialer_.IsOpen(peer)) break;
  }
  co_await silent.Get();
}

// It may have yet to notice.
Task<> Cluster::AskLookout(rpc::Peer lookout, rpc::Peer peer, Promise<bool> silent) {
  for (; !dialer_.IsOpen(peer); co_await io::Sleep(runtime_, kSuspicion)) {
    const Result<bool> said =
        co_await dialer_.Call(lookout, control::IsSilent{peer.name}, kQuickCall);
    if (said.value_or(false) && !dialer_.IsOpen(peer)) silent.Set(true);
  }
}

Task<bool> Cluster::PauseAfter(Error& error, Wait& wait) {
  if (error.kind != ErrorKind::kUnavailable && error.kind != ErrorKind::kUnknown) co_return false;
  if (!wait.stuck) {
    wait.message = error.message;
    // Learning what there is to wait for is no progress.
    const bool first = wait.seen.empty();
    const std::uint64_t stage = Checksum(wait.stage ? wait.stage() : wait.message);
    if (std::exchange(wait.latest, stage) != stage && ++wait.seen[stage] <= kMostStarts) {
      wait.news = first ? std::max(wait.news, reported_) : runtime_.Now();
    }
  }
  if (wait.stuck || runtime_.Now() + wait.pause - wait.news >= patience()) {
    error.message = fmt::format("no progress in {}: {}. {}", FormatDuration(patience()),
                                wait.message, kSafeToRepeat);
    co_return false;
  }
  options_.progress(wait.message);
  co_await io::Sleep(runtime_, wait.pause);
  wait.pause = std::min(Scale(wait.pause, 1.3), kLongestPause);
  co_return true;
}

}  // namespace neap::admin
