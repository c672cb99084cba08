#include "cli/operate/pool_load.h"

#include <fmt/format.h>

#include <algorithm>

namespace neap::cli {

std::string KindsClause(const insight::Load& load) {
  std::vector<std::string> kinds;
  for (const auto& [name, amount] : pool::kKindsOfWork) {
    const double share = load.work.*amount / load.Total();
    if (share < 0.005) continue;
    std::ranges::replace(kinds.emplace_back(fmt::format("{:.0f}% {}", 100 * share, name)), '_',
                         ' ');
  }
  return fmt::format("{}", fmt::join(kinds, ", "));
}

std::string SizesClause(const insight::PoolHealth& pool) {
  const auto size = [&](double bytes_per_s) {
    const std::optional<std::uint64_t> workers = pool.WorkersFor(bytes_per_s);
    const std::string speed = FormatSize(bytes_per_s) + "/s";
    return workers ? fmt::format("{} ({})", Count(*workers, "worker"), speed) : speed;
  };
  const insight::Load& load = pool.load;
  std::string clause = fmt::format("{} to run steadily, {} to catch up after an outage",
                                   size(load.SteadyOnceCut()), size(load.CatchUpOnceCut()));
  if (load.least_speed >
      std::min(load.SteadyOnceCut(), pool.job_speed.value_or(load.least_speed))) {
    clause += fmt::format("; until the largest slices are cut, each worker needs {}/s",
                          FormatSize(load.least_speed));
  }
  return clause;
}

Json WorkJson(const pool::Work& work) {
  Json json;
  for (const auto& [name, amount] : pool::kKindsOfWork) json[name] = work.*amount;
  return json;
}

Task<Result<std::string>> WeighChange(admin::Cluster& cluster, std::optional<std::string> name,
                                      admin::SettingsChange change, bool yes) {
  if (!change.interval && !change.slice_bytes) co_return "";
  engine::Settings unused;
  NEAP_CO_TRY(admin::Apply(change, unused));
  admin::Survey survey;
  if (name) {
    NEAP_CO_LET(survey, co_await admin::SurveyAround(cluster, *name));
  } else {
    survey = co_await admin::SurveyFleet(cluster);
  }
  const insight::Cost cost = insight::CostOf(change, survey);
  if (!cost.affordable) {
    NEAP_CO_TRY(Confirm(
        "ask more than the pool can do in time. " + cost.text.substr(0, cost.text.size() - 1),
        yes));
  }
  co_return cost.text + "\n";
}

}  // namespace neap::cli
