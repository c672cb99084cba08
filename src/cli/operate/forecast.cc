// cli/operate/forecast.cc: `neap forecast`, the demand of the coming interval.
#include <algorithm>
#include <cmath>
#include <numeric>

#include "cli/commands.h"
#include "cli/operate/insight_output.h"
#include "cli/operate/pool_load.h"
#include "cli/operate/scenario.h"

namespace neap::cli {
namespace {

using insight::Forecast;
using insight::Health;

constexpr int kRows = 8;
constexpr std::size_t kBinsPerColumn = 2;
constexpr std::size_t kColumns = schedule::kBinsPerInterval / kBinsPerColumn;
constexpr std::array<std::string_view, 9> kEighths = {" ", "▁", "▂", "▃", "▄", "▅", "▆", "▇", "█"};

double Total(const Forecast& forecast) {
  return std::reduce(forecast.outlook.demand.begin(), forecast.outlook.demand.end());
}

// What the work that writes cause leaves for periodic rewrites.
double Room(const Health& health) {
  const insight::Load& load = health.pool.load;
  return std::max(health.pool.capacity.value_or(0) - (load.Total() - load.work.periodic), 0.0);
}

std::optional<Duration> LongestWait(const Forecast& forecast, const Health& health) {
  if (!health.fullness() || Room(health) <= 0) return std::nullopt;
  return forecast.LongestWait(Room(health));
}

std::string Chart(const Forecast& forecast, double capacity) {
  std::vector<double> rates(kColumns);
  for (std::size_t i = 0; i < forecast.outlook.demand.size(); ++i) {
    rates[i / kBinsPerColumn] +=
        forecast.outlook.demand[i] / kBinsPerColumn / ToSeconds(forecast.bin());
  }
  // A pool far above the demand would leave nothing of it to see.
  const double peak = std::ranges::max(rates);
  const double step = (capacity < 3 * peak ? std::max(peak, capacity) : peak) / kRows;
  std::string text;
  for (int row = kRows; row > 0; --row) {
    const bool pool_line = std::lround(std::ceil((capacity / step) - 1e-9)) == row;
    text += fmt::format("{:>12} |", row % 2 == 0 ? FormatSize(step * row) + "/s" : "");
    for (const double rate : rates) {
      const long eighths = std::lround(std::clamp((rate / step) - (row - 1), 0.0, 1.0) * 8);
      text += eighths == 0 && pool_line ? "-" : kEighths[eighths];
    }
    text += pool_line ? "| the pool\n" : "|\n";
  }
  return text + fmt::format("{:14}now{:>{}}\n", "", "+" + FormatDuration(forecast.window.interval),
                            kColumns - 3);
}

std::string AsText(const Forecast& forecast, const Health& health) {
  const std::string interval = FormatDuration(forecast.window.interval);
  if (Total(forecast) == 0)
    return fmt::format("No rewrite is known to be due in the next {}.\n", interval);
  const std::vector<double>& demand = forecast.outlook.demand;
  const auto peak = std::ranges::max_element(demand);
  Table table;
  table.Add(
      {"Demand",
       fmt::format("{} in the next {}: {}/s on average", FormatSize(Total(forecast)), interval,
                   FormatSize(Total(forecast) / ToSeconds(forecast.window.interval)))});
  table.Add(
      {"Peak",
       fmt::format("{}/s, {:.2f} times the average, at {}",
                   FormatSize(*peak / ToSeconds(forecast.bin())), schedule::PeakOverAverage(demand),
                   TimeText(forecast.window.start + (peak - demand.begin()) * forecast.bin(),
                            health.time))});
  if (const auto& clock = forecast.clock) {
    const auto [from, until] = clock->Next(health.time);
    table.Add({"Hours", fmt::format("{}; {} {}", Describe(clock->hours()),
                                    from <= health.time ? "until" : "next at",
                                    TimeText(from <= health.time ? until : from, health.time))});
  }
  if (const std::string stopped = health.pool.WhyStopped(); !stopped.empty()) {
    table.Add({"Pool", "none of it will run: " + stopped});
  } else if (const std::optional<Duration> wait = LongestWait(forecast, health)) {
    table.Add(
        {"Pool", fmt::format("{}/s, of which other work leaves {}/s; {}",
                             FormatSize(*health.pool.capacity), FormatSize(Room(health)),
                             *wait == 0s ? "demand stays below that"
                                         : "rewrites would wait up to " + FormatDuration(*wait))});
  } else {
    table.Add({"Pool",
               health.fullness() ? "other work takes all of it" : "its speed is not yet measured"});
  }
  if (const insight::Load& load = health.pool.load; load.Total() > 0) {
    table.Add(
        {"Load", fmt::format("{}/s lately: {}", FormatSize(load.Total()), KindsClause(load))});
    table.Add({"Size", SizesClause(health.pool)});
  }
  return Chart(forecast, Room(health)) + "\n" + table.Text();
}

struct ForecastOptions : OperatingOptions {
  std::string scenario;
};

Task<Result<Outcome>> Predict(admin::Cluster& cluster, const ForecastOptions& options) {
  const admin::Survey survey = co_await admin::SurveyFleet(cluster);
  NEAP_CO_TRY(admin::CheckAnyAnswer(survey));
  const Health health = insight::Assess(survey);
  const Forecast forecast = co_await insight::LookAhead(cluster, survey, health.interval);
  Outcome outcome{ForecastJson(forecast, health), AsText(forecast, health)};
  if (!health.unavailable.empty()) {
    outcome.text += fmt::format("This leaves out {} not serving.\n",
                                Count(health.unavailable.size(), "database"));
  }
  if (!forecast.missing_hosts.empty()) {
    outcome.text += fmt::format("No answer came from {}.\n", SomeOf(forecast.missing_hosts));
  }
  if (!options.scenario.empty()) {
    NEAP_CO_LET(const std::string said,
                co_await WriteScenario(cluster, survey, Room(health), options.scenario));
    outcome.text += said;
  }
  co_return outcome;
}

}  // namespace

Json ForecastJson(const Forecast& forecast, const Health& health) {
  const std::optional<Duration> wait = LongestWait(forecast, health);
  return {{"start", TimeJson(forecast.window.start)},
          {"interval_s", ToSeconds(forecast.window.interval)},
          {"bin_s", ToSeconds(forecast.bin())},
          {"bytes", Total(forecast)},
          {"peak_over_average", schedule::PeakOverAverage(forecast.outlook.demand)},
          {"capacity_bytes_per_s", OrNull(health.pool.capacity)},
          {"load_by_kind", WorkJson(health.pool.load.work)},
          {"longest_wait_s", wait ? Json(ToSeconds(*wait)) : Json()},
          {"missing_databases", health.unavailable.size()},
          {"missing_hosts", forecast.missing_hosts},
          {"demand", forecast.outlook.demand},
          {"triggers", forecast.outlook.triggers},
          {"phases", forecast.outlook.phases}};
}

void AddForecastCommand(CLI::App& neap) {
  auto [command, options] = AddOperation(
      neap, "forecast", "Show the coming interval's demand on the pool", Predict, Needs::kNothing);
  AddPath(command, "--scenario", options.scenario, "Write the fleet for `neap simulate`")
      ->type_name("FILE.json");
}

}  // namespace neap::cli
