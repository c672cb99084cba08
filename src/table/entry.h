// table/entry.h: what a run holds for one key. There are no sequence numbers: newer runs shadow
// older ones.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/ids.h"

namespace neap::table {

inline constexpr std::size_t kMaxKeyBytes = 64 * kKiB;
inline constexpr std::size_t kMaxValueBytes = 16 * kMiB;

// Unix milliseconds, with the whole range that Redis allows.
using Expiry = std::chrono::sys_time<std::chrono::milliseconds>;

// Who chose an expiry. Format 3 says so of each that is a family's, and so one that does not say is
// the tenant's own, unless it is older than that. Format 4 marks the tenant's own where they lie
// among such old ones: see engine::Retention.
enum class ExpiryOwner : std::uint8_t { kUnsaid, kFamily, kTenant };

// It points into whatever produced it. Keys, the empty one too, are ordered as unsigned bytes.
struct Entry {
  std::string_view key;
  std::string_view value;        // Empty in a tombstone.
  std::optional<Expiry> expiry;  // Absent in a tombstone.
  bool tombstone = false;
  bool typed = false;  // The value is no string, but a collection's head. Format 2.
  ExpiryOwner expiry_owner = ExpiryOwner::kUnsaid;

  [[nodiscard]] static Entry Tombstone(std::string_view key) { return {key, {}, {}, true}; }
  // Whether a reader at `now` finds the key absent.
  [[nodiscard]] bool GoneAt(Expiry now) const { return tombstone || (expiry && *expiry <= now); }

  bool operator==(const Entry&) const = default;
};

}  // namespace neap::table
