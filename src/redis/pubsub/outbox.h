// redis/pubsub/outbox.h: where a partition other than the first keeps what it has published.
//
// A message is a *letter* in the hidden family, so it commits with its block, outlasts a failover,
// and is purged like any other value. The partition's primary sends the letters on in order, and
// deletes each once the first partition has accepted it: see inbox.h. A split's child has its
// parent's letters, and sends those before its own. From format 7.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "redis/data_commands.h"

namespace neap::redis::pubsub {

// One that has not been accepted by then is lost, and the subscribers are closed.
inline constexpr Duration kLetterLife = 60s;

struct Letter {
  // It stands for all up to its number, which have expired.
  [[nodiscard]] bool only_tells_of_loss() const { return previous == number; }

  DbId db{};  // Of the partition that logged it.
  PartitionIndex partition = 0;
  std::uint64_t number = 0;  // They rise, by any step.
  std::uint64_t previous = 0;
  std::string_view channel;
  std::string_view text;
  bool sharded = false;
  bool counted = false;  // Its client is to be told the number of subscribers.
};

// Some letters that one partition has logged, in their order.
struct Parcel {
  struct Item {
    std::uint64_t number = 0;
    Bytes encoded;
  };

  DbId db{};
  PartitionIndex partition = 0;
  std::vector<Item> letters;
};

// Fills in its first four fields, and returns its number.
Task<Result<std::uint64_t>> AddToOutbox(Call& call, Letter letter);
// The next to be sent. It has none only if the outbox is empty.
Task<Result<Parcel>> ReadOutbox(engine::Transaction& transaction);
Task<Result<>> RemoveFromOutbox(engine::Transaction& transaction, const Parcel& accepted);

// Keys of the hidden family, which sort by these numbers. See docs/formats/collections.md.
[[nodiscard]] std::string KeyOf(char mark, PartitionIndex partition);
[[nodiscard]] std::string KeyOf(char mark, PartitionIndex partition, std::uint64_t number);

}  // namespace neap::redis::pubsub
