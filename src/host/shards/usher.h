// host/shards/usher.h: accepts tenants' connections on the main loop, and gives each to a shard.
//
// It goes by the login among the connection's first bytes, so that most end up with their database.
// That is only for speed: any shard serves any connection, and forwards as another host would.
#pragma once

#include <list>
#include <memory>
#include <string>

#include "replication/replicas.h"

namespace neap::host {

class DescriptorParts;

class Usher {
 public:
  // `input` is what has been received so far. The shard may now have `room` connections in all.
  using Give = std::function<void(std::uint32_t shard, std::unique_ptr<io::Stream>,
                                  std::string input, std::size_t room)>;

  // Connections that have yet to say anything get at most an equal part of the `descriptors`. Past
  // that, it closes the oldest.
  Usher(replication::Replicas& replicas, Give give, std::size_t descriptors);
  ~Usher();

  Result<> Listen(io::Network& network, const Address& address);
  // So many of all those that the shard was given have been refused or closed.
  void OnGone(std::uint32_t shard, std::uint64_t count);

 private:
  struct Arrival;

  void OnAccepted(std::unique_ptr<io::Stream> stream);
  void Pass(std::unique_ptr<io::Stream> stream, std::string input);
  [[nodiscard]] std::uint32_t Choose(std::string_view input);

  replication::Replicas& replicas_;
  Give give_;
  const std::unique_ptr<DescriptorParts> parts_;
  std::list<Arrival> waiting_;  // The oldest first.
  std::uint32_t unnamed_ = 0;
  std::unique_ptr<io::Listener> listener_;
};

}  // namespace neap::host
