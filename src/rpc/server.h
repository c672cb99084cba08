// rpc/server.h: accepts channels from the cluster's members, and keeps each until it closes.
#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "rpc/channel.h"

namespace neap::rpc {

// Destroying it cancels the calls being answered, so declare it after what its handlers use.
class Server {
 public:
  Server(io::Runtime& runtime, const Handlers& handlers) : runtime_(runtime), handlers_(handlers) {}
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  ~Server();

  Result<> Listen(io::Network& network, const Address& address);
  // Serves a stream that it did not listen for.
  std::shared_ptr<Channel> Take(std::unique_ptr<io::Stream> stream, Channel::Origin origin);

 private:
  io::Runtime& runtime_;
  const Handlers& handlers_;
  std::uint64_t accepted_ = 0;
  std::map<std::uint64_t, std::shared_ptr<Channel>> channels_;
  std::unique_ptr<io::Listener> listener_;
};

}  // namespace neap::rpc
