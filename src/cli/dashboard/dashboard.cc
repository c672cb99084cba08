// cli/dashboard/dashboard.cc: `neap dashboard`, which serves the page in cli/dashboard/ and its
// data.
//
// Everything lies under a secret path that only this command's user is told. Unlike a cookie, that
// is never sent to another port of the same machine.
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <span>

#include "admin/partitions.h"
#include "admin/proof.h"
#include "cli/cluster_file.h"
#include "cli/commands.h"
#include "cli/dashboard/files.h"
#include "cli/dashboard/listings.h"
#include "cli/dashboard/matches.h"
#include "cli/operate/insight_output.h"
#include "cli/operate/top.h"
#include "insight/doctor.h"
#include "os/address.h"
#include "os/credentials.h"
#include "os/http_server.h"

namespace neap::cli {
namespace {

using admin::DatabaseView;

constexpr std::size_t kTokenBytes = 16;
constexpr std::uint32_t kBusiestShown = 5;
constexpr std::size_t kListedOnAPage = 20;
// However many pages are open, the fleet is left alone for about four fifths of the time. The rest
// goes by its size, since a look that took long may have met the very fault that is to be shown.
constexpr Duration kRestPerHost = 25ms;
constexpr Duration kLeastRest = 1s;
// Figures are current for two rests and this, from the start of their look.
constexpr Duration kCurrentFor = 6s;
constexpr Duration kStall = 2s;
constexpr int kMostLooks = 2;

os::HttpResponse AsResponse(const Result<Json>& json) {
  const unsigned failure = !json && json.error().kind == ErrorKind::kNotFound ? 404 : 503;
  const Json body = json ? *json : Json{{"error", json.error().message}};
  return {json ? 200 : failure, "application/json",
          body.dump(-1, ' ', false, Json::error_handler_t::replace)};
}

Json PastJson(const insight::Past& past) {
  Json steps = Json::array();
  for (std::size_t i = 0; const schedule::Totals& step : past.review.steps) {
    steps.push_back({{"rewrites", step.rewrites},
                     {"bytes", step.bytes},
                     {"waste", step.waste()},
                     {"lateness_s", ToSeconds(step.lateness)},
                     {"overdue_s", ToSeconds(past.review.overdue[i++])},
                     {"refusals", step.refusals}});
  }
  return {{"start", TimeJson(past.window.start)},
          {"step_s", ToSeconds(past.window.interval / host::Review::kSteps)},
          {"missing_hosts", past.missing_hosts},
          {"demand", past.review.demand},
          {"steps", std::move(steps)}};
}

Json HostsJson(const admin::Survey& survey) {
  Json hosts = Json::array();
  for (const auto& [node, report, exchange, reach] : survey.hosts) {
    Json& host = hosts.emplace_back(Json{{"name", node.name},
                                         {"zone", node.zone},
                                         {"up", report.has_value()},
                                         {"draining", node.draining}});
    if (!report) continue;
    host.update({{"version", report->version},
                 {"uptime_s", ToSeconds(report->uptime)},
                 {"replicas", report->replicas},
                 {"primaries", report->primaries},
                 {"connections", report->tenants.connections},
                 {"disk_free_bytes", report->disk.free_bytes},
                 {"disk_bytes", report->disk.total_bytes},
                 {"fsync_s", ToSeconds(report->syncs.recent)}});
  }
  return hosts;
}

// Returns if this process stands still, when every call that it has made seems to time out.
Task<> AwaitStall(io::Runtime& runtime) {
  for (Uptime before = runtime.Now();; before = runtime.Now()) {
    co_await io::Sleep(runtime, kStall / 4);
    if (runtime.Now() - before > kStall) co_return;
  }
}

using Query = std::map<std::string, std::string>;

std::uint32_t NumberIn(const std::string& text) {
  std::uint32_t number = 0;
  return absl::SimpleAtoi(text, &number) ? number : 0;
}

class Dashboard {
 public:
  Dashboard(admin::Cluster& cluster, std::string root)
      : cluster_(cluster), root_(std::move(root)) {}

  Task<os::HttpResponse> Answer(os::HttpRequest request) {
    const std::string path = request.path + "/";
    const bool allowed =
        path.size() >= root_.size() && CRYPTO_memcmp(path.data(), root_.data(), root_.size()) == 0;
    if (!allowed)
      co_return {.status = 403, .body = "Open the link that `neap dashboard` printed.\n"};
    // The page names its files relative to that last slash.
    if (path == root_) co_return {.status = 307, .headers = {{"Location", root_}}};
    os::HttpResponse response =
        co_await Route(request.path.substr(root_.size()), std::move(request.query));
    response.headers = {
        {"Cache-Control", "no-store"},
        {"Referrer-Policy", "no-referrer"},
        {"Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'"}};
    co_return response;
  }

 private:
  Task<os::HttpResponse> Route(std::string path, Query query) {
    for (const dashboard::File& file : dashboard::Files()) {
      if (file.path == path)
        co_return {.content_type = std::string(file.type), .body = std::string(file.text)};
    }
    if (path == "top") co_return AsResponse(co_await Top());
    if (path != "fleet" && path != "search" && path != "why")
      co_return {.status = 404, .body = "No such page.\n"};
    // A search is answered from the last look, so typing waits only for the hosts of one page.
    if (path == "fleet" || !looked_) co_await Look();
    if (fleet_) (*fleet_)["current_for_s"] = ToSeconds(current_until_ - cluster_.runtime().Now());
    if (!fleet_ || path == "fleet") co_return AsResponse(fleet_);
    co_return AsResponse(co_await (path == "search" ? Search(query) : Why(query["name"])));
  }

  Task<Result<Json>> Top() {
    const Semaphore::Permit alone = co_await watching_.Acquire();
    if (cluster_.runtime().Now() < next_watch_) co_return top_;
    top_ = (co_await admin::WatchTop(cluster_, 1s, kBusiestShown)).map(TopJson);
    next_watch_ = cluster_.runtime().Now() + kLeastRest;
    co_return top_;
  }

  Task<> Look() {
    const Semaphore::Permit alone = co_await looking_.Acquire();
    for (int tries = 0; tries < kMostLooks && cluster_.runtime().Now() >= next_look_; ++tries) {
      co_await LookOnce();
    }
  }

  // What a look found while this process stood still is never current, and it is made again.
  Task<> LookOnce() {
    io::Runtime& runtime = cluster_.runtime();
    const Uptime began = current_until_ = runtime.Now();
    Scope watch;
    watch.Spawn(AwaitStall(runtime));
    admin::Survey survey = co_await admin::SurveyFleet(cluster_);
    fleet_ = co_await Describe(survey);
    survey_ = std::move(survey);
    looked_ = true;
    co_await io::Yield(runtime);  // For the watch, whose timer may have come due with the calls'.
    if (watch.empty()) co_return;
    const Duration rest = std::max<Duration>(kLeastRest, std::ssize(survey_.hosts) * kRestPerHost);
    next_look_ = runtime.Now() + rest;
    current_until_ = began + kCurrentFor + (2 * rest);
  }

  Task<Result<Json>> Describe(const admin::Survey& survey) {
    NEAP_CO_TRY(admin::CheckAnyAnswer(survey));
    const insight::Health health = insight::Assess(survey);
    const insight::Forecast forecast =
        co_await insight::LookAhead(cluster_, survey, health.interval);
    const insight::Past past = co_await insight::LookBack(cluster_, survey, health.interval);
    co_return Json{{"status", HealthJson(health)},
                   {"headlines", Headlines(health)},
                   {"findings", FindingsJson(insight::Diagnose(survey, health))},
                   {"forecast", ForecastJson(forecast, health)},
                   {"past", PastJson(past)},
                   {"hosts", HostsJson(survey)}};
  }

  std::vector<DbId> Match(Query& query) const {
    std::vector<DbId> ids;
    for (const dashboard::Match& match :
         dashboard::Search(survey_.databases, {query["name"], query["host"], query["state"]})) {
      ids.push_back(WholeId(match.whole.front().record));
    }
    return ids;
  }

  // A walk whose listing is no longer kept begins again.
  Task<Result<Json>> Search(Query& query) {
    std::size_t page = NumberIn(query["page"]);
    const dashboard::Listing* const walked = listings_.Use(NumberIn(query["listing"]));
    if (walked == nullptr || page * kListedOnAPage >= walked->databases.size()) page = 0;
    const auto& [number, matches] = page > 0 ? *walked : listings_.Keep(Match(query));
    const std::size_t first = page * kListedOnAPage;
    const std::size_t last = std::min(first + kListedOnAPage, matches.size());
    Json json = {{"matches", matches.size()},
                 {"listing", number},
                 {"page", page},
                 {"first", first},
                 {"last", last},
                 {"databases", Json::array()}};
    // Another look may replace the survey meanwhile, so each row takes copies of its views.
    std::vector<Task<Json>> rows;
    for (const DbId id : std::span(matches).subspan(first, last - first)) {
      std::vector<DatabaseView> views;
      std::ranges::copy_if(survey_.databases, std::back_inserter(views),
                           [id](const DatabaseView& view) { return WholeId(view.record) == id; });
      if (!views.empty()) rows.push_back(Row(std::move(views)));
    }
    json["databases"] = co_await WhenAll(std::move(rows));
    co_return json;
  }

  Task<Json> Row(std::vector<DatabaseView> views) {
    const std::string_view state = dashboard::WorstState(Wholes(views).front());
    views = co_await admin::Prove(cluster_, std::move(views));
    co_return dashboard::RowJson({Wholes(views).front(), state});
  }

  Task<Result<Json>> Why(const std::string& name) {
    std::vector<DatabaseView> found = admin::FindIn(survey_, name);
    if (found.empty())
      co_return Fail(ErrorKind::kNotFound, "there is no database named '{}'", name);
    found = co_await admin::Prove(cluster_, std::move(found));
    co_return WhyOf(name, found, survey_).json;
  }

  admin::Cluster& cluster_;
  const std::string root_;
  Semaphore watching_{1};
  Result<Json> top_;
  Uptime next_watch_{};
  Semaphore looking_{1};
  bool looked_ = false;
  Uptime next_look_{};
  Uptime current_until_{};
  admin::Survey survey_;
  dashboard::Listings listings_;
  Result<Json> fleet_;
};

struct DashboardOptions : OperatingOptions {
  Address listen = "127.0.0.1:7399";
};

Task<Result<Outcome>> Serve(admin::Cluster& cluster, const DashboardOptions& options) {
  NEAP_CO_LET(const ClusterFile file, ReadClusterFile(options.cluster_file));
  const std::string root = "/" + absl::BytesToHexString(os::SecureRandomBytes(kTokenBytes)) + "/";
  Dashboard dashboard(cluster, root);
  os::HttpServer http(cluster.runtime(), [&](os::HttpRequest request) {
    return dashboard.Answer(std::move(request));
  });
  NEAP_CO_TRY(http.Listen(cluster.network(), options.listen));

  const bool tls = file.access.client_tls.value_or(!os::IsLoopback(options.listen));
  const std::string url = fmt::format("{}://{}{}", tls ? "https" : "http", options.listen, root);
  if (options.json) {
    fmt::print("{}\n", Json{{"url", url}}.dump());
  } else {
    fmt::print("{}\nAnyone with this link can look, until you stop this with Ctrl-C.\n", url);
  }
  (void)std::fflush(stdout);
  for (Signal never;;) co_await never.Wait();
}

}  // namespace

void AddDashboardCommand(CLI::App& neap) {
  auto [command, options] = AddOperation(neap, "dashboard", "Serve a web page that shows the fleet",
                                         Serve, Needs::kNothing);
  command.add_option("--listen", options.listen, "Its address; off loopback it uses TLS")
      ->capture_default_str()
      ->type_name("HOST:PORT");
}

}  // namespace neap::cli
