#include "rpc/server.h"

namespace neap::rpc {

// An answer that calls back over a detour holds its own channel, which would then outlive this.
Server::~Server() {
  for (const auto& [number, channel] : channels_) channel->CancelAnswers();
}

std::shared_ptr<Channel> Server::Take(std::unique_ptr<io::Stream> stream, Channel::Origin origin) {
  auto channel = std::make_shared<Channel>(runtime_, std::move(stream), &handlers_, origin);
  channel->OnHangUp([this, number = accepted_] { channels_.erase(number); });
  channels_.emplace(accepted_++, channel);
  return channel;
}

Result<> Server::Listen(io::Network& network, const Address& address) {
  auto accept = [this](std::unique_ptr<io::Stream> stream) {
    Take(std::move(stream), Channel::Origin::kAccepted);
  };
  NEAP_LET(listener_, network.Listen(address, io::Audience::kMembers, accept));
  return {};
}

}  // namespace neap::rpc
