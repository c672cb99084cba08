// host/shards/switchboard.h: takes peers' channels, and gets each message to the loop that it is
// for.
//
// So callers need not know that a host has shards. A call about one database is passed to its
// shard, one about all goes to every shard, and one about the host goes to the
// main loop. Some messages take their whole channel along instead. See host/shards/destinations.h.
//
// A link is never moved, and its heartbeats and logs are never passed on: see replication/links.h.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "replication/shards.h"
#include "rpc/server.h"

namespace neap::host {

class Switchboard {
 public:
  Switchboard(io::Runtime& runtime, const replication::Shards& shards,
              const rpc::Handlers& handlers)
      : runtime_(runtime), shards_(shards), server_(std::in_place, runtime, handlers) {}

  // On the main loop.
  Result<> Listen(io::Network& network, const Address& address) {
    return server_->Listen(network, address);
  }
  // Hangs up, and cancels the calls that are being answered.
  void Close() { server_.reset(); }

  // With several shards. `all` are in the order of Shards::Join.
  void Join(std::vector<Switchboard*> all);
  // From now on it sees what comes for these handlers.
  void Attend(rpc::Handlers& handlers);

  // Sends the call to each of the host's other shards, at once.
  template <class Message>
  auto AskOthers(const Message& message, Duration limit) {
    std::vector<Task<Result<typename Message::Reply>>> calls;
    for (std::uint32_t index = 0; index < shards_.count(); ++index) {
      if (index != shards_.own()) calls.push_back(To(index).Call(message, limit));
    }
    return calls;
  }

 private:
  bool Divert(rpc::Channel& channel, const rpc::Request& request);
  void Move(rpc::Channel& channel, const rpc::Request& request, std::uint32_t index);
  [[nodiscard]] rpc::Channel& To(std::uint32_t index);

  io::Runtime& runtime_;
  const replication::Shards& shards_;
  std::vector<Switchboard*> all_;  // Each may be used only on its own loop.
  std::map<std::uint32_t, std::shared_ptr<rpc::Channel>> inner_;
  std::optional<rpc::Server> server_;
};

}  // namespace neap::host
