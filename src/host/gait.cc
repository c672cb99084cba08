#include "host/gait.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "base/checksum.h"
#include "base/rare.h"
#include "base/units.h"

namespace neap::host {
namespace {

// At random, so that a processor that is taken away at a fixed period can't hide between samples.
constexpr Duration kLeastPause = 50ms;
constexpr Duration kMostPause = 150ms;
constexpr Duration kIdlePause = 1s;
constexpr Duration kAskPause = 200ms;
constexpr Duration kAskLimit = 2s;
constexpr Duration kWantedFor = 3s;
constexpr std::size_t kMostPeers = 4;

// Less is within what a busy machine does by itself, and not worth a copy.
constexpr Duration kLeastDrag = 40ms;
constexpr int kTimesItsPeers = 4;
// Peers that slow down at the same moment have said so by then.
constexpr Duration kConfirmation = 1s;

// A loop is hard at work if it ran for a third of a span, and until a gauge has forgotten that
// span.
constexpr Duration kWorkSpan = 1s;
constexpr Duration kHardAtWorkFor = 4s;

// It must walk well for this long to come back, and twice as long after each relapse.
constexpr Duration kFirstProbation = 5s;
constexpr Duration kLongestProbation = 30s;
constexpr Duration kForgiveness = 10min;

}  // namespace

void Gait::Start(rpc::Handlers& handlers) {
  handlers.On<AskDrag>([this](rpc::Channel&, AskDrag ask) -> Task<Result<AskDrag::Reply>> {
    if (ask.busy) wanted_until_ = context_.runtime.Now() + kWantedFor;
    co_return AskDrag::Reply{OwnDrag().total(), HardAtWork()};
  });
  scope_.Spawn(Run());
}

bool Gait::Measuring() const {
  return context_.runtime.format() >= Format::kV2 &&
         (context_.condition.slow || context_.files.errands().pace().tenants_active() ||
          context_.runtime.Now() < wanted_until_);
}

Task<> Gait::Run() {
  io::Runtime& runtime = context_.runtime;
  while (true) {
    if (!Measuring()) {
      co_await io::Sleep(runtime, kIdlePause);
      continue;
    }
    const Duration pause = runtime.random().Between(kLeastPause, kMostPause);
    const Uptime due = runtime.Now() + pause;
    co_await io::Sleep(runtime, pause);
    lateness_.Add(runtime.Now(), runtime.Now() - due, !context_.condition.slow);
    SampleDisk();
    SampleWork();
    if (asking_.empty()) asking_.Spawn(AskPeers());
    Judge();
  }
}

void Gait::SampleDisk() {
  const Histogram& all = context_.log.sync_times().all;
  const std::uint64_t total = std::reduce(all.counts.begin(), all.counts.end());
  const auto syncs = static_cast<std::int64_t>(total - std::exchange(syncs_, total));
  const Duration taken = all.sum - std::exchange(syncing_, all.sum);
  if (syncs > 0) disk_.Add(context_.runtime.Now(), taken / syncs, !context_.condition.slow);
}

void Gait::SampleWork() {
  const Uptime now = context_.runtime.Now();
  if (now - work_sampled_ < kWorkSpan) return;
  const Duration span = now - std::exchange(work_sampled_, now);
  const Duration worked = context_.runtime.Worked();
  if (3 * (worked - std::exchange(worked_, worked)) > span) {
    hard_at_work_until_ = now + kHardAtWorkFor;
  }
}

// A few of those that it shares databases with, and the same ones for as long as it does.
Task<> Gait::AskPeers() {
  std::vector<NodeName> names;
  names.reserve(context_.load.peers.size());
  for (const catalog::Load::Peer& peer : context_.load.peers) names.push_back(peer.host);
  std::ranges::sort(names, {}, [seed = Checksum(context_.self)](const NodeName& name) {
    return Checksum(name, seed);
  });
  names.resize(std::min(names.size(), kMostPeers));
  std::erase_if(peers_,
                [&](const auto& peer) { return std::ranges::count(names, peer.first) == 0; });
  std::ignore =
      co_await ForEach(names.size(), kMostPeers, [&](std::size_t i) { return Ask(names[i]); });
  co_await io::Sleep(context_.runtime, kAskPause);
}

Task<Result<>> Gait::Ask(NodeName name) {
  Peer& peer = peers_[name];
  // One that is down is not waited for, which would hold up the asking of the others.
  if (context_.links.To(name)->channel() == nullptr) {
    peer.drag.reset();
    co_return {};
  }
  const Uptime asked = context_.runtime.Now();
  const AskDrag ask{context_.files.errands().pace().tenants_active()};
  const Result<AskDrag::Reply> reply = co_await context_.links.Call(name, ask, kAskLimit);
  const Uptime now = context_.runtime.Now();
  peer.drag = reply ? std::optional(reply->drag) : std::nullopt;
  if (reply && !reply->hard_at_work)
    peer.round_trip.Add(now, now - asked, !context_.condition.slow);
  co_return {};
}

Gait::Drag Gait::OwnDrag() const {
  const Uptime now = context_.runtime.Now();
  Drag drag{.disk = disk_.Excess(now).value_or(Duration::zero()),
            .processor = lateness_.Excess(now).value_or(Duration::zero()),
            .usual = disk_.usual()};
  // One slow link may be the peer's fault. What all of them have in common is this host's.
  std::vector<std::pair<Duration, Duration>> links;
  for (const auto& [name, peer] : peers_) {
    const std::optional<Duration> excess = peer.round_trip.Excess(now);
    if (excess && peer.drag) links.emplace_back(*excess, peer.round_trip.usual());
  }
  if (links.size() < 2) return drag;
  const auto [excess, usual] = std::ranges::min(links);
  drag.network = excess;
  drag.usual += usual;
  return drag;
}

bool Gait::MostPeersAreUnder(Duration drag) const {
  const std::size_t under = std::ranges::count_if(
      peers_, [drag](const auto& peer) { return peer.second.drag && *peer.second.drag < drag; });
  return under >= 2 && 2 * under > peers_.size();
}

void Gait::Judge() {
  const Uptime now = context_.runtime.Now();
  // All three parts are timed on the loop, so a busy one lengthens each of them.
  const Drag drag = HardAtWork() ? Drag{} : OwnDrag();
  replication::Condition condition = context_.condition;
  if (drag.total() < std::max(kLeastDrag, drag.usual) ||
      !MostPeersAreUnder(drag.total() / kTimesItsPeers)) {
    limping_since_.reset();
    if (!condition.slow || now - limped_last_ < probation_) return;
    spdlog::info("this host is as fast as its peers again");
    condition.slow = false;
    return replicas_.SetCondition(condition);
  }

  limping_since_ = limping_since_.value_or(now);
  if (!condition.slow && now - *limping_since_ < kConfirmation) return;
  const Duration most = std::max({drag.disk, drag.processor, drag.network});
  const auto* const part = most == drag.disk      ? "disk"
                           : most == drag.network ? "network"
                                                  : "processor";
  cause_ = fmt::format("its {} adds {} to a write", part, FormatDuration(most));
  const Uptime limped_before = std::exchange(limped_last_, now);
  if (std::exchange(condition.slow, true)) return;
  Rare<"host: it stepped aside for being slow">();
  spdlog::warn("giving way to other hosts, since {}", cause_);
  if (now - limped_before > kForgiveness) probation_ = {};
  probation_ = std::clamp(2 * probation_, kFirstProbation, kLongestProbation);
  slow_since_ = now;
  replicas_.SetCondition(condition);
}

Result<> Gait::CheckWorthKeeping() const {
  if (!context_.condition.slow ||
      limped_last_ - slow_since_ < context_.directory.settings().replace_after) {
    return {};
  }
  return Fail(ErrorKind::kSystem, "it has long been slow: {}", cause_);
}

}  // namespace neap::host
