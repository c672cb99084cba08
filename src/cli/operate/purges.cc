// cli/operate/purges.cc: `neap purges`, the fleet-wide report of how far deletions have been
// purged.
#include <fmt/format.h>

#include "admin/survey.h"
#include "cli/commands.h"
#include "cli/operate/operating.h"

namespace neap::cli {
namespace {

using admin::DatabaseView;

struct PurgesOptions : OperatingOptions {
  bool csv = false;
  bool only_late = false;
};

struct Row {
  std::string name;
  std::string state;
  Instant purged_through{};
  Duration interval{};
  Duration late_by{};
  std::vector<NodeName> away;
  std::string why;
};

Row RowOf(const DatabaseView& view) {
  Row row{view.record.name, "on time", view.PurgedThrough(), view.record.settings.interval,
          view.Overdue(),   view.away};
  const Instant requested = view.record.settings.purge_before;
  if (view.record.dropped) {
    row.state = "dropped";
    row.why = view.WhyNotPurged(Instant::max());
  } else if (row.late_by > Duration::zero()) {
    row.state = "late";
    row.why = view.WhyOverdue();
  } else if (row.purged_through < requested) {
    row.state = "purging";
    row.why = view.WhyNotPurged(requested);
  } else if (!view.away.empty()) {
    row.why = fmt::format("{} cannot purge while away", Join(view.away));
  }
  return row;
}

Json AsJson(const std::vector<Row>& rows) {
  Json json = Json::array();
  for (const Row& row : rows) {
    json.push_back({{"name", row.name},
                    {"state", row.state},
                    {"purged_through", TimeJson(row.purged_through)},
                    {"interval_s", ToSeconds(row.interval)},
                    {"late_by_s", ToSeconds(row.late_by)},
                    {"away", row.away},
                    {"why", row.why}});
  }
  return json;
}

std::string AsCsv(const std::vector<Row>& rows) {
  Table table({"name", "state", "purged_through", "interval_s", "late_by_s", "away", "why"});
  for (const Row& row : rows) {
    table.Add({row.name, row.state, fmt::to_string(ToUnixSeconds(row.purged_through)),
               fmt::to_string(ToSeconds(row.interval)), fmt::to_string(ToSeconds(row.late_by)),
               fmt::to_string(fmt::join(row.away, " ")), row.why});
  }
  return table.Csv();
}

std::string AsText(const std::vector<Row>& rows, Instant now) {
  Table table({"NAME", "STATE", "PURGED THROUGH", "INTERVAL", "LATE BY", "WHY"});
  for (const Row& row : rows) {
    table.Add({row.name, row.state, TimeText(row.purged_through, now), FormatDuration(row.interval),
               row.late_by > Duration::zero() ? FormatDuration(row.late_by) : "-", row.why});
  }
  return table.Text();
}

Task<Result<Outcome>> Purges(admin::Cluster& cluster, const PurgesOptions& options) {
  const admin::Survey survey = co_await admin::SurveyFleet(cluster);
  NEAP_CO_TRY(admin::CheckAnyAnswer(survey));
  std::vector<Row> rows;
  for (const DatabaseView& view : survey.databases) {
    if (!options.only_late || view.Overdue() > Duration::zero()) rows.push_back(RowOf(view));
  }
  std::ranges::sort(rows, [](const Row& a, const Row& b) {
    return std::tie(b.late_by, a.name) < std::tie(a.late_by, b.name);
  });
  if (options.json) co_return Outcome{.json = AsJson(rows)};
  co_return Outcome{.text = options.csv ? AsCsv(rows) : AsText(rows, survey.taken)};
}

}  // namespace

void AddPurgesCommand(CLI::App& neap) {
  auto [command, options] =
      AddOperation(neap, "purges", "Report how far each database's deletions have been purged",
                   Purges, Needs::kNothing);
  command.add_flag("--csv", options.csv, "Print the report as CSV")->excludes("--json");
  command.add_flag("--late", options.only_late, "Only the databases that are late");
}

}  // namespace neap::cli
