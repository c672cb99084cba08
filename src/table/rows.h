// table/rows.h: what one block says about the few keys that it has been asked for.
//
// Hot keys are usually scattered, so most of a block is cold, and the same memory answers far more
// lookups as rows. A run never changes, so its rows are never stale.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "table/lookup.h"

namespace neap::table {

// The one change that a glance makes, so several threads may make it at once.
inline void MarkUsed(bool& used) {
  const std::atomic_ref flag(used);
  if (!flag.load(std::memory_order_relaxed)) flag.store(true, std::memory_order_relaxed);
}

[[nodiscard]] inline bool IsUsed(bool& used) {
  return std::atomic_ref(used).load(std::memory_order_relaxed);
}

// Values are lent out, so adding or dropping rows makes a new one.
class Rows {
 public:
  using Ref = std::shared_ptr<const Rows>;

  // `rows`, which may be null, and one more. `now` is the count of the cache's misses.
  [[nodiscard]] static Ref With(const Ref& rows, const Probe& probe, const Found& found,
                                std::uint64_t now);
  // Those that have been found since the last call. Null if there are none.
  [[nodiscard]] static Ref StillUsed(const Ref& rows);
  [[nodiscard]] static std::optional<Found> Find(const Ref& rows, const Probe& probe);

  // Of those that have a value, and have ever been found.
  [[nodiscard]] std::vector<std::string> HotKeys() const;
  // The `now` of the newest row.
  [[nodiscard]] std::uint64_t last_miss() const { return last_miss_; }
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  struct Item {
    std::uint32_t start = 0;  // In `encoded_`.
    std::uint16_t hash = 0;
    mutable bool used = false;
    mutable bool was_used = false;
  };

  [[nodiscard]] std::string_view encoded(const Item& item) const;

  std::vector<Item> items_;
  std::string encoded_;
  std::uint64_t last_miss_ = 0;
};

}  // namespace neap::table
