// replication/links.h: the channels that a host dials to its peers, each with one heartbeat for
// all the databases that use it.
//
// A link joins one shard to one shard. The *first* to a peer ends at the one that owns the start of
// this shard's stretch, which is all that hosts with equally many need. It also speaks for the
// peer's clock. Each Pong tells how many the peer has, and so which further links there must be.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "base/stretch.h"
#include "catalog/directory.h"
#include "clock/leap.h"
#include "clock/own_clock.h"
#include "clock/premise.h"
#include "replication/confirmer.h"
#include "replication/messages.h"
#include "replication/timing.h"
#include "rpc/channel.h"

namespace neap::replication {

class Link final : public Confirmer {
 public:
  class Watcher : public internal::Linked {
   public:
    // The link came up, went down or was refused, or the peer's condition or shards changed.
    virtual void OnLinkChanged() = 0;

   protected:
    ~Watcher() = default;
  };

  Link(io::Runtime& runtime, Beat& last_beat)
      : Confirmer(last_beat), runtime_(runtime), down_since_(runtime.Now()), beat_(runtime) {}

  // Null unless the peer is answering. A channel that falls silent is closed.
  [[nodiscard]] rpc::Channel* channel() const { return up_ ? channel_.get() : nullptr; }
  // Both ways, since it was last dialled.
  [[nodiscard]] std::uint64_t carried_bytes() const {
    return channel_ ? channel_->sent_bytes() + channel_->received_bytes() : 0;
  }
  [[nodiscard]] Uptime down_since() const { return down_since_; }
  // Its last call ended without an answer.
  [[nodiscard]] bool refused() const { return refused_; }
  // The peer hung up, and then refused a call. That proves nothing, but it has most likely died.
  [[nodiscard]] bool gone() const { return hung_up_ && refused_; }

  // These hold while it is up.
  // How long a lease the next heartbeat will ask for.
  [[nodiscard]] Duration lease() const;
  [[nodiscard]] Uptime lease_until() const { return lease_until_; }
  [[nodiscard]] const Condition& condition(std::uint32_t folder) const {
    return folder > 0 && folder <= more_.size() ? more_[folder - 1] : condition_;
  }
  // When the last Pong came, and when it left by the peer's own count.
  [[nodiscard]] Uptime last_pong() const { return sample_.answered; }
  [[nodiscard]] std::optional<Uptime> answered() const { return answered_; }
  // What the last heartbeat took, or one that is under way has taken, if that is longer.
  [[nodiscard]] Duration Trip(Uptime now) const;
  [[nodiscard]] Duration least_trip() const { return least_trip_; }
  // What the peer's clock reads, unless this host's have stood still since it last heard. That is
  // known only to within the time that a heartbeat took, and what this host's own count may have
  // drifted since. After a pause, that is much.
  [[nodiscard]] clock::Reading Clock(Uptime now) const;
  // What it read for answered_beat().
  [[nodiscard]] const clock::Sample& sample() const { return sample_; }
  // When that was, by the peer's own count. Unlike answered(), it outlasts the connection.
  [[nodiscard]] Uptime sampled() const { return sampled_; }
  // When peers' clocks last showed that this host's had stood still. All first links tell the same.
  [[nodiscard]] Uptime leapt() const { return leapt_; }

  // For each request that needs a lease. One is short, and lapses between the heartbeats of a link
  // that has had no such request lately.
  void Renew(Uptime now);
  [[nodiscard]] Signal& renewed() { return renewed_; }

  // To the same peer.
  [[nodiscard]] Link& first() { return first_ ? *first_ : *this; }

  void Watch(Watcher& watcher) { watchers_.push_back(watcher); }

 private:
  friend class Links;

  struct Unanswered {
    Beat beat = 0;
    Uptime lease_until;
    Uptime sent;
  };

  void OnBeatWanted() override;
  void SendPing(Uptime now);
  void OnSample(Beat beat, const clock::Sample& sample);
  void OnPong(const Pong& pong, Uptime now);
  void Drop(Uptime last_heard);
  void Announce();

  const io::Runtime& runtime_;
  std::shared_ptr<rpc::Channel> channel_;
  NodeName peer_;
  std::shared_ptr<Link> first_;    // Unless it is that itself.
  std::optional<DbId> for_shard_;  // Without one, it ends at the peer's main loop.
  bool said_shard_ = false;
  std::uint32_t shards_ = 1;  // The peer's, as last heard. Only the first link's counts.
  std::string machine_;       // That it was dialled at.
  bool to_self_ = false;
  bool late_ = false;  // The last Pong was.
  bool up_ = false;
  Uptime down_since_;
  bool hung_up_ = false;  // Since it was last up.
  bool refused_ = false;
  Uptime lease_until_{};
  std::deque<Unanswered> pings_;
  Uptime last_ping_{};
  Uptime busy_until_{};
  Duration trip_{};  // A moving mean.
  Duration least_trip_{};
  Condition condition_;
  std::vector<Condition> more_;
  clock::Sample sample_;
  Uptime sampled_{};
  clock::Sample sharpest_;  // The last, or one just before it that bounds the clock more closely.
  std::optional<Beat> sharpest_until_;  // If it is not the last: the heartbeat that replaces it.
  Uptime leapt_ = Uptime::min();
  std::optional<Uptime> answered_;

  std::uint64_t received_bytes_ = 0;
  int silent_ticks_ = 0;
  int unused_ticks_ = 0;
  internal::LinkedList<Watcher> watchers_;
  Signal changed_;
  Signal renewed_;
  io::Timer beat_;
};

class Links {
 public:
  // While `muted` returns true, every link is down.
  Links(NodeName self, io::Runtime& runtime, io::Network& network,
        const catalog::Directory& directory, Beat& last_beat, std::function<bool()> muted);

  // It is kept up, and dialled again when need be, until a while after the last copy is gone.
  [[nodiscard]] std::shared_ptr<Link> To(const NodeName& peer);
  // The same, to the shard that has this database, as far as is known. Ask again when it changes.
  [[nodiscard]] std::shared_ptr<Link> To(const NodeName& peer, DbId db);
  // Before there is any link.
  void set_stretch(Stretch stretch) { stretch_ = stretch; }

  // Dials the peers that hung up, refused or had no address, without waiting for the next
  // heartbeat.
  void Redial();

  // Fails at once if the peer has hung up, or has not been heard for `limit`.
  template <class Message>
  Task<Result<typename Message::Reply>> Call(NodeName peer, Message message, Duration limit) {
    const std::shared_ptr<Link> link = To(peer);
    while (link->channel() == nullptr) {
      const Duration left = link->down_since() + limit - runtime_.Now();
      if (left <= Duration::zero() || !link->channel_ || link->channel_->closed()) {
        co_return Fail(ErrorKind::kUnavailable, "{} cannot be reached", peer);
      }
      co_await io::WaitAtMost(runtime_, left, link->changed_);
    }
    co_return co_await link->channel()->Call(message, limit);
  }

  [[nodiscard]] clock::OwnClock& clock() { return clock_; }
  // That clock's steps forward, up to now.
  const clock::Leaps& NoteLeaps();
  [[nodiscard]] Signal& leaps_changed() { return leaps_changed_; }
  // Goes on from what an earlier start of the host noted, in the same boot.
  void ResumeLeaps(clock::Leaps leaps) { leaps_ = std::move(leaps); }
  // Whether the whole cluster is on one.
  [[nodiscard]] bool one_machine() const { return one_machine_; }
  // Whether a link is up to a host with another clock.
  [[nodiscard]] bool HearsAnotherClock() const;
  // Or one was a moment ago, or has had no time to come up.
  [[nodiscard]] bool ExpectsAnotherClock() const {
    return ticks_ - clock_heard_tick_ < kClockAwaited / kTick || HearsAnotherClock();
  }
  // Of links that are up. See witnesses.h.
  [[nodiscard]] bool ShareAClock(const Link& one, const Link& other) const {
    return &one == &other || (!one_machine_ && one.machine_ == other.machine_);
  }
  [[nodiscard]] bool SharesOurClock(const Link& link) const {
    return link.to_self_ || (!one_machine_ && link.machine_ == machine_);
  }
  // For what peers send back over links.
  [[nodiscard]] rpc::Handlers& handlers() { return handlers_; }
  // The first to each peer.
  [[nodiscard]] const std::map<NodeName, std::shared_ptr<Link>>& all() const { return links_; }

 private:
  [[nodiscard]] std::shared_ptr<Link> Open(const NodeName& peer, std::optional<DbId> for_shard);
  void OnPong(Link& link, const Pong& pong);
  void Tick();
  template <class Map>
  void TendAll(Map& links);
  void Locate();
  void CompareClocks();
  void LinkToOtherMachines();
  void Tend(const NodeName& peer, Link& link);
  void Dial(const NodeName& peer, Link& link);
  void OnClosed(const NodeName& peer, Link& link);

  NodeName self_;
  std::string machine_;
  bool one_machine_ = false;
  io::Runtime& runtime_;
  io::Network& network_;
  const catalog::Directory& directory_;
  Beat& last_beat_;
  std::function<bool()> muted_;
  clock::OwnClock clock_;
  clock::Leaps leaps_{runtime_.Now(), runtime_.WallTime()};
  Signal leaps_changed_;
  rpc::Handlers handlers_;
  std::map<NodeName, std::shared_ptr<Link>> links_;
  std::map<std::pair<NodeName, DbId>, std::shared_ptr<Link>> further_;
  Stretch stretch_;
  std::map<const rpc::Channel*, Link*> by_channel_;
  std::int64_t ticks_ = 0;
  std::int64_t clock_heard_tick_ = 0;
  io::Timer timer_;
};

}  // namespace neap::replication
