// io/consensus.h: the linearizable key-value store under the catalog. In production it is etcd.
//
// Every call but Watch ends within a few seconds. A Swap that fails with kUnknown may have been
// applied, or may be applied later.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "base/time.h"

namespace neap::io {

// A process that has seen the store replaced, by an empty one or from a snapshot, refuses every
// Swap with kUnavailable. It stops once this key holds a higher decimal number than it has ever
// seen there, or has changed since the replacement.
inline constexpr const char* kRebuiltKey = "neap/rebuilt";

class Consensus {
 public:
  using Revision = std::int64_t;
  using Value = std::optional<std::string>;  // Absent for a key that does not exist.

  struct Item {
    std::string key;
    Value value;
  };
  // A revision means nothing to a store that has replaced the one that gave it.
  struct Moment {
    Revision revision = 0;
    std::size_t replacements = 0;  // That this process had seen by then.

    bool operator==(const Moment&) const = default;
  };
  struct Listing {
    Revision revision = 0;
    std::vector<Item> items;  // Sorted by key.
    std::size_t replacements = 0;

    [[nodiscard]] Moment moment() const { return {revision, replacements}; }
  };
  struct Swapped {
    bool applied = false;
    Value found;  // The guard key's value, if not applied.
  };

  // One of the servers that the store runs on.
  struct Member {
    std::string address;
    bool up = false;
    std::uint64_t file_bytes = 0;
    std::uint64_t quota_bytes = 0;
    std::vector<std::string> alarms;
    std::optional<Instant> certificate_ends;
  };

  struct MemberClock {
    std::string address;
    Instant second;  // Rounded down.
  };

  virtual ~Consensus() = default;

  virtual Task<Result<Value>> Get(std::string key) = 0;
  virtual Task<Result<Listing>> List(std::string prefix) = 0;
  // Empty if no key has the prefix.
  virtual Task<Result<std::string>> FirstKey(std::string prefix) = 0;

  // Makes all of `changes` atomically if `guard` is the case.
  Task<Result<Swapped>> Swap(Item guard, std::vector<Item> changes) {
    return SwapIf({}, std::move(guard), std::move(changes));
  }
  // The same, if all of `conditions` are the case too.
  virtual Task<Result<Swapped>> SwapIf(std::vector<Item> conditions, Item guard,
                                       std::vector<Item> changes) = 0;

  // Reports each change under `prefix` later than `after`, in order, perhaps late. It rides out
  // lost connections, and returns only when the caller must List again.
  virtual Task<Error> Watch(std::string prefix, Moment after,
                            std::function<void(const Item&)> changed) = 0;

  // Someone may be waiting for a watch to report. One whose server has frozen then moves within
  // about a second, which it otherwise does only after a long silence. It is cheap to call often.
  virtual void CheckWatches() {}

  // Whether this process refuses every Swap for now. See kRebuiltKey.
  [[nodiscard]] virtual bool frozen() const { return false; }

  // Of the members, as this process was told them.
  [[nodiscard]] virtual std::vector<std::string> Addresses() const { return {}; }
  // Asks each by itself.
  virtual Task<std::vector<Member>> Members() { co_return {}; }
  // Of those that answer within the limit.
  virtual Task<std::vector<MemberClock>> ReadClocks(Duration /*limit*/) { co_return {}; }
};

}  // namespace neap::io
