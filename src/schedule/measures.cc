#include "schedule/measures.h"

#include <fmt/compile.h>

#include <algorithm>
#include <cmath>
#include <iterator>
#include <numeric>

#include "base/csv.h"

namespace neap::schedule {
namespace {

// The element that `position` falls in, or null.
double* At(std::vector<double>& values, double position) {
  if (position < 0 || position >= static_cast<double>(values.size())) return nullptr;
  return &values[static_cast<std::size_t>(position)];
}

}  // namespace

double Waste(const Rewrite& rewrite) {
  const Duration age = rewrite.started - rewrite.purged_through;
  return std::clamp(1 - ToSeconds(age) / ToSeconds(rewrite.interval), 0.0, 1.0);
}

Duration Lateness(const Rewrite& rewrite) {
  const Instant from = std::max(rewrite.purged_through + rewrite.interval, rewrite.in_service);
  return std::max(rewrite.finished - from, Duration::zero());
}

void Totals::Add(const Rewrite& rewrite) {
  Add({1, rewrite.bytes, static_cast<double>(rewrite.bytes) * Waste(rewrite), rewrite.refusals,
       Lateness(rewrite)});
}

void Totals::Add(const Totals& other) {
  rewrites += other.rewrites;
  bytes += other.bytes;
  wasted_bytes += other.wasted_bytes;
  refusals += other.refusals;
  lateness = std::max(lateness, other.lateness);
}

Measures::Measures(const Span& span, double worker_bytes_per_s)
    : span_(span),
      worker_bytes_per_bin_(worker_bytes_per_s * ToSeconds(span.interval) /
                            static_cast<double>(span.bins_per_interval)),
      demand_(span.intervals * span.bins_per_interval),
      started_bytes_(span.intervals),
      wasted_bytes_(span.intervals),
      lateness_(span.intervals) {}

double Measures::IntervalsUntil(Instant at) const {
  return ToSeconds(at - span_.start) / ToSeconds(span_.interval);
}

void Measures::Add(const Rewrite& rewrite) {
  AddDemand(rewrite.asked, rewrite.bytes);
  AddLateness(rewrite.finished, Lateness(rewrite));
  const double started = IntervalsUntil(rewrite.started);
  if (double* bytes = At(started_bytes_, started)) {
    *bytes += static_cast<double>(rewrite.bytes);
    *At(wasted_bytes_, started) += static_cast<double>(rewrite.bytes) * Waste(rewrite);
  }
}

void Measures::AddDemand(Instant asked, std::uint64_t bytes) {
  double position = IntervalsUntil(asked) * static_cast<double>(span_.bins_per_interval);
  auto left = static_cast<double>(bytes);
  while (left > 0 && position < static_cast<double>(demand_.size())) {
    const double next = std::max(std::floor(position) + 1, 0.0);
    const double room =
        worker_bytes_per_bin_ > 0 ? (next - position) * worker_bytes_per_bin_ : left;
    if (double* bin = At(demand_, position)) *bin += std::min(left, room);
    left -= room;
    position = next;
  }
}

void Measures::AddLateness(Instant at, Duration lateness) {
  if (double* worst = At(lateness_, IntervalsUntil(at))) {
    *worst = std::max(*worst, ToSeconds(lateness) / ToSeconds(span_.interval));
  }
}

std::vector<double> Measures::waste() const {
  std::vector<double> waste(span_.intervals);
  std::ranges::transform(wasted_bytes_, started_bytes_, waste.begin(),
                         [](double wasted, double all) { return all > 0 ? wasted / all : 0; });
  return waste;
}

double PeakOverAverage(std::span<const double> bins) {
  const double total = std::reduce(bins.begin(), bins.end());
  return total > 0 ? std::ranges::max(bins) * static_cast<double>(bins.size()) / total : 0;
}

void AppendCsvRow(std::string& out, std::string_view db, std::string_view family,
                  const Rewrite& rewrite, Instant origin, Duration unit) {
  const auto time = [&](Instant at) { return ToSeconds(at - origin) / ToSeconds(unit); };
  fmt::format_to(
      std::back_inserter(out), FMT_COMPILE("{},{},{},{},{:.6f},{:.6f},{:.6f},{:.6f},{}\n"),
      CsvCell(db), CsvCell(family), rewrite.slice, rewrite.bytes, time(rewrite.purged_through),
      time(rewrite.asked), time(rewrite.started), time(rewrite.finished), rewrite.refusals);
}

}  // namespace neap::schedule
