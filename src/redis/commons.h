// redis/commons.h: what a server's connections share, and each one's part of it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>

#include "redis/attendance.h"
#include "redis/cursors.h"
#include "redis/desks.h"
#include "redis/limits.h"
#include "redis/pubsub/listener.h"
#include "redis/sent_scripts.h"
#include "redis/server.h"
#include "redis/statistics.h"
#include "tenancy/backlog.h"
#include "tenancy/shares.h"

namespace neap::redis {

using ConnectionId = std::uint64_t;

struct ClientListing;
struct Session;

// A tenant, while it has connections to this host.
struct Presence {
  using Subscriber = std::function<void(std::string_view channel, std::string_view message)>;

  ScriptTexts scripts;
  std::shared_ptr<tenancy::Share> share;
  Statistics* statistics = nullptr;
  std::map<ConnectionId, const Session*> sessions;
  std::size_t blocked = 0;  // Of those.
  // CLIENT LIST calls every host. So one list is gathered at a time, for all who have asked by
  // then.
  Semaphore listing{1};
  std::weak_ptr<ClientListing> next_listing;
  tenancy::Window fanned_out;  // See redis/fan_out.h.
  // Subscribers, by how many bytes they had unread at their last message.
  std::map<std::pair<std::size_t, ConnectionId>, Session*> laggards;
  std::map<ConnectionId, Subscriber> subscribers;
  Scope primary_watch;  // Runs while there are subscribers.
};

struct Commons {
  io::Runtime& runtime;
  Backend& backend;
  tenancy::Shares& shares;
  Server::Options options;
  Address address;
  bool draining = false;
  Uptime started = runtime.Now();
  std::function<void(ConnectionId)> close;  // In the next turn.

  Counters counters;
  Stalls stalls{runtime};
  tenancy::Arrears arrears;
  std::map<DbId, Statistics> statistics;  // They outlast a tenant's connections for a while.
  Uptime statistics_swept = started;
  Desks desks{runtime, backend, counters, shares, statistics, options};
  pubsub::Listeners listeners{runtime};
  std::map<DbId, Presence> present;  // Not by name, which may go to another database.
  std::set<ConnectionId> guests;     // Those that have not logged in, oldest first.
};

// What a connection buffers in one direction. All but kGuaranteedBytes is claimed from its tenant.
class Buffer {
 public:
  explicit Buffer(tenancy::Use use, std::shared_ptr<tenancy::Account> account = nullptr)
      : claim_(use, std::move(account)) {}

  [[nodiscard]] bool Fits(std::size_t bytes) const { return claim_.Fits(Claimed(bytes)); }
  [[nodiscard]] bool TryHold(std::size_t bytes) { return claim_.TryResize(Claimed(bytes)); }
  Task<Result<>> AwaitHold(std::size_t bytes) { return claim_.AwaitResize(Claimed(bytes)); }
  void Hold(std::size_t bytes) { claim_.Resize(Claimed(bytes)); }
  [[nodiscard]] Error Refusal(std::size_t bytes) const {
    return claim_.Refusal(Claimed(bytes)).value();
  }

  // What it may hold without asking, and what it could have now.
  [[nodiscard]] std::size_t granted_bytes() const { return kGuaranteedBytes + claim_.bytes(); }
  [[nodiscard]] std::size_t most_bytes() const { return kGuaranteedBytes + claim_.most_bytes(); }

 private:
  static std::size_t Claimed(std::size_t bytes) {
    return bytes - std::min(bytes, kGuaranteedBytes);
  }

  tenancy::Claim claim_;
};

// One connection's entry in the counts above.
class Seat {
 public:
  Seat(Commons& commons, ConnectionId id);
  Seat(const Seat&) = delete;
  Seat& operator=(const Seat&) = delete;
  ~Seat();

  // Whether the tenant may have another connection.
  [[nodiscard]] bool MayJoin(const Tenant& tenant) const;
  void Join(const Tenant& tenant, const Session& session);
  // What it still buffers stays on that tenant's account.
  void Leave();

  [[nodiscard]] ConnectionId id() const { return id_; }
  [[nodiscard]] tenancy::Traffic& traffic() const { return *traffic_; }
  // Only between Join and Leave.
  [[nodiscard]] Presence& presence() const { return presence_->second; }

  // Guests have no account, and tight limits instead. Otherwise anyone could shrink the tenants'
  // shares.
  Buffer requests{tenancy::Use::kRequests};
  Buffer replies{tenancy::Use::kReplies};
  tenancy::Pace pace;

 private:
  Commons& commons_;
  ConnectionId id_;
  std::map<DbId, Presence>::value_type* presence_ = nullptr;
  tenancy::Traffic* traffic_ = &commons_.shares.guests_traffic();
};

}  // namespace neap::redis
