// cli/serve/serve.cc: `neap serve`, which runs one node in this process.
#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <fmt/chrono.h>
#include <csignal>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/serve/allocator.h"
#include "cli/serve/etcd_left.h"
#include "cli/serve/metrics.h"
#include "cli/serve/service.h"
#include "os/etcd.h"
#include "os/http_server.h"
#include "os/limits.h"
#include "os/log_sink.h"
#include "os/network.h"
#include "os/process.h"
#include "os/signals.h"

namespace neap::cli {
namespace {

// For the last replies of a hand-over to leave.
constexpr Duration kLastWords = 20ms;

struct ServeOptions {
  CLI::App* command = nullptr;
  std::optional<std::string> file;
  NodeConfig config;

  [[nodiscard]] Result<> Check() const {
    return file ? Result<>() : CompleteNodeFlags(*command, {});
  }
};

// One JSON object to a line.
class JsonLogFormat final : public spdlog::formatter {
 public:
  explicit JsonLogFormat(NodeName node) : node_(std::move(node)) {}

  void format(const spdlog::details::log_msg& entry, spdlog::memory_buf_t& out) override {
    const auto time = entry.time.time_since_epoch();
    const Json line = {
        {"time", fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(time / 1s), time % 1s / 1ms)},
        {"level", fmt::to_string(spdlog::level::to_string_view(entry.level))},
        {"node", node_},
        {"message", fmt::to_string(entry.payload)}};
    out.append(line.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n");
  }

  [[nodiscard]] std::unique_ptr<formatter> clone() const override {
    return std::make_unique<JsonLogFormat>(node_);
  }

 private:
  NodeName node_;
};

std::shared_ptr<os::LogSink> StartLogging(const NodeConfig& config) {
  auto sink = std::make_shared<os::LogSink>(STDERR_FILENO);
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("node", sink));
  spdlog::set_formatter(std::make_unique<JsonLogFormat>(config.name));
  spdlog::set_level(spdlog::level::from_str(config.log_level));
  return sink;
}

Task<os::HttpResponse> Answer(std::string_view role, Service& service, const os::LogSink& log,
                              os::Environment& environment, os::HttpRequest request) {
  if (request.path == "/metrics") {
    Metrics common(fmt::format("neap_{}_", role));
    common.Count("dropped_log_lines", "Lines of its log that nobody read in time.",
                 log.dropped_lines());
    common.Times("loop_turn_duration", "Turns of its event loop.",
                 environment.runtime().turn_times());
    common.Gauge("certificate_end_seconds", "When the first of its certificates ends.",
                 ToUnixSeconds(*environment.network().keyring().Report().ends));
    if (const std::optional<Instant> ends = environment.etcd().CertificateEnds()) {
      common.Gauge("etcd_certificate_end_seconds", "When the first that etcd has shown it ends.",
                   ToUnixSeconds(*ends));
    }
    co_return {.content_type = "text/plain; version=0.0.4; charset=utf-8",
               .body = co_await service.ReportMetrics() + common.Text()};
  }
  if (request.path != "/ready") co_return {.status = 404, .body = "Try /metrics or /ready\n"};
  if (service.ready()) co_return {.body = "ready\n"};
  co_return {.status = 503, .body = "not ready\n"};
}

Task<> AnnounceStart(Service& service) {
  co_await service.Started();
  os::NotifyStarted();
}

// Stopping at once is as safe as a crash, and is what a cluster that is stopping whole wants.
Task<Result<>> StopOnSignal(io::Runtime& runtime, os::StopSignals& signals, Service& service) {
  if (co_await signals.Wait() == SIGTERM) {
    spdlog::info("handing over");
    co_await service.HandOver();
    co_await io::Sleep(runtime, kLastWords);
  }
  co_await service.Stop();
  spdlog::info("stopped");
  co_return {};
}

Result<> RunNode(const NodeConfig& config, std::string_view role) {
  if (!config.dumpable) os::ForbidDumps();
  const std::shared_ptr<os::LogSink> log = StartLogging(config);
  const absl::Cleanup flush = [&log] { log->flush(); };
  // A closed log pipe or a limit on file sizes should fail one call, not end the process.
  (void)std::signal(SIGPIPE, SIG_IGN);
  (void)std::signal(SIGXFSZ, SIG_IGN);

  NEAP_LET(const os::Access access, AccessOf(config));
  NEAP_LET(const auto environment, os::Environment::Open(access));
  os::Runtime& runtime = environment->runtime();
  runtime.set_format(std::max(config.first_format, kOldestLiveFormat));
  os::StopSignals signals(runtime);
  // A host listens only after replaying its log, which is late to learn of a port in use.
  for (const Address& address : {config.peer, config.client}) {
    if (!address.empty()) NEAP_TRY(os::CheckCanListen(access.ListenAddress(address)));
  }
  NEAP_LET(const std::unique_ptr<Service> service,
           (role == kHost ? MakeHost : MakeWorker)(*environment, config));
  os::HttpServer http(runtime, [&](os::HttpRequest request) {
    return Answer(role, *service, *log, *environment, std::move(request));
  });
  NEAP_TRY(http.Listen(environment->network(), config.http));
  spdlog::info("started; peer address {}", config.peer);

  Scope starting;
  starting.Spawn(AnnounceStart(*service));
  Scope following;
  following.Spawn(environment->network().keyring().Follow(runtime));
  Scope trimming;
  trimming.Spawn(GiveBackFreedMemory(runtime));
  Result<> ended =
      runtime.Run(WhenEither(service->Run(), StopOnSignal(runtime, signals, *service)));
  if (ended || !service->wants_restart() || signals.received()) return ended;
  spdlog::warn("starting again: {}", ended.error().message);
  log->flush();
  return os::ExecuteAgain();
}

Result<> Serve(const ServeOptions& options) {
  NEAP_TRY(CompleteNodeFlags(*options.command, options.file));
  const std::string& role = options.command->get_name();
  if (role != kEtcd) return RunNode(options.config, role);
  NodeConfig config = options.config;
  if (options.file) {
    NEAP_LET(config.left_peers, ReadLeftPeers(*options.file));
  }
  // An address that its config has is in use again, or the note is newer than the config.
  std::erase_if(config.left_peers, [&](const Address& peer) {
    return std::ranges::any_of(
        config.members, [&](const std::string& member) { return member.ends_with("=" + peer); });
  });
  return RunEtcd(config);
}

}  // namespace

void AddServeCommands(CLI::App& neap) {
  CLI::App& serve = AddGroup(neap, "serve", "Run one node in this process");
  for (const auto& [role, summary] :
       {std::pair(kHost, "Hold replicas and serve tenants"),
        std::pair(kWorker, "Run merges and rewrites for the pool"),
        std::pair(kEtcd, "Run one member of etcd, set up for Neap")}) {
    auto [command, options] = AddCommand(serve, role, summary, Serve);
    options.command = &command;
    AddPath(command, "--config", options.file, "A TOML file of settings; flags override it")
        ->type_name("FILE");
    AddNodeFlags(command, role, options.config);
  }
}

}  // namespace neap::cli
