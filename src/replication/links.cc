#include "replication/links.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "base/rare.h"

namespace neap::replication {
namespace {

constexpr int kTripsInMean = 8;
// Over a longer time, the drift between a machine's two clocks could pass for a step.
constexpr Duration kIdleTick = 5 * kTick;
static_assert(AtMost(kIdleTick) - kIdleTick < clock::kTolerance);
// Two may be replicas', and one of the others down.
constexpr std::size_t kMachinesAsked = 4;

Instant LatestBy(const clock::Sample& sample, Uptime now) {
  const Duration passed = now - sample.asked;
  return sample.clock.latest + std::max(AtMost(passed), passed + kJitter);
}

// Whether the peer has got further since its last answer than this host's count allows. Its own
// count may have stood still too. But a wall clock may step, so that takes a second which has.
bool Leaps(const Links& links, const Link& link, const Pong& pong, Uptime now) {
  if (link.answered_beat() == 0) return false;
  const Duration most = AtMost(now - link.sample().asked) + kJitter;
  if (pong.answered && link.sampled() != Uptime::min() && *pong.answered >= link.sampled() + most) {
    return true;
  }
  if (pong.clock.latest < link.sample().clock.latest + most + clock::kTolerance) return false;
  return std::ranges::any_of(links.all(), [&](const auto& named) {
    const Link& other = *named.second;
    return other.channel() != nullptr && !links.ShareAClock(link, other) &&
           !links.SharesOurClock(other) &&
           other.sample().clock.earliest < other.sample().clock.latest;
  });
}

}  // namespace

Duration Link::lease() const { return std::clamp(kTripsPerLease * trip_, kShortLease, kLease); }

Duration Link::Trip(Uptime now) const {
  const Duration last = sample_.answered - sample_.asked;
  return pings_.empty() ? last : std::max(last, now - pings_.front().sent);
}

void Link::Renew(Uptime now) {
  busy_until_ = now + kBusyFor;
  if (up_ && now - last_ping_ >= kRenewal) SendPing(now);
}

// Never before the turn's other requests have come, so that they share it.
void Link::OnBeatWanted() {
  const Uptime due = last_ping_ + (kBeatGap * std::ssize(pings_));
  beat_.Set(std::max(due - runtime_.Now(), Duration::zero()), [this] {
    if (up_) SendPing(runtime_.Now());
  });
}

void Link::SendPing(Uptime now) {
  beat_.Clear();
  last_ping_ = now;
  pings_.push_back({NumberBeat(), now + lease(), now});
  channel_->Send(Ping{now, answered_, lease()});
}

clock::Reading Link::Clock(Uptime now) const {
  return {sample_.clock.earliest + AtLeast(now - sample_.answered), LatestBy(sharpest_, now)};
}

// One hiccup lengthens no time to live.
void Link::OnSample(Beat beat, const clock::Sample& sample) {
  sample_ = sample;
  const Instant expected = LatestBy(sharpest_, sample.answered);
  if (up_ && sample.clock.latest <= expected && expected < LatestBy(sample, sample.answered)) {
    sharpest_until_ = sharpest_until_.value_or(next_beat());
    if (beat < *sharpest_until_) return;
  }
  sharpest_ = sample;
  sharpest_until_.reset();
}

void Link::OnPong(const Pong& pong, Uptime now) {
  if (pings_.empty()) return;
  const Unanswered ping = pings_.front();
  pings_.pop_front();
  lease_until_ = std::max(lease_until_, ping.lease_until);
  renewed_.NotifyAll();
  // One hiccup lengthens no lease.
  trip_ += (std::min(now - pong.sent, lease()) - trip_) / kTripsInMean;
  least_trip_ = std::min(now - pong.sent, up_ ? least_trip_ : Duration::max());
  answered_ = pong.answered;
  sampled_ = pong.answered.value_or(Uptime::min());
  OnSample(ping.beat, {pong.sent, now, pong.clock});
  // A late answer, as after a pause, leaves the peer's clock vague, and times to live would end
  // late.
  const bool late = now - pong.sent > clock::kTolerance;
  if (!std::exchange(late_, late) && late) SendPing(now);
  if (beat_wanted()) OnBeatWanted();
  OnBeatAnswered(ping.beat);
  if (up_ && condition_ == pong.condition && more_ == pong.more) return;
  up_ = true;
  hung_up_ = refused_ = false;
  condition_ = pong.condition;
  more_ = pong.more;
  Announce();
}

void Link::Drop(Uptime last_heard) {
  NEAP_CHECK(last_heard <= runtime_.Now());
  changed_.NotifyAll();
  if (!std::exchange(up_, false)) return;
  down_since_ = last_heard;
  Announce();
}

void Link::Announce() {
  for (Watcher& watcher : watchers_) watcher.OnLinkChanged();
  changed_.NotifyAll();
}

Links::Links(NodeName self, io::Runtime& runtime, io::Network& network,
             const catalog::Directory& directory, Beat& last_beat, std::function<bool()> muted)
    : self_(std::move(self)),
      runtime_(runtime),
      network_(network),
      directory_(directory),
      last_beat_(last_beat),
      muted_(std::move(muted)),
      clock_(runtime.Now(), runtime.WallTime()),
      timer_(runtime) {
  handlers_.On<Pong>(
      [this](rpc::Channel& channel, const Pong& pong) { OnPong(*by_channel_.at(&channel), pong); });
  timer_.Set(kIdleTick, [this] { Tick(); });
}

std::shared_ptr<Link> Links::To(const NodeName& peer) {
  if (links_.empty()) timer_.Set(kTick, [this] { Tick(); });
  const Uptime leapt = links_.empty() ? Uptime::min() : links_.begin()->second->leapt_;
  std::shared_ptr<Link>& link = links_[peer];
  if (!link) {
    link = Open(peer, stretch_.empty() ? std::nullopt : std::optional(stretch_.first()));
    link->leapt_ = leapt;
  }
  link->unused_ticks_ = 0;
  return link;
}

std::shared_ptr<Link> Links::To(const NodeName& peer, DbId db) {
  std::shared_ptr<Link> first = To(peer);
  const Stretch theirs{ShardOf(db, first->shards_), first->shards_};
  if (theirs.count == 1 || (first->for_shard_ && theirs.Owns(*first->for_shard_))) return first;
  std::shared_ptr<Link>& link = further_[{peer, theirs.first()}];
  if (!link) {
    Rare<"replication: a further link to a peer's other shard">();
    link = Open(peer, theirs.first());
    link->first_ = std::move(first);
  }
  link->unused_ticks_ = 0;
  return link;
}

std::shared_ptr<Link> Links::Open(const NodeName& peer, std::optional<DbId> for_shard) {
  auto link = std::make_shared<Link>(runtime_, last_beat_);
  link->peer_ = peer;
  link->for_shard_ = for_shard;
  link->to_self_ = peer == self_;
  Dial(peer, *link);
  return link;
}

void Links::OnPong(Link& link, const Pong& pong) {
  Link& first = link.first();
  const std::uint32_t shards = std::min(pong.more_shards, kMostShards - 1) + 1;
  const bool changed = std::exchange(first.shards_, shards) != shards;
  const Uptime now = runtime_.Now();
  // It is this host that may have stood still, so every link tells of it.
  if (&link == &first && Leaps(*this, link, pong, now)) {
    for (const auto& [peer, each] : links_) each->leapt_ = now;
  }
  link.OnPong(pong, now);
  if (!changed) return;
  first.Announce();
  for (const auto& [key, further] : further_) {
    if (further->first_.get() == &first) further->Announce();
  }
}

void Links::Redial() {
  const auto redial = [this](Link& link) {
    if (!link.up_ && (!link.channel_ || link.channel_->closed())) Dial(link.peer_, link);
  };
  for (const auto& [peer, link] : links_) redial(*link);
  for (const auto& [key, link] : further_) redial(*link);
}

template <class Map>
void Links::TendAll(Map& links) {
  for (auto next = links.begin(); next != links.end();) {
    const std::shared_ptr<Link>& link = next->second;
    if (link.use_count() == 1 && ++link->unused_ticks_ > kUnusedTicks) {
      by_channel_.erase(link->channel_.get());
      next = links.erase(next);
    } else {
      Tend(link->peer_, *link);
      ++next;
    }
  }
}

void Links::Tick() {
  if (!links_.empty()) ++ticks_;
  Locate();
  CompareClocks();
  NoteLeaps();
  TendAll(links_);
  TendAll(further_);
  timer_.Set(links_.empty() ? kIdleTick : kTick, [this] { Tick(); });
}

bool Links::HearsAnotherClock() const {
  return std::ranges::any_of(links_, [this](const auto& named) {
    return named.second->up_ && !SharesOurClock(*named.second);
  });
}

void Links::CompareClocks() {
  const Uptime now = runtime_.Now();
  const Instant wall = runtime_.WallTime();
  if (HearsAnotherClock()) clock_heard_tick_ = ticks_;
  const auto differs = [&](const auto& named) {
    const clock::Reading other = named.second->Clock(now);
    return named.second->up_ &&
           (wall + clock::kLeastStep < other.earliest || wall - clock::kLeastStep > other.latest);
  };
  if (std::ranges::any_of(links_, differs)) LinkToOtherMachines();
}

// A step forward counts at once, and a step back once it is believed.
const clock::Leaps& Links::NoteLeaps() {
  const Uptime now = runtime_.Now();
  if (leaps_.Note(now, clock_.Read(now, runtime_.WallTime()).latest)) leaps_changed_.NotifyAll();
  return leaps_;
}

// Only a third clock can show that the faster of two is wrong.
void Links::LinkToOtherMachines() {
  std::set<std::string> asked;
  for (const auto& [name, node] : directory_.nodes()) {
    if (asked.size() == kMachinesAsked) break;
    if (node.role != catalog::Role::kHost || name == self_) continue;
    const std::string machine = one_machine_ ? name : MachineOf(node);
    if ((one_machine_ || machine != machine_) && asked.insert(machine).second)
      std::ignore = To(name);
  }
}

void Links::Locate() {
  if (const catalog::Node* self = directory_.Find(self_)) machine_ = MachineOf(*self);
  one_machine_ = directory_.on_one_machine();
}

void Links::Tend(const NodeName& peer, Link& link) {
  const bool ping_due = ticks_ % kTicksPerPing == 0;
  if (!link.channel_ || link.channel_->closed()) {
    if (link.up_) return OnClosed(peer, link);
    if (ping_due) Dial(peer, link);
    return;
  }
  // The peer heard of the upgrade, and started again, before this host had heard.
  if (link.first().shards_ > 1 && link.for_shard_ && !link.said_shard_ &&
      runtime_.format() >= Format::kV6)
    return link.channel_->Close({ErrorKind::kUnknown, "it must be dialled again, for a shard"});
  const std::uint64_t received = link.channel_->received_bytes();
  const bool heard = std::exchange(link.received_bytes_, received) != received;
  link.silent_ticks_ = heard ? 0 : link.silent_ticks_ + 1;
  const Duration patience = link.up_ ? kSilence : rpc::kDialPatience;
  if (link.silent_ticks_ * kTick >= patience || muted_()) {
    Rare<"replication: a link fell silent">();
    link.channel_->WindDown({ErrorKind::kUnknown, fmt::format("{} stopped answering", peer)});
    link.Drop(runtime_.Now() - link.silent_ticks_ * kTick);
  } else if ((ping_due || runtime_.Now() < link.busy_until_) && received > 0) {
    link.SendPing(runtime_.Now());
  }
}

void Links::Dial(const NodeName& peer, Link& link) {
  const catalog::Node* node = directory_.Find(peer);
  if (node == nullptr || muted_()) return;
  Locate();
  link.machine_ = MachineOf(*node);
  by_channel_.erase(link.channel_.get());
  link.channel_ = rpc::Channel::Dial(runtime_, network_, {node->peer, peer}, &handlers_);
  by_channel_[link.channel_.get()] = &link;
  link.answered_.reset();
  link.late_ = false;
  link.received_bytes_ = 0;
  link.silent_ticks_ = 0;
  link.lease_until_ = {};
  link.pings_.clear();
  link.channel_->OnClose([this, peer, &link, channel = link.channel_.get()](const Error&) {
    if (by_channel_.contains(channel)) OnClosed(peer, link);
  });
  link.said_shard_ = link.for_shard_ && runtime_.format() >= Format::kV6;
  if (link.said_shard_) link.channel_->Send(ForShard{*link.for_shard_});
  link.SendPing(runtime_.Now());
  std::ignore = link.channel_->Call(Introduce{self_}, kSilence);  // The reply says nothing.
}

// Whether the peer takes another call tells a broken connection from a dead host.
void Links::OnClosed(const NodeName& peer, Link& link) {
  const bool was_up = link.up_;
  // A peer that hears nothing hangs up, which must not start its second of silence again.
  const bool missed_a_beat = link.silent_ticks_ > kTicksPerPing;
  link.Drop(runtime_.Now() - (missed_a_beat ? link.silent_ticks_ * kTick : Duration::zero()));
  if (was_up) {
    link.hung_up_ = true;
    Dial(peer, link);
  } else if (link.lease_until_ == Uptime{} && !std::exchange(link.refused_, true)) {
    link.Announce();
  }
}

}  // namespace neap::replication
