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

#include "admin/proof.h"
#include "cli/cluster_file.h"
#include "cli/commands.h"
#include "cli/dashboard/files.h"
#include "cli/dashboard/listings.h"
#include "cli/operate/insight_output.h"
#include "insight/doctor.h"
#include "os/address.h"
#include "os/credentials.h"
#include "os/http_server.h"

namespace neap::cli {
namespace {

using admin::DatabaseView;

constexpr std::size_t kTokenBytes = 16;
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

// The worst first.
enum class State : std::uint8_t {
  kUnavailable,
  kDamaged,
  kSlowed,
  kLate,
  kAtQuota,
  kDegraded,
  kCatchingUp,
  kDropped,
  kServing
};
constexpr std::array kStateNames = {"unavailable", "damaged",     "slowed",  "late",   "at quota",
                                    "degraded",    "catching up", "dropped", "serving"};

const char* NameOf(State state) { return kStateNames.at(static_cast<std::size_t>(state)); }

// All that it is in, as the tiles count them. The first is the one to show.
std::vector<State> StatesOf(const DatabaseView& view) {
  const insight::Purge purge = insight::PurgeOf(view);
  std::vector<State> states;
  const auto add = [&](State state, bool is_so) {
    if (is_so) states.push_back(state);
  };
  add(State::kUnavailable, !view.serving() && !view.record.dropped);
  add(State::kDamaged, view.Damaged());
  add(State::kSlowed, view.engine() != nullptr && !view.engine()->why_slowed.empty());
  add(State::kLate, purge == insight::Purge::kLate);
  add(State::kAtQuota, view.QuotaState() == DatabaseView::Quota::kRefusing);
  add(State::kDegraded, view.serving() && view.LiveCopies() < view.record.wanted.size());
  add(State::kCatchingUp, purge == insight::Purge::kCatchingUp);
  add(State::kDropped, view.record.dropped);
  add(State::kServing, states.empty());
  return states;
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
    if (path != "fleet" && path != "search" && path != "why")
      co_return {.status = 404, .body = "No such page.\n"};
    // A search is answered from the last look, so typing waits only for the hosts of one page.
    if (path == "fleet" || !looked_) co_await Look();
    if (fleet_) (*fleet_)["current_for_s"] = ToSeconds(current_until_ - cluster_.runtime().Now());
    if (!fleet_ || path == "fleet") co_return AsResponse(fleet_);
    co_return AsResponse(co_await (path == "search" ? Search(query) : Why(query["name"])));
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

  // An exact match comes first, then those in trouble, then the largest.
  std::vector<DbId> Match(Query& query) const {
    const std::string part = absl::AsciiStrToLower(query["name"]);
    const std::string& host = query["host"];
    const auto in_state = [&wanted = query["state"]](State state) {
      return wanted.empty() || wanted == NameOf(state) ||
             (wanted == "in trouble" && state != State::kServing);
    };
    std::vector<std::tuple<bool, State, std::int64_t, const DatabaseView*>> matches;
    for (const DatabaseView& view : survey_.databases) {
      const std::string name = absl::AsciiStrToLower(view.record.name);
      if (name.find(part) == std::string::npos) continue;
      if (!host.empty() && !Holds(view.record, host)) continue;
      const std::vector<State> states = StatesOf(view);
      if (std::ranges::none_of(states, in_state)) continue;
      matches.emplace_back(name != part, states.front(),
                           -static_cast<std::int64_t>(view.TotalBytes().value_or(view.Bytes())),
                           &view);
    }
    std::ranges::sort(matches);
    std::vector<DbId> ids;
    ids.reserve(matches.size());
    for (const auto& [inexact, state, order, view] : matches) ids.push_back(view->record.id);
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
    std::vector<State> states;
    std::vector<Task<DatabaseView>> proving;
    for (const DbId id : std::span(matches).subspan(first, last - first)) {
      const auto view = std::ranges::find(survey_.databases, id,
                                          [](const DatabaseView& one) { return one.record.id; });
      if (view == survey_.databases.end()) continue;
      states.push_back(StatesOf(*view).front());
      proving.push_back(admin::Prove(cluster_, *view));
    }
    const std::vector<DatabaseView> listed = co_await WhenAll(std::move(proving));
    for (std::size_t i = 0; i < listed.size(); ++i) {
      const DatabaseView& view = listed[i];
      const auto age = [&](Instant time) {
        return time == purge::kUnknown ? Json() : Json(ToSeconds(view.asked - time));
      };
      const catalog::PurgeProof last_proved =
          view.Account().LastProved().value_or(catalog::PurgeProof{});
      json["databases"].push_back(
          {{"name", view.record.name},
           {"state", NameOf(states[i])},
           {"primary", view.record.config.primary},
           {"bytes", view.TotalBytes() ? Json(view.TotalBytes().value_or(0)) : Json()},
           {"purge_age_s", age(view.PurgedThrough())},
           {"last_proved_age_s", age(last_proved.purged_through)}});
    }
    co_return json;
  }

  Task<Result<Json>> Why(const std::string& name) {
    const DatabaseView* const found = admin::FindIn(survey_, name);
    if (found == nullptr)
      co_return Fail(ErrorKind::kNotFound, "there is no database named '{}'", name);
    const DatabaseView view = co_await admin::Prove(cluster_, *found);
    co_return WhyOf(view, survey_).json;
  }

  admin::Cluster& cluster_;
  const std::string root_;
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
