#include "engine/reclaim_pace.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "engine/merge_policy.h"

namespace neap::engine {
namespace {

// A flood has added this share of the live data, and more than one flush, within about this time.
constexpr Duration kGrowthRemembered = 1min;
constexpr double kFloodShare = 0.07;
constexpr double kLeastFloodMemtables = 1.5;
// It is more than a burst.
constexpr Duration kShortestFlood = 2s;
constexpr Duration kLongestLull = 30s;
constexpr Duration kFierceFlushGap = 4s;

// One sample's estimate of the live data errs by a twentieth. One that is far off tells of a
// change.
constexpr double kSampleWeight = 1.0 / 8;
constexpr double kSurprise = 0.2;

// Pressure goes from 0 to 1 as the files grow by these shares past where reclaiming begins, which
// is from 1.5 to 1.7 times the live data. They must have grown, since a mass delete is no cause.
constexpr double kFreeGrowth = 1.0 / 20;
constexpr double kPacedGrowth = 1.0 / 7;
constexpr double kLeastGrowthMemtables = 2;

// Writers' speed over that of the reclaiming, at pressures of 0 and 1.
constexpr double kMostLead = 1.3;
constexpr double kLeastLead = 0.8;
// Past 1 the measure must be wrong. By this pressure it counts for nothing.
constexpr double kGreatestPressure = 2;

// The speed is that of freeing the last so much, as a share of the live data.
constexpr double kFreedRemembered = 0.5;
constexpr double kFlushesKept = 0.875;

}  // namespace

void ReclaimPace::Fading::Add(double more_above, double more_below, double kept) {
  above = (above * kept) + more_above;
  below = (below * kept) + more_below;
}

void ReclaimPace::OnFiles(std::uint64_t bytes, Uptime now) {
  const double before = std::exchange(file_bytes_, static_cast<double>(bytes));
  const double growth = file_bytes_ - before;
  least_bytes_ = before == 0 ? file_bytes_ : std::min(least_bytes_, file_bytes_);
  unsampled_bytes_ += std::max(growth, 0.0);
  if (growth > 0 && logged_since_ > 0) {
    logged_per_stored_.Add(static_cast<double>(std::exchange(logged_since_, 0)), growth,
                           kFlushesKept);
    flush_gap_ = now - std::exchange(grew_, now);
    if (flush_gap_ > kLongestLull || recent_growth_bytes_ == 0) began_ = now;
    const double age = ToSeconds(flush_gap_) / ToSeconds(kGrowthRemembered);
    recent_growth_bytes_ = (recent_growth_bytes_ * std::exp(-age)) + growth;
  } else if (growth < 0 && marked_bytes_ > 0) {
    freed_per_s_.Add(-growth, WaitedSeconds(now),
                     std::exp(growth / (kFreedRemembered * std::max(live_bytes_, flush_bytes_))));
    waited_ = {};
    marked_at_ = now;
  }
}

void ReclaimPace::OnSample(double replaced_share) {
  const double error = (file_bytes_ * (1 - replaced_share)) - live_bytes_;
  const double most_gain = std::max(std::exchange(unsampled_bytes_, 0), kSampleWeight * error);
  const bool surprising = std::abs(error) > kSurprise * live_bytes_;
  live_bytes_ += surprising ? std::min(error, most_gain) : kSampleWeight * error;
  if (file_bytes_ <= DueBytes()) least_bytes_ = file_bytes_;
}

double ReclaimPace::DueBytes() const { return live_bytes_ / (1 - kDeadShareToSearch); }

void ReclaimPace::OnMarked(double dead_bytes, Uptime now) {
  if (marked_bytes_ > 0) waited_ += now - marked_at_;
  marked_at_ = now;
  marked_bytes_ = dead_bytes;
}

double ReclaimPace::WaitedSeconds(Uptime now) const {
  return ToSeconds(waited_ + (now - marked_at_) + 1us);
}

bool ReclaimPace::Fierce(Uptime now) const {
  return Flooded(now) && std::max(flush_gap_, now - grew_) < kFierceFlushGap;
}

bool ReclaimPace::Flooded(Uptime now) const {
  if (grew_ - began_ < kShortestFlood) return false;
  return recent_growth_bytes_ * std::exp(-ToSeconds(now - grew_) / ToSeconds(kGrowthRemembered)) >=
         std::max(kFloodShare * live_bytes_, kLeastFloodMemtables * flush_bytes_);
}

double ReclaimPace::Pressure() const {
  if (marked_bytes_ == 0) return 0;
  const double least_growth = kLeastGrowthMemtables * flush_bytes_;
  const double base = std::max(least_bytes_, DueBytes());
  return (file_bytes_ - base - std::max(kFreeGrowth * base, least_growth)) /
         std::max(kPacedGrowth * base, least_growth);
}

double ReclaimPace::BytesPerS(double slowest, Uptime now) const {
  // The jobs under way can be no faster than if they all ended now.
  double freed = (freed_per_s_.above + marked_bytes_) / (freed_per_s_.below + WaitedSeconds(now));
  if (freed_per_s_.above >= marked_bytes_)
    freed = std::min(freed, freed_per_s_.above / freed_per_s_.below);
  const double logged = freed * (logged_per_stored_.above + 1) / (logged_per_stored_.below + 1);
  const double pressure = Pressure();
  const double rate =
      std::max(logged * std::lerp(kMostLead, kLeastLead, std::min(pressure, 1.0)), slowest);
  const double doubt = std::clamp((pressure - 1) / (kGreatestPressure - 1), 0.0, 1.0);
  return rate * std::pow(slowest / rate, doubt * doubt);
}

}  // namespace neap::engine
