#include "redis/pubsub/roster.h"

#include <algorithm>

#include "base/rare.h"
#include "redis/limits.h"

namespace neap::redis::pubsub {
namespace {

// Costs are in a Meter's units, which are about one for a byte that is copied.
constexpr std::size_t kMessageCost = 128;
constexpr std::size_t kTopicCost = kOperationCost / 2;
constexpr std::size_t kWakeCost = 8 * kOperationCost;
// Of one subscriber's turn, of the loop's, and of the turns between two fetches.
constexpr std::size_t kMemberCost = 32 * kKiB;
constexpr std::size_t kTurnCost = 128 * kKiB;
constexpr std::size_t kPassCost = 64 * kMiB;

// What a match takes in memory, beside the bytes that were fetched.
constexpr std::size_t kMatchBytes =
    sizeof(Delivery::Message) + sizeof(Topic) + sizeof(Fetched::Match);
constexpr std::size_t kRunBytes = sizeof(Member::Parcel) + (2 * sizeof(Member::Run));

bool Later(Member::Run one, Member::Run other) { return one.front() > other.front(); }

}  // namespace

void Roster::Admit(const std::shared_ptr<Member>& member) {
  member->id = ++serials_;
  members_.emplace(member->id, member);
}

void Roster::Dismiss(Member& member) {
  if (std::exchange(member.gone, true)) return;
  member.backlog.clear();
  member.Answer(Fail(ErrorKind::kUnavailable, "the subscriber would have missed messages"));
  dismissed_.push_back(member.id);
}

void Roster::CutOff(Member& member) {
  if (member.gone) return;
  Dismiss(member);
  member.cut_off();
}

void Roster::CutOffAll() {
  for (const auto& [id, member] : members_) {
    if (!member->topics.empty()) CutOff(*member);
  }
}

Task<> Roster::Sweep(std::set<Topic>& changed) {
  for (const std::uint64_t id : std::exchange(dismissed_, {})) {
    Member& member = *members_.at(id);
    while (!member.topics.empty()) {
      const Topic topic = *member.topics.begin();
      changed.insert(topic);
      Remove(member, topic);
      co_await Spend(2 * kTopicCost + topic.name.size());
    }
    members_.erase(id);
  }
}

Roster::Subscription& Roster::Find(const Member& member, const Topic& topic) {
  return audiences_.at(topic).subscriptions.at(member.id);
}

void Roster::Add(Member& member, const Topic& topic) {
  member.topics.insert(topic);
  Audience& audience = audiences_[topic];
  if (audience.subscriptions.try_emplace(member.id).second) ++audience.counted;
}

void Roster::Open(const Member& member, const Topic& topic, std::uint64_t after) {
  Find(member, topic).after = after;
}

void Roster::Uncount(const Member& member, const Topic& topic) {
  if (std::exchange(Find(member, topic).counted, false)) --audiences_.at(topic).counted;
}

void Roster::Close(const Member& member, const Topic& topic, std::uint64_t through) {
  Find(member, topic).through = through;
}

void Roster::Remove(Member& member, const Topic& topic) {
  Uncount(member, topic);
  const auto audience = audiences_.find(topic);
  audience->second.subscriptions.erase(member.id);
  if (audience->second.subscriptions.empty()) audiences_.erase(audience);
  member.topics.erase(topic);
}

std::uint64_t Roster::Count(const Topic& topic) const {
  const auto audience = audiences_.find(topic);
  return audience == audiences_.end() ? 0 : audience->second.counted;
}

std::vector<Topic> Roster::TopicsFrom(const Topic& first, std::size_t most) const {
  std::vector<Topic> topics;
  for (auto at = audiences_.lower_bound(first); at != audiences_.end() && topics.size() < most;
       ++at)
    topics.push_back(at->first);
  return topics;
}

// A message that came without its number is given if any number of its fetch's would be.
Member::Run Roster::Owed(const Fetched& fetched, Member::Run run,
                         const Subscription& subscription) {
  const auto number = [&fetched](Fetched::Match match) {
    return fetched.delivery.messages[match.message].number;
  };
  const auto early = [&](Fetched::Match match) {
    return number(match).value_or(fetched.delivery.through) <= subscription.after;
  };
  const auto in_time = [&](Fetched::Match match) {
    return number(match).value_or(fetched.after + 1) <= subscription.through;
  };
  run = {std::ranges::partition_point(run, early), run.end()};
  return {run.begin(), std::ranges::partition_point(run, in_time)};
}

Task<> Roster::Distribute(std::shared_ptr<Fetched> fetched) {
  const std::vector<Delivery::Message>& messages = fetched->delivery.messages;
  if (messages.empty()) co_return;
  std::size_t bytes = sizeof(Fetched) + fetched->reply.size();
  for (std::uint32_t message = 0; message < messages.size(); ++message) {
    const std::vector<Topic>& topics = messages[message].topics;
    for (std::uint32_t topic = 0; topic < topics.size(); ++topic) {
      fetched->matches[topics[topic]].push_back({message, topic});
      bytes += kMatchBytes + topics[topic].name.size();
    }
    co_await Spend(topics.size() * kMessageCost);
  }
  for (const auto& [topic, matches] : fetched->matches) {
    const auto audience = audiences_.find(topic);
    if (audience == audiences_.end()) continue;
    for (const auto& [id, subscription] : audience->second.subscriptions) {
      co_await Spend(kTopicCost);
      const std::shared_ptr<Member>& member = members_.at(id);
      const Member::Run run = Owed(*fetched, matches, subscription);
      if (member->gone || run.empty()) continue;
      if (member->backlog.empty() || member->backlog.back().fetched != fetched)
        Enqueue(member, fetched);
      std::vector<Member::Run>& runs = member->backlog.back().runs;
      runs.push_back(run);
      std::ranges::push_heap(runs, Later);
      bytes += kRunBytes;
    }
  }
  fetched->serial = ++serials_;
  fetched->claim.emplace(tenancy::Use::kReplies, account_).Resize(bytes);
  held_.push_back(fetched);
}

void Roster::Enqueue(const std::shared_ptr<Member>& member,
                     std::shared_ptr<const Fetched> fetched) {
  if (member->backlog.empty()) turns_.push_back(member);
  member->backlog.push_back({std::move(fetched)});
}

void Roster::AnswerAfterBacklog(const std::shared_ptr<Member>& member) { Enqueue(member, nullptr); }

Task<> Roster::Deliver() {
  std::size_t cost = 0;
  for (std::size_t owed = turns_.size(); !turns_.empty() && (owed > 0 || cost < kPassCost);) {
    owed -= std::min<std::size_t>(owed, 1);
    const std::shared_ptr<Member> member = std::move(turns_.front());
    turns_.pop_front();
    const std::size_t turn_cost = TakeTurn(*member);
    if (!member->backlog.empty()) turns_.push_back(member);
    cost += turn_cost;
    co_await Spend(turn_cost);
  }
  CutOffLaggards();
}

std::size_t Roster::TakeTurn(Member& member) {
  std::size_t cost = kWakeCost;
  while (!member.backlog.empty() && cost < kMemberCost) {
    auto& [fetched, runs] = member.backlog.front();
    if (fetched) {
      std::ranges::pop_heap(runs, Later);
      Member::Run& run = runs.back();
      const Delivery::Message& message = fetched->delivery.messages[run.front().message];
      member.hear(message.topics[run.front().topic], message);
      cost += kMessageCost + message.channel.size() + message.text.size();
      run = run.subspan(1);
      run.empty() ? runs.pop_back() : void(std::ranges::push_heap(runs, Later));
    } else {
      member.Answer({});
    }
    if (runs.empty()) member.backlog.pop_front();
  }
  return cost;
}

// The backlogs leave most of the tenant's share to its connections' own buffers.
void Roster::CutOffLaggards() {
  const std::size_t most_bytes =
      std::min(kMaxMessageBytes, account_->limit_bytes(tenancy::Use::kReplies) / 3);
  std::erase_if(held_, [](const auto& fetched) { return fetched.expired(); });
  std::size_t bytes = 0;
  std::uint64_t too_old = 0;
  for (auto next = held_.rbegin(); next != held_.rend() && too_old == 0; ++next) {
    const std::shared_ptr<const Fetched> fetched = next->lock();
    if (bytes > most_bytes) too_old = fetched->serial;
    bytes += fetched->claim ? fetched->claim->bytes() : 0;
  }
  if (too_old == 0) return;
  for (const std::shared_ptr<Member>& member : turns_) {
    const auto first = std::ranges::find_if(
        member->backlog, [](const Member::Parcel& parcel) { return parcel.fetched != nullptr; });
    if (first == member->backlog.end() || first->fetched->serial > too_old) continue;
    Rare<"redis: a subscriber fell behind its host">();
    CutOff(*member);
  }
}

Task<> Roster::Spend(std::size_t cost) {
  spent_ += cost;
  if (spent_ < kTurnCost) co_return;
  spent_ = 0;
  co_await io::Yield(runtime_);
}

}  // namespace neap::redis::pubsub
