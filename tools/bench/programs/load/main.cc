// neap-load: loads any Redis-protocol server with a skewed fleet, and checks every answer.
//
// It takes steps from its input, a JSON object on each line, and answers each with one. So a script
// can act on the servers between steps, while this program remembers what it wrote.
//
//   {"step": "fill"}
//   {"step": "change", "every": 10}   overwrites every tenth key
//   {"step": "run", "seconds": 10, "write_share": 0.5, "rate": 20000}   or "pipeline": 16
//       and perhaps "delete_share": 0.1 (of the writes), or "uniform": true (for keys with no skew)
//   {"step": "read_back"}   or "touch", which reads one key on each connection
//   {"step": "disconnect"}
//
// Those send only GET, SET and DEL, and ride out faults. With --mixes it takes these steps instead,
// which send every family of commands. A mix is a list of Ingredients, as in mix_driver.h.
//
//   {"step": "connect", "forwarded": true}
//   {"step": "sweep", "mix": [{"command": "SET", "dataset": {"name": "a", "keys": 9, ...}}]}
//   {"step": "run", "mix": [...], "seconds": 10, "pipeline": 16}
//       or "rate": 20000, "slow_ms": 10, "misses_allowed": 2000
//       or "turns": "connections", for one request at a time on each thread
//       or "turns": "threads", for one in all. Each thread then takes "seconds" in its turn
//
// With "list_slowest": true, a step's answer says when the slowest 1% of its requests began and
// ended, in microseconds since boot.
#include <iostream>
#include <mutex>
#include <thread>

#include "cli/command.h"
#include "cli/output.h"
#include "load/driver.h"
#include "mix_driver.h"
#include "os/credentials.h"
#include "os/limits.h"
#include "os/network.h"
#include "os/temporary_folder.h"

namespace neap::load {
namespace {

using cli::Json;
template <class AnyDriver>
using Step = std::function<Task<Result<>>(AnyDriver&)>;

struct Options {
  Target target;
  Shape shape;
  std::size_t threads = 1;
  std::string credentials;
  bool tls = false;
  bool mixes = false;
};

template <class AnyDriver>
struct Shard {
  os::Runtime runtime;
  std::unique_ptr<os::Network> network;
  std::unique_ptr<AnyDriver> driver;
  Result<> outcome;
};

// A network needs credentials even if nobody will ask for them.
Result<os::Access> MakeUpAccess(const std::filesystem::path& folder) {
  NEAP_TRY(os::CreateAuthority(folder / "authority"));
  NEAP_TRY(os::IssueCredentials(folder / "authority", folder / "credentials", {"localhost"}));
  return os::Access{.credentials = folder / "credentials", .client_tls = false};
}

template <class AnyDriver>
Result<std::vector<Shard<AnyDriver>>> MakeShards(const Options& options) {
  NEAP_LET(const os::TemporaryFolder scratch, os::TemporaryFolder::Create("neap-load"));
  NEAP_LET(os::Access access, options.credentials.empty()
                                  ? MakeUpAccess(scratch.path())
                                  : os::Access{.credentials = options.credentials});
  if (options.tls) access.client_tls = true;
  const std::vector<Stripe> stripes = Stripes(options.shape);
  std::vector<Shard<AnyDriver>> shards(std::min(options.threads, stripes.size()));
  for (std::size_t i = 0; i < shards.size(); ++i) {
    std::vector<Stripe> part;
    for (std::size_t at = i; at < stripes.size(); at += shards.size()) part.push_back(stripes[at]);
    Shard<AnyDriver>& shard = shards[i];
    NEAP_LET(shard.network, os::Network::Open(shard.runtime, access));
    shard.driver = std::make_unique<AnyDriver>(shard.runtime, *shard.network, options.target,
                                               options.shape, part);
  }
  return shards;
}

Result<Step<Driver>> ParseStep(const Json& json) {
  const std::string name = json.at("step");
  if (name == "fill") return &Driver::Fill;
  if (name == "change") {
    const auto stride = std::max(json.at("every").get<std::size_t>(), std::size_t{1});
    return [stride](Driver& driver) { return driver.Change(stride); };
  }
  if (name == "read_back") return &Driver::ReadBack;
  if (name == "touch") return &Driver::Touch;
  if (name == "disconnect") return &Driver::Disconnect;
  if (name != "run") return Fail(ErrorKind::kInvalid, "there is no step '{}'", name);
  const Traffic usual;
  const Traffic traffic{Scale(1s, json.at("seconds").get<double>()),
                        json.value("write_share", usual.write_share),
                        json.value("rate", usual.rate),
                        std::max<std::size_t>(json.value("pipeline", usual.pipeline), 1),
                        json.value("delete_share", usual.delete_share),
                        json.value("uniform", usual.uniform)};
  return [traffic](Driver& driver) -> Task<Result<>> {
    co_await driver.Run(traffic);
    co_return {};
  };
}

Result<Mix> ParseMix(const Json& json) {
  Mix mix;
  for (const Json& ingredient : json) {
    NEAP_LET(const Command* command, FindCommand(ingredient.at("command").get<std::string>()));
    const Json& data = ingredient.at("dataset");
    const std::size_t bytes = data.at("least_bytes");
    const Dataset dataset{data.at("name"),
                          data.at("keys"),
                          bytes,
                          std::max(data.value("most_bytes", bytes), bytes),
                          data.value("members", 0U),
                          data.value("trim_to", 0U),
                          data.value("ttl_s", 0U),
                          data.value("uniform", false)};
    if (bytes < kLeastItemBytes) {
      return Fail(ErrorKind::kInvalid, "an item has at least {} bytes", kLeastItemBytes);
    }
    mix.push_back({command, dataset, std::max(ingredient.value("items", 1U), 1U),
                   ingredient.value("weight", 1.0)});
  }
  if (mix.empty()) return Fail(ErrorKind::kInvalid, "the mix is empty");
  return mix;
}

Result<Step<MixDriver>> ParseMixStep(const Json& json) {
  const std::string name = json.at("step");
  if (name == "connect") {
    const bool forwarded = json.value("forwarded", false);
    return [forwarded](MixDriver& driver) { return driver.Connect(forwarded); };
  }
  if (name != "sweep" && name != "run") {
    return Fail(ErrorKind::kInvalid, "there is no step '{}' with --mixes", name);
  }
  NEAP_LET(const Mix mix, ParseMix(json.at("mix")));
  if (name == "sweep") return [mix](MixDriver& driver) { return driver.Sweep(mix); };
  const Duration duration = Scale(1s, json.at("seconds").get<double>());
  const std::string turns = json.value("turns", "");
  if (turns == "connections") {
    return [=](MixDriver& driver) { return driver.RunInTurns(mix, duration); };
  }
  if (turns == "threads") {
    return [=, turn = std::make_shared<std::mutex>()](MixDriver& driver) -> Task<Result<>> {
      const std::scoped_lock lock(*turn);  // Each driver has a thread of its own to block.
      co_return co_await driver.RunInTurns(mix, duration);
    };
  }
  const double rate = json.value("rate", 0.0);
  if (rate <= 0) {
    const std::size_t pipeline = std::max(json.value("pipeline", 1U), 1U);
    return [=](MixDriver& driver) { return driver.RunClosed(mix, duration, pipeline); };
  }
  const auto misses = std::make_shared<Misses>();
  if (json.contains("slow_ms")) misses->slow = Scale(1ms, json.at("slow_ms").get<double>());
  misses->allowed = json.value("misses_allowed", misses->allowed);
  return [=](MixDriver& driver) { return driver.RunOpen(mix, duration, rate, misses); };
}

double PercentileMs(Latencies& latencies, double share) {
  return ToSeconds(latencies.Percentile(share)) * 1000;
}

Json ListSlowest(Latencies& latencies) {
  const Duration p99 = latencies.Percentile(0.99);
  Json spans = Json::array();
  for (const auto& [due, latency] : latencies.samples()) {
    const Duration began = due.time_since_epoch();
    if (latency >= p99) spans.push_back({began / 1us, (began + latency) / 1us});
  }
  return spans;
}

Json Describe(Latencies& latencies) {
  const auto ms = [&](double share) { return PercentileMs(latencies, share); };
  std::vector<std::size_t> counts;
  std::vector<double> p99s;
  for (Latencies& second : latencies.EachSecond()) {
    counts.push_back(second.count());
    p99s.push_back(PercentileMs(second, 0.99));
  }
  return {{"count", latencies.count()},
          {"count_each_second", counts},
          {"p50_ms", ms(0.5)},
          {"p99_ms", ms(0.99)},
          {"p99_ms_each_second", p99s},
          {"p999_ms", ms(0.999)},
          {"max_ms", ms(1)}};
}

template <class AnyDriver>
Result<Json> Take(const Step<AnyDriver>& step, std::vector<Shard<AnyDriver>>& shards,
                  bool list_slowest = false) {
  const os::Runtime& clock = shards.front().runtime;
  const Uptime start = clock.Now();
  std::vector<std::jthread> threads;
  threads.reserve(shards.size());
  for (auto& shard : shards) {
    threads.emplace_back([&] { shard.outcome = shard.runtime.Run(step(*shard.driver)); });
  }
  threads.clear();
  const double seconds = ToSeconds(clock.Now() - start);

  Tally tally;
  bool gave_up = false;
  for (const auto& shard : shards) {
    NEAP_TRY(shard.outcome);
    tally.Add(shard.driver->TakeTally());
    if constexpr (std::is_same_v<AnyDriver, MixDriver>) gave_up |= shard.driver->TakeGaveUp();
  }
  Latencies all = tally.reads;
  all.Add(tally.writes);
  return Json{{"seconds", seconds},
              {"p50_ms", PercentileMs(all, 0.5)},
              {"p99_ms", PercentileMs(all, 0.99)},
              {"operations_per_s", tally.succeeded() / seconds},
              {"within_a_second", all.CountWithin(1s)},
              {"refusals", Describe(tally.refusals)},
              {"quiet_refusals", tally.quiet_refusals},
              {"reads", Describe(tally.reads)},
              {"writes", Describe(tally.writes)},
              {"quiet_writes", Describe(tally.quiet_writes)},
              {"quiet_reads", Describe(tally.quiet_reads)},
              {"longest_read_pause_ms", ToSeconds(tally.longest_read_pause) * 1000},
              {"longest_write_pause_ms", ToSeconds(tally.longest_write_pause) * 1000},
              {"slowest", list_slowest ? ListSlowest(all) : Json()},
              {"gave_up", gave_up},
              {"failed", tally.failed},
              {"wrong", tally.wrong},
              {"first_failed", tally.first_failed},
              {"first_wrong", tally.first_wrong}};
}

template <class AnyDriver>
Result<> TakeSteps(const Options& options, Result<Step<AnyDriver>> (*parse)(const Json&),
                   const Step<AnyDriver>& connect) {
  os::RaiseOpenFileLimit();
  NEAP_LET(auto shards, MakeShards<AnyDriver>(options));
  NEAP_TRY(Take(connect, shards));
  for (std::string line; std::getline(std::cin, line);) {
    const Json json = Json::parse(line);
    NEAP_LET(const Step<AnyDriver> step, parse(json));
    NEAP_LET(const Json outcome, Take(step, shards, json.value("list_slowest", false)));
    std::cout << outcome << '\n' << std::flush;
  }
  return {};
}

Result<> Run(const Options& options) {
  if (!options.mixes) return TakeSteps<Driver>(options, ParseStep, &Driver::Connect);
  return TakeSteps<MixDriver>(options, ParseMixStep,
                              [](MixDriver& driver) { return driver.Connect(false); });
}

int Main(int argc, char** argv) {
  Options options;
  Shape& shape = options.shape;
  CLI::App app("Loads a Redis-protocol server, by steps that it reads from its input.",
               "neap-load");
  app.option_defaults()->always_capture_default();
  app.add_option("address", options.target.addresses, "Where to connect")->required();
  app.add_option("--password", options.target.password, "Of tenant-0, tenant-1 and so on");
  app.add_option("--credentials", options.credentials, "A cluster's, for TLS beyond loopback");
  app.add_flag("--tls", options.tls, "Use TLS on loopback too")->needs("--credentials");
  app.add_flag("--sentinel", options.target.sentinel, "Connect to each tenant's primary");
  app.add_flag("--cluster", options.target.cluster,
               "Keep each connection to one slot, at its primary");
  app.add_option("--wait", options.target.wait, "Count a write once WAIT gives this many replicas");
  app.add_flag("--wait-synced", options.target.wait_synced, "Wait with WAITAOF")->needs("--wait");
  app.add_flag("--mixes", options.mixes, "Take the steps that send every family of commands")
      ->excludes("--cluster");
  app.add_option("--first-tenant", shape.first_tenant);
  app.add_option("--tenants", shape.tenants)->check(CLI::PositiveNumber);
  app.add_option("--families", shape.families, "For each tenant")->check(CLI::PositiveNumber);
  cli::AddSize(app, "--size", shape.bytes, "Of all the values");
  app.add_option("--value-bytes", shape.value_bytes)->check(CLI::Range(kLeastValueBytes, kGiB));
  app.add_option("--skew", shape.skew, "The n-th tenant's share goes as 1 / n^skew");
  app.add_option("--connections", shape.connections, "In all; at least one for each family");
  app.add_flag("--interleave", shape.interleave, "A tenant's connections take its keys in turn");
  app.add_option("--seed", shape.seed);
  app.add_option("--threads", options.threads)->check(CLI::PositiveNumber);
  app.callback([&] { cli::ExitIfFailed(Run(options)); });
  CLI11_PARSE(app, argc, argv);
  return 0;
}

}  // namespace
}  // namespace neap::load

int main(int argc, char** argv) {
  try {
    return neap::load::Main(argc, argv);
  } catch (const std::exception& error) {
    (void)std::fprintf(stderr, "neap-load: %s\n", error.what());
    return neap::cli::kExitFailure;
  }
}
