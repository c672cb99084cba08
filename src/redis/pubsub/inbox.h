// redis/pubsub/inbox.h: how the first partition takes in the others' letters. See outbox.h.
//
// It stores the last number that it has accepted from each. So a letter that is sent again is
// published once, and one that follows a gap has the subscribers closed.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "redis/pubsub/outbox.h"

namespace neap::redis::pubsub {

[[nodiscard]] Batch BatchToAccept(const Parcel& parcel);
// How many of its letters, from the start, the result of that batch shows to be accepted.
[[nodiscard]] std::size_t CountAccepted(std::string_view result);

// The argument of kInquireStep. The reply is a Receipt, encoded. It waits a while for the letter.
struct Inquiry {
  PartitionIndex partition = 0;
  std::uint64_t last = 0;
  std::vector<std::uint64_t> counted;
};

struct Receipt {
  bool accepted = false;                   // All up to Inquiry::last.
  std::vector<std::uint64_t> subscribers;  // If so, of each in Inquiry::counted.
};

inline constexpr std::string_view kInquireStep = ":inquire";

std::span<const DataCommand> InboxSteps();

}  // namespace neap::redis::pubsub
