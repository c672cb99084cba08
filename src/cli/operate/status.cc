// cli/operate/status.cc: `neap status`, the whole fleet on one screen.
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "cli/commands.h"
#include "cli/operate/insight_output.h"
#include "cli/operate/pool_load.h"
#include "insight/archive.h"
#include "insight/doctor.h"

namespace neap::cli {
namespace {

using insight::Health;
using insight::Purge;
using insight::Trouble;

constexpr std::size_t kMostReasons = 2;
constexpr Duration kWatchPause = 2s;

// For a sum over the databases, some of which may not have been heard from.
std::string AtLeast(const Health& health, const std::string& figure) {
  return health.unmeasured > 0 ? "at least " + figure : figure;
}

std::string DatabasesClause(const Health& health) {
  if (health.databases == 0) return health.complete ? "none yet" : "unknown";
  return fmt::format(
      "{} of {} serving{}{}{}; {}", health.serving(), health.databases,
      health.complete ? "" : ", and others may be out of sight",
      health.degraded > 0 ? fmt::format(", {} short of a copy", health.degraded) : "",
      health.at_quota.empty() ? "" : fmt::format(", {} at quota", health.at_quota.size()),
      health.measured() ? AtLeast(health, FormatSize(health.bytes + health.unflushed_bytes))
                        : "size unknown");
}

std::string PurgeClause(const Health& health) {
  if (health.purge == Purge::kKept)
    return health.databases == 0 ? "no deadlines yet" : "every deadline is being kept";
  if (health.purge == Purge::kAtRisk) return "at risk: " + health.why_at_risk;
  std::vector<std::string> counts;
  if (!health.late.empty()) counts.push_back(fmt::format("{} late", health.late.size()));
  if (!health.catching_up.empty())
    counts.push_back(fmt::format("{} catching up after an outage", health.catching_up.size()));
  return fmt::format("{}; up to {} past the deadline", fmt::join(counts, ", "),
                     FormatDuration(health.most_overdue));
}

std::string BacklogClause(const Health& health) {
  const insight::Backlog& backlog = health.backlog;
  const std::string overdue = FormatSize(backlog.bytes) + " overdue";
  if (!backlog.ends) return fmt::format("{}; no end in sight: {}", overdue, backlog.why_endless);
  if (*backlog.ends < health.time + 1s) return overdue + "; ending now";
  return fmt::format("{}; ends by about {}", overdue, TimeText(backlog.ends, health.time));
}

std::string PoolClause(const Health& health) {
  const insight::PoolHealth& pool = health.pool;
  const std::string need =
      health.measured()
          ? fmt::format("{}its jobs need {}/s",
                        pool.load.crowding > 1 ? "outside office hours " : "",
                        AtLeast(health, FormatSize(pool.load.Total() * pool.load.crowding)))
          : "its load is unknown";
  if (pool.up == 0) return "no worker is up; " + need;
  const std::string paused = pool.paused ? "paused; " : "";
  if (!health.measured()) return paused + need;
  if (!health.fullness()) return paused + need + "; its speed is not yet measured";
  const std::string resting =
      pool.resting > 0 ? fmt::format(", with {} back", Count(pool.resting, "more worker")) : "";
  // The share is of the jobs' usual need, and says nothing of a catch-up.
  const bool busy =
      pool.queued > 0 && std::ceil(pool.slots_in_use) >= static_cast<double>(pool.slots);
  return fmt::format("{}{}{:.0f}% full: {} of {}/s{}", paused,
                     busy ? "every slot is busy now; on average " : "", 100 * *health.fullness(),
                     need, FormatSize(*pool.capacity), resting);
}

std::string CatalogClause(const Health& health) {
  using Member = io::Consensus::Member;
  if (!health.catalog_trouble.empty()) return health.catalog_trouble;
  const std::vector<Member>& members = health.catalog_members;
  if (members.empty()) return "ok";
  const Member& largest = *std::ranges::max_element(members, {}, &Member::file_bytes);
  return fmt::format("ok; {} of {} up, using {} of {}",
                     std::ranges::count(members, true, &Member::up),
                     Count(members.size(), "etcd member"), FormatSize(largest.file_bytes),
                     FormatSize(largest.quota_bytes));
}

std::string ArchiveClause(const archive::Lag& lag, std::size_t unknown, bool on) {
  std::vector<std::string> clauses;
  if (!on) clauses.emplace_back("off");
  if (lag.behind > 0) {
    clauses.push_back(
        fmt::format("{} behind, by up to {}", lag.behind, FormatDuration(lag.oldest_change)));
  }
  if (unknown > 0) clauses.push_back(fmt::format("unknown for {} with no primary", unknown));
  if (lag.late > 0) clauses.push_back(fmt::format("{} late in erasing", lag.late));
  if (!lag.trouble.empty()) clauses.push_back(lag.trouble);
  return clauses.empty() ? "keeping up" : fmt::to_string(fmt::join(clauses, "; "));
}

// Adds its row, if there is an archive.
Json AddArchive(Table& table, const admin::Survey& survey) {
  if (!survey.settings.archive) return {};
  const archive::Lag lag = insight::ArchiveLag(survey);
  const bool on = !survey.settings.archive->state.off_since;
  const std::size_t unknown = insight::CountUnreported(survey);
  table.Add({"Archive", ArchiveClause(lag, unknown, on)});
  return {{"on", on},           {"behind", lag.behind},
          {"unknown", unknown}, {"lag_s", ToSeconds(lag.oldest_change)},
          {"late", lag.late},   {"trouble", lag.trouble}};
}

Json MembersJson(const Health& health) {
  Json json = Json::array();
  for (const auto& [address, up, file_bytes, quota_bytes, alarms, ends] : health.catalog_members) {
    json.push_back({{"address", address},
                    {"up", up},
                    {"bytes", up ? Json(file_bytes) : Json()},
                    {"quota_bytes", up ? Json(quota_bytes) : Json()},
                    {"alarms", alarms}});
  }
  return json;
}

Json TroublesJson(const std::vector<Trouble>& troubles) {
  Json json = Json::array();
  for (const auto& [name, why] : troubles) json.push_back({{"name", name}, {"why", why}});
  return json;
}

// Thousands of databases usually share a few reasons. The commonest come first.
void AddTroubles(Table& table, std::string heading, const std::vector<Trouble>& troubles) {
  std::map<std::string, std::vector<std::string>> by_reason;
  for (const auto& [name, why] : troubles) by_reason[why].push_back(name);
  std::vector<std::pair<std::string, std::vector<std::string>>> groups(by_reason.begin(),
                                                                       by_reason.end());
  std::ranges::sort(groups, {}, [](const auto& group) {
    return std::pair(-std::ssize(group.second), group.first);
  });
  std::vector<std::string> others;
  for (std::size_t i = 0; i < groups.size(); ++i) {
    const auto& [why, names] = groups[i];
    if (i < kMostReasons) {
      table.Add({std::exchange(heading, ""), fmt::format("{}: {}", SomeOf(names), why)});
    } else {
      others.insert(others.end(), names.begin(), names.end());
    }
  }
  if (!others.empty()) table.Add({"", "also " + SomeOf(others)});
}

// What `doctor` would add to the rest of the screen: its faults in full, and the topics of the
// rest.
struct Extras {
  std::vector<insight::Finding> faults;
  std::vector<std::string> topics;
};

Extras DoctorsExtras(const admin::Survey& survey, const Health& health) {
  const std::vector<insight::Finding> shown = insight::Ailments(health);
  Extras extras;
  for (insight::Finding& finding : insight::Diagnose(survey, health)) {
    const std::string& topic = finding.topic;
    if (topic == "down" || topic == "archive" || topic == "paused" ||
        (topic == "catalog" && finding.names.empty()) ||
        std::ranges::count(shown, topic, &insight::Finding::topic) > 0) {
      continue;
    }
    if (finding.severity == insight::Severity::kProblem && !finding.names.empty()) {
      extras.faults.push_back(std::move(finding));
    } else if (std::ranges::count(extras.topics, topic) == 0) {
      extras.topics.push_back(topic);
    }
  }
  return extras;
}

struct StatusOptions : OperatingOptions {
  bool watch = false;
};

Task<Result<Outcome>> Status(admin::Cluster& cluster, const StatusOptions& options) {
  while (true) {
    const admin::Survey survey = co_await admin::SurveyFleet(cluster);
    const Result<Outcome> outcome = StatusOf(survey);
    if (!options.watch) co_return outcome;
    if (options.json) {
      const Json json =
          outcome ? outcome->json
                  : Json{{"time", TimeJson(survey.taken)}, {"error", outcome.error().message}};
      fmt::print("{}\n", json.dump(-1, ' ', false, Json::error_handler_t::replace));
    } else {
      fmt::print("{}{}\n{}", isatty(STDOUT_FILENO) != 0 ? "\x1b[H\x1b[2J" : "\n",
                 FormatTime(survey.taken),
                 outcome ? outcome->text : outcome.error().message + "\n");
    }
    (void)std::fflush(stdout);
    co_await io::Sleep(cluster.runtime(), kWatchPause);
  }
}

}  // namespace

std::vector<Table::Row> Headlines(const Health& health) {
  const insight::PoolHealth& pool = health.pool;
  std::vector<Table::Row> rows = {{"Databases", DatabasesClause(health)},
                                  {"Purge", PurgeClause(health)}};
  if (health.backlog.bytes > 0) rows.push_back({"Catch-up", BacklogClause(health)});
  rows.push_back({"Pool", PoolClause(health)});
  if (health.measured() && pool.load.Total() > 0) {
    rows.back().back() += fmt::format(" ({})", KindsClause(pool.load));
    rows.push_back({"Size", SizesClause(pool)});
  }
  rows.push_back(
      {"Workers",
       fmt::format("{} of {} up; {} of {} slots busy, {} queued{}", pool.up, pool.workers,
                   std::ceil(pool.slots_in_use), pool.slots, pool.queued,
                   health.measured() ? "; " + FormatSize(health.due_bytes) + " due" : "")});
  rows.push_back(
      {"Hosts", fmt::format("{} of {} up", health.hosts - health.hosts_down.size(), health.hosts)});
  rows.push_back({"Catalog", CatalogClause(health)});
  return rows;
}

Json HealthJson(const Health& health) {
  constexpr std::array kPurgeStates = {"kept", "at risk", "catching up", "late"};
  const insight::PoolHealth& pool = health.pool;
  const auto if_measured = [&](auto figure) { return health.measured() ? Json(figure) : Json(); };
  return {{"time", TimeJson(health.time)},
          {"databases",
           {{"total", health.databases},
            {"complete", health.complete},
            {"serving", health.serving()},
            {"degraded", health.degraded},
            {"unmeasured", health.unmeasured},
            {"bytes", if_measured(health.bytes + health.unflushed_bytes)},
            {"unflushed_bytes", if_measured(health.unflushed_bytes)},
            {"unavailable", TroublesJson(health.unavailable)},
            {"slowed", TroublesJson(health.slowed)},
            {"at_quota", TroublesJson(health.at_quota)},
            {"unflushed", TroublesJson(health.unflushed)},
            {"damaged", TroublesJson(health.damaged)}}},
          {"purge",
           {{"state", kPurgeStates.at(static_cast<std::size_t>(health.purge))},
            {"late", TroublesJson(health.late)},
            {"unknown", TroublesJson(health.in_doubt)},
            {"catching_up", health.catching_up.size()},
            {"most_late_s", ToSeconds(health.most_overdue)},
            {"due_bytes", if_measured(health.due_bytes)},
            {"overdue_bytes", if_measured(health.backlog.bytes)},
            {"catch_up_ends", TimeJson(health.backlog.ends)}}},
          {"pool",
           {{"workers", pool.workers},
            {"up", pool.up},
            {"slots", pool.slots},
            {"running", pool.running},
            {"queued", pool.queued},
            {"paused", pool.paused},
            {"load_bytes_per_s", if_measured(pool.load.Total())},
            {"load_by_kind", if_measured(WorkJson(pool.load.work))},
            {"bytes_per_s_for_steady_running", if_measured(pool.load.Steady())},
            {"bytes_per_s_for_a_catch_up", if_measured(pool.load.CatchUp())},
            {"least_worker_bytes_per_s", if_measured(pool.load.least_speed)},
            {"workers_for_steady_running",
             if_measured(OrNull(pool.WorkersFor(pool.load.SteadyOnceCut())))},
            {"workers_for_a_catch_up",
             if_measured(OrNull(pool.WorkersFor(pool.load.CatchUpOnceCut())))},
            {"capacity_bytes_per_s", OrNull(pool.capacity)},
            {"fullness", OrNull(health.fullness())}}},
          {"hosts",
           {{"total", health.hosts},
            {"up", health.hosts - health.hosts_down.size()},
            {"down", TroublesJson(health.hosts_down)}}},
          {"etcd", MembersJson(health)},
          {"catalog", health.catalog_trouble.empty() ? "ok" : health.catalog_trouble}};
}

Result<Outcome> StatusOf(const admin::Survey& survey) {
  NEAP_TRY(admin::CheckAnyAnswer(survey));
  const Health health = insight::Assess(survey);
  Table table;
  for (Table::Row& row : Headlines(health)) table.Add(std::move(row));
  Json archive = AddArchive(table, survey);
  const auto [faults, topics] = DoctorsExtras(survey, health);
  if (!topics.empty()) {
    table.Add({"Set-up", fmt::format("see `neap doctor`: {}", fmt::join(topics, ", "))});
  }
  Table troubles;
  AddTroubles(troubles, "Not serving", health.unavailable);
  AddTroubles(troubles, "Slowed", health.slowed);
  AddTroubles(troubles, "At quota", health.at_quota);
  AddTroubles(troubles, "Not flushing", health.unflushed);
  AddTroubles(troubles, "Damaged", health.damaged);
  AddTroubles(troubles, "Late", health.late);
  AddTroubles(troubles, "Maybe late", health.in_doubt);
  AddTroubles(troubles, "Hosts down", health.hosts_down);
  std::string heading = "Faults";
  for (const insight::Finding& fault : faults)
    troubles.Add({std::exchange(heading, ""), fault.what});
  const std::string details = troubles.Text();
  Json json = HealthJson(health);
  json["archive"] = std::move(archive);
  json["faults"] = FindingsJson(faults);
  return Outcome{std::move(json), table.Text() + (details.empty() ? "" : "\n" + details)};
}

void AddStatusCommand(CLI::App& neap) {
  auto [command, options] =
      AddOperation(neap, "status", "Show whether databases serve and deadlines are kept", Status,
                   Needs::kNothing);
  command.add_flag("--watch", options.watch, "Keep updating it");
}

}  // namespace neap::cli
