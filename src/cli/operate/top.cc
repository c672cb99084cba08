#include "cli/operate/top.h"

#include <unistd.h>

#include <cstdio>

#include "cli/commands.h"
#include "cli/operate/operating.h"

namespace neap::cli {
namespace {

using host::NamedTraffic;

constexpr Duration kWatchTime = 1s;

struct TopOptions : OperatingOptions {
  std::uint32_t rows = 10;
};

Json RowsJson(const std::vector<NamedTraffic>& rows, Duration time) {
  const auto rate = [time](std::uint64_t count) {
    return static_cast<double>(count) / ToSeconds(time);
  };
  const auto p99 = [](const Histogram& times) {
    const std::optional<Duration> found = admin::Percentile(times, 0.99);
    return found ? Json(ToSeconds(*found)) : Json();
  };
  Json json = Json::array();
  for (const auto& [name, connections, traffic] : rows) {
    json.push_back({{"name", name},
                    {"requests_per_s", rate(traffic.requests)},
                    {"received_bytes_per_s", rate(traffic.received_bytes)},
                    {"sent_bytes_per_s", rate(traffic.sent_bytes)},
                    {"cpu_cores", rate(traffic.work_ns) / 1e9},
                    {"connections", connections},
                    {"refusals_per_s", rate(traffic.refusals)},
                    {"read_p99_s", p99(traffic.read_times)},
                    {"write_p99_s", p99(traffic.write_times)}});
  }
  return json;
}

std::string RowsText(const std::string& kind, const Json& rows, std::size_t most) {
  Table table({kind, "REQUESTS/S", "IN/S", "OUT/S", "CPU", "CONNECTIONS", "REFUSALS/S", "READ P99",
               "WRITE P99"});
  for (std::size_t i = 0; i < std::min(rows.size(), most); ++i) {
    const Json& row = rows[i];
    const auto count = [&](const char* key) {
      return fmt::format("{:.0f}", row[key].get<double>());
    };
    const auto size = [&](const char* key) { return FormatSize(row[key].get<std::uint64_t>()); };
    const auto time = [&](const char* key) {
      return row[key].is_null() ? "-" : FormatDuration(Scale(1s, row[key].get<double>()));
    };
    table.Add({row["name"].get<std::string>(), count("requests_per_s"),
               size("received_bytes_per_s"), size("sent_bytes_per_s"),
               fmt::format("{:.1f}%", 100 * row["cpu_cores"].get<double>()), count("connections"),
               count("refusals_per_s"), time("read_p99_s"), time("write_p99_s")});
  }
  return table.Text();
}

Task<Result<Outcome>> LookOnce(admin::Cluster& cluster, const TopOptions& options) {
  NEAP_CO_TRY(co_await admin::MeetHosts(cluster));
  NEAP_CO_LET(const admin::Top top, co_await admin::WatchTop(cluster, kWatchTime, options.rows));
  Outcome outcome{TopJson(top)};
  outcome.text = RowsText("DATABASE", outcome.json["databases"], options.rows) + "\n" +
                 RowsText("HOST", outcome.json["hosts"], options.rows);
  if (!top.missing_hosts.empty())
    outcome.text +=
        fmt::format("The clients of {} are missing: no answer.\n", Join(top.missing_hosts));
  co_return outcome;
}

Task<Result<Outcome>> Top(admin::Cluster& cluster, const TopOptions& options) {
  constexpr std::string_view kClearScreen = "\x1b[H\x1b[J";
  Result<Outcome> outcome = co_await LookOnce(cluster, options);
  if (!outcome || options.json || isatty(STDOUT_FILENO) == 0) co_return outcome;
  for (;; outcome = co_await LookOnce(cluster, options)) {
    fmt::print("{}{}", kClearScreen, outcome ? outcome->text : outcome.error().message + "\n");
    std::ignore = std::fflush(stdout);
    co_await io::Sleep(cluster.runtime(), kWatchTime);
  }
}

}  // namespace

Json TopJson(const admin::Top& top) {
  return {{"databases", RowsJson(top.databases, top.time)},
          {"hosts", RowsJson(top.hosts, top.time)},
          {"missing_hosts", top.missing_hosts}};
}

void AddTopCommand(CLI::App& neap) {
  auto [command, options] =
      AddOperation(neap, "top", "Show the busiest tenants and hosts, live", Top, Needs::kNothing);
  AddCount(command, "--rows", options.rows, 1, 10'000, "How many to show")->default_str("10");
}

}  // namespace neap::cli
