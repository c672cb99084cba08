#include "redis/staffing.h"

#include <algorithm>

namespace neap::redis {
namespace {

// Of a core. Requests begin to queue about here. The gap between the two keeps the count steady.
constexpr double kBusy = 0.6;
constexpr double kEasy = 0.35;

// With fewer commands, the loop is busy with something that a desk can't do. With fewer
// connections, each would only wait for two threads in turn.
constexpr double kLeastCommandsPerSecond = 10'000;
constexpr std::size_t kLeastConnections = 4;

constexpr int kPeriodsToOpen = 2;
constexpr int kPeriodsToClose = 20;

// Of a desk's time.
constexpr double kMostQueued = 0.12;
constexpr std::size_t kFewestWhenCrowded = 2;
constexpr int kPeriodsToGiveWay = 3;
constexpr int kPeriodsHeld = 80;

}  // namespace

bool Workload::light() const { return commands_per_s < kLeastCommandsPerSecond / 2; }

void Staffing::Review(const Workload& workload) {
  held_periods_ = std::max(held_periods_ - 1, 0);
  crowded_periods_ = Crowded(workload) ? crowded_periods_ + 1 : 0;
  short_periods_ = Short(workload) ? short_periods_ + 1 : 0;
  spare_periods_ = Spare(workload) ? spare_periods_ + 1 : 0;
  if (crowded_periods_ == kPeriodsToGiveWay) {
    --desks_;
    crowded_periods_ = 0;
    held_periods_ = kPeriodsHeld;
  } else if (short_periods_ == kPeriodsToOpen) {
    desks_ = std::min({desks_ + std::max<std::size_t>(desks_ / 2, 1), most_desks_,
                       std::max(workload.connections, desks_)});
    short_periods_ = 0;
  } else if (spare_periods_ >= kPeriodsToClose) {
    --desks_;  // And another in each period, for as long as there is one to spare.
  }
}

bool Staffing::Crowded(const Workload& workload) const {
  return desks_ > kFewestWhenCrowded &&
         workload.desks_queued > kMostQueued * static_cast<double>(desks_);
}

bool Staffing::Short(const Workload& workload) const {
  if ((held_periods_ > 0 && desks_ >= kFewestWhenCrowded) || Crowded(workload)) return false;
  if (workload.commands_per_s < kLeastCommandsPerSecond) return false;
  if (desks_ > 0) return workload.desks_cores > kBusy * static_cast<double>(desks_);
  return workload.loop_cores > kBusy && workload.connections >= kLeastConnections;
}

bool Staffing::Spare(const Workload& workload) const {
  if (desks_ == 0) return false;
  if (desks_ > 1) return workload.desks_cores < kEasy * static_cast<double>(desks_ - 1);
  return workload.loop_cores + workload.desks_cores < kEasy || workload.light();
}

}  // namespace neap::redis
