// schedule/load.h: what a worker says about itself. It is all that an engine learns of the pool.
#pragma once

#include <optional>

#include "base/time.h"
#include "schedule/advice.h"

namespace neap::schedule {

// Sent with every refusal and with every finished job.
struct Load {
  static constexpr std::size_t kFieldsInV1 = 2;
  static constexpr bool kAdvisory = true;

  double busy = 0;  // The share of recent jobs that found no free slot, in [0, 1].
  // Since it was last offered a job that was later than promised, if it ever was. Only hosts
  // of version 0.1 read it.
  std::optional<Duration> since_flood;
  Advice advice;  // With a finished rewrite.

  bool operator==(const Load&) const = default;
};

}  // namespace neap::schedule
