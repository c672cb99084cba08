// cli/local/up.cc: `neap up` and `neap down`.
#include <set>

#include "cli/commands.h"
#include "cli/local/local_layout.h"
#include "cli/operate/operating.h"
#include "cli/output.h"
#include "cli/serve/node_config.h"
#include "os/signals.h"

namespace neap::cli {
namespace {

constexpr int kMost = 1000;

struct UpOptions {
  std::string dir;
  LocalClusterOptions cluster;
  bool detach = false;

  [[nodiscard]] Result<> Check() const {
    if (cluster.hosts == 1U || cluster.replicas == 1U) {
      return Fail(ErrorKind::kInvalid,
                  "a database needs two replicas, on two hosts, since one can't tell that its disk "
                  "has gone back. The smallest cluster is --hosts 2 --replicas 2");
    }
    return admin::CheckChange(cluster.defaults);
  }
};

struct DownOptions {
  std::string dir;
};

void PrintNodes(const ClusterFile& cluster) {
  Table table({"NODE", "PID", "CLIENT", "HTTP"});
  for (const ClusterFile::Node& node : cluster.nodes) {
    if (IsRunning(node)) table.Add({node.name, std::to_string(node.pid), node.client, node.http});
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
  AddPath(up, "--dir", options.dir, "The cluster's folder")->required();
  up.add_flag("--detach", options.detach, "Return once it serves, and leave it running");
  AddCount(up, "--hosts", cluster.hosts, 1, kMost,
           "How many hosts, from 2; may be raised later (default: 3)");
  AddCount(up, "--workers", cluster.workers, 0, kMost, "How many workers; likewise (default: 2)");
  up.add_option("--etcd-members", cluster.etcd_members, "How many etcd members (default: 1)")
      ->check(CLI::IsMember({1, 3, 5}).description(""))
      ->type_name("1|3|5");
  AddCount(up, "--port", cluster.port, 1, UINT16_MAX,
           "The first of its ports on loopback (default: 7400)");
  // Gives a local cluster the links of a real one; that gain has no figure. It is off since
  // loopback traffic never leaves the machine, and TLS takes 3,931 us of CPU for a connection,
  // against 115, and carries 1,518 MB for a CPU-second, against 3,225. Turn it on to try clients'
  // certificates, or to measure. See journal/event-loop.md.
  up.add_flag("--tls", cluster.tls, "Use TLS on every link, although they are on loopback");

  up.option_defaults()->group("For new databases (default: 7d, 1GiB, lz4, no limits)");
  AddSettingsFlags(up, cluster.defaults);

  up.option_defaults()->group("For the whole cluster");
  AddSize(up, "--worker-rate", cluster.worker_bytes_per_s,
          "The input that each worker takes in a second (default: no cap)");
  AddCount(up, "--replicas", cluster.replicas, 1, kMost,
           "Copies of each database, from 2 (default: 3)");
  AddDuration(up, "--replace-after", cluster.replace_after,
              "How long a host may be away and keep its replicas (default: 10m)");

  up.option_defaults()->group("For each new node");
  AddCount(up, "--zones", cluster.zones, 1, kMost, "Deal the hosts into this many zones");
  AddMemoryFlags(up, cluster.memory_bytes, cluster.cache_bytes);
  AddCount(up, "--slots", cluster.slots, 1, kMost, "Jobs that a worker runs at once");

  auto [down, stop] =
      AddCommand(neap, "down", "Stop a cluster on this machine; its data stays", Down);
  AddPath(down, "--dir", stop.dir, "The cluster's folder")->required();
}

}  // namespace neap::cli
