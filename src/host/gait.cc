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
constexpr Duration kAskPause = 50ms;
// After a slow answer. At the usual pace, a link that loses one packet in five often seems sound.
constexpr Duration kDoubtfulAskPause = 15ms;
constexpr Duration kAskLimit = 2s;
constexpr Duration kWantedFor = 3s;
constexpr std::size_t kMostPeers = 4;

// Less is within what a busy machine does by itself, and not worth a copy.
constexpr Duration kLeastDrag = 40ms;
constexpr int kTimesItsPeers = 4;
// Peers that slow down at the same moment have said so by then.
constexpr Duration kConfirmation = 1s;

// A thread that only sleeps is let in at once even where others have taken the processor. So while
// a loop is this late, its host and the peers that it asks each compute a little in every lap.
constexpr Duration kStrain = kLeastDrag / 2;
constexpr Duration kTrialWork = 10ms;
// What is timed on a loop may wait for the end of one turn, and for its place in the next.
constexpr int kTurnsWaited = 2;
// A disk or a link that carries this much is not slow, however long its queue.
constexpr double kFairBytesPerSecond = 20 * kMiB;

// It must walk well for this long to come back, and twice as long after each relapse.
constexpr Duration kFirstProbation = 5s;
constexpr Duration kLongestProbation = 30s;
constexpr Duration kForgiveness = 10min;

constexpr Duration kRenewPlace = catalog::Sidelines::kTerm / 3;
constexpr Duration kAskForPlace = 2s;

Duration Beyond(Duration taken, Duration excused) { return std::max(taken - excused, 0us); }

Duration TimeToCarry(std::uint64_t bytes) {
  return Scale(1s, static_cast<double>(bytes) / kFairBytesPerSecond);
}

}  // namespace

void Gait::Start(rpc::Handlers& handlers) {
  handlers.On<AskDrag>([this](rpc::Channel&, AskDrag ask) -> Task<Result<AskDrag::Reply>> {
    const Uptime until = context_.runtime.Now() + kWantedFor;
    if (ask.busy || ask.strained) wanted_until_ = until;
    if (ask.strained) trial_until_ = until;
    co_return AskDrag::Reply{OwnDrag().total(), Lateness()};
  });
  scope_.Spawn(Run());
}

bool Gait::Measuring() const {
  return context_.runtime.format() >= Format::kV2 &&
         (slow_ || context_.files.errands().pace().tenants_active() ||
          context_.runtime.Now() < wanted_until_);
}

Task<> Gait::Run() {
  while (true) {
    if (Measuring()) {
      co_await SampleProcessor();
      SampleDisk();
      ChoosePeers();
      Judge();
    } else {
      co_await io::Sleep(context_.runtime, kIdlePause);
    }
  }
}

Task<> Gait::SampleProcessor() {
  io::Runtime& runtime = context_.runtime;
  const Duration rest = runtime.random().Between(kLeastPause, kMostPause);
  const Duration work = Strained() || runtime.Now() < trial_until_ ? kTrialWork : 0us;
  const Uptime due = runtime.Now() + rest;
  const Promise<Duration> lost;
  runtime.TimeLap(rest, work, [lost](Duration taken) { lost.Set(taken); });
  co_await io::Sleep(runtime, rest);
  lateness_.Add(runtime.Now(), runtime.Now() - due, false);
  const Duration sample = co_await lost.Get();
  processor_.Add(runtime.Now(), sample, !slow_);
}

void Gait::SampleDisk() {
  const Histogram& all = context_.log.sync_times().all;
  const std::uint64_t total = std::reduce(all.counts.begin(), all.counts.end());
  const auto syncs = static_cast<std::int64_t>(total - std::exchange(syncs_, total));
  if (syncs == 0) return;
  const Duration taken = all.sum - std::exchange(syncing_, all.sum);
  const std::uint64_t bytes =
      context_.logged_bytes - std::exchange(logged_bytes_, context_.logged_bytes);
  disk_.Add(context_.runtime.Now(), Beyond(taken, TimeToCarry(bytes)) / syncs, !slow_);
}

// A few of those that it shares databases with, and the same ones for as long as it does.
void Gait::ChoosePeers() {
  std::vector<NodeName> names;
  names.reserve(context_.load.peers.size());
  for (const catalog::Load::Peer& peer : context_.load.peers) names.push_back(peer.host);
  std::ranges::sort(names, {}, [seed = Checksum(context_.self)](const NodeName& name) {
    return Checksum(name, seed);
  });
  names.resize(std::min(names.size(), kMostPeers));
  std::erase_if(peers_,
                [&](const auto& peer) { return std::ranges::count(names, peer.first) == 0; });
  for (const NodeName& name : names) {
    if (Peer& peer = peers_[name]; peer.asking.empty()) peer.asking.Spawn(Ask(name, peer));
  }
}

// Over the link, since a quiet connection suffers far more from a lost packet than a busy one.
Task<> Gait::Ask(NodeName name, Peer& peer) {
  io::Runtime& runtime = context_.runtime;
  while (Measuring()) {
    const std::shared_ptr<replication::Link> link = context_.links.To(name);
    const std::uint64_t carried_before = link->carried_bytes();
    const bool doubtful = peer.round_trip.recent() >= peer.round_trip.usual() + kLeastDrag;
    co_await io::Sleep(runtime, doubtful ? kDoubtfulAskPause : kAskPause);
    if (link->channel() == nullptr) {
      peer.said.reset();
      continue;
    }
    const Uptime asked = runtime.Now();
    const AskDrag ask{context_.files.errands().pace().tenants_active(), Strained()};
    const Result<AskDrag::Reply> reply = co_await link->channel()->Call(ask, kAskLimit);
    peer.said = reply ? std::optional(*reply) : std::nullopt;
    if (!reply || link->carried_bytes() < carried_before) continue;  // It has been dialled anew.
    const Duration queued = TimeToCarry(link->carried_bytes() - carried_before);
    peer.round_trip.Add(runtime.Now(), Beyond(runtime.Now() - asked, queued), !slow_);
  }
}

Duration Gait::Lateness() const {
  return lateness_.Excess(context_.runtime.Now()).value_or(0us) + lateness_.usual();
}

bool Gait::Strained() const { return lateness_.recent() >= kStrain; }

Gait::Drag Gait::OwnDrag() const {
  const Uptime now = context_.runtime.Now();
  Drag drag{.disk = Beyond(disk_.Excess(now).value_or(0us), kTurnsWaited * Lateness()),
            .processor = processor_.Excess(now).value_or(0us),
            .usual = disk_.usual()};
  // One slow link may be the peer's fault. What all of them have in common is this host's.
  std::vector<std::pair<Duration, Duration>> links;
  for (const auto& [name, peer] : peers_) {
    const std::optional<Duration> excess = peer.round_trip.Excess(now);
    if (!excess || !peer.said) continue;
    links.emplace_back(Beyond(*excess, kTurnsWaited * (Lateness() + peer.said->lateness)),
                       peer.round_trip.usual());
  }
  if (links.size() < 2) return drag;
  const auto [excess, usual] = std::ranges::min(links);
  drag.network = excess;
  drag.usual += usual;
  return drag;
}

bool Gait::MostPeersAreUnder(Duration drag) const {
  const std::size_t under = std::ranges::count_if(peers_, [drag](const auto& peer) {
    return peer.second.said && peer.second.said->drag < drag;
  });
  return under >= 2 && 2 * under > peers_.size();
}

void Gait::Judge() {
  const Uptime now = context_.runtime.Now();
  const Drag drag = OwnDrag();
  if (drag.total() < std::max(kLeastDrag, drag.usual) ||
      !MostPeersAreUnder(drag.total() / kTimesItsPeers)) {
    limping_since_.reset();
    if (!slow_ || now - limped_last_ < probation_) return;
    spdlog::info("this host is as fast as its peers again");
    slow_ = false;
    SetAside(false);
    return recovered_.NotifyAll();
  }

  limping_since_ = limping_since_.value_or(now);
  if (!slow_ && now - *limping_since_ < kConfirmation) return;
  const Duration most = std::max({drag.disk, drag.processor, drag.network});
  const auto* const part = most == drag.disk      ? "disk"
                           : most == drag.network ? "network"
                                                  : "processor";
  cause_ = fmt::format("its {} adds {} to a write", part, FormatDuration(most));
  const Uptime limped_before = std::exchange(limped_last_, now);
  if (standing_aside_.empty()) standing_aside_.Spawn(StandAside());
  if (std::exchange(slow_, true)) return;
  if (now - limped_before > kForgiveness) probation_ = {};
  probation_ = std::clamp(2 * probation_, kFirstProbation, kLongestProbation);
}

// Without the catalog it stays where it is, as its databases must too.
Task<> Gait::StandAside() {
  while (slow_) {
    const auto hosts = std::ranges::count_if(context_.directory.nodes(), [](const auto& node) {
      return node.second.role == catalog::Role::kHost;
    });
    const Result<bool> placed = co_await sidelines_.Take(catalog::Sidelines::PlacesFor(hosts));
    if (!slow_) break;
    if (placed) SetAside(*placed);
    if (placed == false) Rare<"host: too many had stepped aside">();
    co_await io::WaitAtMost(context_.runtime, placed == true ? kRenewPlace : kAskForPlace,
                            recovered_);
  }
  std::ignore = co_await sidelines_.Leave();
}

void Gait::SetAside(bool aside) {
  replication::Condition condition = context_.condition;
  if (!std::exchange(condition.slow, aside) && aside) {
    Rare<"host: it stepped aside for being slow">();
    spdlog::warn("giving way to other hosts, since {}", cause_);
    aside_since_ = context_.runtime.Now();
  }
  replicas_.SetCondition(condition);
}

std::string Gait::trouble() const { return slow_ ? cause_ : ""; }

Result<> Gait::CheckWorthKeeping() const {
  if (!context_.condition.slow ||
      limped_last_ - aside_since_ < context_.directory.settings().replace_after) {
    return {};
  }
  return Fail(ErrorKind::kSystem, "it has long been slow: {}", cause_);
}

}  // namespace neap::host
