// redis/pubsub/receipts.h: one connection's wait for the first partition to accept its letters.
//
// They get there without it: see outbox.h. It waits to learn their numbers of subscribers, and so
// that what the client does next comes after them. Its block has committed, so it can't wait long.
// If it gives up, it holds back the connection's later messages instead.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>

#include "io/runtime.h"
#include "redis/backend.h"
#include "redis/batch_format.h"

namespace neap::redis::pubsub {

class Receipts {
 public:
  // For those of one batch. Returns the reply of a PUBLISH for each, which is 0 if it is not known.
  Task<std::string> Await(io::Runtime& runtime, Tenant& tenant, PartitionIndex partition,
                          std::span<const Publication> letters);
  [[nodiscard]] bool has_overdue() const { return !overdue_.empty(); }
  // Before a batch goes to that partition. It fails if that might overtake an overdue letter.
  Task<Result<>> AwaitOverdue(io::Runtime& runtime, Tenant& tenant, PartitionIndex partition,
                              const Batch& batch);

 private:
  struct Overdue {
    DbId db{};  // The connection may log in to another.
    std::uint64_t last = 0;
    Uptime expired;
  };

  std::map<PartitionIndex, Overdue> overdue_;
};

}  // namespace neap::redis::pubsub
