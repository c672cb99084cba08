// rpc/dialer.h: one channel to each peer, dialled when needed and dropped when dead or idle.
//
// A call that goes unanswered buys no handshake while the peer's machine takes what is sent, since
// a new connection would only reach the same slow process.
//
// Calls to one peer share a stream, so keep bulk transfers on a dialer of their own.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <type_traits>

#include "rpc/channel.h"

namespace neap::rpc {

// It must outlive its calls.
class Dialer {
 public:
  // Finds a live channel that the peer has dialled to this node, or returns null.
  using Detour = std::function<std::shared_ptr<Channel>(const Peer&)>;

  Dialer(io::Runtime& runtime, io::Network& network)
      : runtime_(runtime), network_(network), sweep_(runtime) {}

  // A firewall may let connections through in one direction only. Calls then go back over the
  // peer's own channel, for as long as dials are refused or go unanswered.
  void set_detour(Detour detour) { detour_ = std::move(detour); }

  // Fails as Channel::Call does, but with kUnavailable if the other side was never reached. The
  // message must be safe to repeat: it is sent again if an old channel turns out to have been
  // closed.
  template <class Message>
  Task<Result<typename Message::Reply>> Call(Peer peer, Message message, Duration limit) {
    const Uptime deadline = runtime_.Now() + limit;
    const bool reused = IsOpen(peer);
    NEAP_CO_LET(const Way way, co_await Reach(peer, limit));
    const std::shared_ptr<Channel>& channel = way.channel;
    if (way.borrowed && std::is_same_v<typename Message::Reply, Bytes>) {
      // That channel's heartbeats queue behind each such reply.
      const Semaphore::Permit turn = co_await turns_.try_emplace(peer, 1).first->second.Acquire();
      co_return co_await channel->Call(message, limit);
    }
    const std::uint64_t received_before = channel->received_bytes();
    const io::Stream::Packets packets_before = channel->packets();
    auto reply = co_await channel->Call(message, deadline - runtime_.Now());
    if (reply || channel->received_bytes() > received_before) co_return reply;
    OnSilence(peer, *channel, packets_before);
    if (!reused || !channel->closed()) co_return reply;
    // The peer's machine may have restarted since the last call, which only this one showed.
    const auto again = co_await Reach(peer, deadline - runtime_.Now());
    if (!again) co_return reply;
    co_return co_await again->channel->Call(message, deadline - runtime_.Now());
  }

  // To whichever node has the address.
  template <class Message>
  Task<Result<typename Message::Reply>> Call(Address address, Message message, Duration limit) {
    return Call(Peer{std::move(address)}, std::move(message), limit);
  }

  // Whether the peer has been heard over a channel that is still open, and has not fallen silent.
  [[nodiscard]] bool IsOpen(const Peer& peer) const;

 private:
  // One that has fallen silent is treated as if it had been dialled at that moment.
  struct Line {
    [[nodiscard]] bool heard() const { return channel && channel->received_bytes() > silent_at; }

    std::shared_ptr<Channel> channel;
    std::uint64_t silent_at = 0;  // The bytes that it had received when it fell silent.
    Uptime dialled{};
    Uptime first_dialled{};  // Since the peer last answered.
    bool used = true;        // Since the last sweep.
  };

  struct Way {
    std::shared_ptr<Channel> channel;
    bool borrowed = false;  // It is a detour.
  };

  Task<Result<Way>> Reach(const Peer& peer, Duration limit);
  void OnSilence(const Peer& peer, const Channel& channel, io::Stream::Packets before);
  void Sweep();

  io::Runtime& runtime_;
  io::Network& network_;
  std::map<Peer, Line> lines_;
  Detour detour_;
  std::map<Peer, Semaphore> turns_;  // On detours.
  io::Timer sweep_;
};

}  // namespace neap::rpc
