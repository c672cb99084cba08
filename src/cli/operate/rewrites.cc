// cli/operate/rewrites.cc: `neap rewrites`, the record of recent periodic rewrites.
#include "admin/rewrites.h"

#include "admin/survey.h"
#include "cli/commands.h"
#include "cli/export.h"
#include "cli/operate/operating.h"

namespace neap::cli {
namespace {

struct RewritesOptions : OperatingOptions {
  std::string db;
  std::string events;
  std::optional<double> since;
};

// The measures by interval, under the simulator's names.
Result<Json> ByInterval(const std::vector<host::RecordedRewrite>& rows, const admin::Survey& survey,
                        Instant since) {
  constexpr std::int64_t kMostIntervals = 1000;
  const Duration interval =
      rows.empty() ? survey.settings.defaults.interval : rows.back().rewrite.interval;
  const std::int64_t intervals = (survey.taken - since) / interval + 1;
  if (since > survey.taken || intervals > kMostIntervals) {
    return Fail(ErrorKind::kInvalid, "--since must be within the last {} intervals",
                kMostIntervals);
  }
  schedule::Measures measures({since, interval, static_cast<std::size_t>(intervals)},
                              static_cast<double>(survey.settings.worker_bytes_per_s));
  for (const host::RecordedRewrite& row : rows) measures.Add(row.rewrite);
  return Json{{"interval_s", ToSeconds(interval)},
              {"waste", measures.waste()},
              {"lateness", measures.lateness()},
              {"demand", measures.demand()}};
}

struct Totals : schedule::Totals {
  void Add(const schedule::Rewrite& rewrite) {
    schedule::Totals::Add(rewrite);
    since = std::min(since.value_or(rewrite.asked), rewrite.asked);
  }

  std::optional<Instant> since;
};

Outcome Describe(const Totals& totals, const std::vector<NodeName>& missing, Instant now) {
  Outcome outcome{{{"first_ask", TimeJson(totals.since)},
                   {"rewrites", totals.rewrites},
                   {"bytes", totals.bytes},
                   {"mean_waste", totals.waste()},
                   {"worst_lateness_s", ToSeconds(totals.lateness)},
                   {"refusals", totals.refusals},
                   {"missing_hosts", missing}},
                  "No periodic rewrites are on record.\n"};
  if (totals.since) {
    outcome.text = fmt::format("{} of {} since {}.\nWaste {:.1f}%, worst lateness {}, {}.\n",
                               Count(totals.rewrites, "periodic rewrite"), FormatSize(totals.bytes),
                               TimeText(totals.since, now), totals.waste() * 100,
                               FormatDuration(totals.lateness), Count(totals.refusals, "refusal"));
  }
  if (!missing.empty()) {
    outcome.text += fmt::format("Those led by {} are missing: no answer.\n", Join(missing));
  }
  return outcome;
}

Task<Result<Outcome>> Rewrites(admin::Cluster& cluster, const RewritesOptions& options) {
  const admin::Survey survey = co_await admin::SurveyNodes(cluster);
  NEAP_CO_TRY(admin::CheckAnyAnswer(survey));
  Export events;
  NEAP_CO_TRY(events.Open(options.events));

  const Instant since = Instant{} + Scale(1s, options.since.value_or(0));
  Totals totals;
  std::vector<host::RecordedRewrite> rows;
  const auto add = [&](const host::RecordedRewrite& row) {
    if (row.rewrite.finished < since) return;
    totals.Add(row.rewrite);
    if (events.wanted() || options.since) rows.push_back(row);
  };
  NEAP_CO_LET(const auto missing, co_await admin::VisitRewrites(cluster, options.db, add));
  if (!options.db.empty() && totals.rewrites == 0 && survey.catalog) {
    NEAP_CO_TRY(co_await cluster.Find(options.db));
  }

  // In the simulator's order.
  std::ranges::sort(rows, {}, [](const auto& row) { return row.rewrite.finished; });
  events.Write(schedule::kCsvHeader);
  for (const host::RecordedRewrite& row : rows) {
    std::string line;
    AppendCsvRow(line, row.db, row.family, row.rewrite);
    events.Write(line);
  }
  NEAP_CO_TRY(events.Close());
  Outcome outcome = Describe(totals, missing, survey.taken);
  if (options.since && options.json) {
    NEAP_CO_LET(const Json by_interval, ByInterval(rows, survey, since));
    outcome.json.update(by_interval);
  }
  co_return outcome;
}

}  // namespace

void AddRewritesCommand(CLI::App& neap) {
  auto [command, options] =
      AddOperation(neap, "rewrites", "Show the periodic rewrites of the last 12 intervals or more",
                   Rewrites, Needs::kNothing);
  command.add_option("--db", options.db, "Only this database's")->type_name("NAME");
  AddPath(command, "--events", options.events, "Write a row for each, as the simulator does")
      ->type_name("FILE.csv");
  command
      .add_option("--since", options.since,
                  "Only those since then; --json adds demand, waste and lateness by interval")
      ->type_name("UNIX_SECONDS")
      ->check(CLI::Range(0.0, 1e11));
}

}  // namespace neap::cli
