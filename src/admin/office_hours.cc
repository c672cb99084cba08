#include "admin/office_hours.h"

#include <map>

#include "base/units.h"

namespace neap::admin {

Result<> CheckInterval(const std::optional<schedule::OfficeHours>& hours, Duration interval,
                       std::string_view whose) {
  if (!hours) return {};
  NEAP_LET(const auto clock, schedule::PoolClock::For(*hours));
  if (schedule::Timeline(interval, &clock).keeps_hours()) return {};
  return Fail(ErrorKind::kInvalid,
              "a pool that is {} can't keep the deadlines of {}, whose interval is {}: the hours "
              "could take up over half of it. Lengthen the interval, or shorten the hours",
              Describe(*hours), whose, FormatDuration(interval));
}

Task<Result<>> CheckOfficeHours(Cluster& cluster, schedule::OfficeHours hours,
                                std::optional<double> fullness) {
  NEAP_CO_LET(const auto clock, schedule::PoolClock::For(hours));
  NEAP_CO_LET(const auto records,
              co_await cluster.Persevere([&] { return cluster.catalog().List(); }));
  std::map<Duration, std::string> intervals;
  for (const catalog::Database& record : records) {
    if (!record.dropped)
      intervals.try_emplace(record.settings.interval, fmt::format("'{}'", record.name));
  }
  intervals.try_emplace(cluster.directory().settings().defaults.interval, "a new database");
  for (const auto& [interval, whose] : intervals)
    NEAP_CO_TRY(CheckInterval(hours, interval, whose));

  const double needed = fullness.value_or(0) * clock.full_speed();
  if (needed <= 1) co_return {};
  co_return Fail(ErrorKind::kInvalid,
                 "a pool that is {} can't keep the deadlines: it is {:.0f}% full now, and would be "
                 "{:.0f}% full outside those hours. Add workers first, or shorten the hours",
                 Describe(hours), 100 * fullness.value_or(0), 100 * needed);
}

}  // namespace neap::admin
