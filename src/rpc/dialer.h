// rpc/dialer.h: one channel to each peer, dialled when needed and dropped when dead or idle.
//
// Calls to one peer share a stream, so keep bulk transfers on a dialer of their own.
#pragma once

#include <map>
#include <memory>

#include "rpc/channel.h"

namespace neap::rpc {

// It must outlive its calls.
class Dialer {
 public:
  Dialer(io::Runtime& runtime, io::Network& network)
      : runtime_(runtime), network_(network), sweep_(runtime) {}

  // Fails as Channel::Call does, but with kUnavailable if the other side was never reached. The
  // message must be safe to repeat: it is sent again if an old channel turns out to have been
  // closed.
  template <class Message>
  Task<Result<typename Message::Reply>> Call(Peer peer, Message message, Duration limit) {
    const Uptime deadline = runtime_.Now() + limit;
    const bool reused = IsOpen(peer);
    NEAP_CO_LET(const std::shared_ptr<Channel> channel, co_await Reach(peer, limit));
    const std::uint64_t received_before = channel->received_bytes();
    auto reply = co_await channel->Call(message, deadline - runtime_.Now());
    if (reply || channel->received_bytes() > received_before) co_return reply;
    // Silence may be a connection that died without a word. Let later calls try a new one.
    Forget(peer, *channel);
    if (!reused || !channel->closed()) co_return reply;
    // The peer's machine may have restarted since the last call, which only this one showed.
    const auto again = co_await Reach(peer, deadline - runtime_.Now());
    if (!again) co_return reply;
    co_return co_await (*again)->Call(message, deadline - runtime_.Now());
  }

  // To whichever node has the address.
  template <class Message>
  Task<Result<typename Message::Reply>> Call(Address address, Message message, Duration limit) {
    return Call(Peer{std::move(address)}, std::move(message), limit);
  }

  // Whether the peer has been heard over a channel that is still open.
  [[nodiscard]] bool IsOpen(const Peer& peer) const;

 private:
  struct Line {
    std::shared_ptr<Channel> channel;
    Uptime dialled{};
    bool used = true;  // Since the last sweep.
  };

  Task<Result<std::shared_ptr<Channel>>> Reach(const Peer& peer, Duration limit);
  void Forget(const Peer& peer, const Channel& channel);
  void Sweep();

  io::Runtime& runtime_;
  io::Network& network_;
  std::map<Peer, Line> lines_;
  io::Timer sweep_;
};

}  // namespace neap::rpc
