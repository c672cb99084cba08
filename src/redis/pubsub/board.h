// redis/pubsub/board.h: subscriptions and messages, as a database's hidden family holds them.
//
// Each host that has subscribers is one *listener*. It registers their names, and fetches the
// messages that are addressed to it. Both are ordinary values that expire. So PUBLISH is part of
// its transaction, a failover loses no message, and all of it is purged like any other data.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "redis/data_commands.h"

namespace neap::redis::pubsub {

// A listener that has gone is counted for this long. One that is away for longer misses messages.
inline constexpr Duration kRegistrationLife = 60s;
inline constexpr Duration kRenewalPeriod = kRegistrationLife / 3;
inline constexpr Duration kMessageLife = 30s;

struct Topic {
  bool is_pattern = false;
  std::string name;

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
  std::uint64_t listener = 0;
  std::uint64_t after = 0;
};

struct Delivery {
  struct Message {
    std::string_view channel;
    std::string_view text;
    std::vector<Topic> topics;  // The listener's that it matched.
  };

  std::uint64_t through = 0;
  std::vector<Message> messages;
};

inline constexpr std::string_view kRegisterStep = ":register";
inline constexpr std::string_view kFetchStep = ":fetch";

std::span<const DataCommand> Commands();
std::span<const DataCommand> Steps();

}  // namespace neap::redis::pubsub
