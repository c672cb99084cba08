// cli/operate/db_view.cc: `neap db list` and `neap db show`.
#include "admin/proof.h"
#include "admin/survey.h"
#include "admin/waiting.h"
#include "cli/commands.h"
#include "cli/operate/operating.h"
#include "schedule/steering.h"

namespace neap::cli {
namespace {

using admin::DatabaseView;

// Only a primary knows more than the names and phases.
std::vector<engine::FamilyReport> Families(const DatabaseView& view) {
  if (view.engine() != nullptr) return view.engine()->families;
  std::vector<engine::FamilyReport> families;
  const engine::Settings& settings = view.record.settings;
  families.reserve(settings.families.size());
  for (const std::string& name : settings.families) {
    families.push_back({.name = name, .phase = schedule::Phase(settings.identity, name)});
  }
  return families;
}

std::string State(const DatabaseView& view) {
  if (!view.serving()) return "unavailable";
  if (view.LiveCopies() < view.record.wanted.size()) return "degraded";
  return Settled(view.record) ? "serving" : "moving";
}

std::string RoleOf(const DatabaseView& view, const NodeName& host) {
  if (std::ranges::count(view.away, host) > 0) return "away";
  if (!IsMember(view.record, host)) return "erasing";
  if (host == view.record.config.primary) return "primary";
  return std::ranges::count(view.record.config.in_sync, host) > 0 ? "backup" : "catching up";
}

std::string SizeText(std::optional<std::uint64_t> bytes) {
  return bytes ? FormatSize(*bytes) : "unknown";
}

std::string SummaryText(const DatabaseView& view) {
  const catalog::Database& record = view.record;
  const std::string outstanding = admin::Outstanding(view);
  Table table({"name", record.name});
  table.Add({"state", State(view) + (outstanding.empty() ? "" : ": " + outstanding)});
  if (view.engine() != nullptr && !view.engine()->why_slowed.empty()) {
    table.Add({"writes", view.engine()->why_slowed});
  }
  table.Add({"primary", fmt::format("{} (epoch {}{})",
                                    record.config.primary.empty() ? "-" : record.config.primary,
                                    record.config.epoch, record.pinned ? ", pinned" : "")});
  table.Add({"bytes", fmt::format("{} ({} unflushed)", SizeText(view.TotalBytes()),
                                  SizeText(view.UnflushedBytes()))});
  table.Add({"purged through", PurgedText(view).append(ClockRemark(view))});
  if (!view.why_unknown.empty()) table.Add({"why unknown", view.why_unknown});
  if (view.Overdue() > Duration::zero()) {
    table.Add(
        {"late by", fmt::format("{}: {}", FormatDuration(view.Overdue()), view.WhyOverdue())});
  }
  AddSettingsRows(table, record.settings);
  return table.Text();
}

std::string FamiliesText(const DatabaseView& view) {
  Table table({"FAMILY", "SELECT", "PHASE", "IN FILES", "SLICES", "NEXT REWRITE"});
  std::size_t number = 0;
  for (const engine::FamilyReport& family : Families(view)) {
    Table::Row row{family.name, std::to_string(number++), fmt::format("{:.4f}", family.phase)};
    if (view.engine() != nullptr) {
      row.insert(row.end(), {FormatSize(family.bytes), std::to_string(family.slices),
                             TimeText(family.next_rewrite, view.asked)});
    }
    table.Add(std::move(row));
  }
  std::string text = table.Text();
  for (const std::string& family : view.record.settings.families) {
    const auto [default_ttl, max_ttl, old_expiries] = view.record.settings.RetentionOf(family);
    if (default_ttl > 0s)
      text += fmt::format("{} has a default TTL of {}.\n", family, FormatDuration(default_ttl));
    if (max_ttl > 0s)
      text += fmt::format("{} has a longest TTL of {}.\n", family, FormatDuration(max_ttl));
    if (old_expiries != table::ExpiryOwner::kUnsaid) {
      text += fmt::format(
          "The old expiries in {} are {}.\n", family,
          old_expiries == table::ExpiryOwner::kFamily ? "the family's" : "the tenant's own");
    }
  }
  return text;
}

std::string HoldersText(const DatabaseView& view) {
  Table table({"HOST", "ROLE", "PURGED THROUGH"});
  const purge::Account account = view.Account();
  for (const catalog::Holder& holder : view.record.holders) {
    const std::string time = TimeText(account.Reached(holder.host), view.asked);
    const bool noted = account.Through(holder.host) != account.Reached(holder.host);
    table.Add({holder.host, RoleOf(view, holder.host), noted ? "last noted: " + time : time});
  }
  for (const catalog::Holder& holder : view.record.removed) {
    table.Add({holder.host,
               purge::FormerFolder::Of(holder) ? "former folder, not wiped" : "removed, not wiped",
               "last noted: " + TimeText(holder.purged_through, view.asked)});
  }
  return table.Text();
}

struct ShowOptions : OperatingOptions {
  std::string name;
};

Task<Result<Outcome>> Show(admin::Cluster& cluster, const ShowOptions& options) {
  NEAP_CO_LET(DatabaseView view, co_await admin::SurveyDatabase(cluster, options.name));
  view = co_await admin::Prove(cluster, std::move(view));
  co_return Outcome{DatabaseJson(view), fmt::format("{}\n{}\n{}", SummaryText(view),
                                                    FamiliesText(view), HoldersText(view))};
}

Json BriefJson(const DatabaseView& view) {
  const catalog::Config& config = view.record.config;
  const std::optional<std::uint64_t> bytes = view.TotalBytes();
  const std::optional<std::uint64_t> unflushed = view.UnflushedBytes();
  Json phases = Json::object();
  for (const engine::FamilyReport& family : Families(view)) phases[family.name] = family.phase;
  return WithPurged({{"name", view.record.name},
                     {"phases", std::move(phases)},
                     {"state", State(view)},
                     {"primary", config.primary.empty() ? Json() : Json(config.primary)},
                     {"replicas", Members(view.record)},
                     {"in_sync", config.in_sync},
                     {"bytes", bytes ? Json(*bytes) : Json()},
                     {"unflushed_bytes", unflushed ? Json(*unflushed) : Json()},
                     {"interval_s", ToSeconds(view.record.settings.interval)}},
                    view);
}

Task<Result<Outcome>> List(admin::Cluster& cluster, const OperatingOptions& options) {
  admin::Survey survey = co_await admin::SurveyFleet(cluster);
  NEAP_CO_TRY(admin::CheckAnyAnswer(survey));
  // The table omits the figure.
  if (options.json) survey = co_await admin::Prove(cluster, std::move(survey));
  Json json = Json::array();
  Table table({"NAME", "STATE", "PRIMARY", "IN SYNC", "BYTES", "INTERVAL"});
  for (const DatabaseView& view : survey.databases) {
    const catalog::Database& record = view.record;
    if (record.dropped) continue;
    if (options.json) {
      json.push_back(BriefJson(view));
    } else {
      table.Add({record.name, State(view), record.config.primary, Join(record.config.in_sync),
                 SizeText(view.TotalBytes()), FormatDuration(record.settings.interval)});
    }
  }
  co_return Outcome{std::move(json), table.Text(), WarnIfPartial(survey)};
}

}  // namespace

Json DatabaseJson(const DatabaseView& view) {
  const engine::Settings& settings = view.record.settings;
  Json json = BriefJson(view);
  json.update({{"why_unavailable", view.serving() ? Json() : Json(view.WhyNotServing())},
               {"epoch", view.record.config.epoch},
               {"wanted", view.record.wanted},
               {"pinned", view.record.pinned},
               {"created", TimeJson(view.record.created)},
               {"slice_bytes", settings.slice_bytes},
               {"compression", FormatCompression(settings.compression)},
               {"max_bytes", settings.max_bytes},
               {"max_ops", settings.max_operations_per_s}});
  for (const engine::FamilyReport& family : Families(view)) {
    const auto if_known = [&](std::uint64_t value) {
      return view.engine() != nullptr ? Json(value) : Json();
    };
    const engine::Retention retention = settings.RetentionOf(family.name);
    json["families"].push_back({{"name", family.name},
                                {"phase", family.phase},
                                {"bytes", if_known(family.bytes)},
                                {"slices", if_known(family.slices)},
                                {"runs", if_known(family.runs)},
                                {"next_rewrite", TimeJson(family.next_rewrite)},
                                {"default_ttl_s", ToSeconds(retention.default_ttl)},
                                {"max_ttl_s", ToSeconds(retention.max_ttl)}});
  }
  const purge::Account account = view.Account();
  if (Json& families = json["families"]; families.size() > settings.families.size()) {
    json["members"] = families.back();  // The hidden family is none of the tenant's.
    families.erase(families.size() - 1);
  }
  json["holders"] = Json::array();
  for (const catalog::Holder& holder : view.record.holders) {
    json["holders"].push_back({{"host", holder.host},
                               {"role", RoleOf(view, holder.host)},
                               {"purged_through", FigureJson(account.Through(holder.host))},
                               {"last_noted", FigureJson(account.Reached(holder.host))}});
  }
  json["removed_hosts"] = Json::array();
  json["former_folders"] = Json::array();
  for (const catalog::Holder& holder : view.record.removed) {
    if (const auto folder = purge::FormerFolder::Of(holder)) {
      json["former_folders"].push_back({{"host", folder->host}, {"id", ToString(folder->id)}});
    } else {
      json["removed_hosts"].push_back(holder.host);
    }
  }
  return json;
}

Task<Result<Outcome>> Done(admin::Cluster& cluster, catalog::Database record,
                           std::string sentence) {
  DatabaseView view = co_await admin::View(cluster, std::move(record));
  view = co_await admin::Prove(cluster, std::move(view));
  co_return Outcome{DatabaseJson(view), sentence + "\n"};
}

void AddDbViewCommands(CLI::App& db) {
  AddOperation(db, "list", "List the databases", List, Needs::kNothing);
  auto [show, options] = AddOperation(
      db, "show", "Show a database's replicas, families and purge state", Show, Needs::kNothing);
  show.add_option("NAME", options.name, "The database")->required();
}

}  // namespace neap::cli
