#include "cli/serve/layout.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "cli/output.h"
#include "os/address.h"
#include "os/credentials.h"
#include "os/files.h"

namespace neap::cli {
namespace {

namespace fs = std::filesystem;

os::HostPort PeerOf(const ClusterFile::Node& node) {
  return os::SplitAddress(node.peer).value_or(os::HostPort{});
}

}  // namespace

Result<> BeginCluster(const fs::path& authority, std::vector<fs::path> others) {
  if (fs::exists(authority / os::kAuthorityFile) && fs::exists(authority / os::kSecretFile))
    return {};
  others.push_back(authority);
  for (const fs::path& path : others) {
    std::error_code absent;
    if (fs::is_empty(path, absent) || absent) continue;
    return Fail(ErrorKind::kInvalid,
                "{} is not Neap's, and a new cluster would replace it. Give --dir another folder",
                path.native());
  }
  // All at once, so that an attempt that is cut off leaves nothing that looks like a stranger's.
  const fs::path draft = authority.parent_path() / ".neap-authority";
  NEAP_TRY(os::CreateAuthority(draft));
  if (std::rename(draft.c_str(), authority.c_str()) != 0)
    return os::Refused("create", authority.native());
  return os::SyncFolder(authority.parent_path());
}

Result<> CheckMachine(const std::string& machine) {
  if (os::IsHostName(machine) || os::IsIpAddress(machine)) return CheckReachable(machine);
  return Fail(ErrorKind::kInvalid, "'{}' is not a machine's name or IP address", machine);
}

Result<> MoveNode(ClusterFile& cluster, ClusterFile::Node& node, const std::string& machine,
                  int first_port) {
  int port = first_port;
  // A node's peer port is its highest.
  for (const ClusterFile::Node& other : cluster.nodes) {
    if (MachineOf(other) == machine) port = std::max(port, PeerOf(other).port + 1);
  }
  const auto next = [&] { return os::JoinAddress({machine, static_cast<std::uint16_t>(port++)}); };
  if (node.role == kEtcd) std::erase(cluster.access.etcd, "https://" + node.client);
  if (node.role != kWorker) node.client = next();
  if (node.role != kEtcd) node.http = next();
  node.peer = next();
  if (port > UINT16_MAX + 1) {
    return Fail(ErrorKind::kInvalid, "no ports are left for {}: lower --port", node.name);
  }
  if (node.role == kEtcd) cluster.access.etcd.push_back("https://" + node.client);
  return {};
}

std::string MachineOf(const ClusterFile::Node& node) { return PeerOf(node).host; }

std::size_t CountNodes(const ClusterFile& cluster, std::string_view role) {
  return std::ranges::count(cluster.nodes, role, &ClusterFile::Node::role);
}

Result<> AddNodes(ClusterFile& cluster, const std::string& role,
                  const std::vector<std::string>& machines, int first_port) {
  const std::size_t existing = CountNodes(cluster, role);
  if (machines.size() < existing) {
    return Fail(ErrorKind::kInvalid, "the cluster has {}, and that number can only be raised here",
                Count(existing, role == kEtcd ? "etcd member" : role));
  }
  std::size_t index = 0;
  for (const ClusterFile::Node& node : cluster.nodes) {
    if (node.role != role || MachineOf(node) == machines[index++]) continue;
    return Fail(ErrorKind::kInvalid, "{} is on {}, not on {}. Add new machines at the end",
                node.name, MachineOf(node), machines[index - 1]);
  }
  for (; index < machines.size(); ++index) {
    cluster.nodes.push_back({.name = fmt::format("{}-{}", role, index), .role = role});
    NEAP_TRY(MoveNode(cluster, cluster.nodes.back(), machines[index], first_port));
  }
  return {};
}

NodeConfig ConfigFor(const ClusterFile& cluster, const ClusterFile::Node& node,
                     const std::string& etcd_token) {
  NodeConfig config{.name = node.name,
                    .peer = node.peer,
                    .access = cluster.access,
                    .http = node.http,
                    .client = node.client};
  if (node.role != kEtcd) {
    config.first_format = cluster.first_format;
    return config;
  }
  config.access.tls = config.access.client_tls = std::nullopt;  // It always uses TLS.
  config.token = etcd_token;
  for (const ClusterFile::Node& member : cluster.nodes) {
    if (member.role == kEtcd) config.members.push_back(member.name + "=" + member.peer);
  }
  return config;
}

std::string NewEtcdToken() { return absl::BytesToHexString(os::SecureRandomBytes(8)); }

}  // namespace neap::cli
