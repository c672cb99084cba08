// model/advisers.h: the shipped adviser in each simulated worker, and the ways in which it may
// fail.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/random.h"
#include "model/scenario.h"
#include "schedule/advice.h"

namespace neap::model {

class Advisers {
 public:
  Advisers(const Scenario& scenario, std::uint64_t seed)
      : faults_(scenario.advice),
        interval_(scenario.interval),
        random_(seed),
        workers_(scenario.workers) {}

  void RestartAll() { workers_.assign(workers_.size(), {}); }

  // A job that cost the pool nothing has no worker, and is shown to any one, as a real job would
  // be.
  [[nodiscard]] schedule::Advice Advise(std::optional<std::uint32_t> worker,
                                        const schedule::Adviser::Job& job,
                                        schedule::Adviser::Pressure pressure, Instant now) {
    const std::size_t index = worker ? *worker : random_.Below(workers_.size());
    const double place = (static_cast<double>(index) + 0.5) / static_cast<double>(workers_.size());
    if (place < faults_.lying) return {1, 1, 1, 1, true, UINT8_MAX};
    if (1 - place < faults_.silent) return {};
    // Each restarts at its own point in the interval.
    const auto life = static_cast<std::int64_t>(
        ToSeconds(now.time_since_epoch()) / ToSeconds(interval_) * faults_.restarts + place);
    if (workers_[index].life != life) workers_[index] = {.life = life};
    return workers_[index].adviser.Advise(job, pressure, Uptime(now.time_since_epoch()));
  }

 private:
  struct Worker {
    schedule::Adviser adviser;
    std::int64_t life = 0;
  };

  AdviceFaults faults_;
  Duration interval_;
  Random random_;
  std::vector<Worker> workers_;
};

}  // namespace neap::model
