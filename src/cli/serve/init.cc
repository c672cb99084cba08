// cli/serve/init.cc: `neap init`, which makes the credentials and config files for real machines.
#include <algorithm>
#include <map>

#include "catalog/machines.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/serve/layout.h"
#include "cli/serve/site.h"
#include "os/address.h"
#include "os/credentials.h"
#include "os/files.h"

namespace neap::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kUsualData = "/var/lib/neap";
constexpr std::size_t kAdvisedMembers = 5;

struct InitOptions {
  std::string dir;
  std::vector<std::string> etcd;
  std::vector<std::string> hosts;  // "MACHINE" or "MACHINE@ZONE".
  std::vector<std::string> workers;
  int port = kFirstPort;
  std::optional<std::string> data;
  std::optional<std::uint64_t> memory_bytes;
  std::optional<std::uint64_t> cache_bytes;
  bool no_tls = false;
  bool no_client_tls = false;

  [[nodiscard]] Result<> Check() const;
};

std::string MachineIn(const std::string& entry) { return entry.substr(0, entry.find('@')); }

// Without a zone of its own, a machine is one: its hosts then never share a database.
std::string ZoneIn(const std::string& entry) {
  std::string zone = entry.substr(entry.find('@') + 1);
  std::erase(zone, ':');  // From an IPv6 address.
  return zone;
}

Result<> AddMachines(ClusterFile& cluster, const std::string& role,
                     const std::vector<std::string>& entries, int port) {
  std::vector<std::string> machines;
  for (const std::string& entry : entries) {
    const std::string& machine = machines.emplace_back(role == kHost ? MachineIn(entry) : entry);
    NEAP_TRY(CheckMachine(machine));
    if (!os::IsHostName(ZoneIn(entry))) {
      return Fail(ErrorKind::kInvalid, "'{}' is not a machine followed by @ZONE", entry);
    }
  }
  return AddNodes(cluster, role, machines, port);
}

Result<> AddMachines(ClusterFile& cluster, const InitOptions& options) {
  NEAP_TRY(AddMachines(cluster, kHost, options.hosts, options.port));
  NEAP_TRY(AddMachines(cluster, kWorker, options.workers, options.port));
  return AddMachines(cluster, kEtcd, options.etcd, options.port);
}

// Its folder could go back by itself, and there would be nobody to catch up from.
Result<> CheckNoLoneMember(const ClusterFile& cluster) {
  const auto member = std::ranges::find(cluster.nodes, kEtcd, &ClusterFile::Node::role);
  const auto is_elsewhere = [&](const ClusterFile::Node& node) {
    return MachineOf(node) != MachineOf(*member);
  };
  if (CountNodes(cluster, kEtcd) != 1 || std::ranges::none_of(cluster.nodes, is_elsewhere))
    return {};
  return Fail(ErrorKind::kInvalid,
              "one member of etcd is only for a cluster on one machine. Give --etcd five machines, "
              "or else three, beginning with {}",
              MachineOf(*member));
}

Result<> InitOptions::Check() const {
  ClusterFile unused;
  return AddMachines(unused, *this);
}

Result<> CheckNotMixed(const ClusterFile& cluster) {
  std::map<NodeName, catalog::Node> nodes;
  std::vector<Address> etcd;
  for (const ClusterFile::Node& node : cluster.nodes) {
    const auto role = node.role == kHost ? catalog::Role::kHost : catalog::Role::kWorker;
    if (node.role == kEtcd) {
      etcd.push_back(node.client);
    } else {
      nodes[node.name] = {.role = role, .peer = node.peer};
    }
  }
  return catalog::CheckNotMixed(nodes, etcd);
}

Result<ClusterFile> Plan(const InitOptions& options) {
  ClusterFile cluster;
  if (const Site site(options.dir); fs::exists(site.cluster_file())) {
    NEAP_LET(cluster, site.Read());
    if ((options.no_tls && cluster.access.tls != false) ||
        (options.no_client_tls && cluster.access.client_tls != false)) {
      return Fail(ErrorKind::kInvalid, "the cluster in {} was set up with TLS", options.dir);
    }
  }
  if (options.no_tls) cluster.access.tls = false;
  if (options.no_client_tls) cluster.access.client_tls = false;
  cluster.access.credentials = kCredentialsFolder;
  NEAP_TRY(AddMachines(cluster, options));
  NEAP_TRY(CheckNotMixed(cluster));
  return cluster;
}

// What the files that this run writes must share with those of an earlier one.
struct Common {
  fs::path data;
  std::string etcd_token;
};

Result<Common> FindCommon(const InitOptions& options, const ClusterFile& cluster) {
  const Site site(options.dir);
  for (const ClusterFile::Node& node : cluster.nodes) {
    const fs::path file = site.ConfigFile(node);
    if (node.role != kEtcd || !fs::exists(file)) continue;
    NEAP_LET(const fs::path dir, ReadSetting(file, "dir"));
    NEAP_LET(std::string token, ReadSetting(file, "token"));
    return Common{options.data.value_or(dir.parent_path()), std::move(token)};
  }
  if (!options.data && fs::exists(site.cluster_file())) {
    return Fail(ErrorKind::kInvalid,
                "{}/machines has lost etcd's files, which say where nodes keep their data. Give "
                "--data as it was at first; the default is {}",
                options.dir, kUsualData);
  }
  return Common{options.data.value_or(kUsualData), NewEtcdToken()};
}

Result<> Init(const InitOptions& options) {
  NEAP_LET(const ClusterFile cluster, Plan(options));
  NEAP_TRY(CheckNoLoneMember(cluster));
  NEAP_LET(const Common common, FindCommon(options, cluster));
  const Site site(options.dir);
  // The cluster file is written after the authority. A new one would be another cluster's.
  if (!fs::exists(site.cluster_file())) {
    std::vector others{site.dir() / kCredentialsFolder};
    for (const auto& node : cluster.nodes) others.push_back(site.FolderOf(MachineOf(node)));
    NEAP_TRY(BeginCluster(site.authority(), std::move(others)));
  } else if (!fs::exists(site.authority() / os::kAuthorityFile)) {
    return Fail(
        ErrorKind::kInvalid,
        "{} is missing, and new machines need this cluster's own. Put it back, and run this again",
        site.authority().native());
  }

  NEAP_LET(const ClusterFile before, fs::exists(site.cluster_file()) ? site.Read() : cluster);
  const std::size_t members = CountNodes(cluster, kEtcd);
  const bool adds_members = members > CountNodes(before, kEtcd);
  std::map<std::string, std::string> nodes_on;
  std::size_t hosts = 0;
  for (const ClusterFile::Node& node : cluster.nodes) {
    const std::string machine = MachineOf(node);
    const fs::path file = site.ConfigFile(node);
    NEAP_TRY(os::CreatePrivateFolder(file.parent_path()));
    nodes_on[machine] += node.name + " ";

    NodeConfig config = ConfigFor(cluster, node, common.etcd_token);
    if (node.role != kWorker) config.dir = common.data / node.name;
    if (node.role == kHost) {
      config.zone = ZoneIn(options.hosts[hosts++]);
      config.memory_bytes = options.memory_bytes;
      config.cache_bytes = options.cache_bytes;
    }
    if (!fs::exists(file)) {
      NEAP_TRY(WriteNodeConfig(file, config));
    } else if (adds_members) {
      NEAP_TRY(RenewEtcdSettings(file, config));
    }
  }
  NEAP_TRY(site.Write(cluster));

  Table table({"MACHINE", "NODES"});
  for (const auto& [machine, nodes] : nodes_on) table.Add({machine, nodes});
  table.Print();
  fmt::print(
      "\nCopy the contents of {0}/machines/MACHINE to /etc/neap on each machine, and start each "
      "of\n"
      "its nodes there: for host-0, `systemctl enable --now neap-host@0`. To operate from here:\n"
      "  export NEAP_CLUSTER={0}/cluster.json\n"
      "Keep {0}/authority private. It is needed to add machines, and to renew certificates.\n",
      fs::canonical(site.dir()).native());
  if (adds_members) {
    fmt::print(
        "\netcd has new members. Copy every machine's folder, the old ones first. Start\n"
        "all new nodes. Once `neap status` counts {} members up, restart the old nodes\n"
        "one at a time, beginning with etcd's.\n",
        members);
  } else if (members < kAdvisedMembers && nodes_on.size() > 1) {
    fmt::print(
        "\nFive members of etcd are better than {0}. After a power loss five serve once four are "
        "back,\nbut {0} may need all of theirs. To add members, run this again with more in "
        "--etcd.\n",
        members);
  }
  return {};
}

}  // namespace

void AddInitCommand(CLI::App& neap) {
  auto [command, options] =
      AddCommand(neap, "init",
                 "Make credentials and config files for real machines, or for more of them", Init);
  AddPath(command, "--dir", options.dir, "Where to write them")->required();
  const auto add_list = [&](const char* flag, std::vector<std::string>& list, const char* help) {
    AddList(command, flag, list, help)->type_name("MACHINE")->required();
  };
  add_list("--etcd", options.etcd, "The machine of each etcd member: five, or else three");
  add_list("--hosts", options.hosts, "The machine of each host, as MACHINE or MACHINE@ZONE");
  add_list("--workers", options.workers, "The machine of each worker");
  AddCount(command, "--port", options.port, 1, UINT16_MAX,
           "The first port on each machine (default: 7400)");
  AddPath(command, "--data", options.data,
          "Where new nodes keep data (default: as the others do, or /var/lib/neap)");
  AddMemoryFlags(command, options.memory_bytes, options.cache_bytes);
  // These save CPU: a plain link between members took 115 us to connect, against 3,931, and carried
  // 3,225 MB for a CPU-second, against 1,518. Tenants' links were not measured. They are off since
  // whoever can read the network could then read tenants' data. Turn them on only where something
  // else encrypts it. See journal/event-loop.md.
  command.add_flag("--no-tls", options.no_tls, "Do not encrypt between hosts and workers");
  command.add_flag("--no-client-tls", options.no_client_tls, "Do not encrypt for tenants or HTTP");
}

}  // namespace neap::cli
