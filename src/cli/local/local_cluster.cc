#include "cli/local/local_cluster.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <set>
#include <thread>

#include "admin/storing.h"
#include "catalog/catalog.h"
#include "catalog/directory.h"
#include "catalog/old_format.h"
#include "cli/local/local_layout.h"
#include "cli/output.h"
#include "cli/serve/layout.h"
#include "cli/serve/service.h"
#include "host/custody/label.h"
#include "os/etcd.h"
#include "os/files.h"
#include "os/http_client.h"
#include "os/network.h"
#include "os/process.h"
#include "os/signals.h"

namespace neap::cli {
namespace {

namespace fs = std::filesystem;
using Node = ClusterFile::Node;

constexpr Duration kPollInterval = 10ms;
constexpr Duration kProbeLimit = 1s;
constexpr Duration kEtcdStartLimit = 45s;
constexpr int kMemberTries = 3;
// etcd indexes all of its data before it answers. This allows for a machine that is very busy.
constexpr double kEtcdBytesPerSecond = 2 * kMiB;
constexpr Duration kStartLimit = 10min;  // A host may have a long log to replay.
// A node that was there already but doesn't answer is either paused, or about to be gone.
constexpr Duration kSilenceLimit = 3s;
constexpr Duration kTurnLimit = 1min;
constexpr Duration kStopLimit = 5s;
// A leader would spend longer trying to pass its place to members that are stopping too.
constexpr Duration kEtcdStopLimit = 500ms;

os::Process ProcessOf(const Node& node) { return {node.pid, node.started}; }

Duration StartLimit(const Node& node) {
  if (node.role != kEtcd) return kStartLimit;
  std::error_code absent;
  const std::uintmax_t bytes = fs::file_size(fs::path(node.dir) / "member" / "snap" / "db", absent);
  return kEtcdStartLimit +
         (absent ? 0s : Scale(1s, static_cast<double>(bytes) / kEtcdBytesPerSecond));
}

// Hosts and workers get SIGINT, as there is nobody left to hand over to.
std::size_t Stop(std::vector<Node> nodes) {
  std::erase_if(nodes, [](const Node& node) { return !IsRunning(node); });
  for (const Node& node : nodes) {
    ProcessOf(node).Send(SIGINT);
    ProcessOf(node).Send(SIGCONT);
  }
  for (Duration waited{}; std::ranges::any_of(nodes, IsRunning); waited += kPollInterval) {
    for (const Node& node : nodes) {
      if (waited >= (node.role == kEtcd ? kEtcdStopLimit : kStopLimit))
        ProcessOf(node).Send(SIGKILL);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return nodes.size();
}

// Waits for another `up` or `down` of the same cluster to finish.
Result<os::Descriptor> TakeTurn(const fs::path& dir) {
  for (Duration waited{};; waited += kPollInterval) {
    Result<os::Descriptor> lock = os::LockFolder(dir);
    if (lock || lock.error().kind != ErrorKind::kUnavailable || waited >= kTurnLimit) return lock;
    std::this_thread::sleep_for(kPollInterval);
  }
}

bool HasLostCatalog(const ClusterFile& cluster) {
  return std::ranges::all_of(cluster.nodes, [](const Node& node) {
    return node.role != kEtcd || (node.pid != 0 && !IsRunning(node) && !HasEtcdData(node.dir));
  });
}

// It is there from before etcd's first start until before any host's.
fs::path FirstStartPath(const fs::path& dir) { return dir / "first-start"; }

// A power cut in etcd's first start can leave members that never form a cluster.
void UndoFirstStart(const ClusterFile& cluster) {
  Stop(cluster.nodes);
  for (const Node& node : cluster.nodes) {
    if (node.role == kEtcd) fs::remove_all(fs::path(node.dir) / "member");
  }
}

bool FirstStartWasCutOff(const ClusterFile& cluster, const fs::path& dir) {
  const auto has_run = [](const Node& node) {
    return node.role == kHost && fs::exists(node.dir) && !fs::is_empty(node.dir);
  };
  return fs::exists(FirstStartPath(dir)) && std::ranges::none_of(cluster.nodes, has_run);
}

Result<> CheckCanStart(const ClusterFile& cluster) {
  for (const Node& node : cluster.nodes) {
    if (IsRunning(node)) continue;
    if (node.role == kEtcd) NEAP_TRY(FindEtcd());
    for (const Address& address : {node.client, node.http, node.peer}) {
      const Result<> free = address.empty() ? Result<>() : os::CheckCanListen(address);
      if (free) continue;
      return Fail(ErrorKind::kSystem, "{} {}{}", node.name, free.error().message,
                  node.pid == 0 ? ". Choose other ports with --port" : "");
    }
  }
  return {};
}

// The format of a cluster that has yet to be migrated, as far as its files show with etcd down. A
// host's label shows an upgrade that an earlier release has finished.
std::optional<Format> FindOldFormat(const ClusterFile& cluster) {
  if (cluster.first_format >= kOldestLiveFormat) return std::nullopt;
  std::optional<Format> newest;
  for (const Node& node : cluster.nodes) {
    std::error_code absent;
    if (node.role != kHost || fs::is_empty(node.dir, absent) || absent) continue;
    newest = newest.value_or(cluster.first_format);
    for (const char* name : {host::kLabelPath, host::kSpareLabelPath}) {
      const auto label = os::ReadFile(fs::path(node.dir) / name).and_then(host::ParseLabel);
      if (label) newest = std::max(*newest, label->format);
      if (!label && label.error().kind == ErrorKind::kTooNew) return std::nullopt;
    }
  }
  return newest < kOldestLiveFormat ? newest : std::nullopt;
}

Result<> CheckMigrated(const ClusterFile& cluster, const fs::path& dir) {
  const std::optional<Format> format = FindOldFormat(cluster);
  if (!format) return {};
  const std::string remedy = fmt::format(
      "Run `neap down --dir {0}`, and then `neap upgrade --offline --dir {0}`", dir.native());
  return Fail(ErrorKind::kInvalid, "{}",
              catalog::DescribeOldFormat("the cluster in " + dir.native(), *format, remedy));
}

// One that was started by hand would hold its port or its folder.
bool HasStopped(const Node& node) {
  if (IsRunning(node) || !os::CheckCanListen(node.peer)) return false;
  const Result<os::Descriptor> lock = os::LockFolder(node.dir);
  return lock || lock.error().kind != ErrorKind::kUnavailable;
}

Result<> ApplySettings(const LocalClusterOptions& options, catalog::ClusterSettings& settings) {
  settings.worker_bytes_per_s = options.worker_bytes_per_s.value_or(settings.worker_bytes_per_s);
  settings.replicas = options.replicas.value_or(settings.replicas);
  settings.replace_after = options.replace_after.value_or(settings.replace_after);
  return admin::Apply(options.defaults, settings.defaults);
}

// One run of `neap up`.
class Launch {
 public:
  Launch(os::Environment& environment, ClusterFile& cluster, const LocalClusterOptions& options)
      : environment_(environment),
        runtime_(environment.runtime()),
        cluster_(cluster),
        options_(options),
        signals_(runtime_) {}

  Task<Result<>> StartEtcd() {
    return StartAll([](const Node& node) { return node.role == kEtcd; });
  }

  Task<Result<>> Run(bool change_settings) {
    NEAP_CO_TRY(co_await StartEtcd());
    // If etcd does not answer, the nodes will see to it.
    const Result<> live = co_await io::WithTimeout(runtime_, kSilenceLimit,
                                                   catalog::CheckNotOld(environment_.consensus()));
    if (!live && live.error().kind == ErrorKind::kInvalid) co_return live;
    if (change_settings) {
      catalog::Catalog catalog(runtime_, environment_.consensus());
      NEAP_CO_TRY(co_await CheckSettingsNotLost(catalog));
      NEAP_CO_TRY(co_await catalog.UpdateSettings(
          [this](auto& settings) { return ApplySettings(options_, settings); }));
    }
    if (fs::remove(FirstStartPath(options_.dir))) NEAP_CO_TRY(os::SyncFolder(options_.dir));
    (void)co_await io::WithTimeout(runtime_, kSilenceLimit, LeaveOutRemovedHosts());
    co_return co_await StartAll([](const Node& node) { return node.role != kEtcd; });
  }

  [[nodiscard]] const std::vector<Node>& started() const { return started_; }

 private:
  // They are stored before any host first starts. The hosts would take a change for all of them.
  Task<Result<>> CheckSettingsNotLost(catalog::Catalog& catalog) {
    const auto has_run = [](const Node& node) { return node.role == kHost && node.pid != 0; };
    NEAP_CO_LET(const bool stored, co_await catalog.HasSettings());
    if (stored) co_return co_await admin::CheckAllHeard(catalog);
    if (std::ranges::none_of(cluster_.nodes, has_run)) co_return {};
    co_return Fail(ErrorKind::kInvalid,
                   "the catalog has lost the cluster's settings, so they can't be changed yet. Run "
                   "this with only --dir, and then `neap catalog rebuild`");
  }

  // A host that starts rejoins. One with an empty folder is taken for a replacement.
  Task<Result<>> LeaveOutRemovedHosts() {
    catalog::Directory directory(runtime_, environment_.consensus());
    co_await directory.WaitReady();
    for (const Node& node : cluster_.nodes) {
      if (!directory.Removed(node.name) || IsRunning(node) || fs::is_empty(node.dir)) continue;
      progress_.Clear();
      fmt::print(stderr, "{} was removed, so it stays down. To add it again, delete {}\n",
                 node.name, node.dir);
      settled_.insert(node.name);
    }
    co_return {};
  }

  Task<Result<>> StartAll(bool (*chosen)(const Node&)) {
    std::vector<Node*> waiting;
    for (Node& node : cluster_.nodes) {
      if (chosen(node) && !settled_.contains(node.name)) waiting.push_back(&node);
    }
    for (const Uptime began = runtime_.Now(); !waiting.empty();) {
      NEAP_CO_TRY(SpawnMissing(waiting));
      std::vector<Task<Result<>>> probes;
      probes.reserve(waiting.size());
      for (const Node* node : waiting)
        probes.push_back(io::WithTimeout(runtime_, kProbeLimit, Probe(*node)));
      const std::vector<Result<>> answers = co_await WhenAll(std::move(probes));
      for (std::size_t i = 0; i < waiting.size(); ++i) {
        NEAP_CO_TRY(Judge(*waiting[i], answers[i], runtime_.Now() - began));
      }
      std::erase_if(waiting, [this](const Node* node) { return settled_.contains(node->name); });
      if (signals_.received()) co_return Fail(ErrorKind::kUnavailable, "interrupted");
      if (waiting.empty()) break;
      progress_.Show(fmt::format("Waiting for {}, such as {}", Count(waiting.size(), "node"),
                                 waiting.front()->name));
      co_await io::Sleep(runtime_, kPollInterval);
    }
    co_return {};
  }

  Result<> SpawnMissing(const std::vector<Node*>& nodes) {
    const std::size_t before = started_.size();
    for (Node* node : nodes) {
      if (IsRunning(*node)) continue;
      // A member that etcd has removed can learn so only once the others run.
      const int tries = node->role == kEtcd && CountNodes(cluster_, kEtcd) > 1 ? kMemberTries : 1;
      if (std::ranges::count(started_, node->name, &Node::name) >= tries)
        return Fail(ErrorKind::kSystem, "{}", DescribeExit(*node));
      const fs::path program = os::OwnProgram();
      NEAP_LET(
          const os::Process process,
          os::Spawn({program, "serve", node->role, "--config", ConfigPath(*node)}, LogPath(*node)));
      node->pid = process.pid;
      node->started = process.started;
      started_.push_back(*node);
    }
    return started_.size() == before ? Result<>() : NoteStarted(cluster_, options_.dir);
  }

  Task<Result<>> Probe(const Node& node) {
    if (node.role == kEtcd) {
      os::Etcd member(runtime_, environment_.network(), {{node.client}});
      NEAP_CO_TRY(co_await member.Get("/"));
      co_return {};
    }
    NEAP_CO_LET(const os::HttpResponse response,
                co_await os::HttpGet(environment_.network(), node.http, "/ready"));
    if (response.status == 200) co_return {};
    co_return Fail(ErrorKind::kUnavailable, "it is still starting");
  }

  Result<> Judge(const Node& node, const Result<>& answer, Duration waited) {
    if (!IsRunning(node)) return {};
    if (answer) {
      settled_.insert(node.name);
    } else if (!Started(node) && waited > kSilenceLimit) {
      progress_.Clear();
      fmt::print(stderr, "{} is running (pid {}) but not ready: {}\n", node.name, node.pid,
                 answer.error().message);
      settled_.insert(node.name);
    } else if (waited > StartLimit(node)) {
      return Fail(ErrorKind::kUnavailable, "{} did not become ready: {}. See {}", node.name,
                  answer.error().message, LogPath(node).native());
    }
    return {};
  }

  [[nodiscard]] bool Started(const Node& node) const {
    return std::ranges::count(started_, node.name, &Node::name) > 0;
  }

  os::Environment& environment_;
  os::Runtime& runtime_;
  ClusterFile& cluster_;
  const LocalClusterOptions& options_;
  os::StopSignals signals_;
  ProgressLine progress_;
  std::vector<Node> started_;
  std::set<NodeName> settled_;
};

}  // namespace

Result<ClusterFile> StartLocalCluster(LocalClusterOptions options) {
  catalog::ClusterSettings trial;
  NEAP_TRY(ApplySettings(options, trial));
  options.dir = fs::weakly_canonical(fs::absolute(options.dir));
  bool is_new = !fs::exists(ClusterFilePath(options.dir));
  if (is_new) {  // So that a mistake leaves no folder behind.
    NEAP_TRY(PlanLocalCluster(options).and_then(CheckCanStart));
    NEAP_TRY(os::CreatePrivateFolder(options.dir));
  }
  NEAP_LET(const os::Descriptor lock, TakeTurn(options.dir));
  NEAP_LET(ClusterFile cluster, PlanLocalCluster(options));
  NEAP_TRY(CheckMigrated(cluster, options.dir));
  if (CountNodes(cluster, kHost) < catalog::kLeastReplicas) {  // As version 0.5 allowed.
    options.hosts = catalog::kLeastReplicas;
    NEAP_LET(cluster, PlanLocalCluster(options));
    fmt::print(stderr, "Adding a second host. Each database serves once it has a copy there\n");
  }
  NEAP_TRY(CheckCanStart(cluster));
  NEAP_TRY(WriteLocalFiles(cluster, options));
  const auto has_data = [](const Node& node) { return HasEtcdData(node.dir); };
  if (is_new && std::ranges::none_of(cluster.nodes, has_data)) {
    NEAP_TRY(os::WritePrivateFile(FirstStartPath(options.dir), ""));
  } else if (FirstStartWasCutOff(cluster, options.dir)) {
    UndoFirstStart(cluster);
    is_new = true;
  } else if (HasLostCatalog(cluster)) {
    fmt::print(stderr, "etcd's data is gone. Once the cluster is up, run `neap catalog rebuild`\n");
  }

  if (is_new && CountNodes(cluster, kHost) == 2) options.replicas = options.replicas.value_or(2);
  const bool change_settings = is_new || options.defaults != admin::SettingsChange{} ||
                               options.worker_bytes_per_s || options.replicas ||
                               options.replace_after;
  NEAP_LET(const auto environment, os::Environment::Open(cluster.access));
  Launch launch(*environment, cluster, options);
  const Result<> launched = environment->runtime().Run(launch.Run(change_settings));
  if (launched) return cluster;
  Stop(launch.started());
  return Failure(launched.error());
}

Result<std::size_t> StopLocalCluster(const fs::path& dir) {
  if (!fs::exists(ClusterFilePath(dir))) {
    return Fail(ErrorKind::kNotFound, "there is no cluster in {}", dir.native());
  }
  NEAP_LET(const os::Descriptor lock, TakeTurn(dir));
  NEAP_LET(const ClusterFile cluster, ReadLocalCluster(dir));
  return Stop(cluster.nodes);
}

Result<> MigrateLocalCluster(
    const fs::path& dir,
    const std::function<Result<Format>(const std::vector<Node>& stopped)>& migrate) {
  if (!fs::exists(ClusterFilePath(dir))) {
    return Fail(ErrorKind::kNotFound, "there is no cluster in {}", dir.native());
  }
  const LocalClusterOptions options{.dir = fs::weakly_canonical(fs::absolute(dir))};
  NEAP_LET(const os::Descriptor lock, TakeTurn(options.dir));
  NEAP_LET(ClusterFile cluster, PlanLocalCluster(options));
  std::vector<Node> stopped;
  for (const Node& node : cluster.nodes) {
    if (node.role == kEtcd) continue;
    if (HasStopped(node)) {
      stopped.push_back(node);
    } else if (IsRunning(node) && FindOldFormat(cluster)) {
      return Fail(ErrorKind::kInvalid, "{} is still running. Run `neap down --dir {}` first",
                  node.name, options.dir.native());
    }
  }
  NEAP_TRY(FindEtcd());
  std::vector<Node> started;
  const absl::Cleanup stop = [&started] { Stop(started); };
  {
    NEAP_LET(const auto environment, os::Environment::Open(cluster.access));
    Launch launch(*environment, cluster, options);
    const Result<> launched = environment->runtime().Run(launch.StartEtcd());
    started = launch.started();
    NEAP_TRY(launched);
  }
  NEAP_LET(const Format format, migrate(stopped));
  if (!FindOldFormat(cluster) && format >= cluster.first_format) return {};
  if (FindOldFormat(cluster) == Format::kV1) cluster.bars_earlier_releases = true;
  cluster.first_format = format;  // For FindOldFormat, and for nodes that are added.
  return WriteClusterFile(ClusterFilePath(options.dir), cluster);
}

bool IsRunning(const Node& node) { return ProcessOf(node).Running(); }

std::string DescribeExit(const Node& node) {
  std::ifstream log(LogPath(node));
  std::string last;
  for (std::string line; std::getline(log, line);) last = line;
  return fmt::format("{} has exited. {} ends with:\n  {}", node.name, LogPath(node).native(), last);
}

}  // namespace neap::cli
