#include "host/finding/logins.h"

#include <algorithm>

#include "base/checksum.h"
#include "host/finding/hedges.h"
#include "redis/limits.h"
#include "replication/timing.h"

namespace neap::host {
namespace {

constexpr Duration kPollPause = 2s;
constexpr Duration kAskLimit = 500ms;
// Even if two members are silent.
static_assert(kPollPause + 3 * kAskLimit + redis::kPatrolPause < redis::kRevocationTime);
// While the polls are answered, the primary's word is never older.
constexpr Duration kWordLife = kPollPause + 2 * kAskLimit;
static_assert(kWordLife < redis::kRevocationTime);

std::uint64_t Fingerprint(const catalog::PasswordHash& password) { return Checksum(password.salt); }

std::vector<std::uint64_t> OldPasswords(const catalog::Database& record) {
  std::vector<std::uint64_t> old;
  for (const catalog::PasswordHash& password : record.passwords) {
    if (password.until) old.push_back(Fingerprint(password));
  }
  return old;
}

}  // namespace

struct Logins::Follower {
  Follower(Logins& owner, const Route& followed) : logins(owner), route(&followed) {}
  ~Follower() { logins.followers_.erase(route); }

  [[nodiscard]] bool Heard(const NodeName& primary, Duration within) const {
    return heard_from == primary && logins.context_.runtime.Now() - heard_at < within;
  }

  Logins& logins;
  const Route* route;
  // The last host that answered as the primary, and when it was asked.
  NodeName heard_from;
  Uptime heard_at{};
  std::vector<std::uint64_t> timed;  // The old passwords for whose sake other clocks were asked.
  Semaphore vouching{1};
  Uptime failed_at = Uptime::min();  // To vouch.
  Scope scope;
};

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
  if (Overlaps(login, route.record)) {
    const Follower* const follower = FollowerOf(route);
    if (follower != nullptr && std::ranges::count(follower->timed, login.password) == 0)
      return false;
  }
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

std::shared_ptr<void> Logins::Follow(const std::shared_ptr<Route>& route) {
  std::weak_ptr<Follower>& known = followers_[route.get()];
  if (!known.expired()) return known.lock();
  const auto follower = std::make_shared<Follower>(*this, *route);
  known = follower;
  follower->scope.Spawn(Poll(route));
  follower->scope.Spawn(PollPatiently(route));
  return follower;
}

Logins::Follower* Logins::FollowerOf(const Route& route) const {
  const auto found = followers_.find(&route);
  return found == followers_.end() ? nullptr : found->second.lock().get();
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

// A host that is far from the primary gets no answer in time for Poll.
Task<> Logins::PollPatiently(std::shared_ptr<Route> route) {
  const Follower& follower = *FollowerOf(*route);
  while (!route->record.dropped) {
    co_await io::Sleep(context_.runtime, kPollPause);
    const NodeName primary = route->record.config.primary;
    if (replicas_.IsHere(primary, route->record.id) ||
        follower.Heard(primary, kPollPause + kAskLimit)) {
      continue;
    }
    if (co_await Ask(primary, *route, replication::kRequestLimit)) co_await CheckTime(*route);
  }
}

Task<> Logins::CheckTime(Route& route) {
  const std::vector<std::uint64_t> old = OldPasswords(route.record);
  co_await TimeFor(route.record);
  std::vector<std::uint64_t>& timed = FollowerOf(route)->timed;
  // Another check may have begun later, and ended sooner.
  std::vector<std::uint64_t> still_old = OldPasswords(route.record);
  std::erase_if(still_old, [&](std::uint64_t password) {
    return std::ranges::count(old, password) + std::ranges::count(timed, password) == 0;
  });
  timed = std::move(still_old);
}

Task<Result<>> Logins::Vouch(Route& route, NodeName primary) {
  Follower& follower = *FollowerOf(route);
  const replication::Replica* const own = replicas_.Find(route.record.id);
  if (own != nullptr && primary == context_.self) {
    route.Learn(own->record());
  } else if (!follower.Heard(primary, kWordLife)) {
    // One question serves all who came before it.
    const Uptime came = context_.runtime.Now();
    const Semaphore::Permit turn = co_await follower.vouching.Acquire();
    if (!follower.Heard(primary, kWordLife + (context_.runtime.Now() - came))) {
      const Failure silent = Fail(ErrorKind::kUnavailable, "{} cannot be reached", primary);
      if (follower.failed_at > came) co_return silent;
      if (!co_await Ask(primary, route, replication::kRequestLimit)) {
        follower.failed_at = context_.runtime.Now();
        co_return silent;
      }
    }
  }
  if (follower.timed != OldPasswords(route.record)) co_await CheckTime(route);
  co_return {};
}

Task<bool> Logins::Update(std::shared_ptr<Route> route) {
  const replication::Replica* const own = replicas_.Find(route->record.id);
  const bool member = own != nullptr;
  if (member) route->Learn(own->record());
  // The route may still name this host, after its replica has gone.
  const NodeName primary = route->record.config.primary;
  if (!replicas_.IsHere(primary, route->record.id) && co_await Ask(primary, *route, kAskLimit))
    co_return true;
  if (member) co_return primary == context_.self;

  for (const NodeName& host : catalog::Members(route->record)) {
    if (host != primary && co_await Ask(host, *route, kAskLimit)) co_return false;
  }
  co_await locator_.Refresh(route);
  co_return false;
}

Task<bool> Logins::AskPrimary(Route& route) {
  if (!replicas_.IsHere(route.record.config.primary, route.record.id)) {
    co_return co_await Ask(route.record.config.primary, route, kAskLimit);
  }
  const replication::Primary* const own = replicas_.PrimaryOf(route.record.id);
  co_return own != nullptr && own->serving();
}

Task<bool> Logins::Ask(NodeName host, Route& route, Duration limit) {
  const bool needed = host == route.record.config.primary && !context_.links.all().contains(host);
  if (!needed && !MayAsk(context_, host)) co_return false;
  const Uptime asked = context_.runtime.Now();
  const Result<catalog::Database> record =
      co_await AskForRecord(context_, host, route.record.name, limit);
  if (!record || record->id != route.record.id) co_return false;
  route.Learn(*record);
  if (Follower* const follower = FollowerOf(route);
      follower != nullptr && host == route.record.config.primary && asked >= follower->heard_at) {
    follower->heard_from = std::move(host);
    follower->heard_at = asked;
  }
  // That keeps the first link open. A write that had to wait for a further one could be late.
  const NodeName& primary = route.record.config.primary;
  if (replicas_.shards().several() && context_.links.all().contains(primary)) {
    std::ignore = context_.links.To(primary, route.record.id);
  }
  co_return true;
}

}  // namespace neap::host
