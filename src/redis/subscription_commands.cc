// SUBSCRIBE and its kin. Messages come from PUBLISH, and from the host as a sentinel that announces
// a new primary.
#include "base/rare.h"
#include "engine/quota.h"
#include "redis/endpoint.h"
#include "redis/glob.h"
#include "redis/limits.h"
#include "redis/session_commands.h"

namespace neap::redis {
namespace {

// Small beside the time that a failover takes.
constexpr Duration kPrimaryPollPeriod = 200ms;
// Between tries at a subscription that can't be stored for now.
constexpr Duration kRegistrationPause = 500ms;

constexpr std::string_view kSwitchChannel = "+switch-master";
// A sentinel follows a switch with these, and node-redis listens for them but not for the switch.
constexpr std::string_view kReplicaChannel = "+slave";
// What stock clients ask a sentinel for.
constexpr std::array<std::string_view, 8> kSentinelNames{
    kSwitchChannel, kReplicaChannel, "switch-master",      "+sentinel",
    "[-+]sdown",    "[-+]odown",     "+slave-reconf-done", "+replica-reconf-done"};

// In the session and in its host's listener, beside the name.
constexpr std::size_t kTopicBytes = 384;

using pubsub::Topic;

void Announce(const Presence& presence, const std::string& name, const Address& old_primary,
              const Whereabouts& where) {
  const auto publish = [&presence](std::string_view channel, const std::string& message) {
    for (const auto& [id, subscriber] : presence.subscribers) subscriber(channel, message);
  };
  const std::string primary = Endpoint(where.primary).Words();
  publish(kSwitchChannel, fmt::format("{} {} {}", name, Endpoint(old_primary).Words(), primary));
  for (const Address& follower : where.followers) {
    publish(kReplicaChannel, fmt::format("slave {} {} @ {} {}", follower,
                                         Endpoint(follower).Words(), name, primary));
  }
}

Task<> WatchPrimary(Commons& commons, const Presence& presence, std::string name, DbId id) {
  for (Address primary;; co_await io::Sleep(commons.runtime, kPrimaryPollPeriod)) {
    const auto where = co_await commons.backend.Locate(name, id);
    if (!where || where->primary == primary) continue;
    if (!primary.empty()) {
      Rare<"redis: a new primary is announced">();
      Announce(presence, name, primary, *where);
    }
    primary = where->primary;
  }
}

void Rank(Session& session, std::size_t unread_bytes) {
  std::size_t& ranked = session.subscriptions.ranked_bytes;
  if (ranked > 0) session.seat.presence().laggards.erase({ranked, session.seat.id()});
  ranked = unread_bytes > kGuaranteedBytes ? unread_bytes : 0;
  if (ranked > 0) session.seat.presence().laggards[{ranked, session.seat.id()}] = &session;
}

// A message can't wait for memory. If the share is full, those who are furthest behind make room.
bool MakeRoom(Session& session, std::size_t unread_bytes) {
  const auto& laggards = session.seat.presence().laggards;
  while (unread_bytes > kGuaranteedBytes && unread_bytes > session.seat.replies.most_bytes()) {
    if (laggards.empty()) return false;
    Session& last = *laggards.rbegin()->second;
    if (last.subscriptions.ranked_bytes <= unread_bytes) return false;
    const std::size_t behind = last.subscriptions.size() > 0 ? last.unread_bytes() : 0;
    if (behind < last.subscriptions.ranked_bytes) {
      Rank(last, behind);
      continue;
    }
    if (!last.quitting) ++session.commons.counters.limit_refusals;
    Rank(last, 0);
    last.pipe.CutOff();
  }
  session.seat.replies.Hold(unread_bytes);
  Rank(session, unread_bytes);
  return true;
}

// A client that is too far behind is disconnected, as in Redis.
void Deliver(Session& session, const Topic& topic, std::string_view channel,
             std::string_view text) {
  if (session.quitting) return;
  if (session.tenant->revoked()) {
    session.quitting = true;
    return session.wake.NotifyAll();
  }
  const std::size_t unread =
      session.unread_bytes() + topic.name.size() + channel.size() + text.size();
  if (unread > kMaxMessageBytes || !MakeRoom(session, unread)) {
    Rare<"redis: a subscriber fell behind">();
    ++session.commons.counters.limit_refusals;
    session.quitting = true;
  } else {
    Writer writer(session.subscriptions.messages, session.profile.protocol);
    writer.Push(topic.is_pattern ? 4 : 3);
    writer.Bulk(topic.is_pattern ? "pmessage" : topic.sharded ? "smessage" : "message");
    if (topic.is_pattern) writer.Bulk(topic.name);
    writer.Bulk(channel);
    writer.Bulk(text);
  }
  session.wake.NotifyAll();
}

void DeliverNews(Session& session, std::string_view channel, std::string_view text) {
  for (const auto& [topic, matched] : session.subscriptions.announced) {
    if (matched == channel) Deliver(session, topic, channel, text);
  }
}

// Tells the tenant's presence whether this session listens. The primary is polled only if one does.
void UpdatePresence(Session& session) {
  Presence& presence = session.seat.presence();
  if (session.subscriptions.announced.empty()) {
    presence.subscribers.erase(session.seat.id());
  } else {
    presence.subscribers.try_emplace(session.seat.id(),
                                     std::bind_front(DeliverNews, std::ref(session)));
  }
  if (presence.subscribers.empty()) {
    presence.primary_watch.Cancel();
  } else if (presence.primary_watch.empty()) {
    presence.primary_watch.Spawn(
        WatchPrimary(session.commons, presence, session.tenant->name(), session.tenant->id()));
  }
}

void Confirm(Session& session, std::string_view command, std::optional<std::string_view> name,
             std::size_t count) {
  Writer reply = session.reply();
  reply.Push(3);
  reply.Bulk(FindSignature(command)->name);
  name ? reply.Bulk(*name) : reply.Null();
  reply.Integer(count);
}

// A sentinel must answer while there is no primary, so the database is not told of these.
bool IsSentinels(const Topic& topic) {
  return !topic.sharded && std::ranges::count(kSentinelNames, topic.name) > 0;
}

pubsub::Listener& ListenerOf(Session& session) {
  return session.commons.listeners.Of(session.tenant, session.seat.presence().share->account);
}

// Has its host's listener begin or end those of the subscriptions that the database is told of.
Task<Result<>> Register(Session& session, std::vector<Topic> topics, bool subscribes) {
  Subscriptions& subscriptions = session.subscriptions;
  std::erase_if(topics, IsSentinels);
  if (topics.empty()) co_return {};
  if (session.quitting) co_return Fail(ErrorKind::kUnavailable, "the connection is closing");
  // The listener's own requests are for all of its members, and so carry no login.
  if (!subscriptions.member) NEAP_CO_TRY(co_await session.tenant->Refresh());
  pubsub::Listener& listener = ListenerOf(session);
  if (!subscriptions.member) {
    subscriptions.member = std::make_shared<pubsub::Member>(
        [&session](const Topic& topic, const pubsub::Delivery::Message& message) {
          Deliver(session, topic, message.channel, message.text);
        },
        [&session] {
          session.quitting = true;
          session.wake.NotifyAll();
        });
    listener.Admit(subscriptions.member);
  }
  co_return co_await (subscribes ? listener.Subscribe(subscriptions.member, std::move(topics))
                                 : listener.Unsubscribe(subscriptions.member, std::move(topics)));
}

// Returns once the last message of these topics is in `out`. False if the client has missed some.
Task<bool> HearTheLast(Session& session, std::vector<Topic> topics) {
  const Result<> heard = co_await Register(session, std::move(topics), /*subscribes=*/false);
  session.out.text().append(std::exchange(session.subscriptions.messages, {}));
  co_return heard && !session.quitting;
}

std::size_t BytesOf(std::string_view name) { return kTopicBytes + (4 * name.size()); }

void Add(Session& session, const Topic& topic) {
  Subscriptions& subscriptions = session.subscriptions;
  if (!subscriptions.topics.insert(topic).second) return;
  subscriptions.size_bytes += BytesOf(topic.name);
  if (topic.sharded) {
    ++subscriptions.sharded;
    return;
  }
  // Worked out now, so that an announcement costs little however many listen.
  const auto glob = topic.is_pattern ? std::optional(Glob::Compile(topic.name)) : std::nullopt;
  for (const std::string_view channel : {kSwitchChannel, kReplicaChannel}) {
    if (glob ? *glob && (*glob)->Matches(channel) : topic.name == channel)
      subscriptions.announced.emplace(topic, channel);
  }
}

void Remove(Session& session, const Topic& topic) {
  Subscriptions& subscriptions = session.subscriptions;
  if (!subscriptions.topics.contains(topic)) return;
  subscriptions.size_bytes -= BytesOf(topic.name);
  if (topic.sharded) --subscriptions.sharded;
  subscriptions.announced.erase(topic);
  subscriptions.topics.erase(topic);
}

// After any change.
void Settle(Session& session) {
  if (session.subscriptions.size() == 0) UnsubscribeFromAll(session);
  UpdatePresence(session);
}

Result<> CheckPatterns(Session& session, Args patterns) {
  for (const std::string_view pattern : patterns) {
    const Result<Glob> glob = Glob::Compile(pattern);
    if (glob) continue;
    ++session.commons.counters.limit_refusals;
    return Fail(ErrorKind::kInvalid, "ERR {}", glob.error().message);
  }
  return {};
}

Result<> CheckRoom(Session& session, Args names, bool are_patterns) {
  std::size_t bytes = 0;
  for (const std::string_view name : names) bytes += BytesOf(name);
  if (session.subscriptions.size() + names.size() <= kMaxSubscriptions &&
      (!are_patterns || names.size() <= kMaxInterests) &&
      std::ranges::all_of(names, [](auto name) { return name.size() <= kMaxChannelBytes; })) {
    if (are_patterns) NEAP_TRY(CheckPatterns(session, names));
    return session.TryHold(bytes);
  }
  ++session.commons.counters.limit_refusals;
  return Fail(ErrorKind::kInvalid,
              "ERR the limits are {} subscriptions and {} patterns, with names of {} bytes",
              kMaxSubscriptions, kMaxInterests, kMaxChannelBytes);
}

// Whether a subscription that has waited so long may yet be taken, with no help from its tenant.
bool MayPass(const Error& error, Duration waited) {
  if (error.message == pubsub::TooManyPatterns().message) return false;
  // A host that has died is counted for a while, and messages are stored for it.
  if (error.message == pubsub::TooManyOnSeveralHosts().message ||
      (error.kind == ErrorKind::kInvalid && engine::IsRefusalForSpace(error))) {
    return waited < pubsub::kRegistrationLife + (2 * pubsub::kMessageLife);
  }
  return error.kind == ErrorKind::kUnavailable || error.kind == ErrorKind::kUnknown;
}

// A library that has reconnected subscribes again only once, and after an error or a closed
// connection it may forget its channels. So this waits for as long as there is hope.
Task<Result<>> RegisterPatiently(Session& session, std::vector<Topic> topics) {
  io::Runtime& runtime = session.commons.runtime;
  const auto hang_up = [](Session& ended) -> Task<bool> {
    co_await ended.pipe.AwaitHangUp();
    co_return true;
  };
  const auto pause = [](io::Runtime& clock) -> Task<bool> {
    co_await io::Sleep(clock, kRegistrationPause);
    co_return false;
  };
  for (const Uptime began = runtime.Now();;) {
    Result<> registered = co_await Register(session, topics, /*subscribes=*/true);
    if (registered || !MayPass(registered.error(), runtime.Now() - began)) co_return registered;
    if (co_await WhenEither(hang_up(session), pause(runtime)) ||
        !session.pipe.attendance().Verify()) {
      session.quitting = true;
      co_return registered;
    }
  }
}

// It confirms only once a PUBLISH through any host would reach the client.
template <bool Patterns, bool Sharded = false>
Task<> Subscribe(Session& session, Args args) {
  if (Sharded && session.commons.runtime.format() < Format::kV6)
    co_return session.reply().Error(pubsub::kNoShardsYet);
  const Args names = args.subspan(1);
  if (const Result<> room = CheckRoom(session, names, Patterns); !room)
    co_return session.reply().Error(room.error().message);
  std::vector<Topic> added;
  std::vector<std::size_t> counts;
  for (const std::string_view name : names) {
    Topic topic{Patterns, std::string(name), Sharded};
    const bool fresh = !session.subscriptions.topics.contains(topic);
    Add(session, topic);
    counts.push_back(session.subscriptions.Count(Sharded));
    if (fresh) added.push_back(std::move(topic));
  }
  const Result<> registered = co_await RegisterPatiently(session, added);
  if (registered) {
    for (std::size_t i = 0; i < names.size(); ++i) Confirm(session, args[0], names[i], counts[i]);
  } else {
    for (const Topic& topic : added) Remove(session, topic);
    if (!session.quitting) session.reply().Error(NotDone(registered.error()));
  }
  Settle(session);
}

template <bool Patterns, bool Sharded = false>
Task<> Unsubscribe(Session& session, Args args) {
  const Args names = args.subspan(1);
  if (names.size() > kMaxSubscriptions ||
      std::ranges::any_of(names, [](auto name) { return name.size() > kMaxChannelBytes; })) {
    co_return session.reply().Error(CheckRoom(session, names, Patterns).error().message);
  }
  std::vector<Topic> topics;
  for (const std::string_view name : names)
    topics.push_back({Patterns, std::string(name), Sharded});
  if (names.empty()) {
    std::ranges::copy_if(session.subscriptions.topics, std::back_inserter(topics),
                         [](const Topic& topic) {
                           return topic.is_pattern == Patterns && topic.sharded == Sharded;
                         });
  }
  std::set<Topic> held;
  for (const Topic& topic : topics) {
    if (session.subscriptions.topics.contains(topic)) held.insert(topic);
  }
  if (!co_await HearTheLast(session, {held.begin(), held.end()})) co_return;
  if (topics.empty()) Confirm(session, args[0], std::nullopt, session.subscriptions.Count(Sharded));
  for (const Topic& topic : topics) {
    Remove(session, topic);
    Confirm(session, args[0], topic.name, session.subscriptions.Count(Sharded));
  }
  Settle(session);
}

}  // namespace

Task<bool> FinishListening(Session& session) {
  const std::set<Topic>& topics = session.subscriptions.topics;
  co_return co_await HearTheLast(session, {topics.begin(), topics.end()});
}

void UnsubscribeFromAll(Session& session) {
  Rank(session, 0);
  const Subscriptions ended = std::exchange(session.subscriptions, {});
  if (ended.member && !ended.member->gone) ListenerOf(session).Dismiss(*ended.member);
  if (ended.size() > 0) UpdatePresence(session);
}

std::span<const SessionCommand> SubscriptionCommands() {
  using enum SessionCommand::Flags;
  constexpr unsigned kPubSub = kWhileSubscribed | kNotInBlock;
  static constexpr auto kCommands = std::to_array<SessionCommand>({
      {{"subscribe", -2}, Subscribe<false>, kPubSub},
      {{"psubscribe", -2}, Subscribe<true>, kPubSub},
      {{"ssubscribe", -2}, Subscribe<false, true>, kPubSub},
      {{"sunsubscribe", -1}, Unsubscribe<false, true>, kPubSub},
      {{"unsubscribe", -1}, Unsubscribe<false>, kPubSub},
      {{"punsubscribe", -1}, Unsubscribe<true>, kPubSub},
  });
  return kCommands;
}

}  // namespace neap::redis
