// redis/shard_channels.h: keeps a cluster client's SSUBSCRIBE at the host that leads its slot.
//
// When the map changes, that client subscribes at the new host and leaves it to the old one to end
// the old subscription, with a `sunsubscribe`. It may hear of the change first, so the old host
// withholds the channel's messages at once. The `sunsubscribe` comes a moment later, since a client
// that then fetched the old map would never subscribe again.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "io/runtime.h"
#include "redis/backend.h"

namespace neap::redis {

struct Session;

// One connection's shard channels whose slots have left this host.
struct Departures {
  [[nodiscard]] bool due() const { return !gone.empty(); }
  void Forget(const std::string& channel);

  std::map<std::string, Uptime> withheld;  // Since when. These are given no more messages.
  std::set<std::string> gone;              // Of those, the ones that it must be told of now.
};

// Those of one tenant's connections.
class ShardChannels {
 public:
  // After any change of its subscriptions or its login.
  void Update(Session& session);
  // Asked for each message of a shard channel.
  [[nodiscard]] bool Withholds(Session& session, const std::string& channel);

 private:
  using Partitions = std::set<PartitionIndex>;

  Task<> Watch(io::Runtime& runtime);
  // Notes which partitions this host leads, and says whether that or the map has changed.
  bool NoteLed(Tenant& tenant);
  // Those that have subscribers here, and that this host does not lead.
  [[nodiscard]] Partitions Strays(Tenant& tenant) const;
  // Those of which another host says that it leads them.
  Task<Partitions> LedElsewhere(Tenant& tenant, Partitions partitions);
  void Dismiss(Session& session, const Partitions& gone);

  std::map<std::uint64_t, Session*> subscribers_;  // By connection.
  std::shared_ptr<const SlotMap> map_;
  std::vector<bool> led_;
  // Those that were seen with a primary. A child that has yet to get one may still stay here.
  Partitions placed_;
  bool unsettled_ = false;  // Some subscription may be at the wrong host.
  Scope watching_;
};

// Replies with MOVED, if it is a cluster client that should subscribe to that channel elsewhere.
Task<bool> RedirectSubscriber(Session& session, std::string_view channel);

}  // namespace neap::redis
