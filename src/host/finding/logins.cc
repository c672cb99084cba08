#include "host/finding/logins.h"

#include <algorithm>

#include "base/checksum.h"
#include "host/finding/hedges.h"
#include "redis/limits.h"

namespace neap::host {
namespace {

constexpr Duration kPollPause = 2s;
constexpr Duration kAskLimit = 500ms;
// Even if two members are silent.
static_assert(kPollPause + 3 * kAskLimit + redis::kPatrolPause < redis::kRevocationTime);

std::uint64_t Fingerprint(const catalog::PasswordHash& password) { return Checksum(password.salt); }

}  // namespace

redis::Login LoginWith(const catalog::PasswordHash& password, const catalog::Database& record) {
  return {.password = Fingerprint(password), .version = record.version};
}

redis::Login LoginForOthers(redis::Login login, const catalog::Database& first) {
  return {.password = login.password, .version = first.partition ? first.partition->edition : 0};
}

// A dropped database's clients stay connected a while, to be told what happened.
bool Logins::Revoked(const redis::Login& login, const catalog::Database& record) const {
  const bool other = record.partition && record.partition->number > 0;
  if ((other ? record.partition->edition : record.version) < login.version || record.dropped)
    return false;
  return std::ranges::none_of(record.passwords, [&](const catalog::PasswordHash& password) {
    return Fingerprint(password) == login.password &&
           (!password.until || time_.Now() < *password.until);
  });
}

bool Logins::MustClose(const redis::Login& login, const Route& route) const {
  // After a rewind its tenant has a database to reconnect to.
  if (route.shut || route.record.archiving.replaced_by) return true;
  if (route.timed_version < route.record.version && Overlaps(login, route.record)) return false;
  return Revoked(login, route.record);
}

bool Logins::Overlaps(const redis::Login& login, const catalog::Database& record) {
  return std::ranges::any_of(record.passwords, [&](const catalog::PasswordHash& password) {
    return password.until && Fingerprint(password) == login.password;
  });
}

Task<Instant> Logins::TimeFor(const catalog::Database& record) {
  const auto ends = [](const catalog::PasswordHash& password) {
    return password.until.has_value();
  };
  if (record.dropped || std::ranges::none_of(record.passwords, ends))
    co_return context_.runtime.WallTime();
  // On one machine all three clocks may have been fast, and have been put right since.
  const auto may_last = [this](const catalog::PasswordHash& password) {
    return password.until &&
           (context_.runtime.WallTime() < *password.until || !time_.HasPassed(*password.until));
  };
  if (std::ranges::any_of(record.passwords, may_last))
    co_await time_.Consult(catalog::Members(record));
  co_return time_.Now();
}

struct Logins::Follower {
  Follower(Logins& owner, const Route& followed) : logins(owner), route(&followed) {}
  ~Follower() { logins.followers_.erase(route); }

  Logins& logins;
  const Route* route;
  Scope scope;
};

std::shared_ptr<void> Logins::Follow(const std::shared_ptr<Route>& route) {
  std::weak_ptr<Follower>& known = followers_[route.get()];
  if (!known.expired()) return known.lock();
  const auto follower = std::make_shared<Follower>(*this, *route);
  follower->scope.Spawn(Poll(route));
  known = follower;
  return follower;
}

Task<> Logins::Poll(std::shared_ptr<Route> route) {
  while (!route->record.dropped) {
    // Meanwhile, so that asking for the time puts off no news.
    Scope consulting;
    consulting.Spawn(CheckTime(*route));
    co_await io::Sleep(context_.runtime, kPollPause);
    co_await Update(route);
  }
  co_await io::Sleep(context_.runtime, redis::kLoginTime);
  route->shut = true;
}

Task<> Logins::CheckTime(Route& route) {
  const std::uint64_t version = route.record.version;
  co_await TimeFor(route.record);
  route.timed_version = version;
}

Task<bool> Logins::Update(std::shared_ptr<Route> route) {
  const replication::Replica* const own = replicas_.Find(route->record.id);
  const bool member = own != nullptr;
  if (member) route->Learn(own->record());
  // The route may still name this host, after its replica has gone.
  const NodeName primary = route->record.config.primary;
  if (!replicas_.IsHere(primary, route->record.id) && co_await Ask(primary, *route)) co_return true;
  if (member) co_return primary == context_.self;

  for (const NodeName& host : catalog::Members(route->record)) {
    if (host != primary && co_await Ask(host, *route)) co_return false;
  }
  co_await locator_.Refresh(route);
  co_return false;
}

Task<bool> Logins::AskPrimary(Route& route) {
  if (!replicas_.IsHere(route.record.config.primary, route.record.id)) {
    co_return co_await Ask(route.record.config.primary, route);
  }
  const replication::Primary* const own = replicas_.PrimaryOf(route.record.id);
  co_return own != nullptr && own->serving();
}

Task<bool> Logins::Ask(NodeName host, Route& route) {
  const bool needed = host == route.record.config.primary && !context_.links.all().contains(host);
  if (!needed && !MayAsk(context_, host)) co_return false;
  const Result<catalog::Database> record =
      co_await AskForRecord(context_, std::move(host), route.record.name, kAskLimit);
  if (!record || record->id != route.record.id) co_return false;
  route.Learn(*record);
  // That keeps the first link open. A write that had to wait for a further one could be late.
  const NodeName& primary = route.record.config.primary;
  if (replicas_.shards().several() && context_.links.all().contains(primary)) {
    std::ignore = context_.links.To(primary, route.record.id);
  }
  co_return true;
}

}  // namespace neap::host
