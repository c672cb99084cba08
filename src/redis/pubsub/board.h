// redis/pubsub/board.h: subscriptions and messages, as a database's hidden family holds them.
//
// Each host that has subscribers is one *listener*. It registers their names, and fetches the
// messages that are addressed to it. Both are ordinary values that expire. So PUBLISH is part of
// its transaction, a failover loses no message, and all of it is purged like any other data.
//
// In a partitioned database the first partition has all of it. See outbox.h for the others.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "redis/data_commands.h"

namespace neap::redis::pubsub {

// A listener that has gone is counted for this long. The last message's number is kept as long.
inline constexpr Duration kRegistrationLife = 60s;
inline constexpr Duration kRenewalPeriod = kRegistrationLife / 4;
inline constexpr Duration kMessageLife = 30s;
// What a listener can be sure of those two lives. Its own clock may run a ninth slow, and a life
// starts with its transaction, up to 4 s before anyone can see what that wrote.
inline constexpr Duration kTrustedLife = 48s;
inline constexpr Duration kTrustedMessageLife = 22s;
static_assert(kTrustedLife + 4s < kRegistrationLife * 8 / 9);
static_assert(kTrustedMessageLife + 4s < kMessageLife * 8 / 9);
static_assert(kRenewalPeriod + kMessageLife < kTrustedLife);

struct Topic {
  static constexpr std::size_t kFieldsInV5 = 2;

  bool is_pattern = false;
  std::string name;
  bool sharded =
      false;  // From format 6. SPUBLISH has channels of its own, which no pattern matches.

  auto operator<=>(const Topic&) const = default;
};

// The argument of kRegisterStep. It replaces what the listener last said of these topics. The reply
// is the number of the last message, encoded.
struct Registration {
  struct Count {
    Topic topic;
    std::uint64_t subscribers = 0;
  };

  std::uint64_t listener = 0;
  std::vector<Count> counts;
};

// The argument of kFetchStep. The reply is a Delivery, encoded. If that is all there is, the footer
// says what to wait for.
struct Fetch {
  static constexpr std::size_t kFieldsInV3 = 2;

  std::uint64_t listener = 0;
  std::uint64_t after = 0;
  bool wants_time = false;  // Always set.
};

struct Delivery {
  static constexpr std::size_t kFieldsInV3 = 3;
  static constexpr std::size_t kFieldsInV6 = 4;

  struct Message {
    std::string_view channel;
    std::string_view text;
    std::vector<Topic> topics;  // The listener's that it matched.
    std::optional<std::uint64_t> number;
  };

  std::uint64_t through = 0;
  std::vector<Message> messages;
  // No message up to `through` has expired unfetched, as long as the last one's number is kept.
  bool unbroken = false;
  // The log's, if it was wanted. That never falls, and gains at least as much as the keys' time.
  std::optional<Instant> time;
  bool lost = false;  // A message from another partition is missing, and may have been for anyone.
};

inline constexpr std::string_view kRegisterStep = ":register";
inline constexpr std::string_view kFetchStep = ":fetch";

inline constexpr std::string_view kNoShardsYet =
    "ERR shard channels can't be used until the cluster's upgrade is finished";

// How kRegisterStep fails at that limit. The second may pass, if one of the hosts has died.
[[nodiscard]] Error TooManyPatterns();
[[nodiscard]] Error TooManyOnSeveralHosts();

// Stores it for those who listen, and returns the number of subscribers.
Task<Result<std::uint64_t>> StoreMessage(Call& call, std::string_view channel,
                                         std::string_view text, bool sharded);
// From format 7. In place of a message that is missing: every listener cuts its subscribers off.
Task<Result<>> StoreLoss(Call& call);

// Adds it to the footer. False if there is no room for it, as with Call::Fits.
bool LeaveToHost(Call& call, Publication message);

std::span<const DataCommand> Commands();
std::span<const DataCommand> Steps();

}  // namespace neap::redis::pubsub
