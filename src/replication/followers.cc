#include "replication/followers.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <limits>
#include <set>

namespace neap::replication {
namespace {

// A peer's clock is known only to within the time that its heartbeat took.
constexpr Duration kClockTolerance = 100ms;

}  // namespace

std::size_t Quorum(const catalog::Database& record) { return record.wanted.size() == 1 ? 1 : 2; }

Followers::Followers(Context& context, const Store& store, Follower::Leader& leader)
    : context_(context), store_(store), leader_(leader) {
  Adopt(store.record());
}

Follower* Followers::Find(const NodeName& name) {
  const auto found = std::ranges::find(followers_, name, &Follower::name);
  return found == followers_.end() ? nullptr : &*found;
}

Follower* Followers::Find(const rpc::Channel& channel) {
  const auto found = std::ranges::find(followers_, &channel, &Follower::channel);
  return found == followers_.end() ? nullptr : &*found;
}

void Followers::Adopt(const catalog::Database& record) {
  const std::vector<NodeName> members = catalog::Members(record);
  followers_.remove_if(
      [&](const Follower& follower) { return std::ranges::count(members, follower.name()) == 0; });
  for (const NodeName& member : members) {
    if (member == context_.self || Find(member) != nullptr) continue;
    followers_.emplace_back(context_, store_, leader_, member);
  }
  for (Follower& follower : followers_) {
    if (std::ranges::count(in_sync_, follower.name()) > 0) follower.required = false;
    if (std::ranges::count(record.config.in_sync, follower.name()) > 0) follower.required = true;
  }
  in_sync_ = record.config.in_sync;
  quorum_ = Quorum(record);
}

bool Followers::Present() const {
  return in_sync_.size() >= quorum_ &&
         std::ranges::all_of(followers_, [](const Follower& follower) {
           return !follower.required || follower.channel() != nullptr;
         });
}

LogIndex Followers::Held() const {
  if (in_sync_.size() < quorum_) return 0;
  LogIndex held = std::numeric_limits<LogIndex>::max();
  for (const Follower& follower : followers_) {
    if (follower.required) held = std::min(held, follower.held());
  }
  return held;
}

bool Followers::Leased() const {
  const Uptime now = context_.runtime.Now();
  return Present() && std::ranges::all_of(followers_, [now](const Follower& follower) {
           return !follower.required || now < follower.link().lease_until();
         });
}

std::optional<Instant> Followers::AgreedTime() const {
  if (quorum_ == 1) return context_.runtime.WallTime();
  const Instant own = context_.links.clock().Read().earliest;
  const Uptime now = context_.runtime.Now();
  std::optional<Instant> latest;
  std::optional<Instant> second;
  for (const Follower& follower : followers_) {
    if (follower.link().channel() == nullptr) continue;
    const std::optional<Instant> theirs = follower.link().Clock(now).earliest;
    second = std::max(second, std::min(latest, theirs));
    latest = std::max(latest, theirs);
  }
  if (!latest) return std::nullopt;
  return std::max(second, std::optional(std::min(own, *latest + kClockTolerance)));
}

Instant Followers::LatestTime() const {
  if (quorum_ == 1) return context_.runtime.WallTime();
  boost::container::small_vector<Instant, 4> times = {context_.links.clock().Read().latest};
  for (const Follower& follower : followers_) {
    if (follower.link().channel() == nullptr) continue;
    times.push_back(follower.link().Clock(context_.runtime.Now()).latest);
  }
  std::ranges::sort(times, std::greater());
  return times[times.size() > 2 ? 1 : 0];
}

Task<Result<>> Followers::Supply(std::vector<FileInfo> files) {
  if (files.empty()) co_return {};
  std::set<NodeName> supplied;
  while (true) {
    bool all_supplied = true;
    std::vector<NodeName> asked;
    std::vector<Task<Result<Stocked>>> calls;
    for (const Follower& follower : followers_) {
      if (!follower.required || supplied.contains(follower.name())) continue;
      all_supplied = false;
      if (follower.channel() == nullptr) continue;
      asked.push_back(follower.name());
      calls.push_back(
          follower.Supply(files, context_.files.Floor(store_.id()).value_or(Instant{})));
    }
    if (all_supplied) co_return {};
    if (calls.empty()) co_await changed_.Wait();

    const std::vector<Result<Stocked>> replies = co_await WhenAll(std::move(calls));
    std::optional<Error> failure;
    for (std::size_t i = 0; i < asked.size(); ++i) {
      Follower* const follower = Find(asked[i]);
      if (follower == nullptr) continue;
      if (replies[i]) {
        supplied.insert(asked[i]);
        follower->OnSupplied(*replies[i]);
      } else if (replies[i].error().kind == ErrorKind::kSystem) {
        follower->Expel();
        failure = replies[i].error();
      } else if (follower->channel() != nullptr) {
        failure = replies[i].error();
      }
    }
    if (failure) co_return Failure(std::move(*failure));
  }
}

}  // namespace neap::replication
