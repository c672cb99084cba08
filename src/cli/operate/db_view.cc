// cli/operate/db_view.cc: `neap db list` and `neap db show`.
#include "admin/live_import.h"
#include "admin/new_children.h"
#include "admin/partitions.h"
#include "admin/proof.h"
#include "admin/survey.h"
#include "admin/usage.h"
#include "admin/waiting.h"
#include "cli/commands.h"
#include "cli/operate/operating.h"
#include "schedule/steering.h"

namespace neap::cli {
namespace {

using admin::DatabaseView;
using admin::WholeView;

constexpr const char* kOneClock = "one machine's, which no other has checked";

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

// One partition of a rewind's copy serves, though the whole takes no login.
bool Serves(const DatabaseView& view) {
  return view.record.partition ? view.serving() : WholeView{{&view}}.serving();
}

std::string WhyNotServing(const DatabaseView& view) {
  return view.record.partition ? view.WhyNotServing() : WholeView{{&view}}.WhyNotServing();
}

std::string State(const DatabaseView& view) {
  if (!Serves(view)) return "unavailable";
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
  const std::string outstanding =
      view.serving() && !Serves(view) ? WhyNotServing(view) : admin::Outstanding(view);
  Table table({"name", record.name});
  table.Add({"state", State(view) + (outstanding.empty() ? "" : ": " + outstanding)});
  if (view.engine() != nullptr && !view.engine()->why_slowed.empty()) {
    table.Add({"writes", view.engine()->why_slowed});
  }
  if (record.live_import) table.Add({"import", admin::DescribeImport(*record.live_import)});
  table.Add({"primary", fmt::format("{} (epoch {}{})",
                                    record.config.primary.empty() ? "-" : record.config.primary,
                                    record.config.epoch, record.pinned ? ", pinned" : "")});
  table.Add({"bytes", fmt::format("{} ({} unflushed)", SizeText(view.TotalBytes()),
                                  SizeText(view.UnflushedBytes()))});
  table.Add({"purged through", PurgedText(view).append(ClockRemark(view))});
  if (const std::string why = WhyUnknown(view); !why.empty()) table.Add({"why unknown", why});
  if (view.on_one_machine) table.Add({"clock", kOneClock});
  if (view.Overdue() > Duration::zero()) {
    table.Add(
        {"late by", fmt::format("{}: {}", FormatDuration(view.Overdue()), view.WhyOverdue())});
  }
  AddSettingsRows(table, record.settings);
  return table.Text();
}

std::string RetentionText(const engine::Settings& settings) {
  std::string text;
  for (const std::string& family : settings.families) {
    const auto [default_ttl, max_ttl, old_expiries] = settings.RetentionOf(family);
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

std::string FamiliesText(const DatabaseView& view) {
  Table table({"FAMILY", "SELECT", "PHASE", "IN FILES", "SLICES", "NEXT REWRITE"});
  std::size_t number = 0;
  for (const engine::FamilyReport& family : Families(view)) {
    const bool hidden = family.name == engine::kHiddenFamilyName;
    Table::Row row{family.name, hidden ? "-" : std::to_string(number++),
                   fmt::format("{:.4f}", family.phase)};
    if (view.engine() != nullptr) {
      row.insert(row.end(), {FormatSize(family.bytes), std::to_string(family.slices),
                             TimeText(family.next_rewrite, view.asked)});
    }
    table.Add(std::move(row));
  }
  return table.Text() + RetentionText(view.record.settings);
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

std::string State(const WholeView& whole) {
  if (!whole.serving()) return "unavailable";
  std::string worst = "serving";
  for (const DatabaseView* view : WithSlots(whole)) {
    if (worst != "degraded" && State(*view) != "serving") worst = State(*view);
  }
  return worst;
}

std::vector<std::pair<HashSlot, HashSlot>> SlotsOf(const WholeView& whole,
                                                   const DatabaseView& view) {
  const std::optional<catalog::Partitioning>& map = whole.front().record.partitioning;
  const std::uint32_t number = PartitionNumber(view.record);
  const SlotSet slots = map && number < map->slots.size()
                            ? map->slots[number]
                            : view.record.settings.first_slots.value_or(SlotSet{});
  std::vector<std::pair<HashSlot, HashSlot>> pairs;
  pairs.reserve(slots.ranges.size());
  for (const auto [first, last] : slots.ranges) pairs.emplace_back(first, last);
  return pairs;
}

// A partitioned database has no primary and no phases of its own. Its hosts are those of any
// partition.
Json BriefJson(const WholeView& whole) {
  Json json = BriefJson(whole.front());
  if (!whole.partitioned()) return json;
  std::set<NodeName> members;
  std::set<NodeName> in_sync;
  for (const DatabaseView* view : whole.partitions) {
    std::ranges::copy(Members(view->record), std::inserter(members, members.end()));
    in_sync.insert(view->record.config.in_sync.begin(), view->record.config.in_sync.end());
    Json& one = json["partitions"].emplace_back(BriefJson(*view));
    one["name"] = catalog::PartitionName(whole.name(), PartitionNumber(view->record));
    one["slots"] = SlotsOf(whole, *view);
  }
  const std::optional<std::uint64_t> bytes = whole.TotalBytes();
  const std::optional<std::uint64_t> unflushed = whole.UnflushedBytes();
  json.update({{"name", whole.name()},
               {"phases", Json::object()},
               {"state", State(whole)},
               {"primary", Json()},
               {"replicas", members},
               {"in_sync", in_sync},
               {"bytes", bytes ? Json(*bytes) : Json()},
               {"unflushed_bytes", unflushed ? Json(*unflushed) : Json()}});
  return WithPurged(std::move(json), whole);
}

// Adds one partition's figures for a family to those of the whole. What is unknown stays so.
void AddFamily(Json& sum, const Json& one) {
  if (sum.is_null()) {
    sum = one;
  } else {
    for (const char* figure : {"bytes", "slices", "runs"}) {
      const bool known = !sum[figure].is_null() && !one[figure].is_null();
      sum[figure] = known
                        ? Json(sum[figure].get<std::uint64_t>() + one[figure].get<std::uint64_t>())
                        : Json();
    }
    const Json& next = one["next_rewrite"];
    if (!next.is_null() && (sum["next_rewrite"].is_null() || next < sum["next_rewrite"]))
      sum["next_rewrite"] = next;
  }
  sum["phase"] = Json();
}

std::string PartitionedText(const WholeView& whole) {
  const engine::Settings settings = WholeSettings(whole.front().record);
  Table summary({"name", whole.name()});
  summary.Add({"state", State(whole) + (whole.serving() ? "" : ": " + whole.WhyNotServing())});
  summary.Add({"bytes", fmt::format("{} ({} unflushed)", SizeText(whole.TotalBytes()),
                                    SizeText(whole.UnflushedBytes()))});
  summary.Add({"purged through", PurgedText(whole).append(ClockRemark(whole.front()))});
  if (const std::string why = whole.WhyUnknown(); !why.empty()) summary.Add({"why unknown", why});
  if (whole.front().on_one_machine) summary.Add({"clock", kOneClock});
  summary.Add({"families", Join(settings.families)});
  AddSettingsRows(summary, settings);
  Table table({"PARTITION", "SLOTS", "STATE", "PRIMARY", "IN SYNC", "BYTES"});
  for (const DatabaseView* view : whole.partitions) {
    std::vector<std::string> slots;
    for (const auto& [first, last] : SlotsOf(whole, *view))
      slots.push_back(fmt::format("{}-{}", first, last));
    table.Add({catalog::PartitionName(whole.name(), PartitionNumber(view->record)), Join(slots),
               State(*view), view->record.config.primary, Join(view->record.config.in_sync),
               SizeText(view->TotalBytes())});
  }
  return summary.Text() + RetentionText(settings) + "\n" + table.Text();
}

struct ShowOptions : OperatingOptions {
  std::string name;
};

// As in `neap usage`. Empty if that takes the catalog, which does not answer.
Task<std::string> IdText(admin::Cluster& cluster, catalog::Database record) {
  const Result<DbId> id = co_await io::WithTimeout(cluster.runtime(), admin::kQuickCall,
                                                   admin::TenantId(cluster, std::move(record)));
  co_return id ? fmt::format("{:016x}", static_cast<std::uint64_t>(*id)) : "";
}

Task<Result<Outcome>> Show(admin::Cluster& cluster, const ShowOptions& options) {
  NEAP_CO_LET(auto views, co_await admin::SurveyPartitions(cluster, options.name));
  views = co_await admin::Prove(cluster, std::move(views));
  const DatabaseView& view = views.front();
  const std::string id = co_await IdText(cluster, view.record);
  Outcome outcome;
  if (view.record.partition && !catalog::NumberInName(options.name)) {
    const WholeView whole = Wholes(views).front();
    outcome = {DatabaseJson(whole), PartitionedText(whole)};
  } else {
    outcome = {DatabaseJson(view),
               fmt::format("{}\n{}\n{}", SummaryText(view), FamiliesText(view), HoldersText(view))};
  }
  outcome.json["id"] = id.empty() ? Json() : Json(id);
  if (!id.empty()) outcome.text += fmt::format("\nIts id is {}.\n", id);
  co_return outcome;
}

Task<Result<Outcome>> List(admin::Cluster& cluster, const OperatingOptions& options) {
  admin::Survey survey = co_await admin::SurveyFleet(cluster);
  NEAP_CO_TRY(admin::CheckAnyAnswer(survey));
  // The table omits the figure.
  if (options.json) survey = co_await admin::Prove(cluster, std::move(survey));
  Json json = Json::array();
  Table table({"NAME", "STATE", "PRIMARY", "IN SYNC", "BYTES", "INTERVAL"});
  for (const WholeView& whole : Wholes(survey.databases)) {
    const DatabaseView& view = whole.front();
    const catalog::Database& record = view.record;
    if (whole.dropped()) continue;
    if (options.json) {
      json.push_back(BriefJson(whole));
    } else if (whole.partitioned()) {
      table.Add({whole.name(), State(whole), Count(whole.partitions.size(), "partition"), "-",
                 SizeText(whole.TotalBytes()), FormatDuration(record.settings.interval)});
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
  json.update({{"why_unavailable", Serves(view) ? Json() : Json(WhyNotServing(view))},
               {"epoch", view.record.config.epoch},
               {"wanted", view.record.wanted},
               {"pinned", view.record.pinned},
               {"created", TimeJson(view.record.created)},
               {"slice_bytes", settings.slice_bytes},
               {"compression", FormatCompression(settings.compression)},
               {"max_bytes", settings.max_bytes},
               {"max_ops", settings.max_operations_per_s}});
  if (const auto& live = view.record.live_import) {
    json["import"] = {{"source", live->source.address},
                      {"stopped", live->stopped},
                      {"trouble", live->trouble.empty() ? Json() : Json(live->trouble)}};
  }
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

Json DatabaseJson(const WholeView& whole) {
  Json json = DatabaseJson(whole.front());
  if (!whole.partitioned()) return json;
  const engine::Settings settings = WholeSettings(whole.front().record);
  json.update(BriefJson(whole));
  json.update({{"why_unavailable", whole.serving() ? Json() : Json(whole.WhyNotServing())},
               {"epoch", Json()},
               {"max_bytes", settings.max_bytes},
               {"max_ops", settings.max_operations_per_s},
               {"families", Json::array()}});
  // Each partition has its own.
  for (const char* key :
       {"wanted", "pinned", "members", "holders", "removed_hosts", "former_folders"})
    json.erase(key);
  for (std::size_t i = 0; i < whole.partitions.size(); ++i) {
    Json one = DatabaseJson(*whole.partitions[i]);
    for (std::size_t family = 0; family < one["families"].size(); ++family)
      AddFamily(json["families"][family], one["families"][family]);
    if (one.contains("members")) AddFamily(json["members"], one["members"]);
    one.erase("name");
    json["partitions"][i].update(one);
  }
  return json;
}

Task<Result<Outcome>> Done(admin::Cluster& cluster, catalog::Database record,
                           std::string sentence) {
  if (record.partition) {
    NEAP_CO_LET(auto views, co_await admin::SurveyPartitions(
                                cluster, std::string(catalog::WholeName(record.name))));
    views = co_await admin::Prove(cluster, std::move(views));
    co_return Outcome{DatabaseJson(Wholes(views).front()), sentence + "\n"};
  }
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
