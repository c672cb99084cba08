// model/churn.h: the pool's work that steady writes cause, apart from periodic rewrites.
//
// It follows one slice of a family, flush by flush, under the engine's own policy for merges.
// Writes are taken to fall evenly on a family's slices, as those of many series do.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace neap::model {

struct Writes {
  double bytes_per_s = 0;  // Those that don't replace expired values overwrite live ones.
  std::optional<Duration> ttl;
};

struct Churn {
  double merged = 0;  // Input for merges in each interval, over the slice's live bytes.
  // How soon after a rewrite so much is dead that it is rewritten again, if that is within an
  // interval.
  std::optional<Duration> reclaimed_after;
};

struct SliceLife {
  double bytes = 0;  // That are alive.
  double flush_bytes = 0;
  double writes = 0;  // In each interval, over `bytes`.
  double ttl = 0;     // In intervals. Zero is for ever.

  auto operator<=>(const SliceLife&) const = default;
};

// Rounded, so that a large fleet has few different ones.
[[nodiscard]] SliceLife LifeOf(const Writes& writes, std::uint64_t family_bytes,
                               std::uint64_t slices, Duration interval);

[[nodiscard]] Churn Follow(const SliceLife& life, std::uint64_t slice_bytes, Duration interval);

}  // namespace neap::model
