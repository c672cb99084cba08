// engine/demand.h: which blocked clients should wait at the primary, and not at their own hosts.
//
// A push waits until the one before it has been taken, which costs round trips to a client's host.
// So at a busy key the clients that are soon to be served are *summoned*: they send their tries
// ahead. A try that finds nothing *stays*, and is run again at its turn. Pushes and pops then
// alternate as in Redis, with no round trip between them. It does no I/O: see engine/sleepers.h.
#pragma once

#include <map>
#include <vector>

#include "engine/lines.h"

namespace neap::engine {

// A client's time may run out this much late, as it may in Redis.
inline constexpr Duration kLongestStay = 100ms;

class Demand {
 public:
  static constexpr Duration kPeriod = 5ms;

  // A write that does not block has come to a key that is awaited.
  void OnWrite(KeyHash key, bool waits);
  // Around a transaction's wait in a key's queue.
  void OnQueued(KeyHash key) { ++keys_[key].queued; }
  void OnLeftQueue(KeyHash key) { --keys_.at(key).queued; }
  // Call it once in each period, while it is not empty. It returns the clients to summon.
  [[nodiscard]] std::vector<Instant> Review(const Lines& lines);

  [[nodiscard]] bool empty() const { return keys_.empty(); }
  [[nodiscard]] bool Wants(Instant since, const Lines::Client& client) const;

 private:
  struct Key {
    double writes = 0;  // Lately.
    std::size_t queued = 0;
    bool written = false;                   // In this period.
    std::optional<Instant> wanted_through;  // The last client that is wanted, if the key is busy.
  };

  std::map<KeyHash, Key> keys_;  // Those at which something has lately had to wait.
};

}  // namespace neap::engine
