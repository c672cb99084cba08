// cli/status.cc: `neap status`, the whole fleet on one screen.
#include <unistd.h>

#include "admin/survey.h"
#include "cli/commands.h"
#include "cli/operating.h"

namespace neap::cli {
namespace {

constexpr std::size_t kMostListed = 5;
constexpr Duration kWatchPause = 2s;

struct Trouble {
  std::string name;
  std::string why;
};

struct Summary {
  std::size_t databases = 0;
  std::size_t degraded = 0;
  std::size_t uncatalogued = 0;
  std::uint64_t bytes = 0;
  std::uint64_t due_bytes = 0;
  Duration most_late{};
  std::vector<Trouble> unavailable;
  std::vector<Trouble> slowed;
  std::vector<Trouble> late;
  std::vector<Trouble> hosts_down;
  std::size_t workers_up = 0;
  pool::WorkerStats pool;  // Summed.
};

void Add(Summary& summary, const admin::DatabaseView& view) {
  const std::string& name = view.record.name;
  if (view.Overdue() > Duration::zero()) summary.late.push_back({name, view.WhyOverdue()});
  summary.most_late = std::max(summary.most_late, view.Overdue());
  if (view.record.dropped) return;
  ++summary.databases;
  summary.bytes += view.Bytes();
  if (!view.in_catalog) ++summary.uncatalogued;
  if (!view.serving()) {
    summary.unavailable.push_back({name, view.WhyNotServing()});
  } else if (view.LiveCopies() < view.record.wanted.size()) {
    ++summary.degraded;
  }
  if (const engine::EngineReport* engine = view.engine()) {
    summary.due_bytes += engine->due_bytes;
    if (!engine->why_slowed.empty()) summary.slowed.push_back({name, engine->why_slowed});
  }
}

Summary Summarize(const admin::Survey& survey) {
  Summary summary;
  for (const admin::DatabaseView& view : survey.databases) Add(summary, view);
  for (const auto& [node, report] : survey.hosts) {
    if (!report) summary.hosts_down.push_back({node.name, report.error().message});
  }
  for (const auto& [node, stats] : survey.workers) {
    if (!stats) continue;
    ++summary.workers_up;
    summary.pool.slots += stats->slots;
    summary.pool.running += stats->running;
    summary.pool.queued += stats->queued;
  }
  return summary;
}

std::string CatalogState(const admin::Survey& survey, const Summary& summary) {
  if (!survey.catalog)
    return survey.catalog.error().message + ". Databases serve on, but cannot fail over";
  for (const auto& [node, report] : survey.hosts) {
    if (report && report->wound_back) {
      return fmt::format(
          "older than {}'s replicas. Start etcd empty, and run `neap catalog rebuild`", node.name);
    }
  }
  if (summary.uncatalogued == 0) return "ok";
  return fmt::format("lacks {}. If it was lost, run `neap catalog rebuild`",
                     Count(summary.uncatalogued, "database"));
}

Json AsJson(const std::vector<Trouble>& troubles) {
  Json json = Json::array();
  for (const auto& [name, why] : troubles) json.push_back({{"name", name}, {"why", why}});
  return json;
}

Json AsJson(const admin::Survey& survey, const Summary& summary) {
  return {{"time", TimeJson(survey.taken)},
          {"databases",
           {{"total", summary.databases},
            {"serving", summary.databases - summary.unavailable.size()},
            {"degraded", summary.degraded},
            {"bytes", summary.bytes},
            {"unavailable", AsJson(summary.unavailable)},
            {"slowed", AsJson(summary.slowed)}}},
          {"purge",
           {{"late", AsJson(summary.late)},
            {"most_late_s", ToSeconds(summary.most_late)},
            {"due_bytes", summary.due_bytes}}},
          {"pool",
           {{"workers", survey.workers.size()},
            {"up", summary.workers_up},
            {"slots", summary.pool.slots},
            {"running", summary.pool.running},
            {"queued", summary.pool.queued},
            {"paused", survey.settings.pool_paused}}},
          {"hosts",
           {{"total", survey.hosts.size()},
            {"up", survey.hosts.size() - summary.hosts_down.size()},
            {"down", AsJson(summary.hosts_down)}}},
          {"catalog", CatalogState(survey, summary)}};
}

std::string AsText(std::string_view heading, const std::vector<Trouble>& troubles) {
  if (troubles.empty()) return "";
  Table table;
  for (std::size_t i = 0; i < std::min(kMostListed, troubles.size()); ++i)
    table.Add({"  " + troubles[i].name, troubles[i].why});
  const std::string rest = troubles.size() > kMostListed
                               ? fmt::format("  and {} more\n", troubles.size() - kMostListed)
                               : "";
  return fmt::format("\n{}:\n{}{}", heading, table.Text(), rest);
}

std::string AsText(const admin::Survey& survey, const Summary& summary) {
  Table table;
  table.Add(
      {"Databases", fmt::format("{} of {} serving, {} short of a copy; {}",
                                summary.databases - summary.unavailable.size(), summary.databases,
                                summary.degraded, FormatSize(summary.bytes))});
  table.Add({"Purge", summary.late.empty()
                          ? "every deadline is being kept"
                          : fmt::format("{} late, by up to {}", summary.late.size(),
                                        FormatDuration(summary.most_late))});
  table.Add(
      {"Pool", fmt::format("{} of {} workers up; {} of {} slots busy, {} queued; {} due{}",
                           summary.workers_up, survey.workers.size(), summary.pool.running,
                           summary.pool.slots, summary.pool.queued, FormatSize(summary.due_bytes),
                           survey.settings.pool_paused ? "; rewrites are paused" : "")});
  table.Add({"Hosts", fmt::format("{} of {} up", survey.hosts.size() - summary.hosts_down.size(),
                                  survey.hosts.size())});
  table.Add({"Catalog", CatalogState(survey, summary)});
  return table.Text() + AsText("Not serving", summary.unavailable) +
         AsText("Writes slowed", summary.slowed) + AsText("Late", summary.late) +
         AsText("Hosts down", summary.hosts_down);
}

struct StatusOptions : OperatingOptions {
  bool watch = false;
};

Task<Result<Outcome>> Status(admin::Cluster& cluster, const StatusOptions& options) {
  while (true) {
    const admin::Survey survey = co_await admin::SurveyFleet(cluster);
    const Summary summary = Summarize(survey);
    Outcome outcome{AsJson(survey, summary), AsText(survey, summary),
                    admin::CheckAnyAnswer(survey)};
    if (!options.watch) {
      NEAP_CO_TRY(outcome.result);
      co_return outcome;
    }
    if (!outcome.result) outcome.text = outcome.result.error().message + "\n";
    if (options.json) {
      fmt::print("{}\n", outcome.json.dump());
    } else {
      fmt::print("{}{}\n{}", isatty(STDOUT_FILENO) != 0 ? "\x1b[H\x1b[2J" : "\n",
                 FormatTime(survey.taken), outcome.text);
    }
    (void)std::fflush(stdout);
    co_await io::Sleep(cluster.runtime(), kWatchPause);
  }
}

}  // namespace

void AddStatusCommand(CLI::App& neap) {
  auto [command, options] =
      AddOperation(neap, "status", "Show whether databases serve and deadlines are kept", Status,
                   Needs::kNothing);
  command.add_flag("--watch", options.watch, "Keep updating it");
}

}  // namespace neap::cli
