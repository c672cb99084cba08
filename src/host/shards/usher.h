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

class Usher {
 public:
  // `input` is what has been received so far.
  using Give =
      std::function<void(std::uint32_t shard, std::unique_ptr<io::Stream>, std::string input)>;

  // Past `most_waiting` connections that have yet to say anything, it closes the oldest.
  Usher(replication::Replicas& replicas, Give give, std::size_t most_waiting);
  ~Usher();

  Result<> Listen(io::Network& network, const Address& address);

 private:
  struct Arrival;

  void OnAccepted(std::unique_ptr<io::Stream> stream);
  [[nodiscard]] std::uint32_t Choose(std::string_view input);

  replication::Replicas& replicas_;
  Give give_;
  const std::size_t most_waiting_;
  std::list<Arrival> waiting_;  // The oldest first.
  std::uint32_t unnamed_ = 0;
  std::unique_ptr<io::Listener> listener_;
};

}  // namespace neap::host
