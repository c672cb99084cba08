// base/slots.h: Redis Cluster's hash slots, which decide the partition that a key belongs to.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

namespace neap {

using HashSlot = std::uint16_t;
inline constexpr std::size_t kHashSlots = 16384;

// If the key has a hash tag, as in "{user-7}:cart", only that counts.
[[nodiscard]] HashSlot SlotOf(std::string_view key);

struct SlotRange {
  HashSlot first = 0;
  HashSlot last = 0;

  bool operator==(const SlotRange&) const = default;
};

struct SlotSet {
  // One of `count` adjacent ranges that cover all slots, and differ in size by one at most.
  [[nodiscard]] static SlotSet EvenShare(std::size_t number, std::size_t count);
  [[nodiscard]] static SlotSet All() { return EvenShare(0, 1); }

  // Whether the ranges are in order, apart, and within the slots. The others suppose so.
  [[nodiscard]] bool Sound() const;
  [[nodiscard]] bool Contains(HashSlot slot) const;
  [[nodiscard]] std::size_t Count() const;
  [[nodiscard]] bool Includes(const SlotSet& other) const {
    return other.Without(*this).ranges.empty();
  }
  [[nodiscard]] SlotSet With(const SlotSet& other) const;
  [[nodiscard]] SlotSet Without(const SlotSet& other) const;
  // Its highest slots, up to so many.
  [[nodiscard]] SlotSet Last(std::size_t count) const;

  std::vector<SlotRange> ranges;

  bool operator==(const SlotSet&) const = default;
};

}  // namespace neap
