#include "cli/local/demo_chart.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "base/units.h"

namespace neap::cli {
namespace {

// Finer bins would show only that so small a fleet has few slices.
constexpr std::size_t kBins = 20;

constexpr std::array<std::string_view, 9> kBars = {"  ", "▁▁", "▂▂", "▃▃", "▄▄",
                                                   "▅▅", "▆▆", "▇▇", "██"};
constexpr double kFullBar = 8.0 / 3;  // Times the ideal bin, which is then three steps high.

}  // namespace

std::string DemoChart::Heading() const {
  return fmt::format(
      "   Each bar is the bytes first asked for in N/{} = {}. {} is ideal: the fleet's bytes / "
      "{}.\n\n"
      "   interval  {:<{}}{:>{}}  peak/ideal  rewrites  waste  latest\n",
      kBins, FormatDuration(interval_ / kBins), kBars[3], kBins, "0", kBins,
      FormatDuration(interval_), kBins + 2);
}

std::string DemoChart::Row(std::size_t number, std::vector<schedule::Rewrite> rewrites) const {
  const Instant start = restart_ + (number * interval_);
  schedule::Measures measures({start, interval_, 1, kBins}, 0);
  double fleet_bytes = 0;
  std::size_t count = 0;
  for (schedule::Rewrite& rewrite : rewrites) {
    rewrite.interval = interval_;
    rewrite.in_service = restart_;
    measures.Add(rewrite);
    // Each slice has just one rewrite that is its first since the interval began.
    if (rewrite.purged_through < start && rewrite.started >= start) fleet_bytes += rewrite.bytes;
    if (rewrite.asked >= start && rewrite.asked < start + interval_) ++count;
  }

  std::string bars;
  double peak = 0;
  for (const double bytes : measures.demand()) {
    const double height = bytes / (std::max(fleet_bytes, 1.0) / kBins);
    peak = std::max(peak, height);
    bars += kBars[std::lround(std::min(height / kFullBar, 1.0) * (kBars.size() - 1))];
  }
  return fmt::format("   {:>8}  |{}|  {:>9.2f}x  {:>8}  {:>4.1f}%  {:>5.1f}s\n", number + 1, bars,
                     peak, count, 100 * measures.waste().front(),
                     measures.lateness().front() * ToSeconds(interval_));
}

}  // namespace neap::cli
