// engine/key_expiry.h: a key's own expiry, where its entry has another.
//
// A hash whose fields all expire goes with the last of them, and has the key's expiry in its head.
// See collections/field_expiry.h, which writes that.
#pragma once

#include <optional>

#include "table/entry.h"

namespace neap::engine {

// Whether KeyExpiryOf needs its value.
[[nodiscard]] inline bool MayHideKeyExpiry(const table::Entry& entry) {
  return entry.typed && entry.expiry;
}

// As TTL tells it.
[[nodiscard]] std::optional<table::Expiry> KeyExpiryOf(const table::Entry& entry);

}  // namespace neap::engine
