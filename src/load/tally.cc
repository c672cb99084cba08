#include "load/tally.h"

#include <algorithm>
#include <cmath>

namespace neap::load {

void Latencies::Add(const Latencies& more) {
  samples_.insert(samples_.end(), more.samples_.begin(), more.samples_.end());
}

std::map<Duration, std::size_t> Latencies::Histogram() const {
  std::map<Duration, std::size_t> counts;
  for (const Sample& sample : samples_) {
    Duration step = 1us;
    while (sample.latency > 100 * step) step *= 10;
    ++counts[(sample.latency + step - 1us) / step * step];
  }
  return counts;
}

Duration Latencies::Percentile(double share) {
  if (samples_.empty()) return {};
  const auto rank = static_cast<std::size_t>(std::ceil(share * samples_.size()));
  const auto at = samples_.begin() + (std::clamp<std::size_t>(rank, 1, samples_.size()) - 1);
  std::ranges::nth_element(samples_, at, {}, &Sample::latency);
  return at->latency;
}

std::vector<Latencies> Latencies::EachSecond() const {
  if (samples_.empty()) return {};
  const auto [first, last] = std::ranges::minmax(samples_, {}, &Sample::due);
  std::vector<Latencies> seconds(1 + ((last.due - first.due) / 1s));
  for (const Sample& sample : samples_) {
    seconds[(sample.due - first.due) / 1s].samples_.push_back(sample);
  }
  return seconds;
}

std::size_t Latencies::CountWithin(Duration limit) const {
  return std::ranges::count_if(samples_, [limit](Sample each) { return each.latency <= limit; });
}

void Tally::Add(const Tally& more) {
  refusals.Add(more.refusals);
  quiet_refusals += more.quiet_refusals;
  reads.Add(more.reads);
  writes.Add(more.writes);
  quiet_reads.Add(more.quiet_reads);
  quiet_writes.Add(more.quiet_writes);
  longest_read_pause = std::max(longest_read_pause, more.longest_read_pause);
  longest_write_pause = std::max(longest_write_pause, more.longest_write_pause);
  failed += more.failed;
  wrong += more.wrong;
  if (first_failed.empty()) first_failed = more.first_failed;
  if (first_wrong.empty()) first_wrong = more.first_wrong;
}

}  // namespace neap::load
