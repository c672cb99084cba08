// catalog/overruling.h: the numbers of a record that was made without the replicas' agreement.
#pragma once

#include <algorithm>

#include "catalog/records.h"

namespace neap::catalog {

inline constexpr std::uint64_t kOverruling = 1000 * kLeap;

// Hosts that were not heard may have any later record, even one from an earlier rebuild or
// override, so this goes by the time. And if the catalog is lost again, and put back from one of
// those, the hosts that have this record will find it too old, and keep what they have.
inline void Overrule(Database& record, Instant now) {
  const auto time = static_cast<std::uint64_t>(std::max(now, Instant{}).time_since_epoch() / 1ms);
  record.version = std::max(record.version + kOverruling, time);
  record.config.epoch = std::max(record.config.epoch + kOverruling, time);
}

// Whether an override lies between two records of a database.
[[nodiscard]] inline bool Overrules(const Database& later, const Database& earlier) {
  return later.config.epoch >= earlier.config.epoch + kOverruling;
}

[[nodiscard]] inline bool WasOverruled(const Database& record) {
  return record.config.epoch >= kOverruling;
}

}  // namespace neap::catalog
