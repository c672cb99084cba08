// cli/serve/host.cc: a host on a real disk.
#include "host/host.h"
#include "host/custody/files_folder.h"

#include <spdlog/spdlog.h>

#include <future>
#include <thread>

#include "cli/serve/allocator.h"
#include "cli/serve/host_metrics.h"
#include "cli/serve/service.h"
#include "cli/stores.h"
#include "host/custody/absent_disk.h"
#include "host/custody/vacancy.h"
#include "host/memory_plan.h"
#include "host/reports/figures.h"
#include "os/credentials.h"
#include "os/disk.h"
#include "os/files.h"
#include "os/limits.h"
#include "os/presence.h"
#include "os/thread_pool.h"

namespace neap::cli {
namespace {

// Anyone may scrape, and that must not turn into load on etcd.
constexpr Duration kProbePause = 5s;
constexpr Duration kProbeLimit = 1s;
// For one of several folders. A host with one waits for ever.
constexpr Duration kPrepareLimit = 1min;
// With fewer, polling could use up a container's quota.
constexpr std::size_t kLeastCoresToPoll = 4;

Result<host::Options> OptionsFor(const NodeConfig& config, catalog::ClusterId cluster) {
  const std::size_t cores = config.cores.value_or(os::CoreCount());
  const host::MemorySettings settings{os::MemoryBytes(), config.memory_bytes, config.cache_bytes,
                                      static_cast<std::uint32_t>(std::min(config.shards, cores))};
  NEAP_LET(const host::MemoryPlan plan, host::PlanMemory(settings));
  if (plan.shards < settings.shards)
    spdlog::warn("its memory has room for only {} of {} shards", plan.shards, settings.shards);
  return host::Options{.self = {.name = config.name,
                                .zone = config.zone,
                                .peer = config.peer,
                                .client = config.client,
                                .http = config.http},
                       .memory_bytes = plan.memory_bytes,
                       .cache_bytes = plan.cache_bytes,
                       .request_bytes = plan.request_bytes,
                       .entry_bytes = plan.entry_bytes,
                       .job_bytes = plan.job_bytes,
                       .most_connections = plan.connections,
                       .limit_bytes = settings.limit_bytes,
                       .used_bytes = UsedMemoryBytes,
                       .open_file_limit = os::OpenFileLimit(),
                       .cluster = cluster,
                       .cores = cores,
                       .shards = plan.shards,
                       .restless = config.restless,
                       .reads_by_lease = config.reads_by_lease,
                       .boot = os::BootId()};
}

struct Disks {
  std::vector<std::unique_ptr<io::Disk>> owned;
  std::vector<host::DataFolder> folders;
};

// On a thread of its own, which is left behind if the disk hangs.
std::future<Result<>> Prepare(const std::filesystem::path& path) {
  std::packaged_task<Result<>()> prepare([path] {
    os::BeginThread("prepare");
    Result<> ready = os::PrepareDataFolder(path);
    std::ignore = os::PlaceOf(path);  // If this is going to hang, it had better do so here.
    return ready;
  });
  std::future<Result<>> prepared = prepare.get_future();
  std::thread(std::move(prepare)).detach();
  return prepared;
}

// Each call answers for the attempt that the one before it began.
std::function<bool()> WhetherItOpens(os::Runtime& runtime, std::filesystem::path path) {
  return [&runtime, path = std::move(path), attempt = std::shared_future<Result<>>()]() mutable {
    if (attempt.valid() && attempt.wait_for(0s) != std::future_status::ready) return false;
    const bool opens =
        attempt.valid() && attempt.get() && os::OpenDisk(runtime, path, host::SignatureBytes);
    attempt = Prepare(path);
    return opens;
  };
}

std::vector<Result<>> PrepareAll(const std::vector<std::filesystem::path>& paths) {
  std::vector<std::future<Result<>>> pending;
  std::ranges::transform(paths, std::back_inserter(pending), Prepare);
  const auto limit = std::chrono::steady_clock::now() + kPrepareLimit;
  std::vector<Result<>> outcomes;
  for (std::future<Result<>>& one : pending) {
    const bool hangs = paths.size() > 1 && one.wait_until(limit) == std::future_status::timeout;
    outcomes.push_back(hangs ? Fail(ErrorKind::kSystem, "its disk does not answer") : one.get());
  }
  return outcomes;
}

// Every other list takes commas, so this is more likely two folders than a wish for such a name.
Result<> CheckNotAList(const std::filesystem::path& folder) {
  std::error_code unreadable;
  for (auto path = folder; path.has_relative_path(); path = path.parent_path()) {
    if (path.filename().native().find(',') == std::string::npos) continue;
    if (std::filesystem::exists(path, unreadable) || unreadable) break;
    return Fail(ErrorKind::kInvalid,
                "there is no folder {}. Give several as `--dir A B` or `dir = [\"A\", \"B\"]`. "
                "If the comma is part of its name, create it first",
                folder.native());
  }
  return {};
}

// Of several, one that the system refuses is away, and the host does without it.
Result<Disks> OpenDisks(os::Runtime& runtime, const NodeConfig& config) {
  std::vector paths{config.dir};
  paths.insert(paths.end(), config.more_dirs.begin(), config.more_dirs.end());
  for (const std::filesystem::path& path : paths) NEAP_TRY(CheckNotAList(path));
  const std::vector<Result<>> prepared = PrepareAll(paths);
  std::vector<std::filesystem::path> answering;
  Disks disks;
  for (const std::filesystem::path& path : paths) {
    const Result<>& ready = prepared[disks.folders.size()];
    std::error_code unreadable;
    const auto same = [&](const std::filesystem::path& earlier) {
      return std::filesystem::equivalent(earlier, path, unreadable);
    };
    if (ready && std::ranges::any_of(answering, same)) {
      return Fail(ErrorKind::kInvalid, "the data folder {} is named twice", path.native());
    }
    if (ready) answering.push_back(path);
    auto disk = ready.and_then([&] {
      std::vector<os::Subfolder> watched;
      watched.reserve(host::kWatchedFolders.size());
      for (const auto& one : host::kWatchedFolders)
        watched.push_back({one.name, one.place, one.replaced});
      return os::OpenDisk(runtime, path, host::SignatureBytes, std::move(watched));
    });
    const std::uint64_t place = disk ? os::PlaceOf(path) : 0;
    if (!disk && paths.size() > 1 && disk.error().kind == ErrorKind::kSystem) {
      disk = std::make_unique<host::AbsentDisk>(std::string(disk.error().message),
                                                WhetherItOpens(runtime, path));
    }
    NEAP_LET(disks.owned.emplace_back(), std::move(disk));
    disks.folders.push_back({*disks.owned.back(), std::filesystem::absolute(path), place});
  }
  return disks;
}

class HostService final : public Service {
 public:
  HostService(os::Environment& environment, Disks disks, host::Options options)
      : network_(environment.network()),
        disks_(std::move(disks)),
        host_(environment.runtime(), disks_.folders, environment.network(), environment.consensus(),
              std::move(options)) {}

  Task<Result<>> Run() override { return host_.Run(); }
  [[nodiscard]] bool wants_restart() const override { return host_.wants_restart(); }
  Task<> Started() override { return host_.Started(); }
  Task<> HandOver() override { return host_.HandOver(); }
  Task<> Stop() override { return host_.NoteOrderlyStop(); }

  [[nodiscard]] bool ready() override {
    const replication::Context& context = host_.replicas().context();
    accounted_ = accounted_ || host_.Accounted();
    return accounted_ && context.directory.Find(context.self) != nullptr &&
           !context.condition.leaving;
  }

  Task<std::string> ReportMetrics() override {
    co_await ProbeCatalog();
    const host::Census census = co_await host::TakeCensus(host_.replicas());
    const host::HostReport report = co_await host_.Report();
    const redis::DeskCounters desks = co_await host_.CountDesks();
    co_return HostMetrics(report, census, desks, host_.busiest(),
                          host_.replicas().context().directory.settings(), catalog_reachable_,
                          etcd_members_, network_.dials());
  }

 private:
  Task<> ProbeCatalog() {
    const replication::Context& context = host_.replicas().context();
    if (context.runtime.Now() < next_probe_) co_return;
    next_probe_ = context.runtime.Now() + kProbePause;
    const auto probe =
        co_await io::WithTimeout(context.runtime, kProbeLimit, context.catalog.Get(DbId{}));
    catalog_reachable_ = probe || probe.error().kind == ErrorKind::kNotFound;
    // One host asks for all. A scrape does not wait for a member that hangs.
    if (context.directory.controller() != context.self) {
      etcd_members_.clear();
    } else if (asking_.empty()) {
      asking_.Spawn(AskMembers(context.catalog.consensus()));
    }
  }

  Task<> AskMembers(io::Consensus& etcd) { etcd_members_ = co_await etcd.Members(); }

  const os::Network& network_;
  Disks disks_;
  host::Host host_;
  Uptime next_probe_{};
  bool catalog_reachable_ = false;
  std::vector<io::Consensus::Member> etcd_members_;
  bool accounted_ = false;
  Scope asking_;
};

}  // namespace

Result<std::unique_ptr<Service>> MakeHost(os::Environment& environment, const NodeConfig& config) {
  // With shards, polling would take every core.
  if (config.cores.value_or(os::CoreCount()) >= kLeastCoresToPoll && config.shards == 1) {
    environment.runtime().AllowPolling();
  }
  NEAP_LET(const std::uint64_t id, os::ReadClusterId(config.access.credentials));
  NEAP_LET(host::Options options, OptionsFor(config, catalog::ClusterId{id}));
  options.credentials = [&environment] { return environment.network().keyring().Report(); };
  for (const std::string& folder : config.given_up_folders) {
    NEAP_LET(options.given_up.emplace_back(), host::ParseFolderId(folder));
  }
  options.open_store = RealStores(environment.runtime());
  NEAP_LET(Disks disks, OpenDisks(environment.runtime(), config));
  return std::make_unique<HostService>(environment, std::move(disks), std::move(options));
}

}  // namespace neap::cli
