// engine/watchlist.h: when each recently watched key was last written. The memtable knows that for
// every key, but only until it is flushed.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/ids.h"

namespace neap::engine {

// What is known of the puts and deletes of one key. Range deletes do not count.
struct KeyHistory {
  // Absent if that cannot be told.
  [[nodiscard]] std::optional<bool> WrittenSince(LogIndex index) const {
    if (written > index) return true;
    return known_after <= index ? std::optional(false) : std::nullopt;
  }

  LogIndex known_after = 0;  // No write since this entry has been missed.
  LogIndex written = 0;      // Zero if it has seen none.
};

// It keeps hashes, not names. Nobody tells it when a watch ends, so it forgets the oldest.
class Watchlist {
 public:
  // The seed is secret, so that a tenant cannot choose keys that collide.
  explicit Watchlist(std::uint64_t seed) : seed_(seed) {}

  void Add(FamilyIndex family, std::string_view key, KeyHistory history);
  // Call with each entry of writes as it is logged.
  void OnWrites(std::string_view writes, LogIndex index);
  [[nodiscard]] std::optional<KeyHistory> Find(FamilyIndex family, std::string_view key) const;

 private:
  using Keys = absl::flat_hash_map<std::uint64_t, KeyHistory>;

  [[nodiscard]] std::uint64_t Hash(FamilyIndex family, std::string_view key) const;

  std::uint64_t seed_;
  // Once the newer is full it takes the older's place. No key is in both.
  Keys newer_;
  Keys older_;
};

}  // namespace neap::engine
