// SUBSCRIBE and its kin. The only messages are a sentinel's announcements of a new primary.
#include "base/rare.h"
#include "redis/endpoint.h"
#include "redis/glob.h"
#include "redis/limits.h"
#include "redis/session_commands.h"

namespace neap::redis {
namespace {

// Small beside the time that a failover takes.
constexpr Duration kPrimaryPollPeriod = 200ms;

constexpr std::string_view kSwitchChannel = "+switch-master";
// A sentinel follows a switch with these, and node-redis listens for them but not for the switch.
constexpr std::string_view kReplicaChannel = "+slave";

void Announce(const Presence& presence, const std::string& name, const Address& old_primary,
              const Whereabouts& where) {
  const auto publish = [&presence](std::string_view channel, const std::string& message) {
    for (const auto& [id, subscriber] : presence.subscribers) subscriber(channel, message);
  };
  const std::string primary = Endpoint(where.primary).Words();
  publish(kSwitchChannel, fmt::format("{} {} {}", name, Endpoint(old_primary).Words(), primary));
  for (const Address& backup : where.backups) {
    publish(kReplicaChannel,
            fmt::format("slave {} {} @ {} {}", backup, Endpoint(backup).Words(), name, primary));
  }
}

Task<> WatchPrimary(Commons& commons, const Presence& presence, std::string name) {
  for (Address primary;; co_await io::Sleep(commons.runtime, kPrimaryPollPeriod)) {
    const auto where = co_await commons.backend.Locate(name);
    if (!where || where->primary == primary) continue;
    if (!primary.empty()) {
      Rare<"redis: a new primary is announced">();
      Announce(presence, name, primary, *where);
    }
    primary = where->primary;
  }
}

void Deliver(Session& session, std::string_view channel, std::string_view message) {
  Subscriptions& subscriptions = session.subscriptions;
  // A client this far behind is not reading, and is about to be disconnected.
  if (subscriptions.messages.size() > kGuaranteedBytes) return;
  const auto push = [&](std::initializer_list<std::string_view> items) {
    Writer writer(subscriptions.messages, session.profile.protocol);
    writer.Push(items.size());
    for (const std::string_view item : items) writer.Bulk(item);
  };
  for (const auto& [name, matches] : subscriptions.channels) {
    if (std::ranges::count(matches, channel) > 0) push({"message", channel, message});
  }
  for (const auto& [name, matches] : subscriptions.patterns) {
    if (std::ranges::count(matches, channel) > 0) push({"pmessage", name, channel, message});
  }
  session.wake.NotifyAll();
}

// Tells the tenant's presence whether this session listens. The primary is polled only if one does.
void UpdatePresence(Session& session) {
  Presence& presence = session.seat.presence();
  if (session.subscriptions.size() == 0) {
    presence.subscribers.erase(session.seat.id());
  } else {
    presence.subscribers.try_emplace(session.seat.id(),
                                     std::bind_front(Deliver, std::ref(session)));
  }
  if (presence.subscribers.empty()) {
    presence.primary_watch.Cancel();
  } else if (presence.primary_watch.empty()) {
    presence.primary_watch.Spawn(WatchPrimary(session.commons, presence, session.tenant->name()));
  }
}

void Confirm(Session& session, std::string_view command, std::optional<std::string_view> name) {
  Writer reply = session.reply();
  reply.Push(3);
  reply.Bulk(FindSignature(command)->name);
  name ? reply.Bulk(*name) : reply.Null();
  reply.Integer(session.subscriptions.size());
}

// Worked out now, so that an announcement costs little however many listen.
std::vector<std::string_view> Matches(std::string_view name, bool is_pattern) {
  std::vector channels{kSwitchChannel, kReplicaChannel};
  const Result<Glob> glob = Glob::Compile(name);
  std::erase_if(channels, [&](std::string_view channel) {
    return is_pattern ? !glob || !glob->Matches(channel) : name != channel;
  });
  return channels;
}

// `Names` is the session's channels or its patterns.
template <auto Names>
void Subscribe(Session& session, Args args) {
  const Args names = args.subspan(1);
  if (session.subscriptions.size() + names.size() > kMaxSubscriptions ||
      std::ranges::any_of(names, [](auto name) { return name.size() > kMaxNameBytes; })) {
    ++session.commons.counters.limit_refusals;
    return session.reply().Error("ERR the limit is {} subscriptions, with names of {} bytes",
                                 kMaxSubscriptions, kMaxNameBytes);
  }
  for (const std::string_view name : names) {
    (session.subscriptions.*Names).emplace(name, Matches(name, Names == &Subscriptions::patterns));
    Confirm(session, args[0], name);
  }
  UpdatePresence(session);
}

template <auto Names>
void Unsubscribe(Session& session, Args args) {
  auto& subscribed = session.subscriptions.*Names;
  std::vector<std::string> names(args.begin() + 1, args.end());
  if (names.empty()) {
    for (const auto& [name, matches] : subscribed) names.push_back(name);
  }
  if (names.empty()) Confirm(session, args[0], std::nullopt);
  for (const std::string& name : names) {
    subscribed.erase(name);
    Confirm(session, args[0], name);
  }
  UpdatePresence(session);
}

}  // namespace

void UnsubscribeFromAll(Session& session) {
  if (std::exchange(session.subscriptions, {}).size() > 0) UpdatePresence(session);
}

std::span<const SessionCommand> SubscriptionCommands() {
  using enum SessionCommand::Flags;
  constexpr unsigned kPubSub = kWhileSubscribed | kNotInBlock;
  static constexpr auto kCommands = std::to_array<SessionCommand>({
      {{"subscribe", -2}, Subscribe<&Subscriptions::channels>, kPubSub},
      {{"psubscribe", -2}, Subscribe<&Subscriptions::patterns>, kPubSub},
      {{"unsubscribe", -1}, Unsubscribe<&Subscriptions::channels>, kPubSub},
      {{"punsubscribe", -1}, Unsubscribe<&Subscriptions::patterns>, kPubSub},
  });
  return kCommands;
}

}  // namespace neap::redis
