// host/finding/logins.h: notices that the password with which a connection logged in has been
// changed.
//
// Only a database's members follow its record in the catalog, and a tenant may be connected to any
// host. So while it is, that host asks the primary for the record every few seconds. The primary
// also checks each batch, which covers a host that was frozen or cut off through the change. A
// batch that fetches messages is for many logins and carries none, so its answer needs `Vouch`.
#pragma once

#include <map>
#include <memory>

#include "host/finding/common_time.h"
#include "host/finding/locator.h"
#include "redis/backend.h"

namespace neap::host {

[[nodiscard]] redis::Login LoginWith(const catalog::PasswordHash& password,
                                     const catalog::Database& record);

// The same for the other partitions of `first`. Their records' versions say nothing about its own,
// so they go by editions.
[[nodiscard]] redis::Login LoginForOthers(redis::Login login, const catalog::Database& first);

class Logins {
 public:
  Logins(replication::Replicas& replicas, Locator& locator)
      : replicas_(replicas), context_(replicas.context()), locator_(locator) {}

  // Keeps the route's record recent for as long as the result is held. That must not outlive this.
  [[nodiscard]] std::shared_ptr<void> Follow(const std::shared_ptr<Route>& route);
  // A record from before the login says nothing against it.
  [[nodiscard]] bool Revoked(const redis::Login& login, const catalog::Database& record) const;
  // The same, but it takes no overlap for ended before other clocks have been asked.
  [[nodiscard]] bool MustClose(const redis::Login& login, const Route& route) const;
  // Whether its password is an old one, so that the time matters.
  [[nodiscard]] static bool Overlaps(const redis::Login& login, const catalog::Database& record);
  // The time to hold the record's old passwords to.
  Task<Instant> TimeFor(const catalog::Database& record);
  // Brings the route's record up to its primary's. False if that can't be heard.
  Task<bool> AskPrimary(Route& route);
  // The same, but failing that it asks the other members, and then the catalog.
  Task<bool> Update(std::shared_ptr<Route> route);
  // For a followed route, whose `primary` has just served a batch. If this succeeds, MustClose
  // knows of every password that had ended there a few seconds ago.
  Task<Result<>> Vouch(Route& route, NodeName primary);

 private:
  struct Follower;

  // Null if the route is not followed.
  [[nodiscard]] Follower* FollowerOf(const Route& route) const;
  Task<> Poll(std::shared_ptr<Route> route);
  Task<> PollPatiently(std::shared_ptr<Route> route);
  Task<> CheckTime(Route& route);
  Task<bool> Ask(NodeName host, Route& route, Duration limit);

  replication::Replicas& replicas_;
  replication::Context& context_;
  Locator& locator_;
  CommonTime time_{context_};
  std::map<const Route*, std::weak_ptr<Follower>> followers_;
};

}  // namespace neap::host
