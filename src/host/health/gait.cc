#include "host/health/gait.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "base/checksum.h"
#include "base/units.h"
#include "files/common.h"
#include "host/health/aside.h"

namespace neap::host {
namespace {

// At random, so that a processor that is taken away at a fixed period can't hide between samples.
constexpr Duration kLeastPause = 50ms;
constexpr Duration kMostPause = 150ms;
constexpr Duration kIdlePause = 400ms;
constexpr Duration kTryDiskGap = 400ms;
constexpr Duration kDiskDoubtedFor = 10s;
constexpr Duration kAskPause = 50ms;
// After a slow answer, or losses. At the usual pace, a link that loses one packet in five often
// seems sound.
constexpr Duration kDoubtfulAskPause = 15ms;
// Where much of the fleet limps, every link is in doubt, and a closer look would only add to its
// load.
constexpr Duration kUnevenAskPause = 150ms;
constexpr Duration kWantedFor = 3s;
constexpr std::size_t kMostPeers = 4;
constexpr int kTripsToRise = 10min / kAskPause;

constexpr int kTimesItsPeers = 4;
// Peers that slow down at the same moment have said so by then.
constexpr Duration kConfirmation = 1s;

// A thread that only sleeps is let in at once even where others have taken the processor. So while
// a loop is late by half of a drag that would count, its host and the peers that it asks each
// compute this much in every lap.
constexpr Duration kTrialWork = 10ms;
// TCP waits 200 ms to send again. No loop is held up for this long without its gauge seeing it.
constexpr Duration kLeastStall = kMostPause;
// Stalls this long are too few to fill a gauge, and yet each holds up every write and drops links.
// They count once two peers have each met two within this time.
constexpr Duration kLongStall = 500ms;
constexpr Duration kLongStallsWithin = 15s;
// With light loss, few of the round trips that are timed stall, though many writes do. So while the
// kernel counts steady losses on several links, one stall counts as this drag: for this long, or
// until the host has recovered.
constexpr Duration kResendDrag = 200ms;
constexpr Duration kStallMemory = 15s;

io::Stream::Packets BothWays(io::Stream::Packets out, io::Stream::Packets in) {
  // A peer's figures must not be able to overflow the gauge.
  const auto sane = [](std::int64_t count) {
    return std::clamp<std::int64_t>(count, 0, UINT32_MAX);
  };
  return {std::max(out.sent, sane(in.sent)), out.lost + sane(in.lost)};
}

// A disk that has been slow for long has little drag, and one that is not being timed has none.
// Neither is a reason to prefer it. So a host answers with at least a share of this, and a peer
// gives way only if it adds more to a write than a whole commit takes here.
Duration LastCommitTime(const Gauge& commits, Uptime now, Duration lateness) {
  return Beyond(commits.Level(now).value_or(commits.recent()), kTurnsWaited * lateness);
}

// A host's past is no excuse for what its peers do much faster now: it may have been slow since
// before it was first timed. `figure` gives at least what the same thing takes on a peer.
template <class Peers, class Figure>
Duration Ordinary(const Gauge& own, const Peers& peers, Figure figure) {
  std::vector<Duration> theirs;
  for (const auto& [name, peer] : peers) {
    if (peer.said) theirs.push_back(figure(*peer.said));
  }
  if (theirs.size() < 2) return own.usual();
  std::ranges::sort(theirs);
  return std::min(own.usual(), 2 * theirs[theirs.size() / 2]);
}

Duration ExcessOver(Duration ordinary, const Gauge& gauge, Uptime now) {
  return gauge.Excess(now) ? Beyond(gauge.Level(now).value_or(0us), ordinary) : 0us;
}

Duration CommitTimeOf(const AskDrag::Reply& peer) {
  return (kTimesItsPeers * peer.drag) + (kTurnsWaited * peer.lateness);
}
Duration LapOf(const AskDrag::Reply& peer) { return peer.worst_lateness; }

}  // namespace

Gait::Gait(replication::Replicas& replicas)
    : replicas_(replicas),
      context_(replicas.context()),
      aside_(std::make_unique<Aside>(context_, [this] { SetConditions(); })),
      disks_(replicas.contexts().size()) {}

Gait::~Gait() = default;

void Gait::Start(rpc::Handlers& handlers) {
  handlers.On<AskDrag>([this](rpc::Channel& link, AskDrag ask) -> Task<Result<AskDrag::Reply>> {
    if (ask.trial_bytes > 0) {
      const Duration drag = co_await backlogs_.TimeSending(ask.trial_with, ask.trial_bytes);
      co_return AskDrag::Reply{.drag = Beyond(drag, kTurnsWaited * Lateness())};
    }
    const Uptime until = context_.runtime.Now() + kWantedFor;
    if (ask.busy || ask.strained) wanted_until_ = until;
    if (ask.strained) trial_until_ = until;
    backlogs_.OnBlamed(ask.backlog);
    const Duration resending = SeveralLinksLose(&LossGauge::some) ? kResendDrag : 0us;
    Duration drag = std::max({total_.worst(), LossDrag(stalls_.worst()), resending});
    for (const Disk& disk : disks_) {
      const Duration commit = LastCommitTime(disk.commits, context_.runtime.Now(), Lateness());
      drag = std::max({drag, DragOf(disk), commit / kTimesItsPeers});
    }
    co_return AskDrag::Reply{drag, Lateness(), lateness_.worst(), link.packets()};
  });
  scope_.Spawn(Run());
}

bool Gait::slow() const { return aside_->slow(); }

bool Gait::TenantsActive() const {
  return std::ranges::any_of(replicas_.contexts(), [](const replication::Context& folder) {
    return folder.files.errands().pace().tenants_active();
  });
}

bool Gait::Measuring() const {
  return slow() || TenantsActive() || context_.runtime.Now() < wanted_until_ ||
         std::ranges::any_of(disks_, [this](const Disk& disk) { return InDoubt(disk); });
}

Task<> Gait::Run() {
  while (true) {
    if (Measuring()) {
      co_await SampleProcessor();
      for (const replication::Context& folder : replicas_.contexts()) SampleDisk(folder);
      ChoosePeers();
      backlogs_.Sample(Lateness(), total_.worst() >= kLeastDrag);
      Judge();
    } else {
      total_ = stalls_ = {};
      backlogs_.Stop();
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
  lateness_.AddSerial(runtime.Now(), runtime.Now() - due, false);
  const Duration sample = co_await lost.Get();
  processor_.Add(runtime.Now(), sample, !slow());
}

void Gait::SampleDisk(const replication::Context& folder) {
  Disk& disk = disks_[folder.folder];
  const Histogram& all = folder.log.sync_times().all;
  const std::uint64_t total = std::reduce(all.counts.begin(), all.counts.end());
  const auto syncs = static_cast<std::int64_t>(total - std::exchange(disk.syncs, total));
  const Uptime now = context_.runtime.Now();
  if (syncs == 0) {
    if (!InDoubt(disk) || folder.failure) return;
    // A commit that is as slow as the last need not be waited out.
    const Duration waited = folder.log.stalled_for();
    if (waited >= kTryDiskGap) {
      const auto bytes = static_cast<double>(folder.logged_bytes - disk.logged_bytes);
      disk.commits.Add(now, std::min(Beyond(waited, TimeToCarry(bytes)), disk.commits.worst()),
                       false);
    }
    if (waited == 0us && disk.trying.empty()) disk.trying.Spawn(TryDisk(folder));
    return;
  }
  const Duration taken = all.sum - std::exchange(disk.syncing, all.sum);
  const auto bytes = static_cast<double>(folder.logged_bytes -
                                         std::exchange(disk.logged_bytes, folder.logged_bytes));
  const Duration sample = Beyond(taken, TimeToCarry(bytes)) / syncs;
  disk.commits.AddSerial(now, sample, !slow());
  const Duration ordinary = Ordinary(disk.commits, peers_, CommitTimeOf);
  const bool doubtful = sample >= ordinary + kLeastDrag + (kTurnsWaited * Lateness());
  disk.doubted_until = doubtful ? now + kDiskDoubtedFor : now;
}

// With few commits or none to time, it can be called neither slow nor well without being tried.
bool Gait::InDoubt(const Disk& disk) const {
  const Duration limit = Ordinary(disk.commits, peers_, CommitTimeOf) + kLeastDrag;
  if (slow()) return disk.commits.worst() >= limit;
  return peers_.size() >= 2 && context_.runtime.Now() < disk.doubted_until &&
         disk.commits.recent() >= limit;
}

Task<> Gait::TryDisk(const replication::Context& folder) {
  io::Runtime& runtime = context_.runtime;
  io::Disk& disk = folder.files.errands().disk();
  Disk& tried = disks_[folder.folder];
  const std::string path = fmt::format("files/probe-2{}", files::kPartSuffix);
  const auto file = co_await disk.Create(path);
  // It needs no name, and whoever lists or copies the folder should not meet it.
  std::ignore = co_await files::RemoveIfThere(disk, path);
  if (file) {
    // Like a commit, the write that counts changes blocks that the file has already.
    const Bytes page(std::string(4 * kKiB, '\0'));
    std::ignore = co_await (*file)->WriteAndSync(0, page, io::Lane::kCommit);
    while (InDoubt(tried) && !folder.failure) {
      const Uptime began = runtime.Now();
      if (folder.log.stalled_for() == 0us) {
        if (!co_await (*file)->WriteAndSync(0, page, io::Lane::kCommit)) break;
        tried.commits.AddSerial(runtime.Now(), runtime.Now() - began, false);
      }
      co_await io::Sleep(runtime, Beyond(kTryDiskGap, runtime.Now() - began));
    }
  }
  // In case that removal failed.
  while (!folder.failure && !co_await files::RemoveIfThere(disk, path)) {
    co_await io::Sleep(runtime, kTryDiskGap);
  }
  std::ignore = co_await disk.SyncFolder("files");
  co_await io::Sleep(runtime, kTryDiskGap);
}

// A few of those that it shares databases with, and the same ones for as long as it does. A slow
// host keeps them when its replicas are replaced, since only they can show that it has recovered.
void Gait::ChoosePeers() {
  std::vector<NodeName> names;
  const catalog::Load load = replicas_.load();
  names.reserve(load.peers.size());
  for (const catalog::Load::Peer& peer : load.peers) names.push_back(peer.host);
  for (const auto& [name, peer] : peers_) {
    const bool kept = slow() && context_.directory.Find(name) != nullptr;
    if (kept && std::ranges::count(names, name) == 0) names.push_back(name);
  }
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
    const bool doubtful = peer.round_trip.recent() >= peer.ordinary_trip() + kLeastDrag ||
                          SeveralLinksLose(&LossGauge::some);
    const Duration pause = doubtful ? kDoubtfulAskPause : kAskPause;
    co_await io::Sleep(runtime, aside_->bar() > kLeastDrag ? kUnevenAskPause : pause);
    if (runtime.Now() - peer.heard > kWordLasts) peer.said.reset();
    if (link->channel() == nullptr) continue;
    const Uptime asked = runtime.Now();
    const AskDrag ask{TenantsActive(), Strained()};
    const Result<AskDrag::Reply> reply = co_await link->channel()->Call(ask, AskDrag::kLimit);
    if (!reply) {
      // The worst trips are those that get their link dropped.
      if (runtime.Now() - asked >= kLeastStall) NoteTrip(peer, runtime.Now() - asked);
      continue;
    }
    peer.said = *reply;
    peer.heard = runtime.Now();
    const Duration trip = peer.heard - asked;
    const Duration quickest = peer.quickest.value_or(trip);
    peer.quickest =
        std::min(trip, slow() ? quickest : quickest + ((trip - quickest) / kTripsToRise));
    for (const replication::Context& folder : replicas_.contexts())
      folder.files.errands().pace().OnWait(files::Wait::kRoundTrip, trip);
    if (link->carried_bytes() < carried_before) continue;  // It has been dialled anew.
    const Duration queued =
        TimeToCarry(static_cast<double>(link->carried_bytes() - carried_before));
    if (link->channel() != nullptr)
      peer.losses.Add(runtime.Now(), BothWays(link->channel()->packets(), reply->packets));
    NoteTrip(peer, Beyond(trip, queued));
  }
}

void Gait::NoteTrip(Peer& peer, Duration trip) {
  const auto excess = [](const Peer& of, Duration taken) {
    return Beyond(taken, of.ordinary_trip());
  };
  Duration elsewhere{};
  for (const auto& [name, other] : peers_) {
    if (&other == &peer || !other.said) continue;
    elsewhere = std::max(elsewhere, excess(other, other.round_trip.worst()));
  }
  if (LossDrag(excess(peer, trip)) >= kLongStall) {
    peer.stalled_before = std::exchange(peer.stalled_last, context_.runtime.Now());
  }
  if (LossDrag(excess(peer, trip)) >= kLeastDrag) stalled_last_ = context_.runtime.Now();
  peer.round_trip.AddSerial(context_.runtime.Now(), trip, !slow());
  stalls_.Add(context_.runtime.Now(), std::min(excess(peer, trip), elsewhere), !slow());
}

// Lost packets stall each link only now and then, but one or another of them most of the time.
Duration Gait::LossDrag(Duration stall) const {
  Duration theirs{};
  for (const auto& [name, peer] : peers_) {
    if (peer.said) theirs = std::max(theirs, peer.said->worst_lateness);
  }
  return stall < kLeastStall ? 0us : Beyond(stall, kTurnsWaited * (lateness_.worst() + theirs));
}

bool Gait::SeveralLinksLose(bool (LossGauge::*how)() const) const {
  return std::ranges::count_if(peers_, [how](const auto& peer) {
           return peer.second.said && (peer.second.losses.*how)();
         }) >= 2;
}

Duration Gait::Lateness() const {
  return lateness_.Excess(context_.runtime.Now()).value_or(0us) + lateness_.usual();
}

bool Gait::Strained() const { return lateness_.recent() >= aside_->bar() / 2; }

Duration Gait::DragOf(const Disk& disk) const {
  const Duration ordinary = Ordinary(disk.commits, peers_, CommitTimeOf);
  return ExcessOver(ordinary + (kTurnsWaited * Lateness()), disk.commits, context_.runtime.Now());
}

Gait::Drag Gait::OwnDrag() const {
  const Uptime now = context_.runtime.Now();
  const Disk& slowest =
      *std::ranges::max_element(disks_, {}, [this](const Disk& disk) { return DragOf(disk); });
  Drag drag{.disk = DragOf(slowest),
            .processor = ExcessOver(Ordinary(processor_, peers_, LapOf), processor_, now),
            .network = backlogs_.drag(),
            .usual = Ordinary(slowest.commits, peers_, CommitTimeOf)};
  // One slow link may be the peer's fault. What all of them have in common is this host's.
  std::vector<std::pair<Duration, Duration>> links;
  for (const auto& [name, peer] : peers_) {
    if (!peer.round_trip.Excess(now) || !peer.said) continue;
    const Duration turns = kTurnsWaited * (Lateness() + peer.said->lateness);
    links.emplace_back(ExcessOver(peer.ordinary_trip() + turns, peer.round_trip, now),
                       peer.ordinary_trip());
  }
  if (links.size() < 2) return drag;
  const auto [excess, usual] = std::ranges::min(links);
  drag.network = std::max({drag.network, excess, LossDrag(stalls_.Excess(now).value_or(0us))});
  const auto keeps_stalling = [now](const auto& peer) {
    return peer.second.stalled_before && now - *peer.second.stalled_before < kLongStallsWithin;
  };
  if (std::ranges::count_if(peers_, keeps_stalling) >= 2)
    drag.network = std::max(drag.network, kLongStall);
  if (stalled_last_ && SeveralLinksLose(slow() ? &LossGauge::some : &LossGauge::steady))
    drag.network = std::max(drag.network, kResendDrag);
  drag.usual += Beyond(usual, backlogs_.drag());  // A queue may have come with the first tenant.
  return drag;
}

bool Gait::MostPeersAreUnder(Duration drag) const {
  const std::size_t under = std::ranges::count_if(peers_, [drag](const auto& peer) {
    return peer.second.said && peer.second.said->drag < drag;
  });
  return under >= 2 && 2 * under > peers_.size();
}

// It is no sign of recovery that links have become too slow to bring any answer, or are idle
// because it has fallen too far behind to follow the log.
bool Gait::NetworkInDoubt() const {
  const auto heard = [](const auto& peer) { return peer.second.said.has_value(); };
  const auto quick = [](const auto& peer) {
    const Gauge& trip = peer.second.round_trip;
    return peer.second.said && trip.recent() < peer.second.ordinary_trip() + kLeastDrag;
  };
  const auto awaits_snapshot = [](const auto& entry) {
    return entry.second->following() != nullptr && !entry.second->following()->matched();
  };
  if (!by_network_ || peers_.empty()) return false;
  return (std::ranges::count_if(peers_, heard) < 2 && std::ranges::none_of(peers_, quick)) ||
         std::ranges::any_of(replicas_.all(), awaits_snapshot);
}

void Gait::Judge() {
  const Uptime now = context_.runtime.Now();
  if (!slow() && stalled_last_ && now - *stalled_last_ > kStallMemory) stalled_last_.reset();
  Drag drag = OwnDrag();
  if (backlogs_.excused()) drag.network = backlogs_.blamed();
  total_.Add(now, drag.total(), false);
  const bool dragging = drag.total() >= std::max(kLeastDrag, drag.usual);
  if (dragging) dragged_last_ = now;
  // Once it is slow, a bad moment of its peers is no recovery, unless that is as bad.
  const int times = slow() && limping_since_ ? 1 : kTimesItsPeers;
  if (!dragging || !MostPeersAreUnder(drag.total() / times)) {
    if (dragging || now - dragged_last_ > kConfirmation) limping_since_.reset();
    if (!slow()) return;
    return NetworkInDoubt() ? aside_->OnDoubt() : aside_->OnWell(!replicas_.load().peers.empty());
  }

  limping_since_ = limping_since_.value_or(now);
  if (!slow() && now - *limping_since_ < kConfirmation) return;
  const Duration most = std::max({drag.disk, drag.processor, drag.network});
  const auto* const part = most == drag.disk      ? "disk"
                           : most == drag.network ? "network"
                                                  : "processor";
  cause_ = fmt::format("its {} adds {} to a write", part, FormatDuration(most));
  // A disk holds up only the replicas in its own folder.
  for (const replication::Context& folder : replicas_.contexts()) {
    Disk& disk = disks_[folder.folder];
    disk.lame = most != drag.disk || 2 * DragOf(disk) >= most;
    if (disks_.size() > 1 && DragOf(disk) == most) cause_ += " in " + folder.path;
  }
  by_network_ = drag.network >= kLeastDrag;
  aside_->OnLimp(drag.total());
  SetConditions();
}

void Gait::SetConditions() {
  const auto was_aside = [](const replication::Context& folder) { return folder.condition.slow; };
  if (aside_->aside() && std::ranges::none_of(replicas_.contexts(), was_aside))
    spdlog::warn("giving way to other hosts, since {}", cause_);
  for (replication::Context& folder : replicas_.contexts()) {
    replicas_.SetCondition(&replication::Condition::slow,
                           aside_->aside() && disks_[folder.folder].lame, &folder);
  }
}

std::string Gait::trouble() const { return aside_->stands_out() ? cause_ : ""; }

Result<> Gait::CheckWorthKeeping() const {
  if (!aside_->hopeless()) return {};
  return Fail(ErrorKind::kSystem, "it has long been slow: {}", cause_);
}

}  // namespace neap::host
