// redis/pubsub/listener.h: one host's subscribers to one database. See board.h.
//
// A subscriber hears just the messages that PUBLISH counted it for, in order. Whenever the listener
// can't vouch for that, it cuts the subscriber off. One task registers, fetches and delivers in
// turn, so no message is fetched while it is unknown whom that message is for.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "base/sync.h"
#include "io/runtime.h"
#include "redis/backend.h"
#include "redis/pubsub/roster.h"

namespace neap::redis::pubsub {

class Listener {
 public:
  Listener(io::Runtime& runtime, std::shared_ptr<Tenant> tenant,
           std::shared_ptr<tenancy::Account> account)
      : runtime_(runtime),
        tenant_(std::move(tenant)),
        id_(runtime.random().Next()),
        roster_(runtime, std::move(account)) {}

  void Admit(const std::shared_ptr<Member>& member) { roster_.Admit(member); }
  // It hears nothing more.
  void Dismiss(Member& member);

  // A member that is not gone makes one of these requests at a time.
  // Of topics that it lacks. Once this succeeds, PUBLISH counts it. If not, it hears none of them.
  Task<Result<>> Subscribe(std::shared_ptr<Member> member, std::vector<Topic> topics);
  // Of topics that it has. Succeeds once it has heard their last messages, or else it is cut off.
  Task<Result<>> Unsubscribe(std::shared_ptr<Member> member, std::vector<Topic> topics);

  // Ends when it has no member left, and has tried to tell the primary so.
  Task<> Serve();

 private:
  struct Request {
    std::shared_ptr<Member> member;
    std::vector<Topic> topics;
    bool subscribes = false;
    Uptime asked;
    std::uint64_t last_message = UINT64_MAX;  // That one who leaves may be owed.
  };
  struct Renewal {
    Uptime began;
    Topic next;
  };
  // As of a fetch, or of just before the first registration.
  struct Sighting {
    Uptime sent;
    Instant time;  // The database's.
    Uptime renewed;
  };

  Task<Result<>> Ask(Request request);
  [[nodiscard]] std::vector<Request> TakeRequests();
  Task<> Grant(std::vector<Request> requests);
  // Returns the number of the last message from before the primary knew.
  Task<Result<std::uint64_t>> Register(std::span<const Topic> topics);
  Task<Result<>> RestateChanged();
  Task<Result<>> Renew();
  Task<> Restate();
  Task<Result<>> FetchSome();
  Task<Result<Instant>> AskTime();
  void CountUnseenTime(Uptime sent, Instant time);
  void ReleaseLeavers();
  void OnFailure(const Error& error);
  [[nodiscard]] bool Vouches(Duration for_messages) const;
  void CutOffAll();
  Task<> Rest();
  Task<> Watch(Blocked seen);

  io::Runtime& runtime_;
  std::shared_ptr<Tenant> tenant_;
  std::uint64_t id_;
  Roster roster_;

  std::deque<Request> requests_;
  std::vector<Request> leavers_;  // No longer counted, but perhaps owed messages.
  std::set<Topic> changed_;       // The primary may have the wrong counts for these.
  std::optional<Renewal> renewal_;
  Uptime restate_at_{};

  // These mean something only while there are topics.
  std::optional<std::uint64_t> through_;  // The last message that was fetched.
  Uptime renewed_{};                      // Each topic's registration was sent since then.
  Uptime caught_up_{};                    // Each message from before then has been fetched.
  std::optional<Blocked> seen_;           // By the last fetch, if that was all there was.
  decltype(Blocked::digests) watched_;    // By the last wait. If they stand, it was fruitless.
  Sighting sighting_;
  bool fetch_failed_ = false;

  Signal wake_;
  Scope watching_;
};

class Listeners {
 public:
  explicit Listeners(io::Runtime& runtime) : runtime_(runtime) {}

  // It lasts while it has a member, which it must get before the caller waits.
  [[nodiscard]] Listener& Of(const std::shared_ptr<Tenant>& tenant,
                             const std::shared_ptr<tenancy::Account>& account);

 private:
  Task<> Keep(DbId db);

  io::Runtime& runtime_;
  // Not by name: a database may take the name of one that was dropped.
  std::map<DbId, Listener> listeners_;
  Scope scope_;
};

}  // namespace neap::redis::pubsub
