// cli/operate/pool.cc: `neap pool`.
#include "admin/survey.h"
#include "cli/commands.h"
#include "cli/operate/operating.h"

namespace neap::cli {
namespace {

using catalog::ClusterSettings;

Outcome Describe(const ClusterSettings& settings) {
  const std::uint64_t rate = settings.worker_bytes_per_s;
  return {
      {{"paused", settings.pool_paused}, {"worker_rate", rate}},
      fmt::format("Rewrites {}. {}\n",
                  settings.pool_paused ? "are paused, but merges run" : "and merges run",
                  rate == 0 ? "Workers have no cap."
                            : fmt::format("Each worker takes in at most {}/s.", FormatSize(rate)))};
}

Task<Result<Outcome>> Show(admin::Cluster& cluster, const OperatingOptions& /*options*/) {
  const admin::Survey survey = co_await admin::SurveyNodes(cluster);
  NEAP_CO_TRY(admin::CheckAnyAnswer(survey));
  Outcome outcome = Describe(survey.settings);
  Json& workers = outcome.json["workers"] = Json::array();
  Table table({"WORKER", "STATE", "RUNNING", "QUEUED", "REWRITES", "REWRITTEN", "MERGES", "MERGED",
               "REFUSED"});
  for (const auto& [node, stats, exchange] : survey.workers) {
    if (!stats) {
      workers.push_back({{"name", node.name}, {"state", "down"}});
      table.Add({node.name, "down"});
      continue;
    }
    const std::string state = stats->draining ? "stopping" : "up";
    workers.push_back({{"name", node.name},
                       {"state", state},
                       {"slots", stats->slots},
                       {"running", stats->running},
                       {"queued", stats->queued},
                       {"rewrites", stats->rewrites_finished},
                       {"rewrite_input_bytes", stats->rewrite_input_bytes},
                       {"merges", stats->merges_finished},
                       {"merge_input_bytes", stats->merge_input_bytes},
                       {"refused", stats->jobs_refused},
                       {"failed", stats->jobs_failed}});
    table.Add({node.name, state, fmt::format("{} of {}", stats->running, stats->slots),
               std::to_string(stats->queued), std::to_string(stats->rewrites_finished),
               FormatSize(stats->rewrite_input_bytes), std::to_string(stats->merges_finished),
               FormatSize(stats->merge_input_bytes), std::to_string(stats->jobs_refused)});
  }
  outcome.text += "\n" + table.Text();
  co_return outcome;
}

struct SetOptions : OperatingOptions {
  std::uint64_t worker_bytes_per_s = 0;
};

Task<Result<Outcome>> Set(admin::Cluster& cluster, const SetOptions& options) {
  const auto change = [&](ClusterSettings& settings) -> Result<> {
    settings.worker_bytes_per_s = options.worker_bytes_per_s;
    return {};
  };
  co_return (co_await ChangeSettings(cluster, change)).map(Describe);
}

template <bool Paused>
Task<Result<Outcome>> SetPaused(admin::Cluster& cluster, const OperatingOptions& /*options*/) {
  const auto change = [&] { return cluster.catalog().SetPoolPaused(Paused); };
  co_return (co_await cluster.Persevere(change)).map(Describe);
}

}  // namespace

void AddPoolCommands(CLI::App& neap) {
  CLI::App& pool = AddGroup(neap, "pool", "Inspect and throttle the compaction workers");
  AddOperation(pool, "show", "Show the workers and what they have done", Show, Needs::kNothing);
  auto [set, options] = AddOperation(pool, "set", "Change the workers' cap while they run", Set);
  AddSize(set, "--worker-rate", options.worker_bytes_per_s,
          "Input bytes a second for each worker; 0 for no cap")
      ->required();
  AddTimeoutFlag(set, options);
  for (auto [command, chosen] :
       {AddOperation(pool, "pause", "Hold back periodic rewrites, but not merges", SetPaused<true>),
        AddOperation(pool, "resume", "Let rewrites run again", SetPaused<false>)}) {
    AddTimeoutFlag(command, chosen);
  }
}

}  // namespace neap::cli
