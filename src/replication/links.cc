#include "replication/links.h"

#include <algorithm>

#include "base/check.h"
#include "base/rare.h"
#include "replication/witnesses.h"

namespace neap::replication {
namespace {

constexpr int kTripsInMean = 8;

}  // namespace

Duration Link::lease() const { return std::clamp(kTripsPerLease * trip_, kShortLease, kLease); }

void Link::Renew(Uptime now) {
  busy_until_ = now + kBusyFor;
  if (up_ && now - last_ping_ >= kRenewal) SendPing(now);
}

void Link::SendPing(Uptime now) {
  last_ping_ = now;
  asked_until_.push_back(now + lease());
  channel_->Send(Ping{now, answered_, lease()});
}

void Link::OnPong(const Pong& pong, Uptime now) {
  if (asked_until_.empty()) return;
  lease_until_ = std::max(lease_until_, asked_until_.front());
  asked_until_.pop_front();
  renewed_.NotifyAll();
  // One hiccup lengthens no lease.
  trip_ += (std::min(now - pong.sent, lease()) - trip_) / kTripsInMean;
  answered_ = pong.answered;
  clock_ = {pong.clock.earliest, pong.clock.latest + AtMost(now - pong.sent)};
  last_pong_ = now;
  // A late answer, as after a pause, leaves the peer's clock vague, and times to live would end
  // late.
  const bool late = now - pong.sent > clock::kTolerance;
  if (!std::exchange(late_, late) && late) SendPing(now);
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
             const catalog::Directory& directory, std::function<bool()> muted)
    : self_(std::move(self)),
      runtime_(runtime),
      network_(network),
      directory_(directory),
      muted_(std::move(muted)),
      clock_(runtime.Now(), runtime.WallTime()),
      timer_(runtime) {
  handlers_.On<Pong>([this](rpc::Channel& channel, const Pong& pong) {
    by_channel_.at(&channel)->OnPong(pong, runtime_.Now());
  });
}

std::shared_ptr<Link> Links::To(const NodeName& peer) {
  std::shared_ptr<Link>& link = links_[peer];
  if (!link) {
    link = std::make_shared<Link>(runtime_);
    link->to_self_ = peer == self_;
    Dial(peer, *link);
  }
  link->unused_ticks_ = 0;
  if (!timer_.pending()) timer_.Set(kTick, [this] { Tick(); });
  return link;
}

void Links::Redial() {
  for (const auto& [peer, link] : links_) {
    if (!link->up_ && (!link->channel_ || link->channel_->closed())) Dial(peer, *link);
  }
}

void Links::Tick() {
  ++ticks_;
  Locate();
  Witnesses witnesses(*this, runtime_.Now());
  witnesses.Complete();
  clock_.Compare(runtime_.Now(), runtime_.WallTime(), witnesses.clocks());
  for (auto next = links_.begin(); next != links_.end();) {
    const auto& [peer, link] = *next;
    if (link.use_count() == 1 && ++link->unused_ticks_ > kUnusedTicks) {
      by_channel_.erase(link->channel_.get());
      next = links_.erase(next);
    } else {
      Tend(peer, *link);
      ++next;
    }
  }
  if (!links_.empty()) timer_.Set(kTick, [this] { Tick(); });
}

void Links::Locate() {
  if (const catalog::Node* self = directory_.Find(self_)) machine_ = MachineOf(*self);
  one_machine_ = catalog::OnOneMachine(directory_.nodes());
}

void Links::Tend(const NodeName& peer, Link& link) {
  const bool ping_due = ticks_ % kTicksPerPing == 0;
  if (!link.channel_ || link.channel_->closed()) {
    if (link.up_) return OnClosed(peer, link);
    if (ping_due) Dial(peer, link);
    return;
  }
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
  link.asked_until_.clear();
  link.channel_->OnClose([this, peer, &link, channel = link.channel_.get()](const Error&) {
    if (by_channel_.contains(channel)) OnClosed(peer, link);
  });
  link.SendPing(runtime_.Now());
  std::ignore = link.channel_->Call(Introduce{self_}, kSilence);  // The reply says nothing.
}

// Whether the peer takes another call tells a broken connection from a dead host.
void Links::OnClosed(const NodeName& peer, Link& link) {
  const bool was_up = link.up_;
  link.Drop(runtime_.Now());
  if (was_up) {
    link.hung_up_ = true;
    Dial(peer, link);
  } else if (link.lease_until_ == Uptime{} && !std::exchange(link.refused_, true)) {
    link.Announce();
  }
}

}  // namespace neap::replication
