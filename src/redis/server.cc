#include "redis/server.h"

#include <algorithm>
#include <map>

#include "redis/client_list.h"
#include "redis/connection.h"
#include "redis/held_up.h"
#include "redis/limits.h"

namespace neap::redis {
namespace {

// After this, a client that is still sending, or in a transaction, or not reading, is cut off.
constexpr Duration kDrainTime = 2s;
constexpr std::size_t kChecksPerTurn = 256;

}  // namespace

// Owns the connections.
class Lobby {
 public:
  Lobby(io::Runtime& runtime, Backend& backend, tenancy::Shares& shares, Server::Options options)
      : commons{runtime, backend, shares, options},
        most_guests_(options.descriptors),
        sweep_(runtime) {
    commons.close = std::bind_front(&Lobby::Finish, this);
  }

  void Admit(std::unique_ptr<io::Stream> stream, std::string_view input, Duration held_up) {
    if (connections_.size() >=
            std::min(commons.options.max_connections, commons.options.descriptors) ||
        commons.guests.size() >= most_guests_) {
      ++commons.counters.limit_refusals;
      if (commons.guests.empty()) {
        return stream->Write(Bytes(nullptr, "-ERR max number of clients reached\r\n"));
      }
      // Otherwise anyone could lock the tenants out, with no password.
      connections_.erase(ConnectionId{*commons.guests.begin()});
    }
    const ConnectionId id = commons.options.ids_after + ++commons.counters.accepted_connections;
    Connection& connection =
        connections_.try_emplace(id, commons, id, std::move(stream), [this, id] { Finish(id); })
            .first->second;
    if (patrol_.empty()) patrol_.Spawn(Patrol());
    if (input.empty()) return;
    RunReady();  // It then waits for input, as if that were still to come.
    connection.TakeFirstInput(input, held_up);
  }

  Task<> Drain() {
    const Uptime deadline = commons.runtime.Now() + kDrainTime;
    co_await commons.desks.Stop(kDrainTime / 4);
    commons.draining = true;
    for (auto& [id, connection] : connections_) connection.Wake();
    while (!connections_.empty() && commons.runtime.Now() < deadline) {
      co_await io::WaitAtMost(commons.runtime, deadline - commons.runtime.Now(), swept_);
    }
    connections_.clear();
  }

  Commons commons;

 private:
  Task<> Patrol() {
    while (!connections_.empty()) {
      co_await io::Sleep(commons.runtime, kPatrolPause);
      std::size_t checked = 0;
      for (auto next = connections_.begin(); next != connections_.end();) {
        const ConnectionId id = next->first;
        if (next++->second.Unwanted()) Finish(id);
        if (++checked % kChecksPerTurn != 0) continue;
        co_await io::Yield(commons.runtime);
        next = connections_.upper_bound(id);
      }
    }
  }

  void Finish(ConnectionId id) {
    if (const auto found = connections_.find(id); found != connections_.end())
      found->second.OnClosing();
    finished_.push_back(id);
    if (sweep_.pending()) return;
    sweep_.Set(Duration::zero(), [this] {
      for (const ConnectionId finished : std::exchange(finished_, {})) connections_.erase(finished);
      swept_.NotifyAll();
    });
  }

  const std::size_t most_guests_;
  std::vector<ConnectionId> finished_;
  io::Timer sweep_;
  Signal swept_;
  std::map<ConnectionId, Connection> connections_;
  Scope patrol_;
};

Server::Server(io::Runtime& runtime, Backend& backend, tenancy::Shares& shares, Options options)
    : lobby_(std::make_unique<Lobby>(runtime, backend, shares, options)) {}

Server::~Server() = default;

Result<> Server::Listen(io::Network& network, const Address& address) {
  Prepare(network, address);
  const auto admit = [this](std::unique_ptr<io::Stream> stream) { Admit(std::move(stream), {}); };
  NEAP_LET(listener_, network.Listen(address, io::Audience::kTenants, admit));
  return {};
}

void Server::Prepare(io::Network& network, const Address& address) {
  lobby_->commons.address = address;
  lobby_->commons.desks.Start(network);
}

void Server::set_descriptors(std::size_t descriptors) {
  lobby_->commons.options.descriptors = descriptors;
}

void Server::Admit(std::unique_ptr<io::Stream> stream, std::string_view input) {
  if (auto* const held_up = dynamic_cast<HeldUp*>(stream.get())) {
    return lobby_->Admit(std::move(held_up->stream), input, held_up->length);
  }
  lobby_->Admit(std::move(stream), input, Duration::zero());
}

Task<> Server::Drain() {
  listener_.reset();
  return lobby_->Drain();
}

Task<std::string> Server::ListClients(DbId db, const ClientQuery& query) const {
  return VisitClients(lobby_->commons, db, query);
}

Counters Server::counters() const {
  Counters counters = lobby_->commons.counters;
  counters.buffered_bytes = lobby_->commons.shares.held_bytes();
  return counters;
}

DeskCounters Server::desk_counters() const { return lobby_->commons.desks.counters(); }

}  // namespace neap::redis
