#include "cli/local/local_layout.h"

#include <algorithm>

#include "cli/output.h"
#include "cli/serve/layout.h"
#include "host/memory_plan.h"
#include "os/address.h"
#include "os/credentials.h"
#include "os/files.h"
#include "os/limits.h"
#include "os/presence.h"

namespace neap::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLoopback = "127.0.0.1";

fs::path Beside(const ClusterFile::Node& node, const char* folder, const char* extension) {
  return fs::path(node.dir).parent_path() / folder / (node.name + extension);
}

// It says which folder the nodes were started from. A rename keeps a folder's place.
fs::path PlacePath(const fs::path& dir) { return dir / ".neap-place"; }
std::string PlaceText(const fs::path& dir) { return fmt::format("{:016x}\n", os::PlaceOf(dir)); }

bool WasStartedElsewhere(const ClusterFile::Node& node, const fs::path& dir) {
  if (const Result<std::string> noted = os::ReadFile(PlacePath(dir)))
    return *noted != PlaceText(dir);
  // Versions up to 0.4 noted only the path.
  const fs::path original = fs::path(node.dir).parent_path();
  std::error_code unreadable;
  return fs::exists(ClusterFilePath(original), unreadable) &&
         !fs::equivalent(original, dir, unreadable);
}

Result<ClusterFile> ReadExisting(const LocalClusterOptions& options) {
  NEAP_LET(ClusterFile cluster, ReadLocalCluster(options.dir));
  if (cluster.nodes.empty() || cluster.nodes.front().dir.empty()) {
    return Fail(ErrorKind::kInvalid, "the cluster in {} was not made by `neap up`",
                options.dir.native());
  }
  NEAP_LET(const os::HostPort first, os::SplitAddress(cluster.nodes.front().client));
  if (options.port.value_or(first.port) != first.port) {
    return Fail(ErrorKind::kInvalid,
                "the cluster in {} has its ports from {}; --port can't move it",
                options.dir.native(), first.port);
  }
  if (const std::size_t members = CountNodes(cluster, kEtcd);
      options.etcd_members.value_or(members) != members) {
    return Fail(ErrorKind::kInvalid, "the cluster has {}, and that number is fixed",
                Count(members, "etcd member"));
  }
  if (options.tls && cluster.access.tls != true) {
    return Fail(ErrorKind::kInvalid, "--tls is only for a new cluster, and {} has one without it",
                options.dir.native());
  }
  return cluster;
}

NodeConfig LocalConfig(const ClusterFile& cluster, const ClusterFile::Node& node,
                       std::size_t host_index, const LocalClusterOptions& options,
                       const std::string& etcd_token) {
  NodeConfig config = ConfigFor(cluster, node, etcd_token);
  // Relative paths, so that the folder can be moved.
  config.access.credentials = "../credentials";
  if (node.role != kWorker) config.dir = "../" + node.name;
  if (node.role == kWorker) config.slots = options.slots;
  if (node.role == kHost) {
    // If those that are given can't fit, the host says so.
    const host::MemoryPlan whole =
        host::PlanMemory({os::MemoryBytes(), options.memory_bytes, options.cache_bytes})
            .value_or(host::MemoryPlan{});
    const auto share = [&](std::uint64_t bytes) {
      return std::max<std::uint64_t>(bytes / CountNodes(cluster, kHost), kMiB);
    };
    config.memory_bytes = options.memory_bytes.value_or(share(whole.memory_bytes));
    config.cache_bytes = options.cache_bytes.value_or(share(whole.cache_bytes));
    if (options.zones) config.zone = fmt::format("zone-{}", host_index % *options.zones);
  }
  return config;
}

}  // namespace

fs::path ClusterFilePath(const fs::path& dir) { return dir / "cluster.json"; }
fs::path ConfigPath(const ClusterFile::Node& node) { return Beside(node, "config", ".toml"); }
fs::path LogPath(const ClusterFile::Node& node) { return Beside(node, "logs", ".log"); }

Result<ClusterFile> ReadLocalCluster(const fs::path& dir) {
  NEAP_LET(ClusterFile cluster, ReadClusterFile(ClusterFilePath(dir)));
  const auto running = std::ranges::find_if(cluster.nodes, IsRunning);
  if (running == cluster.nodes.end() || !WasStartedElsewhere(*running, dir)) return cluster;
  return Fail(ErrorKind::kInvalid,
              "{} is a copy, and has no nodes running. Its original was started from {}, and still "
              "runs on the same ports: {} has pid {}",
              dir.native(), fs::path(running->dir).parent_path().native(), running->name,
              running->pid);
}

Result<ClusterFile> PlanLocalCluster(const LocalClusterOptions& options) {
  const bool exists = fs::exists(ClusterFilePath(options.dir));
  ClusterFile cluster;
  if (exists) {
    NEAP_LET(cluster, ReadExisting(options));
  } else if (options.tls) {
    cluster.access.tls = cluster.access.client_tls = true;
  }
  const auto add = [&](const char* role, std::optional<std::size_t> count, std::size_t usual) {
    const std::vector<std::string> machines(
        count.value_or(exists ? CountNodes(cluster, role) : usual), kLoopback);
    return AddNodes(cluster, role, machines, exists ? 0 : options.port.value_or(kFirstPort));
  };
  NEAP_TRY(add(kHost, options.hosts, 3));
  NEAP_TRY(add(kWorker, options.workers, 2));
  NEAP_TRY(add(kEtcd, options.etcd_members, 1));

  const std::size_t hosts = CountNodes(cluster, kHost);
  if (options.replicas > hosts) {
    return Fail(ErrorKind::kInvalid, "--replicas {} needs as many hosts, and there are {}",
                *options.replicas, hosts);
  }
  cluster.access.credentials = options.dir / "credentials";
  for (ClusterFile::Node& node : cluster.nodes) node.dir = options.dir / node.name;
  return cluster;
}

Result<> WriteLocalFiles(const ClusterFile& cluster, const LocalClusterOptions& options) {
  const fs::path& credentials = cluster.access.credentials;
  if (!fs::exists(ClusterFilePath(options.dir))) {
    std::vector<fs::path> configs;
    std::ranges::transform(cluster.nodes, std::back_inserter(configs), ConfigPath);
    NEAP_TRY(BeginCluster(credentials, std::move(configs)));
  }
  if (!fs::exists(credentials / os::kCertificateFile)) {
    NEAP_TRY(os::CreateAuthority(credentials));
    NEAP_TRY(os::IssueCredentials(credentials, credentials, {}));
  }
  const std::string etcd_token = NewEtcdToken();
  std::size_t hosts = 0;
  for (const ClusterFile::Node& node : cluster.nodes) {
    const fs::path config = ConfigPath(node);
    for (const fs::path& folder :
         {fs::path(node.dir), config.parent_path(), LogPath(node).parent_path()}) {
      if (!fs::exists(folder)) NEAP_TRY(os::CreatePrivateFolder(folder));
    }
    if (node.role == kEtcd || !fs::exists(config)) {
      NEAP_TRY(WriteNodeConfig(config, LocalConfig(cluster, node, hosts, options, etcd_token)));
    }
    if (node.role == kHost) ++hosts;
  }
  return {};
}

Result<> NoteStarted(const ClusterFile& cluster, const fs::path& dir) {
  if (os::ReadFile(PlacePath(dir)).value_or("") != PlaceText(dir))
    NEAP_TRY(os::WritePrivateFile(PlacePath(dir), PlaceText(dir)));
  return WriteClusterFile(ClusterFilePath(dir), cluster);
}

}  // namespace neap::cli
