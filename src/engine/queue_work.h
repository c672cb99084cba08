// engine/queue_work.h: what a transaction's commands have done to work off a queue. By this a quota
// tells a worker's notes from new data.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

namespace neap::engine {

struct QueueWork {
  // What commands that can store more have written. kSetup is a script, a stream's group, or what a
  // worker keeps about itself.
  enum Added : std::uint8_t { kHash = 1, kSortedSet = 2, kSetup = 4, kOther = 8 };

  // So a worker notes what it is working on, and since when.
  [[nodiscard]] bool records_job() const {
    return (added & ~unsigned{kSetup}) == (kHash | kSortedSet);
  }
  // So it stores a job that it has popped: under one name in both.
  [[nodiscard]] bool files_job() const { return records_job() && field && field == member; }
  // Its client may have the only copy of a job, and exit with that if it gets an error.
  [[nodiscard]] bool may_hold_job() const { return popped_bytes > 0 || records_job() || by_worker; }

  // A list or a sorted set that it has changed.
  struct Queue {
    std::uint32_t key = 0;  // A checksum, and zero if there is none.
    bool added_to = false;
  };

  std::array<Queue, 8> queues{};  // The first few.
  unsigned added = 0;
  std::optional<std::uint64_t> field;   // A checksum of the last one that it set in a hash,
  std::optional<std::uint64_t> member;  // and of the last that it added to a sorted set.
  bool takes = false;                   // From a queue that it does not add to.
  bool by_worker = false;               // It wrote what a worker keeps about itself.
  bool needs_client = false;            // It may take something that only its reply will tell of.
  bool pipelined = false;        // It has several requests, and one is no excuse for another.
  std::size_t popped_bytes = 0;  // They have left a list, and only the client has them.
  std::size_t filed_bytes = 0;   // The quota has let it store so many of those again.
};

}  // namespace neap::engine
