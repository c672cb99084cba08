// replication/sessions.h: the other ends of peers' links. They answer heartbeats, and so grant
// leases.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>

#include "catalog/directory.h"
#include "clock/own_clock.h"
#include "replication/messages.h"
#include "replication/timing.h"
#include "rpc/channel.h"

namespace neap::replication {

class Session {
 public:
  class Watcher : public internal::Linked {
   public:
    // The session is destroyed after this. `silent`: the peer stopped talking, but did not hang up.
    virtual void OnSessionEnded(bool silent) = 0;

   protected:
    ~Watcher() = default;
  };

  explicit Session(std::shared_ptr<rpc::Channel> channel) : channel_(std::move(channel)) {}

  [[nodiscard]] rpc::Channel& channel() const { return *channel_; }
  // When the leases granted so far are surely over.
  [[nodiscard]] Uptime granted_until() const { return granted_until_; }
  // When this host sent the last Pong that the peer is known to have had.
  [[nodiscard]] std::optional<Uptime> heard() const { return heard_; }

  // Empty until it has said.
  [[nodiscard]] const NodeName& peer() const { return peer_; }

  void set_peer(NodeName name) { peer_ = std::move(name); }
  void Watch(Watcher& watcher) { watchers_.push_back(watcher); }

 private:
  friend class Sessions;

  std::shared_ptr<rpc::Channel> channel_;
  NodeName peer_;
  Uptime granted_until_{};
  std::optional<Uptime> heard_;
  std::uint64_t received_bytes_ = 0;
  int silent_ticks_ = 0;
  internal::LinkedList<Watcher> watchers_;
};

class Sessions {
 public:
  // There is a condition for each data folder. While `muted` returns true, it hangs up on everyone.
  Sessions(io::Runtime& runtime, clock::OwnClock& clock, std::vector<const Condition*> conditions,
           std::function<bool()> muted)
      : runtime_(runtime),
        clock_(clock),
        conditions_(std::move(conditions)),
        muted_(std::move(muted)),
        timer_(runtime) {}

  // The host's number of them.
  void set_shards(std::uint32_t count) { shards_ = count; }

  void OnPing(rpc::Channel& channel, const Ping& ping);
  // Null unless a Ping has come over the channel.
  [[nodiscard]] Session* Find(const rpc::Channel& channel) const;
  // The latest link from that host, or null.
  [[nodiscard]] std::shared_ptr<rpc::Channel> From(const rpc::Peer& peer,
                                                   const catalog::Directory& directory) const;

 private:
  Session& Open(rpc::Channel& channel);
  void Tick();
  void End(Session& session, bool silent);

  io::Runtime& runtime_;
  clock::OwnClock& clock_;
  std::vector<const Condition*> conditions_;
  std::function<bool()> muted_;
  std::uint32_t shards_ = 1;
  std::list<Session> sessions_;
  std::map<const rpc::Channel*, Session*> by_channel_;
  io::Timer timer_;
};

}  // namespace neap::replication
