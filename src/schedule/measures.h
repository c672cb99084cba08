// schedule/measures.h: demand, waste and lateness, defined once for simulated and real rewrites.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace neap::schedule {

// One finished periodic rewrite.
struct Rewrite {
  std::uint32_t slice = 0;   // SliceState::number.
  std::uint64_t bytes = 0;   // Of its inputs.
  Instant purged_through{};  // Before this rewrite.
  Instant asked{};           // The first ask.
  Instant started{};         // When it took the inputs that it rewrote: the new `purged_through`.
  Instant finished{};
  std::uint32_t refusals = 0;
  Duration interval{};   // The database's, at the time.
  Instant in_service{};  // When the database last returned to service.

  bool operator==(const Rewrite&) const = default;
};

// The share of an interval by which it came early.
[[nodiscard]] double Waste(const Rewrite& rewrite);

// From its deadline, or from the return to service if that is later. Never negative.
[[nodiscard]] Duration Lateness(const Rewrite& rewrite);

// The lateness that is promised, in intervals, unless there was an outage or the pool refuses.
inline constexpr double kUsualLateness = 0.05;

// That promise for one database, with room for what takes a few seconds at any interval.
[[nodiscard]] inline Duration Allowance(Duration interval) {
  return Scale(interval, kUsualLateness) + 5s;
}

// Of some finished rewrites.
struct Totals {
  void Add(const Rewrite& rewrite);
  void Add(const Totals& other);
  [[nodiscard]] double waste() const {
    return bytes > 0 ? wasted_bytes / static_cast<double>(bytes) : 0;
  }

  std::uint64_t rewrites = 0;
  std::uint64_t bytes = 0;
  double wasted_bytes = 0;
  std::uint64_t refusals = 0;
  Duration lateness{};  // The worst.
};

// Demand is counted in bins of this share of an interval.
inline constexpr std::size_t kBinsPerInterval = 100;

// The measures of a fleet over some whole intervals. What falls outside them is left out.
class Measures {
 public:
  struct Span {
    Instant start{};
    Duration interval{};
    std::size_t intervals = 0;
    std::size_t bins_per_interval = kBinsPerInterval;
  };

  // With a speed of zero, each job's bytes fall at the moment of its first ask.
  Measures(const Span& span, double worker_bytes_per_s);

  // Adds it to all three measures.
  void Add(const Rewrite& rewrite);

  // For jobs that have not finished.
  void AddDemand(Instant asked, std::uint64_t bytes);
  void AddLateness(Instant at, Duration lateness);

  // Bytes in each bin, each job laid out from its first ask at one worker's speed.
  [[nodiscard]] const std::vector<double>& demand() const { return demand_; }
  // For each interval, the byte-weighted mean over the rewrites that started in it.
  [[nodiscard]] std::vector<double> waste() const;
  // For each interval, the worst of the rewrites that finished in it, in intervals.
  [[nodiscard]] const std::vector<double>& lateness() const { return lateness_; }

 private:
  [[nodiscard]] double IntervalsUntil(Instant at) const;

  Span span_;
  double worker_bytes_per_bin_;
  std::vector<double> demand_;
  std::vector<double> started_bytes_;
  std::vector<double> wasted_bytes_;
  std::vector<double> lateness_;
};

// The highest bin over the mean bin; zero if there is no demand.
[[nodiscard]] double PeakOverAverage(std::span<const double> bins);

inline constexpr std::string_view kCsvHeader =
    "db,cf,slice,bytes,purged_through,asked,started,finished,refusals\n";

// Appends a row whose times count `unit`s from `origin`. The defaults give Unix seconds.
void AppendCsvRow(std::string& out, std::string_view db, std::string_view family,
                  const Rewrite& rewrite, Instant origin = {}, Duration unit = 1s);

}  // namespace neap::schedule
