// cli/local/demo_chart.h: the demo's chart of pool demand after a restart, a row for each interval.
#pragma once

#include <string>
#include <vector>

#include "schedule/measures.h"

namespace neap::cli {

class DemoChart {
 public:
  DemoChart(Instant restart, Duration interval) : restart_(restart), interval_(interval) {}

  [[nodiscard]] std::string Heading() const;
  // Intervals count from 0. `rewrites` are all that have finished since the restart.
  [[nodiscard]] std::string Row(std::size_t number, std::vector<schedule::Rewrite> rewrites) const;

 private:
  Instant restart_;
  Duration interval_;
};

}  // namespace neap::cli
