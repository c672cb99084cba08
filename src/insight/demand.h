// insight/demand.h: the fleet's demand on the pool, past and to come. Each host sums up its part.
#pragma once

#include <optional>
#include <vector>

#include "host/reports/slices.h"
#include "insight/health.h"

namespace neap::insight {

// From the start of the current bin, for one interval.
struct Forecast {
  host::Window window;
  host::Outlook outlook;
  std::vector<NodeName> missing_hosts;
  std::optional<schedule::PoolClock> clock;  // With office hours.

  [[nodiscard]] Duration bin() const { return window.interval / schedule::kBinsPerInterval; }
  // The longest that a rewrite would wait for a pool of this many bytes a second, which is not 0.
  [[nodiscard]] Duration LongestWait(double capacity) const;
};

// The last four intervals, and the part of a fifth that has begun.
struct Past {
  host::Window window;
  host::Review review;
  std::vector<NodeName> missing_hosts;
};

struct Slices {
  std::vector<host::ListedFamily> families;
  std::vector<NodeName> missing_hosts;
};

Task<Slices> ListSlices(admin::Cluster& cluster, const admin::Survey& survey);
Task<Forecast> LookAhead(admin::Cluster& cluster, const admin::Survey& survey, Duration interval);
Task<Past> LookBack(admin::Cluster& cluster, const admin::Survey& survey, Duration interval);

}  // namespace neap::insight
