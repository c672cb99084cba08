// tools/drill/fleet/rounds.h: visits every tenant of a large fleet, over a few connections.
//
// Everything that a tenant should hold follows from the fleet's shape, so each round can be made by
// a new process, on any machine, after any fault.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "load/connection.h"

namespace neap::fleet {

enum class Round : std::uint8_t {
  kFill,    // Writes every key, and one doomed key in each family.
  kDelete,  // Deletes the doomed keys, and writes a receipt in each family.
  kProbe,   // In each family checks one key, the doomed key and the receipt. Then writes.
  kVerify,  // Checks every key as well.
};

// The markers of all the doomed keys' values.
[[nodiscard]] std::vector<load::Marker> DoomedMarkers(const load::Shape& shape);

class Rounds {
 public:
  // `stripes` has one for each family of each tenant to be visited, in order.
  Rounds(io::Runtime& runtime, io::Network& network, load::Target target, load::Shape shape,
         std::vector<load::Stripe> stripes);

  // Tries each tenant until it answers or `limit` has passed. A wrong answer is kDamaged.
  Task<Result<>> Make(Round round, std::size_t at_once, Duration limit);
  [[nodiscard]] std::uint64_t retries() const { return retries_; }

 private:
  using Clients = std::map<Address, std::unique_ptr<redis::Client>>;

  Task<Result<>> Work(Round round, Uptime deadline);
  Task<Result<>> Visit(Round round, std::size_t first_stripe, Clients& clients);
  Task<Result<redis::Client*>> LogIn(const Address& address, std::size_t tenant, Clients& clients);

  io::Runtime& runtime_;
  io::Network& network_;
  load::Target target_;
  load::Shape shape_;
  std::vector<load::Stripe> stripes_;
  std::deque<std::size_t> waiting_;      // Each tenant's first stripe.
  std::vector<std::uint64_t> finished_;  // Keys of each stripe, so that a retry carries on.
  std::uint64_t retries_ = 0;
};

}  // namespace neap::fleet
