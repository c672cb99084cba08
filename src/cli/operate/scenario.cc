#include "cli/operate/scenario.h"

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>

#include "cli/export.h"
#include "cli/operate/insight_output.h"
#include "cli/output.h"
#include "insight/demand.h"
#include "model/scenario.h"
#include "os/files.h"

namespace neap::cli {
namespace {

constexpr int kIntervals = 8;
constexpr double kUsualHeadroom = 2;
// The simulator takes no interval shorter than this share of the longest.
constexpr double kShortestShare = 0.01;
constexpr double kNegligibleDelay = 0.001;

using Records = std::map<DbId, const catalog::Database*>;

// What the operator has added to an earlier scenario.
Result<Json> Story(const std::string& path) {
  Json story = {{"intervals", kIntervals}, {"events", Json::array()}};
  if (std::error_code ignored; !std::filesystem::is_regular_file(path, ignored)) return story;
  NEAP_LET(const std::string text, os::ReadFile(path));
  if (text.empty()) return story;
  const Json earlier = Json::parse(text, nullptr, false, /*ignore_comments=*/true);
  if (!earlier.is_object())
    return Fail(ErrorKind::kInvalid, "{} is not a scenario, so it was left as it is", path);
  for (const char* key : {"description", "intervals", "events", "charge_bursts", "hosts"}) {
    if (earlier.contains(key)) story[key] = earlier[key];
  }
  return story;
}

Json FamilyJson(const host::ListedFamily& family, const catalog::Database& record, Instant now,
                Duration longest) {
  const engine::Settings& settings = record.settings;
  const auto intervals = [&](Duration time) {
    return std::round(1e6 * std::max(ToSeconds(time) / ToSeconds(settings.interval), 0.0)) / 1e6;
  };
  Json json = {{"db", record.name}, {"cf", family.name}};
  if (settings.interval != longest)
    json["interval"] = std::max(ToSeconds(settings.interval) / ToSeconds(longest), kShortestShare);
  if (settings.identity != schedule::IdentityOf(record.name))
    json["seeds"] = {settings.identity.phase_seed, settings.identity.copy_seed};
  for (const auto& [state, bytes] : family.slices) {
    Json row = {state.number, bytes, intervals(now - state.purged_through)};
    using enum model::GivenSlice::Pace;
    const bool is_new = state.purged_through - state.loaded < settings.interval;
    const auto pace = state.drifts != 0 ? kDrifting : is_new ? kNew : kSteering;
    if (const double credit = std::min(intervals(state.credit), 1.0);
        pace != kSteering || credit >= kNegligibleDelay)
      row.insert(row.end(), {static_cast<int>(pace), credit});
    json["slices"].push_back(std::move(row));
  }
  return json;
}

Json PoolJson(const admin::Survey& survey, double headroom) {
  const auto up = std::ranges::count_if(
      survey.workers, [](const admin::WorkerView& worker) { return worker.stats.has_value(); });
  Json json = {{"workers", std::max<std::ptrdiff_t>(up, 1)}, {"headroom", headroom}};
  if (const auto& hours = survey.settings.office_hours) {
    json["office_hours"] = {{"hours", FormatDaysAndTimes(*hours)},
                            {"time_zone", hours->time_zone},
                            {"speed", hours->speed},
                            {"day_s", ToSeconds(hours->day)}};
  }
  return json;
}

}  // namespace

Task<Result<std::string>> WriteScenario(admin::Cluster& cluster, const admin::Survey& survey,
                                        double room, std::string path) {
  NEAP_CO_LET(Json head, Story(path));
  insight::Slices listed = co_await insight::ListSlices(cluster, survey);
  const Instant now = cluster.runtime().WallTime();

  Records records;
  for (const admin::DatabaseView& view : survey.databases) records[view.record.id] = &view.record;
  // In a failover, two hosts may list one database.
  std::set<std::pair<DbId, std::string>> seen;
  std::erase_if(listed.families, [&](const host::ListedFamily& family) {
    return family.slices.empty() || !records.contains(family.db) ||
           !seen.emplace(family.db, family.name).second;
  });
  if (listed.families.empty())
    co_return Fail(ErrorKind::kInvalid, "no database that serves has any files yet");
  Duration longest{};
  double load = 0;
  std::size_t slices = 0;
  for (const host::ListedFamily& family : listed.families) {
    const Duration interval = records[family.db]->settings.interval;
    longest = std::max(longest, interval);
    slices += family.slices.size();
    for (const auto& slice : family.slices)
      load += static_cast<double>(slice.bytes) / ToSeconds(interval);
  }
  head["interval_s"] = ToSeconds(longest);
  head["start_s"] = ToUnixSeconds(now);
  head["pool"] = PoolJson(survey, room > 0 ? std::clamp(room / load, 0.001, 1e6) : kUsualHeadroom);

  // A line for each family, after all that is worth editing.
  Export file;
  NEAP_CO_TRY(file.Open(path));
  const std::string text = head.dump(2);
  file.Write(text.substr(0, text.rfind('\n')) + ",\n  \"families\": [");
  for (const char* comma = ""; const host::ListedFamily& family : listed.families) {
    file.Write(fmt::format("{}\n    {}", std::exchange(comma, ","),
                           FamilyJson(family, *records[family.db], now, longest).dump()));
  }
  file.Write("\n  ]\n}\n");
  NEAP_CO_TRY(file.Close());

  std::string said = fmt::format("Wrote {} to {}. Add events, and run `neap simulate {}`.\n",
                                 Count(slices, "slice"), path, path);
  if (room <= 0)
    said += "The pool has no measured speed to spare, so it is given twice the load.\n";
  if (!listed.missing_hosts.empty())
    said += fmt::format("It lacks the databases of {}.\n", SomeOf(listed.missing_hosts));
  co_return said;
}

}  // namespace neap::cli
