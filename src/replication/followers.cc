#include "replication/followers.h"

#include <algorithm>
#include <limits>
#include <set>

namespace neap::replication {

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
  leavers_.clear();
  for (const catalog::Holder& holder : record.holders) {
    if (!IsMember(record, holder.host))
      leavers_.push_back(context_.links.To(holder.host, record.id));
  }
  in_sync_ = record.config.in_sync;
}

bool Followers::Present() const {
  return in_sync_.size() >= catalog::kLeastReplicas &&
         std::ranges::all_of(followers_, [](const Follower& follower) {
           return !follower.required || follower.channel() != nullptr;
         });
}

LogIndex Followers::Held() const {
  if (in_sync_.size() < catalog::kLeastReplicas) return 0;
  LogIndex held = std::numeric_limits<LogIndex>::max();
  for (const Follower& follower : followers_) {
    if (follower.required) held = std::min(held, follower.held());
  }
  return held;
}

bool Followers::Leased(Uptime at) const {
  return Present() && std::ranges::all_of(followers_, [at](const Follower& follower) {
           return !follower.required || at < follower.link().lease_until();
         });
}

void Followers::Renew(Uptime now) const {
  for (const Follower& follower : followers_) {
    if (follower.required) follower.shared_link()->Renew(now);
  }
}

Witnesses Followers::OtherClocks(Uptime now) const {
  Witnesses witnesses(context_.links, now, &context_.commons.arbiter);
  for (const Follower& follower : followers_) witnesses.Hear(*follower.shared_link());
  for (const std::shared_ptr<Link>& link : context_.commons.neighbours.links()) {
    if (witnesses.clocks().size() < 2) witnesses.Hear(*link);
  }
  witnesses.Complete();
  return witnesses;
}

clock::Reading Followers::Hear(clock::Estimate& estimate, clock::OwnClock& own) const {
  const Arbiter& arbiter = context_.commons.arbiter;
  const Uptime now = context_.runtime.Now();
  const clock::Reading reading = arbiter.CorrectOwn(own.Read(now, context_.runtime.WallTime()));
  const auto heard = [](const Follower& follower) { return follower.link().channel() != nullptr; };
  if (std::ranges::none_of(followers_, heard)) return estimate.Hear(now, reading, {}, {});
  return estimate.Hear(now, reading, OtherClocks(now).clocks(), arbiter.passed());
}

// Its link may stay up though its folder has stuck, and its answer never come.
Task<Result<Stocked>> Followers::OnceExcused(NodeName name) {
  for (const Follower* follower = Find(name); follower != nullptr && follower->required;
       follower = Find(name)) {
    co_await changed_.Wait();
  }
  co_return Fail(ErrorKind::kUnavailable, "{} is no longer in sync", name);
}

Task<Result<>> Followers::Supply(std::vector<FileInfo> files, files::Purpose paced) {
  if (files.empty()) co_return {};
  bool of_job = true;
  Duration within = Duration::max();
  for (const FileInfo& info : files) {
    const files::FileRef file = context_.files.Find(store_.id(), info.id);
    const files::Terms built = file ? file->terms() : files::Terms{};
    of_job = of_job && built.purpose == files::Purpose::kJob;
    within =
        std::min(within, built.purpose == paced ? files::Unhurried::ToShip(built) : Duration{});
  }
  const Uptime due = context_.runtime.Now() + within;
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
      const Stock stock{store_.id(), files, context_.files.Floor(store_.id()).value_or(Instant{}),
                        of_job, std::max(due - context_.runtime.Now(), Duration::zero())};
      calls.push_back(WhenEither(follower.Supply(stock), OnceExcused(follower.name())));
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
        follower->OnSupplied();
      } else if (replies[i].error().kind == ErrorKind::kSystem) {
        follower->Expel();
        failure = replies[i].error();
      } else if (follower->required && follower->channel() != nullptr) {
        failure = replies[i].error();
      }
    }
    if (failure) co_return Failure(std::move(*failure));
  }
}

}  // namespace neap::replication
