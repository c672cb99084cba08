#include "files/pace_rule.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace neap::files {
namespace {

struct Limits {
  double tolerance;
  double least_speed;
};
// By Priority.
constexpr std::array<Limits, kPriorities> kLimits{{{1.1, 0.25}, {1.25, 0.5}, {2, 1}}};

// A repair that nobody feels doubles its speed in three windows.
constexpr double kGain = 0.5;
// A tail counts as no more than this many times what was expected. It may have another cause.
constexpr double kLargestSurprise = 3;
// Good latency beside little work says nothing about much more work.
constexpr double kMostSpeedPerUsed = 4;
// Less work than this is not to blame for anything.
constexpr double kNegligibleSpeed = 0.15;

// What a request spends elsewhere. Without it, microseconds more on a fast device would look grave.
constexpr Duration kRestOfRequest = 250us;
constexpr std::size_t kMostWaits = 4096;
constexpr int kCalmWindowsInMean = 12;
constexpr int kWindowsRemembered = 20;

}  // namespace

void PaceRule::OnWait(Wait wait, Duration taken) {
  std::vector<Duration>& waits = watches_.at(static_cast<std::size_t>(wait)).waits;
  if (waits.size() < kMostWaits) waits.push_back(std::max(taken, Duration::zero()));
}

void PaceRule::OnWork(Priority priority, Duration work) {
  used_.at(static_cast<std::size_t>(priority)) += ToSeconds(work) / ToSeconds(kWindow);
}

std::optional<double> PaceRule::Watch::TakeTail() {
  if (waits.empty()) return std::nullopt;
  const auto p99 = waits.begin() + (std::ssize(waits) * 99 / 100);
  std::ranges::nth_element(waits, p99);
  const double tail = ToSeconds(*p99 + kRestOfRequest);
  waits.clear();
  return tail;
}

void PaceRule::Watch::LearnCalm(double tail) {
  if (calm_windows > 0) tail = std::min(tail, kLargestSurprise * calm_tail);
  calm_windows = std::min(calm_windows + 1, kCalmWindowsInMean);
  calm_tail += (tail - calm_tail) / calm_windows;
}

void PaceRule::EndWindow(bool rested) {
  const bool calm = rested || std::reduce(used_.begin(), used_.end()) < kNegligibleSpeed;
  std::optional<Speeds> lowest;
  for (Watch& watch : watches_) {
    if (const std::optional<double> tail = watch.TakeTail()) {
      if (watch.windows_left == 0) watch.speeds = speeds_;
      watch.windows_left = kWindowsRemembered;
      if (calm) {
        watch.LearnCalm(*tail);
      } else if (watch.calm_windows > 0) {
        Adjust(watch, *tail);
      }
    }
    if (watch.windows_left == 0) continue;
    --watch.windows_left;
    lowest = lowest.value_or(watch.speeds);
    std::ranges::transform(*lowest, watch.speeds, lowest->begin(), std::ranges::min);
  }
  speeds_ = lowest.value_or(speeds_);
  used_ = {};
}

void PaceRule::Adjust(Watch& watch, double tail) const {
  for (std::size_t i = 0; i < kPriorities; ++i) {
    if (used_.at(i) < kNegligibleSpeed) continue;
    const auto [tolerance, least_speed] = kLimits.at(i);
    const double error = 1 - std::min(tail / (tolerance * watch.calm_tail), kLargestSurprise);
    double& speed = watch.speeds.at(i);
    speed = std::clamp(speed * std::exp(kGain * error), least_speed,
                       std::max(speed, kMostSpeedPerUsed * used_.at(i)));
  }
}

bool PaceRule::watching() const {
  return std::ranges::any_of(watches_, [](const Watch& watch) { return watch.windows_left > 0; });
}

}  // namespace neap::files
