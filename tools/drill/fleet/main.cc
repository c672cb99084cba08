// neap-fleet: the tenants' side of the fleet drill (docs/drill.md). Each step prints JSON lines.
#include <iostream>

#include "admin/survey.h"
#include "cli/cluster_file.h"
#include "cli/command.h"
#include "cli/operate/operating.h"
#include "cli/output.h"
#include "load/driver.h"
#include "load/search.h"
#include "os/environment.h"
#include "os/signals.h"
#include "rounds.h"

namespace neap::fleet {
namespace {

using cli::Json;

// Live traffic has keys of its own, so that the rest can be checked without remembering anything.
constexpr std::uint64_t kFirstLiveKey = 500'000'000'000;
constexpr Duration kWindow = 5s;
constexpr std::size_t kFlushesAtOnce = 4096;

struct Options {
  std::string cluster;
  std::string password;
  load::Shape shape{.families = 3};
  std::size_t part = 0;
  std::size_t parts = 1;
  std::size_t at_once = 64;
  Duration limit = 10min;
  std::vector<double> rates{1000};
  std::vector<double> rates_last_s;  // For all but the last.
  double write_share = 0.5;
  bool fill = false;
  std::string folder;
};

// What one of several machines needs, to act as its share of the tenants.
struct Share {
  std::unique_ptr<os::Environment> environment;
  load::Target target;
  std::vector<load::Stripe> stripes;
};

// With further connections, a large tenant's are spread over the machines too.
Result<Share> OpenShare(const Options& options) {
  NEAP_LET(const cli::ClusterFile cluster, cli::ReadClusterFile(options.cluster));
  Share share{.target = {.password = options.password, .sentinel = true}};
  NEAP_LET(share.environment, os::Environment::Open(cluster.access));
  for (const cli::ClusterFile::Node& node : cluster.nodes) {
    if (node.role == "host") share.target.addresses.push_back(node.client);
  }
  std::size_t index = 0;
  for (const load::Stripe& stripe : load::Stripes(options.shape)) {
    const std::size_t turn = options.shape.connections > 0 ? index++ : stripe.tenant;
    if (turn % options.parts == options.part) share.stripes.push_back(stripe);
  }
  return share;
}

void Print(const Json& json) { std::cout << json << '\n' << std::flush; }

template <Round kRound>
Result<> MakeRound(const Options& options) {
  NEAP_LET(Share share, OpenShare(options));
  os::Runtime& runtime = share.environment->runtime();
  const std::size_t tenants = share.stripes.size() / options.shape.families;
  Rounds rounds(runtime, share.environment->network(), std::move(share.target), options.shape,
                std::move(share.stripes));
  const Instant started = runtime.WallTime();
  NEAP_TRY(runtime.Run(rounds.Make(kRound, options.at_once, options.limit)));
  Print({{"tenants", tenants},
         {"started", ToUnixSeconds(started)},
         {"finished", ToUnixSeconds(runtime.WallTime())},
         {"retries", rounds.retries()}});
  return {};
}

Json HistogramOf(const load::Latencies& latencies) {
  Json histogram = Json::array();
  for (const auto& [latency, count] : latencies.Histogram())
    histogram.push_back({latency / 1us, count});
  return histogram;
}

// Returns how many answers were wrong.
std::uint64_t PrintWindow(Instant end, load::Tally tally) {
  const auto ms = [](Duration latency) { return ToSeconds(latency) * 1000; };
  Print({{"time", ToUnixSeconds(end)},
         {"reads", tally.reads.count()},
         {"writes", tally.writes.count()},
         {"write_p50_ms", ms(tally.writes.Percentile(0.5))},
         {"write_p99_ms", ms(tally.writes.Percentile(0.99))},
         {"read_us", HistogramOf(tally.reads)},
         {"write_us", HistogramOf(tally.writes)},
         {"failed", tally.failed},
         {"wrong", tally.wrong},
         {"first_failed", tally.first_failed},
         {"first_wrong", tally.first_wrong}});
  return tally.wrong;
}

Task<> ChangeRates(io::Runtime& runtime, load::Driver& driver, const Options& options, Uptime due) {
  for (std::size_t next = 1; next < options.rates.size(); ++next) {
    due += Scale(1s, options.rates_last_s[next - 1]);
    co_await io::Sleep(runtime, due - runtime.Now());
    driver.SetRate(options.rates[next]);
  }
}

Task<Result<>> Drive(os::Runtime& runtime, load::Driver& driver, const Options& options) {
  const os::StopSignals stop(runtime);
  const Uptime started = runtime.Now();
  NEAP_CO_TRY(co_await driver.Connect());
  if (options.fill) NEAP_CO_TRY(co_await driver.Fill());
  std::uint64_t wrong = driver.TakeTally().wrong;
  // One run, so that a tenant that is stuck holds up no other's load.
  const auto report = [&]() -> Task<> {
    while (!stop.received()) {
      co_await io::Sleep(runtime, kWindow);
      wrong += PrintWindow(runtime.WallTime(), driver.TakeTally());
    }
    driver.Stop();
  };
  Scope reporting;
  reporting.Spawn(report());
  reporting.Spawn(ChangeRates(runtime, driver, options, started));
  co_await driver.Run({.duration = std::chrono::years(1),
                       .write_share = options.write_share,
                       .rate = options.rates.front()});
  NEAP_CO_TRY(co_await driver.ReadBack());
  wrong += PrintWindow(runtime.WallTime(), driver.TakeTally());
  if (wrong > 0) co_return Fail(ErrorKind::kDamaged, "{} answers were wrong", wrong);
  co_return {};
}

Result<> RunTraffic(const Options& options) {
  if (options.rates.size() != options.rates_last_s.size() + 1)
    return Fail(ErrorKind::kInvalid, "give --for a time for each --rate but the last");
  NEAP_LET(Share share, OpenShare(options));
  for (load::Stripe& stripe : share.stripes) stripe.first_key += kFirstLiveKey;
  os::Runtime& runtime = share.environment->runtime();
  load::Driver driver(runtime, share.environment->network(), share.target, options.shape,
                      share.stripes);
  return runtime.Run(Drive(runtime, driver, options));
}

Result<> SearchFolder(const Options& options) {
  NEAP_LET(const load::Findings found, load::Search(options.folder, DoomedMarkers(options.shape)));
  Print({{"markers", found.markers},
         {"files", found.files_searched},
         {"bytes", found.bytes_searched}});
  return {};
}

Task<Result<cli::Outcome>> FlushAll(admin::Cluster& cluster, const cli::OperatingOptions&) {
  NEAP_CO_LET(const auto records, co_await cluster.catalog().List());
  const auto flush = [&](std::size_t i) -> Task<Result<>> {
    const catalog::Database& record = records[i];
    NEAP_CO_TRY(co_await cluster.Call(record.config.primary, host::Scour{record.id}, 2min));
    co_return {};
  };
  NEAP_CO_TRY(co_await ForEach(records.size(), kFlushesAtOnce, flush));
  co_return cli::Outcome{};
}

cli::Declared<Options> AddStep(CLI::App& app, const char* name, const char* summary,
                               Result<> (*run)(const Options&)) {
  auto [command, options] = cli::AddCommand(app, name, summary, run);
  command.add_option("--tenants", options.shape.tenants)->check(CLI::PositiveNumber);
  command.add_option("--families", options.shape.families)->check(CLI::PositiveNumber);
  cli::AddSize(command, "--size", options.shape.bytes, "Of all the values");
  command.add_option("--value-bytes", options.shape.value_bytes)
      ->check(CLI::Range(load::kLeastValueBytes, kMiB));
  command.add_option("--skew", options.shape.skew, "The n-th tenant's share goes as 1 / n^skew");
  return {command, options};
}

cli::Declared<Options> AddClientStep(CLI::App& app, const char* name, const char* summary,
                                     Result<> (*run)(const Options&)) {
  auto [command, options] = AddStep(app, name, summary, run);
  command.add_option("--cluster", options.cluster)->envname("NEAP_CLUSTER")->required();
  command.add_option("--password", options.password, "Of every tenant")->required();
  command.add_option("--part", options.part, "Which share of the tenants is this machine's");
  command.add_option("--parts", options.parts, "How many shares")->check(CLI::PositiveNumber);
  command.add_option("--at-once", options.at_once, "Tenants being visited");
  cli::AddDuration(command, "--within", options.limit, "How long to keep trying");
  return {command, options};
}

int Main(int argc, char** argv) {
  CLI::App app("The tenants' side of the fleet drill.", "neap-fleet");
  app.require_subcommand(1);
  AddClientStep(app, "fill", "Write every key", MakeRound<Round::kFill>);
  AddClientStep(app, "delete", "Delete a marked value in each family", MakeRound<Round::kDelete>);
  AddClientStep(app, "probe", "Check a read and a write of each family", MakeRound<Round::kProbe>);
  AddClientStep(app, "verify", "Check every key", MakeRound<Round::kVerify>);
  cli::AddOperation(app, "flush", "Have each primary move its writes into files", FlushAll);
  auto traffic =
      AddClientStep(app, "traffic", "Read and write until SIGTERM; check all", RunTraffic);
  traffic.command.add_option("--rate", traffic.options.rates,
                             "A second, over all shares; 0 is flat out. Or several, by turns");
  traffic.command.add_option("--for", traffic.options.rates_last_s,
                             "The seconds that each rate but the last goes on, from the start");
  traffic.command.add_option("--write-share", traffic.options.write_share)
      ->check(CLI::Range(0., 1.));
  traffic.command.add_option("--connections", traffic.options.shape.connections,
                             "Over all shares. Those past one for each family go to large tenants");
  traffic.command.add_flag("--fill", traffic.options.fill, "First write each of its keys");
  auto search = AddStep(app, "search", "Look for the marked values on disk", SearchFolder);
  search.command.add_option("FOLDER", search.options.folder)->required();
  CLI11_PARSE(app, argc, argv);
  return 0;
}

}  // namespace
}  // namespace neap::fleet

int main(int argc,
         char** argv) {  // NOLINT(bugprone-exception-escape): only CLI11 throws, for our bugs.
  return neap::fleet::Main(argc, argv);
}
