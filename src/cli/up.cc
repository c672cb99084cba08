// cli/up.cc: `neap up` and `neap down`.
#include <set>

#include "cli/commands.h"
#include "cli/local_layout.h"
#include "cli/node_config.h"
#include "cli/operating.h"
#include "cli/output.h"
#include "os/signals.h"

namespace neap::cli {
namespace {

struct UpOptions {
  std::string dir;
  LocalClusterOptions cluster;
  bool detach = false;
};

struct DownOptions {
  std::string dir;
};

void PrintNodes(const ClusterFile& cluster) {
  Table table({"NODE", "PID", "CLIENT", "HTTP"});
  for (const ClusterFile::Node& node : cluster.nodes) {
    table.Add({node.name, std::to_string(node.pid), node.client, node.http});
  }
  table.Print();
  fmt::print("\nThe cluster is up. To use it:\n  export NEAP_CLUSTER={}\n",
             ClusterFilePath(cluster.access.credentials.parent_path()).native());
}

// Returns on a signal, or once no node is left. Another `neap up` may restart nodes meanwhile.
Task<Result<>> Attend(io::Runtime& runtime, os::StopSignals& signals, std::filesystem::path dir) {
  std::set<int> reported;
  for (bool any_running = true; any_running && !signals.received();) {
    co_await io::Sleep(runtime, 100ms);
    NEAP_CO_LET(const ClusterFile cluster, ReadClusterFile(ClusterFilePath(dir)));
    any_running = false;
    for (const ClusterFile::Node& node : cluster.nodes) {
      if (IsRunning(node)) {
        any_running = true;
      } else if (reported.insert(node.pid).second) {
        fmt::print(stderr, "{}\n", DescribeExit(node));
      }
    }
  }
  co_return {};
}

Result<> Down(const DownOptions& options) {
  NEAP_LET(const std::size_t stopped, StopLocalCluster(options.dir));
  fmt::print("Stopped {}. The data is still in {}.\n", Count(stopped, "node"), options.dir);
  return {};
}

Result<> Up(const UpOptions& options) {
  LocalClusterOptions wanted = options.cluster;
  wanted.dir = options.dir;
  os::Runtime runtime;
  os::StopSignals signals(runtime);
  NEAP_LET(const ClusterFile cluster, StartLocalCluster(wanted));
  PrintNodes(cluster);
  if (options.detach) return {};

  fmt::print("Press Ctrl-C to stop it.\n");
  (void)std::fflush(stdout);
  NEAP_TRY(runtime.Run(Attend(runtime, signals, options.dir)));
  return signals.received() ? Down({options.dir}) : Result<>();
}

}  // namespace

void AddUpCommands(CLI::App& neap) {
  auto [up, options] =
      AddCommand(neap, "up", "Start a cluster on this machine, or its nodes that are down", Up);
  LocalClusterOptions& cluster = options.cluster;
  const CLI::Range few(1, 1000);
  up.add_option("--dir", options.dir, "The cluster's folder")->type_name("PATH")->required();
  up.add_flag("--detach", options.detach, "Return once it serves, and leave it running");
  up.add_option("--hosts", cluster.hosts, "How many hosts; may be raised later (default: 3)")
      ->check(few);
  up.add_option("--workers", cluster.workers, "How many workers; likewise (default: 2)")
      ->check(CLI::Range(0, 1000));
  up.add_option("--etcd-members", cluster.etcd_members, "How many etcd members (default: 1)")
      ->check(CLI::IsMember({1, 3, 5}));
  up.add_option("--port", cluster.port, "The first of its ports on loopback (default: 7400)")
      ->check(CLI::Range(1, UINT16_MAX));
  up.add_flag("--tls", cluster.tls, "Use TLS on every link, although they are on loopback");

  up.option_defaults()->group("For new databases (default: 7d, 1GiB, lz4, no limits)");
  AddSettingsFlags(up, cluster.defaults);

  up.option_defaults()->group("For the whole cluster");
  AddSize(up, "--worker-rate", cluster.worker_bytes_per_s,
          "The input that each worker takes in a second (default: no cap)");
  up.add_option("--replicas", cluster.replicas, "Copies of each database (default: 3)")->check(few);
  AddDuration(up, "--replace-after", cluster.replace_after,
              "How long a host may be away and keep its replicas (default: 10m)");

  up.option_defaults()->group("For each new node");
  up.add_option("--zones", cluster.zones, "Deal the hosts into this many zones")->check(few);
  AddMemoryFlags(up, cluster.memory_bytes, cluster.cache_bytes);
  up.add_option("--slots", cluster.slots, "Jobs that a worker runs at once")->check(few);

  auto [down, stop] =
      AddCommand(neap, "down", "Stop a cluster on this machine; its data stays", Down);
  down.add_option("--dir", stop.dir, "The cluster's folder")->type_name("PATH")->required();
}

}  // namespace neap::cli
