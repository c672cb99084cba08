// redis/expiry_options.h: the options that set the expiry of a key, or of a hash's field.
#pragma once

#include "redis/data_commands.h"

namespace neap::redis {

// EX, PX, EXAT or PXAT.
[[nodiscard]] std::optional<TimeUnit> UnitNamed(std::string_view word);

// EXPIRE's options. For the last two, what has no expiry lives for ever.
struct ExpiryConditions {
  // The error is a reply for the client.
  [[nodiscard]] static Result<ExpiryConditions> Parse(Args words);

  [[nodiscard]] bool Allow(std::optional<engine::Expiry> old, engine::Expiry next) const {
    if (!old) return !has_one && !later;
    return !has_none && (!later || next > *old) && (!earlier || next < *old);
  }

  bool has_none = false;
  bool has_one = false;
  bool later = false;
  bool earlier = false;
};

}  // namespace neap::redis
