// rpc/dialer.h: one channel to each address, dialled when needed and dropped when dead or idle.
//
// Calls to one address share a stream, so keep bulk transfers on a dialer of their own.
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

  // Fails as Channel::Call does, but with kUnavailable if the other side was never reached.
  template <class Message>
  Task<Result<typename Message::Reply>> Call(Address address, Message message, Duration limit) {
    const Uptime deadline = runtime_.Now() + limit;
    NEAP_CO_LET(const std::shared_ptr<Channel> channel, co_await Reach(address, limit));
    const std::uint64_t received_before = channel->received_bytes();
    auto reply = co_await channel->Call(message, deadline - runtime_.Now());
    // Silence may be a connection that died without a word. Let later calls try a new one.
    if (!reply && channel->received_bytes() == received_before) Forget(address, *channel);
    co_return reply;
  }

 private:
  struct Line {
    std::shared_ptr<Channel> channel;
    Uptime dialled{};
    bool used = true;  // Since the last sweep.
  };

  Task<Result<std::shared_ptr<Channel>>> Reach(const Address& address, Duration limit);
  void Forget(const Address& address, const Channel& channel);
  void Sweep();

  io::Runtime& runtime_;
  io::Network& network_;
  std::map<Address, Line> lines_;
  io::Timer sweep_;
};

}  // namespace neap::rpc
