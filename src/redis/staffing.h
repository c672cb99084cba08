// redis/staffing.h: how many desks a host should have open, from how busy its threads are.
//
// Spreading work costs wake-ups and loses batching. So a host opens desks only once its loop is
// busy with many small requests, adds them while they are busy too, and closes them as load falls.
// It also closes those that queue for cores, since the loop must wait for one that is on a visit.
#pragma once

#include <cstddef>

namespace neap::redis {

// What happened in one short period.
struct Workload {
  // Too few commands for any desk to be worth keeping.
  [[nodiscard]] bool light() const;

  double loop_cores = 0;   // The loop's processor time, over the period's length.
  double desks_cores = 0;  // Likewise, of all the desks together.
  double commands_per_s = 0;
  std::size_t connections = 0;  // That had commands.
  double desks_queued = 0;      // How many were ready to run and had no core, on average.
};

class Staffing {
 public:
  explicit Staffing(std::size_t most_desks) : most_desks_(most_desks) {}

  [[nodiscard]] std::size_t desks() const { return desks_; }
  void Review(const Workload& workload);

 private:
  [[nodiscard]] bool Short(const Workload& workload) const;
  [[nodiscard]] bool Crowded(const Workload& workload) const;
  [[nodiscard]] bool Spare(const Workload& workload) const;

  std::size_t most_desks_;
  std::size_t desks_ = 0;
  int short_periods_ = 0;
  int spare_periods_ = 0;
  int crowded_periods_ = 0;
  int held_periods_ = 0;  // That are left before it may open more.
};

}  // namespace neap::redis
