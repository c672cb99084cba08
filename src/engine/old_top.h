// engine/old_top.h: how long a write may stay in the top. It is purged like the log: by leaving.
#pragma once

#include <algorithm>

#include "base/time.h"
#include "engine/manifest.h"

namespace neap::engine {

// Shares of an interval. By the second, nearly every slice has taken it in for its own rewrite.
inline constexpr double kGreatestTopAge = 0.4;
inline constexpr double kGreatestTopAgeWhenPressed = 0.95;

// Whether the top may hold a write of that time or before.
[[nodiscard]] inline bool TopIsFrom(const Manifest& manifest, Instant time) {
  return std::ranges::any_of(manifest.families, [&](const Family& family) {
    return !family.top.empty() && family.top.back().floor <= time;
  });
}

// The purge then waits for the database's edits, so its replicas do not spare their disks for them.
// Each can tell from its own manifest.
[[nodiscard]] inline bool TopIsLate(const Manifest& manifest, Duration interval, Instant now) {
  return TopIsFrom(manifest, now - Scale(interval, kGreatestTopAgeWhenPressed));
}

}  // namespace neap::engine
