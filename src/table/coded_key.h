// table/coded_key.h: what a block's column of keys holds for one entry. See docs/formats/run.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/codec.h"
#include "table/format.h"

namespace neap::table {

// Far more than a writer puts in a block. It bounds what a hostile one can make us allocate.
inline constexpr std::size_t kMaxKeyColumnBytes = 4 * kMaxKeyBytes;

struct CodedKey {
  // Added to a typed value's size. Format 1 has no size that large.
  static constexpr std::uint32_t kTyped = 2 * kMaxValueBytes;
  // Likewise, from format 3, if its expiry is its family's.
  static constexpr std::uint32_t kByFamily = 4 * kMaxValueBytes;
  // Or, from format 4, if it is marked as the tenant's own.
  static constexpr std::uint32_t kByTenant = 8 * kMaxValueBytes;

  // All but the key itself.
  [[nodiscard]] static CodedKey Of(const Entry& entry) {
    if (entry.tombstone) return {.kind = EntryKind::kTombstone};
    return {.kind = entry.expiry ? EntryKind::kExpiringValue : EntryKind::kValue,
            .expiry = entry.expiry.value_or(Expiry{}),
            .value_bytes = static_cast<std::uint32_t>(entry.value.size()),
            .typed = entry.typed,
            .expiry_owner = entry.expiry_owner};
  }

  [[nodiscard, gnu::always_inline]] static CodedKey Take(Decoder& decoder) {
    const auto head = decoder.Take<std::uint32_t>();
    CodedKey key{head / kEntryKinds, static_cast<EntryKind>(head % kEntryKinds)};
    if (key.kind == EntryKind::kExpiringValue) decoder.Get(key.expiry);
    if (key.kind != EntryKind::kTombstone) decoder.Get(key.value_bytes);
    key.typed = (key.value_bytes & kTyped) != 0;
    if ((key.value_bytes & kByFamily) != 0) key.expiry_owner = ExpiryOwner::kFamily;
    if ((key.value_bytes & kByTenant) != 0) key.expiry_owner = ExpiryOwner::kTenant;
    key.value_bytes &= ~(kTyped | kByFamily | kByTenant);
    decoder.Get(key.suffix);
    return key;
  }

  void Put(Encoder& encoder) const {
    encoder.Put((shared * kEntryKinds) + static_cast<std::size_t>(kind));
    if (kind == EntryKind::kExpiringValue) encoder.Put(expiry);
    if (kind != EntryKind::kTombstone) {
      encoder.Put(value_bytes | (typed ? kTyped : 0) |
                  (expiry_owner == ExpiryOwner::kFamily ? kByFamily : 0) |
                  (expiry_owner == ExpiryOwner::kTenant ? kByTenant : 0));
    }
    encoder.Put(suffix);
  }

  std::size_t shared = 0;  // All that it has in common with the key before.
  EntryKind kind = EntryKind::kValue;
  Expiry expiry;
  std::uint32_t value_bytes = 0;
  bool typed = false;
  ExpiryOwner expiry_owner = ExpiryOwner::kUnsaid;
  std::string_view suffix;
};

}  // namespace neap::table
