#include "engine/key_expiry.h"

#include "base/codec.h"
#include "engine/members.h"

namespace neap::engine {
namespace {

// As collections::ExpiringFields.
struct Times {
  table::Expiry last;
  std::optional<table::Expiry> key_expiry;
  bool by_family = false;
};

}  // namespace

// The layout is in docs/formats/collections.md. No other large hash has an item in its head.
std::optional<table::Expiry> KeyExpiryOf(const table::Entry& entry) {
  constexpr std::uint8_t kHash = 1;
  if (!MayHideKeyExpiry(entry)) return entry.expiry;
  const Bytes value(nullptr, entry.value);
  Decoder decoder(value);
  const auto head = decoder.Take<Head>();
  if (head.type != kHash || !head.id) return entry.expiry;
  std::ignore = decoder.Take<std::uint64_t>();  // The counter.
  std::ignore = decoder.Take<std::uint8_t>();   // The node's height.
  if (decoder.Take<std::size_t>() == 0) return entry.expiry;
  std::ignore = decoder.Take<std::string_view>();  // The item's key.
  const auto times = Decode<Times>(Bytes(nullptr, decoder.Take<std::string_view>()));
  return times ? times->key_expiry : entry.expiry;
}

}  // namespace neap::engine
