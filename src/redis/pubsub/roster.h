// redis/pubsub/roster.h: which of one host's connections subscribe to what in one database, and the
// fetched messages that each has yet to be given.
//
// Subscribers take turns, so that one on a quiet channel does not wait for a crowd on a busy one.
// Only its listener's task may call the roster, apart from Dismiss.
#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <span>

#include "base/sync.h"
#include "io/runtime.h"
#include "redis/pubsub/board.h"
#include "tenancy/account.h"

namespace neap::redis::pubsub {

// One fetch's messages.
struct Fetched {
  // A message, and one of the topics that it matched.
  struct Match {
    std::uint32_t message = 0;
    std::uint32_t topic = 0;

    auto operator<=>(const Match&) const = default;
  };

  Bytes reply;  // The delivery points into it.
  Delivery delivery;
  std::uint64_t after = 0;
  std::map<Topic, std::vector<Match>> matches;
  std::uint64_t serial = 0;
  std::optional<tenancy::Claim> claim;
};

// One connection.
struct Member {
  using Run = std::span<const Fetched::Match>;
  // Without a fetch it is a mark, which answers the member's request once it is reached.
  struct Parcel {
    std::shared_ptr<const Fetched> fetched;
    std::vector<Run> runs;  // One for each topic, as a heap.
  };

  void Answer(Result<> outcome) const { answer.Set(std::move(outcome)); }

  // Neither may call the listener. The second says that the member would miss messages, and will
  // hear no more.
  std::function<void(const Topic&, const Delivery::Message&)> hear;
  std::function<void()> cut_off;

  std::uint64_t id = 0;
  bool gone = false;
  Promise<Result<>> answer;  // To its latest request.
  std::set<Topic> topics;
  std::list<Parcel> backlog;
};

class Roster {
 public:
  Roster(io::Runtime& runtime, std::shared_ptr<tenancy::Account> account)
      : runtime_(runtime), account_(std::move(account)) {}

  void Admit(const std::shared_ptr<Member>& member);
  // It hears nothing more. Its subscriptions stay until the next Sweep.
  void Dismiss(Member& member);
  // Of those that have subscriptions.
  void CutOffAll();
  // Adds the topics that have lost subscribers to `changed`.
  Task<> Sweep(std::set<Topic>& changed);

  // A subscription is counted from Add until Uncount, and is given the messages whose numbers are
  // after Open's and up to Close's.
  void Add(Member& member, const Topic& topic);
  void Open(const Member& member, const Topic& topic, std::uint64_t after);
  void Uncount(const Member& member, const Topic& topic);
  void Close(const Member& member, const Topic& topic, std::uint64_t through);
  void Remove(Member& member, const Topic& topic);

  [[nodiscard]] bool Has(const Topic& topic) const { return audiences_.contains(topic); }
  [[nodiscard]] std::uint64_t Count(const Topic& topic) const;
  [[nodiscard]] std::vector<Topic> TopicsFrom(const Topic& first, std::size_t most) const;

  // Puts the messages in their subscribers' backlogs.
  Task<> Distribute(std::shared_ptr<Fetched> fetched);
  // Answers its request once it has heard its present backlog.
  void AnswerAfterBacklog(const std::shared_ptr<Member>& member);
  // Gives each backlog at least one turn, and then cuts off those that are too far behind.
  Task<> Deliver();

  [[nodiscard]] bool has_members() const { return !members_.empty(); }
  [[nodiscard]] bool has_topics() const { return !audiences_.empty(); }
  [[nodiscard]] bool has_work() const { return !dismissed_.empty() || !turns_.empty(); }

 private:
  struct Subscription {
    bool counted = true;
    std::uint64_t after = UINT64_MAX;
    std::uint64_t through = UINT64_MAX;
  };
  struct Audience {
    std::map<std::uint64_t, Subscription> subscriptions;  // By member.
    std::uint64_t counted = 0;
  };

  [[nodiscard]] Subscription& Find(const Member& member, const Topic& topic);
  [[nodiscard]] static Member::Run Owed(const Fetched& fetched, Member::Run run,
                                        const Subscription& subscription);
  void Enqueue(const std::shared_ptr<Member>& member, std::shared_ptr<const Fetched> fetched);
  // Returns what it cost.
  static std::size_t TakeTurn(Member& member);
  void CutOff(Member& member);
  void CutOffLaggards();
  // Lets others in now and then.
  Task<> Spend(std::size_t cost);

  io::Runtime& runtime_;
  std::shared_ptr<tenancy::Account> account_;
  std::map<std::uint64_t, std::shared_ptr<Member>> members_;
  std::map<Topic, Audience> audiences_;
  std::vector<std::uint64_t> dismissed_;
  std::deque<std::shared_ptr<Member>> turns_;      // Those with a backlog.
  std::deque<std::weak_ptr<const Fetched>> held_;  // Oldest first.
  std::uint64_t serials_ = 0;
  std::size_t spent_ = 0;
};

}  // namespace neap::redis::pubsub
