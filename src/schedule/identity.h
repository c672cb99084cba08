// schedule/identity.h: what a database's phases are derived from.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

#include "base/checksum.h"

namespace neap::schedule {

// Stored with the data, so that it survives restart, failover, migration, backup and restore.
struct Identity {
  static constexpr std::size_t kFieldsInV1 = 2;

  std::uint64_t phase_seed = 0;  // A clone keeps its source's.
  std::uint64_t copy_seed = 0;   // It turns the fan of slices. A clone with a band has its own.
  // How far after their phases its first slices may settle, in intervals. Only a clone has any.
  double band = 0;

  bool operator==(const Identity&) const = default;
};

// For a new database. The simulator gives one of that name the same, so its forecasts are exact.
[[nodiscard]] inline Identity IdentityOf(std::string_view name) {
  return {.phase_seed = Checksum(name), .copy_seed = Checksum(name, 1)};
}

// A clone keeps every one of its source's phases, unless it needs a band.
[[nodiscard]] inline Identity IdentityOfClone(const Identity& source, std::string_view name,
                                              double band) {
  return {source.phase_seed, band > 0 ? IdentityOf(name).copy_seed : source.copy_seed, band};
}

// The band of a new clone that has so many `siblings` with the same phases. Each has a first slice
// that is `share_each` of the fleet.
[[nodiscard]] inline double BandOf(std::size_t siblings, double share_each) {
  const double share = static_cast<double>(siblings) * share_each;
  // Below either, they add too little to a hundredth of an interval to crowd the pool.
  constexpr std::size_t kFewSiblings = 8;
  constexpr double kSmallShare = 0.0003;
  // Over a band this wide, they add a hundredth to the load.
  constexpr double kBandPerShare = 100;
  constexpr double kWidest = 0.9;
  if (siblings < kFewSiblings || share < kSmallShare) return 0;
  return std::min(share * kBandPerShare, kWidest);
}

}  // namespace neap::schedule
