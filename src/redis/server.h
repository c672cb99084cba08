// redis/server.h: accepts tenants' connections and answers them in the Redis protocol.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>

#include "base/histogram.h"
#include "io/network.h"
#include "io/runtime.h"
#include "redis/backend.h"
#include "tenancy/shares.h"

namespace neap::redis {

class Lobby;

// All but `connections` and `buffered_bytes` count from the start of the process.
struct Counters {
  std::uint64_t connections = 0;
  std::uint64_t buffered_bytes = 0;  // What all tenants have claimed for requests and replies.
  std::uint64_t accepted_connections = 0;
  std::uint64_t commands = 0;
  std::uint64_t batches = 0;
  std::uint64_t refused_batches = 0;  // Surely not done.
  std::uint64_t unknown_batches = 0;  // Writes whose outcome the client could not be told.
  std::uint64_t failed_logins = 0;
  std::uint64_t limit_refusals = 0;  // Requests and connections that were past a limit.
  // Of batches, from when each is submitted until its replies are ready. Forwarding counts.
  Histogram read_times;
  Histogram write_times;
};

struct DeskCounters {
  std::size_t open = 0;
  std::size_t connections = 0;  // That are lent to them.
  std::uint64_t commands = 0;   // That they have answered, since the process started.
};

// Destroying it closes every connection and cancels their calls, so declare it after the backend.
class Server {
 public:
  struct Options {
    // One tenant may take up to half of those that the other tenants leave.
    std::size_t max_connections = 32768;
    // Those that the process can spare. They may be few, so here it is three quarters.
    std::size_t descriptors = SIZE_MAX;
    // See redis/desk.h. A restless server opens desks and moves connections at random, for tests.
    std::size_t max_desks = 0;
    bool restless = false;
    std::uint64_t ids_after = 0;  // Those of connections. CLIENT KILL may name another host's.
  };

  Server(io::Runtime& runtime, Backend& backend, tenancy::Shares& shares, Options options);
  ~Server();

  Result<> Listen(io::Network& network, const Address& address);
  // In place of listening, for a server whose connections are accepted elsewhere.
  void Prepare(io::Network& network, const Address& address);
  // Those that have yet to log in may still use no more than it began with.
  void set_descriptors(std::size_t descriptors);
  // `input` has been received already. Not to be called from a task.
  void Admit(std::unique_ptr<io::Stream> stream, std::string_view input);

  // Stops listening, answers the requests that have arrived, and closes each connection between
  // two of them. Returns when all are closed, which takes a couple of seconds at most.
  Task<> Drain();

  // CLIENT LIST's lines for the database's connections to this server.
  Task<std::string> ListClients(DbId db, const ClientQuery& query) const;

  [[nodiscard]] Counters counters() const;
  [[nodiscard]] DeskCounters desk_counters() const;

 private:
  std::unique_ptr<Lobby> lobby_;
  std::unique_ptr<io::Listener> listener_;
};

}  // namespace neap::redis
