#include "cli/operate/purges.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/archiving.h"
#include "admin/partitions.h"
#include "admin/proof.h"
#include "admin/sight.h"
#include "admin/strays.h"
#include "cli/commands.h"

namespace neap::cli {
namespace {

using admin::DatabaseView;

struct Row {
  const DatabaseView* view;  // Of the partition that is worst off.
  std::string state;
  std::optional<Duration> late_by;  // Absent if that is unknown.
  std::string why;
  purge::Elsewhere elsewhere;
  std::vector<NodeName> away = view->away;
  admin::WholeView whole;
  std::vector<purge::Archived> archived;  // Of its own partitions.

  [[nodiscard]] std::string name() const {
    return std::string(catalog::WholeName(view->record.name));
  }
  [[nodiscard]] bool ArchiveLate() const {
    return std::ranges::any_of(archived, [](const auto& one) { return one.late_by > 0s; });
  }
  [[nodiscard]] bool MayBeLate() const {
    const auto unknown = [](const auto& one) { return one.bound.through == purge::kUnknown; };
    return late_by != Duration::zero() || ArchiveLate() || std::ranges::any_of(archived, unknown);
  }
  // Absent if it may lie anywhere but on its hosts and in its own archive.
  [[nodiscard]] std::optional<Instant> EveryCopyThrough() const {
    const auto held = [](const DatabaseView* one) { return purge::Lingers(one->record); };
    const bool only_archived = !archived.empty() && std::ranges::none_of(whole.partitions, held);
    Instant through = only_archived ? Instant::max() : whole.PurgedThrough();
    for (const purge::Archived& one : archived) through = std::min(through, one.through);
    if (through == purge::kUnknown || elsewhere.Clauses().size() > archived.size())
      return std::nullopt;
    return through;
  }
  [[nodiscard]] Duration interval() const { return view->record.settings.interval; }
};

Row RowOf(const DatabaseView& view, const purge::Kinship& kinship, const admin::Strays& strays,
          bool catalog_read) {
  const purge::Account account = view.Account();
  Row row{&view, "on time", account.Overdue(), "", kinship.Of(view.record)};
  if (account.InDoubt()) row.late_by.reset();
  const Instant requested = view.record.settings.purge_before;
  if (view.record.dropped) {
    row.state = "dropped";
    row.why = view.WhyNotPurged(Instant::max());
  } else if (catalog_read && !view.in_catalog) {
    row.state = strays.SetAside(view) ? "set aside" : "frozen";
    if (row.late_by == Duration::zero()) row.late_by.reset();
    const auto [kind, why] = strays.Judge(view);
    row.why = fmt::format("the catalog lacks it{}{}. ", why.empty() ? "" : ": ", why);
    if (kind == admin::Verdict::Kind::kDisowned) row.why += admin::MayBeLive(row.name()) + ". ";
    row.why += strays.SetAside(view)
                   ? fmt::format("`neap db drop {} --set-aside` erases it", row.name())
                   : "Run `neap catalog rebuild`";
  } else if (row.late_by != Duration::zero()) {
    row.state = row.late_by ? "late" : "unknown";
    row.why = view.WhyOverdue();
  } else if (!account.Behind(requested).empty()) {
    row.state = "purging";
    row.why = view.WhyNotPurged(requested);
  } else if (!view.away.empty()) {
    row.why = fmt::format("{} cannot purge while away", Join(view.away));
  } else {
    row.why = row.elsewhere.empty() ? view.why_unknown : view.WhyUnmeasured();
  }
  return row;
}

// The latest come first, then those that may be late, and then any with something to tell.
auto Gravity(const Row& row) {
  return std::tuple(row.late_by.value_or(1us), row.state != "on time", !row.why.empty());
}

Row RowOf(const admin::WholeView& whole, const purge::Kinship& kinship, const admin::Strays& strays,
          bool catalog_read) {
  Row row = RowOf(whole.front(), kinship, strays, catalog_read);
  for (const DatabaseView* view : std::span(whole.partitions).subspan(1)) {
    Row other = RowOf(*view, kinship, strays, catalog_read);
    if (Gravity(other) > Gravity(row)) std::swap(row, other);
    row.elsewhere.Add(other.elsewhere);
    for (const NodeName& host : other.away) {
      if (std::ranges::count(row.away, host) == 0) row.away.push_back(host);
    }
  }
  row.whole = whole;
  row.why = AboutPartition(*row.view, std::move(row.why));
  if (whole.PartlyUnseen() && row.late_by == Duration::zero()) {
    row.state = "unknown";
    row.late_by.reset();
    row.why = whole.WhyIncomplete();
  }
  for (const std::string& clause : row.elsewhere.Clauses()) {
    row.why += (row.why.empty() ? "" : "; ") + clause;
  }
  for (const DatabaseView* view : whole.partitions) {
    const auto& all = row.elsewhere.archived;
    const auto own = std::ranges::find(all, view->record.id, &purge::Archived::id);
    if (own != all.end()) row.archived.push_back(*own);
  }
  if (!row.archived.empty()) {
    if (row.state == "on time" && row.MayBeLate())
      row.state = row.ArchiveLate() ? "archive late" : "archive unknown";
    if (const std::optional<Instant> through = row.EveryCopyThrough())
      row.why +=
          fmt::format("; what was deleted before {} has left every copy", FormatTime(*through));
  }
  return row;
}

Json AsJson(const std::vector<Row>& rows) {
  Json json = Json::array();
  for (const Row& row : rows) {
    json.push_back(WithPurged({{"name", row.name()},
                               {"state", row.state},
                               {"every_copy_through", TimeJson(row.EveryCopyThrough())},
                               {"interval_s", ToSeconds(row.interval())},
                               {"late_by_s", row.late_by ? Json(ToSeconds(*row.late_by)) : Json()},
                               {"away", row.away},
                               {"why", row.why},
                               {"elsewhere", ElsewhereJson(row.elsewhere)}},
                              row.whole));
  }
  return json;
}

std::string AsCsv(const std::vector<Row>& rows) {
  Table table({"name", "state", "purged_through", "interval_s", "late_by_s", "away", "why",
               "last_proved_at", "last_proved_through"});
  const auto cell = [](Instant time) {
    return time == purge::kUnknown ? "" : fmt::to_string(ToUnixSeconds(time));
  };
  for (const Row& row : rows) {
    const catalog::PurgeProof last = row.whole.LastProved().value_or(catalog::PurgeProof{});
    table.Add({row.name(), row.state, cell(row.whole.PurgedThrough()),
               fmt::to_string(ToSeconds(row.interval())),
               row.late_by ? fmt::to_string(ToSeconds(*row.late_by)) : "",
               fmt::to_string(fmt::join(row.away, " ")), row.why, cell(last.at),
               cell(last.purged_through)});
  }
  return table.Csv();
}

std::string AsText(const std::vector<Row>& rows) {
  Table table({"NAME", "STATE", "PURGED THROUGH", "INTERVAL", "LATE BY", "WHY"});
  for (const Row& row : rows) {
    std::string late_by = row.late_by ? "-" : "unknown";
    if (row.late_by > Duration::zero()) late_by = FormatDuration(*row.late_by);
    table.Add({row.name(), row.state, PurgedText(row.whole), FormatDuration(row.interval()),
               std::move(late_by), row.why});
  }
  const std::string_view remark = rows.empty() ? "" : ClockRemark(*rows.front().view);
  return table.Text() + (remark.empty() ? "" : fmt::format("\nThe times are{}.\n", remark));
}

Task<Result<Outcome>> Purges(admin::Cluster& cluster, const PurgesOptions& options) {
  admin::Survey survey = co_await admin::SurveyFleet(cluster);
  NEAP_CO_TRY(admin::CheckAnyAnswer(survey));
  survey = co_await admin::Prove(cluster, std::move(survey));
  NEAP_CO_LET(purge::Kinship kinship, co_await admin::TraceKinship(cluster, survey));
  co_await admin::AddArchived(cluster, survey, kinship);
  Outcome outcome = PurgesOf(survey, kinship, options);
  outcome.result = WarnIfPartial(survey);
  if (const std::string removed = admin::RemovedUnheard(survey); !removed.empty())
    fmt::print(stderr, "This list may be incomplete: {}.\n", removed);
  co_return outcome;
}

}  // namespace

Outcome PurgesOf(const admin::Survey& survey, const purge::Kinship& kinship,
                 const PurgesOptions& options) {
  std::vector<DatabaseView> views = survey.databases;
  for (const catalog::Database& record : survey.erased) {
    if (kinship.IsArchived(record.id)) views.emplace_back(record, true, survey.taken);
  }
  std::set<DbId> replaced;
  for (const catalog::Database& record : admin::AllRecords(survey)) {
    if (record.archiving.replaced_by) replaced.insert(record.id);
  }
  const admin::Strays strays(survey);
  std::vector<Row> rows;
  for (const admin::WholeView& database : Wholes(views)) {
    Row row = RowOf(database, kinship, strays, survey.catalog.has_value());
    // The row of its heir names what is left of it.
    if (replaced.contains(WholeId(row.view->record))) {
      if (!row.MayBeLate()) continue;
      row.state = "replaced";
    }
    if (!options.only_late || row.MayBeLate()) rows.push_back(std::move(row));
  }
  // The latest come first, and then those that may be late.
  std::ranges::sort(rows, {}, [](const Row& row) {
    return std::pair<Duration, std::string_view>(-row.late_by.value_or(1us),
                                                 catalog::WholeName(row.view->record.name));
  });
  if (options.json) return {.json = AsJson(rows)};
  return {.text = options.csv ? AsCsv(rows) : AsText(rows)};
}

void AddPurgesCommand(CLI::App& neap) {
  auto [command, options] =
      AddOperation(neap, "purges", "Report how far each database's deletions have been purged",
                   Purges, Needs::kNothing);
  command.add_flag("--csv", options.csv, "Print the report as CSV")->excludes("--json");
  command.add_flag("--late", options.only_late, "Only the databases that are late, or may be");
}

}  // namespace neap::cli
