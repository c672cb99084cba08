// insight/pool.h: what the pool can do, all that it has to do, and how large it should be.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "admin/settings.h"
#include "admin/survey.h"
#include "insight/finding.h"

namespace neap::insight {

// In input bytes a second. packaging/prometheus/alerts.yml works out the same.
struct Load {
  [[nodiscard]] double Total() const { return work.Total(); }
  // The capacity that keeps the usual bound on lateness.
  [[nodiscard]] double Steady() const;
  // The capacity that keeps the bound after an outage that leaves every slice overdue.
  [[nodiscard]] double CatchUp() const;
  // The same two, if slices were small enough. Adding workers can give only this much.
  [[nodiscard]] double SteadyOnceCut() const;
  [[nodiscard]] double CatchUpOnceCut() const;

  // As it was booked. Periodic rewrites count for no less than they are about to need.
  pool::Work work;
  double nominal = 0;  // Each database's bytes over its interval.
  // By how much periodic rewrites exceed that, because slices grow until their turn.
  double growth = 0;
  // The lowest cap on a worker under which the largest slices are on time. It falls as they are
  // cut.
  double least_speed = 0;
  // How many times faster than on average the work must be done, outside any office hours.
  double crowding = 1;
};

// Of the workers that answered.
struct PoolHealth {
  std::size_t workers = 0;
  std::size_t up = 0;
  std::uint64_t slots = 0;
  std::uint64_t running = 0;
  double slots_in_use = 0;
  std::uint64_t queued = 0;
  bool paused = false;
  bool office_hours = false;
  // Workers that are away while those are in force. `capacity` counts them as like the others,
  // since rewrites need the pool for the rest of the day.
  std::size_t resting = 0;
  // Input bytes a second, of all workers and of one job. Absent while no worker has a cap or has
  // done enough to tell.
  std::optional<double> capacity;
  std::optional<double> job_speed;
  bool capped = false;  // `--worker-rate` is what limits a job.
  Load load;

  // The workers that `capacity` is of.
  [[nodiscard]] std::size_t counted() const { return up + resting; }
  // Why no rewrite can run, as a clause. Empty if they can.
  [[nodiscard]] std::string WhyStopped() const;
  // How many workers like these have that capacity, if their own is known.
  [[nodiscard]] std::optional<std::uint64_t> WorkersFor(double bytes_per_s) const;
};

[[nodiscard]] PoolHealth AssessPool(const admin::Survey& survey);

// The least share of the pool that the average load would take, with every worker up and under
// that cap, which is none if zero. Absent if nothing bounds the workers' speed.
[[nodiscard]] std::optional<double> LeastFullness(const admin::Survey& survey, std::uint64_t cap);

// Of a pool that runs: that it is too small, and that some database's jobs take too long.
[[nodiscard]] std::vector<Finding> CheckPoolSize(const admin::Survey& survey,
                                                 const PoolHealth& pool);

// What keeps a database's due rewrites from a pool that runs. `why` and `doctor` both say this.
struct Hindrance {
  void Explain(Finding& finding) const {
    finding.what += " " + cause;
    finding.remedy = cure;
  }

  std::string cause;  // A sentence.
  std::string cure;
};
// Absent if none is due, or if a host that is away comes first.
[[nodiscard]] std::optional<Hindrance> HindranceTo(const admin::DatabaseView& view,
                                                   const PoolHealth& pool);

// What a new interval or slice size for all of the survey's databases would ask of the pool.
struct Cost {
  std::string text;        // Sentences.
  bool affordable = true;  // Or at least no worse than now.
};
[[nodiscard]] Cost CostOf(const admin::SettingsChange& change, const admin::Survey& survey);

}  // namespace neap::insight
