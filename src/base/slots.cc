#include "base/slots.h"

#include <algorithm>
#include <array>

#include "base/check.h"

namespace neap {
namespace {

// CRC-16/XMODEM.
constexpr std::array<std::uint16_t, 256> kCrcOfByte = [] {
  constexpr unsigned kPolynomial = 0x1021;
  std::array<std::uint16_t, 256> table{};
  for (unsigned byte = 0; byte < table.size(); ++byte) {
    unsigned crc = byte << 8;
    for (int bit = 0; bit < 8; ++bit) crc = (crc << 1) ^ ((crc & 0x8000) != 0 ? kPolynomial : 0);
    table[byte] = static_cast<std::uint16_t>(crc);
  }
  return table;
}();

// What lies between the first '{' and the next '}', unless that is nothing.
std::string_view HashedPart(std::string_view key) {
  const std::size_t open = key.find('{');
  if (open == std::string_view::npos) return key;
  const std::size_t close = key.find('}', open);
  if (close == std::string_view::npos || close == open + 1) return key;
  return key.substr(open + 1, close - open - 1);
}

}  // namespace

HashSlot SlotOf(std::string_view key) {
  std::uint16_t crc = 0;
  for (const unsigned char byte : HashedPart(key)) {
    crc = static_cast<std::uint16_t>((crc << 8) ^ kCrcOfByte[(crc >> 8) ^ byte]);
  }
  return crc % kHashSlots;
}

SlotSet SlotSet::EvenShare(std::size_t number, std::size_t count) {
  NEAP_CHECK(number < count && count <= kHashSlots);
  return {{{static_cast<HashSlot>(number * kHashSlots / count),
            static_cast<HashSlot>(((number + 1) * kHashSlots / count) - 1)}}};
}

bool SlotSet::Sound() const {
  std::size_t least = 0;
  for (const auto [first, last] : ranges) {
    if (first < least || last < first) return false;
    least = std::size_t{last} + 1;
  }
  return least <= kHashSlots;
}

bool SlotSet::Contains(HashSlot slot) const {
  const auto range = std::ranges::lower_bound(ranges, slot, {}, &SlotRange::last);
  return range != ranges.end() && range->first <= slot;
}

std::size_t SlotSet::Count() const {
  std::size_t count = 0;
  for (const auto [first, last] : ranges) count += std::size_t{last} - first + 1;
  return count;
}

SlotSet SlotSet::With(const SlotSet& other) const {
  return All().Without(All().Without(*this).Without(other));
}

SlotSet SlotSet::Without(const SlotSet& other) const {
  SlotSet rest;
  for (auto [first, last] : ranges) {
    for (auto gap = std::ranges::lower_bound(other.ranges, first, {}, &SlotRange::last);
         gap != other.ranges.end() && gap->first <= last; ++gap) {
      if (first < gap->first) rest.ranges.push_back({first, static_cast<HashSlot>(gap->first - 1)});
      first = static_cast<HashSlot>(gap->last + 1);
    }
    if (first <= last) rest.ranges.push_back({first, last});
  }
  return rest;
}

SlotSet SlotSet::Last(std::size_t count) const {
  SlotSet taken;
  for (auto range = ranges.rbegin(); range != ranges.rend() && count > 0; ++range) {
    const std::size_t size = std::min(count, std::size_t{range->last} - range->first + 1);
    taken.ranges.insert(taken.ranges.begin(),
                        {static_cast<HashSlot>(range->last + 1 - size), range->last});
    count -= size;
  }
  return taken;
}

}  // namespace neap
