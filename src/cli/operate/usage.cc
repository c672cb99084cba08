// cli/operate/usage.cc: `neap usage`, what each tenant has used, for billing.
#include "admin/usage.h"

#include <absl/time/civil_time.h>

#include "cli/commands.h"
#include "cli/operate/operating.h"

namespace neap::cli {
namespace {

using host::Day;

Result<Day> ParseDay(std::string_view flag, const std::string& text, Instant now) {
  if (const Result<Duration> ago = ParseDuration(text)) return host::DayOf(now - *ago);
  if (absl::CivilDay day;
      absl::ParseCivilTime(text, &day) && day.year() >= 1970 && day.year() < 10'000)
    return day - absl::CivilDay(1970);
  return Fail(ErrorKind::kInvalid, "{} takes a date such as 2027-01-31, or an age such as 30d",
              flag);
}

struct UsageOptions : OperatingOptions {
  std::string since = "30d";
  std::optional<std::string> until;
  bool csv = false;
  bool accept_loss = false;

  [[nodiscard]] Result<> Check() const {
    NEAP_TRY(ParseDay("--since", since, {}));
    if (until) NEAP_TRY(ParseDay("--until", *until, {}));
    return {};
  }
};

std::string DateOf(Day day) {
  return absl::FormatCivilTime(absl::CivilDay(1970) + static_cast<std::int64_t>(day));
}

std::string IdOf(const host::UsageRow& row) {
  return fmt::format("{:016x}", static_cast<std::uint64_t>(row.id));
}

Json RowsJson(const std::vector<host::UsageRow>& rows) {
  Json json = Json::array();
  for (const host::UsageRow& row : rows) {
    json.push_back({{"name", row.name},
                    {"id", IdOf(row)},
                    {"requests", row.usage.requests},
                    {"received_bytes", row.usage.received_bytes},
                    {"sent_bytes", row.usage.sent_bytes},
                    {"stored_byte_hours", row.usage.stored_byte_hours},
                    {"pool_bytes", row.usage.pool_bytes}});
  }
  return json;
}

std::string RowsCsv(const std::vector<host::UsageRow>& rows) {
  Table table({"name", "id", "requests", "received_bytes", "sent_bytes", "stored_byte_hours",
               "pool_bytes"});
  for (const host::UsageRow& row : rows) {
    const auto& [requests, received, sent, stored, pool] = row.usage;
    table.Add({row.name, IdOf(row), std::to_string(requests), std::to_string(received),
               std::to_string(sent), fmt::format("{:.0f}", stored), std::to_string(pool)});
  }
  return table.Csv();
}

std::string RowsText(const std::vector<host::UsageRow>& rows) {
  Table table({"NAME", "REQUESTS", "IN", "OUT", "STORED GIB-HOURS", "POOL WORK"});
  for (const host::UsageRow& row : rows) {
    const auto& [requests, received, sent, stored, pool] = row.usage;
    table.Add({row.name, std::to_string(requests), FormatSize(received), FormatSize(sent),
               fmt::format("{:.3f}", stored / kGiB), FormatSize(pool)});
  }
  return table.Text();
}

Task<Result<Outcome>> Usage(admin::Cluster& cluster, const UsageOptions& options) {
  const Instant now = cluster.runtime().WallTime();
  NEAP_CO_LET(const Day first, ParseDay("--since", options.since, now));
  NEAP_CO_LET(const Day end, options.until ? ParseDay("--until", *options.until, now) : UINT64_MAX);
  if (end <= first) co_return Fail(ErrorKind::kInvalid, "--until must be a later day than --since");
  NEAP_CO_TRY(co_await admin::MeetHosts(cluster));
  NEAP_CO_LET(const admin::FleetUsage usage,
              co_await admin::SumUsage(cluster, first, end, options.accept_loss));
  std::vector<std::string> lost_days;
  std::ranges::transform(usage.lost_days, std::back_inserter(lost_days), DateOf);
  if (!lost_days.empty()) fmt::print(stderr, "Some usage is lost, of {}.\n", Join(lost_days));
  if (!usage.checked)
    fmt::print(stderr,
               "Whether any usage is lost is unknown: that needs the catalog, at format 7.\n");
  if (!usage.missing_hosts.empty()) {
    fmt::print(stderr, "The last minute on {} may be missing: no answer.\n",
               Join(usage.missing_hosts));
  }
  if (options.json) {
    co_return Outcome{{{"since", DateOf(first)},
                       {"until", options.until ? Json(DateOf(end)) : Json()},
                       {"databases", RowsJson(usage.rows)},
                       {"missing_hosts", usage.missing_hosts},
                       {"lost_days", usage.checked ? Json(lost_days) : Json()}}};
  }
  if (options.csv) co_return Outcome{.text = RowsCsv(usage.rows)};
  co_return Outcome{.text = fmt::format("From the start of {} until {}, in UTC.\n{}", DateOf(first),
                                        options.until ? "that of " + DateOf(end) : "now",
                                        RowsText(usage.rows))};
}

}  // namespace

void AddUsageCommand(CLI::App& neap) {
  auto [command, options] = AddOperation(
      neap, "usage", "Show what each tenant has used, for billing", Usage, Needs::kNothing);
  command.add_option("--since", options.since, "From the start of this day, in UTC")
      ->type_name("DATE|AGE")
      ->default_str(options.since);
  command.add_option("--until", options.until, "Up to the start of this day; otherwise up to now")
      ->type_name("DATE|AGE");
  command.add_flag("--csv", options.csv, "Print it as CSV")->excludes("--json");
  command.add_flag("--accept-loss", options.accept_loss, "Show what is left if some is lost");
}

}  // namespace neap::cli
