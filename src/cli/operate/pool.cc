// cli/operate/pool.cc: `neap pool`.
#include "admin/catalog_loss.h"
#include "admin/office_hours.h"
#include "admin/storing.h"
#include "admin/survey.h"
#include "cli/commands.h"
#include "cli/operate/operating.h"
#include "insight/health.h"

namespace neap::cli {
namespace {

using catalog::ClusterSettings;

Json HoursJson(const std::optional<schedule::OfficeHours>& hours) {
  if (!hours) return {};
  return {{"hours", FormatDaysAndTimes(*hours)},
          {"time_zone", hours->time_zone},
          {"speed", hours->speed},
          {"day_s", ToSeconds(hours->day)}};
}

Outcome Describe(const ClusterSettings& settings) {
  const std::uint64_t rate = settings.worker_bytes_per_s;
  const std::optional<schedule::OfficeHours>& hours = settings.office_hours;
  return {
      {{"paused", settings.pool_paused}, {"worker_rate", rate}, {"office_hours", HoursJson(hours)}},
      fmt::format("Rewrites {}. {}{}\n",
                  settings.pool_paused ? "are paused, but merges run" : "and merges run",
                  rate == 0 ? "Workers have no cap."
                            : fmt::format("Each worker takes in at most {}/s.", FormatSize(rate)),
                  hours ? fmt::format(" Rewrites are planned for a pool that is {}.",
                                      schedule::Describe(*hours))
                        : "")};
}

Task<Result<Outcome>> Show(admin::Cluster& cluster, const OperatingOptions& /*options*/) {
  const admin::Survey survey = co_await admin::SurveyNodes(cluster);
  NEAP_CO_TRY(admin::CheckSettingsKnown(survey));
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
  std::optional<std::uint64_t> worker_bytes_per_s;
  std::optional<std::string> hours;
  std::optional<std::string> time_zone;
  double speed = 0;
  std::optional<Duration> day;

  [[nodiscard]] Result<> Check() const {
    if (!worker_bytes_per_s && !hours)
      return Fail(ErrorKind::kInvalid, "give --worker-rate or --office-hours");
    if (!hours || hours == "none") return {};
    NEAP_TRY(schedule::ParseOfficeHours(*hours));
    if (time_zone || day) return {};
    return Fail(ErrorKind::kInvalid,
                "--office-hours needs --time-zone, such as Europe/Berlin or UTC");
  }
};

// Absent if they are to be taken away.
Task<Result<std::optional<schedule::OfficeHours>>> HoursToSet(admin::Cluster& cluster,
                                                              const SetOptions& options) {
  if (options.hours == "none") co_return std::nullopt;
  NEAP_CO_LET(schedule::OfficeHours hours, schedule::ParseOfficeHours(options.hours.value_or("")));
  hours.time_zone = options.time_zone.value_or(hours.time_zone);
  hours.speed = options.speed;
  hours.day = options.day.value_or(hours.day);
  const admin::Survey survey = co_await admin::SurveyFleet(cluster);
  const std::optional<double> fullness = insight::LeastFullness(
      survey, options.worker_bytes_per_s.value_or(survey.settings.worker_bytes_per_s));
  NEAP_CO_TRY(co_await admin::CheckOfficeHours(cluster, hours, fullness));
  co_return hours;
}

Task<Result<Outcome>> Set(admin::Cluster& cluster, const SetOptions& options) {
  std::optional<schedule::OfficeHours> hours;
  if (options.hours) {
    NEAP_CO_LET(hours, co_await HoursToSet(cluster, options));
  }
  const auto change = [&](ClusterSettings& settings) -> Result<> {
    settings.worker_bytes_per_s = options.worker_bytes_per_s.value_or(settings.worker_bytes_per_s);
    if (options.hours) settings.office_hours = hours;
    return {};
  };
  co_return (co_await ChangeSettings(cluster, change)).map(Describe);
}

template <bool Paused>
Task<Result<Outcome>> SetPaused(admin::Cluster& cluster, const OperatingOptions& /*options*/) {
  const auto change = [&] { return cluster.catalog().SetPoolPaused(Paused); };
  co_return (co_await admin::StoreSettings(cluster, change)).map(Describe);
}

}  // namespace

void AddPoolCommands(CLI::App& neap) {
  CLI::App& pool = AddGroup(neap, "pool", "Inspect and throttle the compaction workers");
  AddOperation(pool, "show", "Show the workers and what they have done", Show, Needs::kNothing);
  auto [set, options] =
      AddOperation(pool, "set", "Change the workers' cap, or the pool's office hours", Set);
  // Bounds what a worker takes of its machine and network, and tells hosts how long a job will
  // take: a large tenant was then 19 s late, where 23 s is allowed. It is off since a cap leaves
  // capacity unused. Turn it on where workers share machines or links. See journal/pool-load.md.
  AddSize(set, "--worker-rate", options.worker_bytes_per_s,
          "Input bytes a second for each worker; 0 for no cap");
  // Keeps rewrites out of the hours in which the pool is closed. Closed for 10 hours a day, a
  // simulated pool needed 1.77 times the average load, where version 0.1, which knew no hours,
  // needed 22.58. It is off since a pool that never closes needs only 1.00. Turn it on if you stop
  // or slow the workers at fixed times. See journal/advice.md.
  CLI::Option* hours = set.add_option(
      "--office-hours", options.hours,
      "When the pool is closed or slower: 08:00-18:00, 'mon-fri 08:00-18:00', or none");
  set.add_option("--time-zone", options.time_zone, "Of those hours, such as Europe/Berlin")
      ->needs(hours);
  set.add_option("--office-speed", options.speed,
                 "The pool's speed in them, as a share of its usual speed (default: 0, closed)")
      ->needs(hours);
  AddDuration(set, "--office-day", options.day,
              "For trials at a short interval: how long a day lasts")
      ->needs(hours);
  AddTimeoutFlag(set, options);
  for (auto [command, chosen] :
       {AddOperation(pool, "pause", "Hold back periodic rewrites, but not merges", SetPaused<true>),
        AddOperation(pool, "resume", "Let rewrites run again", SetPaused<false>)}) {
    AddTimeoutFlag(command, chosen);
  }
}

}  // namespace neap::cli
