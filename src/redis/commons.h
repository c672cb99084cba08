// redis/commons.h: what a server's connections share, and each one's part of it.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>

#include "redis/cursors.h"
#include "redis/server.h"

namespace neap::redis {

using ConnectionId = std::uint64_t;

// A tenant, while it has connections to this host.
struct Account {
  using Subscriber = std::function<void(std::string_view channel, std::string_view message)>;

  std::size_t connections = 0;
  std::size_t buffered_bytes = 0;
  std::map<ConnectionId, Subscriber> subscribers;
  Scope primary_watch;  // Runs while there are subscribers.
};

struct Commons {
  io::Runtime& runtime;
  Backend& backend;
  Server::Options options;
  Address address;
  bool draining = false;

  Counters counters;
  Cursors cursors{runtime};
  std::map<std::string, Account> accounts;
  std::set<ConnectionId> guests;  // Those that have not logged in, oldest first.
};

// One connection's entry in the counts above.
class Seat {
 public:
  Seat(Commons& commons, ConnectionId id);
  Seat(const Seat&) = delete;
  Seat& operator=(const Seat&) = delete;
  ~Seat();

  // Whether the tenant may have another connection.
  [[nodiscard]] bool MayJoin(const std::string& tenant) const;
  void Join(const std::string& tenant);
  void Leave();

  // Records what the connection now buffers.
  void Hold(std::size_t bytes);
  [[nodiscard]] std::size_t held_bytes() const { return held_bytes_; }
  // What it may buffer in all.
  [[nodiscard]] std::size_t allowance() const;

  [[nodiscard]] ConnectionId id() const { return id_; }
  // Only between Join and Leave.
  [[nodiscard]] Account& account() const { return account_->second; }

 private:
  Commons& commons_;
  ConnectionId id_;
  std::map<std::string, Account>::value_type* account_ = nullptr;
  std::size_t held_bytes_ = 0;
};

}  // namespace neap::redis
